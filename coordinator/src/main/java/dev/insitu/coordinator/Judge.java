package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Request;
import dev.insitu.protocol.Time;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Works through one lane's cases: it holds the hearings, and acts on what they leave open. */
final class Judge {
  /** Claims are tidied before they add up to so much that they alone would call for a pull. */
  private static final double CROWDED = 0.7;

  private static final int CROWD = 5;
  private static final double AFTER_TIDYING = 0.45;

  /** A key with this many events in a window is worth leaving alone while an alert stands. */
  private static final int HOT = 512;

  /** A window that was this far past its hour when it began to wait is owed no gap. */
  private static final long BLOCKED_SLACK_MS = 120_000;

  private final Board board;
  private final AlertLogStateMachine alertLog;
  private final Uplinks uplinks;
  private final AlertProposer proposer;
  private final Gaps gaps;
  private final List<Judge> earlier;

  // When a key was last tidied or rested, for as long as those requests may be on their way.
  private final Map<String, Long> tidiedMs = new LinkedHashMap<>();
  private final Map<String, Long> restedMs = new LinkedHashMap<>();

  /** The cases with alerts on their way to the log. */
  private final Set<Case> raising = new LinkedHashSet<>();

  private int pulls;

  /** The earlier judges are those of the lanes that this one may have taken rules over from. */
  Judge(
      Board board,
      AlertLogStateMachine alertLog,
      Uplinks uplinks,
      AlertProposer proposer,
      Gaps gaps,
      List<Judge> earlier) {
    this.board = board;
    this.alertLog = alertLog;
    this.uplinks = uplinks;
    this.proposer = proposer;
    this.gaps = gaps;
    this.earlier = new ArrayList<>(earlier);
  }

  Board board() {
    return board;
  }

  /** Lets go of expired lanes, or each would keep the boards of all before it in memory. */
  void retainEarlier(Collection<Judge> current) {
    earlier.retainAll(current);
  }

  /** Tells the sites that have no allowance about how many pulls the whole team has spared them. */
  void tally(int teamSize, long nowMs) {
    for (SiteView site : board.covered()) {
      if (site.reachable && board.lane().plan() == Plan.ADAPTIVE && board.hasWithdrawn(site)) {
        uplinks.request(site, new Request.Tally(board.lane().id(), pulls * teamSize), false, nowMs);
      }
    }
    pulls = 0;
  }

  /** Has the cases judged again that wait for a beat, or for a pull that may be lost. */
  void wakeWaiting(long nowMs) {
    for (Case open : board.cases()) {
      if (open.waiting != null
          && (open.needsBeat || open.inquiry == null || !open.inquiry.isUnderWay(nowMs))) {
        board.wake(open);
      }
    }
  }

  void wakeAll() {
    board.cases().forEach(board::wake);
  }

  /** Closes the books on alerts that reached the log, and has those that were lost raised again. */
  void wakeRaised() {
    raising.removeIf(open -> open.raised.isEmpty());
    for (Case open : raising) {
      if (open.raised.stream().anyMatch(raised -> raised.ticket().isDone())) {
        board.wake(open);
      }
    }
  }

  /** Judges the cases that are due, until the effort reaches a limit. Only the active team acts. */
  void work(Standpoint standpoint, boolean active, Windows.Effort effort, long mostEffort) {
    for (Case open; effort.spent < mostEffort && (open = board.nextDue()) != null; effort.spent++) {
      if (open.awaitsAnswers(standpoint.nowMs())) {
        continue;
      }
      judge(open, standpoint, active, effort);
      if (open.waiting == null && open.parked == null) {
        board.close(open);
        raising.remove(open);
        if (active) {
          tidy(open.dossier, standpoint.nowMs());
        }
      }
    }
    expire(tidiedMs, 2 * Uplinks.GATHER_MS, standpoint.nowMs());
    expire(restedMs, 1_000, standpoint.nowMs());
  }

  private static void expire(Map<String, Long> timesMs, long afterMs, long nowMs) {
    Iterator<Long> oldest = timesMs.values().iterator();
    while (oldest.hasNext() && Math.abs(nowMs - oldest.next()) > afterMs) {
      oldest.remove();
    }
  }

  private void judge(Case open, Standpoint standpoint, boolean active, Windows.Effort effort) {
    Span ends = undecided(open, standpoint, active);
    if (ends.isEmpty()
        || (board.isPlainlyClear(open.dossier, ends) && !board.hasHearsay(open.dossier, ends))) {
      return;
    }
    Lane lane = board.lane();
    boolean inTurn = earlier.stream().noneMatch(judge -> judge.holdsUp(open.dossier.key, lane));
    Inquiry.Want want = null;
    long quietUntilMs = Time.FOREVER;
    for (int position = 0; position < lane.members().size(); position++) {
      Lane.Member member = lane.members().get(position);
      Span own = ends.within(Time.DAWN, member.untilMs() - 1);
      Windows windows = Windows.of(board, position, open.dossier, own, effort);
      Hearing hearing =
          new Hearing(
              lane,
              member,
              open,
              windows,
              standpoint,
              alertLog,
              active && inTurn ? proposer : null);
      hearing.hear(own);
      if (hearing.cutShort) {
        board.wake(open);
      }
      Span pending = hearing.pending(own);
      open.parked = pending == null ? open.parked : pending.hull(open.parked);
      open.waiting = hearing.waiting == null ? open.waiting : hearing.waiting.hull(open.waiting);
      open.needsBeat |= hearing.needsBeat || !open.raised.isEmpty();
      Inquiry.Want more = hearing.doubts.want();
      want = more == null ? want : more.and(want);
      quietUntilMs = Math.min(quietUntilMs, hearing.quietUntil(standpoint.nowMs()));
    }
    for (Case.Raised raised : open.raised) {
      raising.add(open);
      open.waiting = new Span(raised.endMs(), ends.lastMs()).hull(open.waiting);
    }
    if (open.parked != null) {
      for (SiteView site : standpoint.unreachable()) {
        gaps.note(site, open.parked.firstMs(), standpoint.nowMs());
      }
      if (active) {
        board.notePending(open.dossier, open.parked);
      }
    }
    if (want != null) {
      pull(open, want, standpoint.nowMs());
    } else {
      open.inquiry = null;
    }
    if (active && open.raised.isEmpty() && (want == null || !want.urgent())) {
      rest(open.dossier, quietUntilMs, standpoint.nowMs());
    }
  }

  /**
   * Takes all the ends that the case has open. If the log was out of reach for so long that some
   * grew too old, they go into a gap.
   */
  private Span undecided(Case open, Standpoint standpoint, boolean active) {
    Span held = open.waiting == null ? open.parked : open.waiting.hull(open.parked);
    if (open.waiting == null || !active) {
      open.unblockedMs = standpoint.nowMs();
    } else if (open.waiting.firstMs() < standpoint.horizonMs()
        && open.unblockedMs < open.waiting.firstMs() + Time.LATEST_MS + BLOCKED_SLACK_MS) {
      for (Sighting sighting : open.dossier.sightings()) {
        gaps.note(sighting.site(), open.waiting.firstMs(), standpoint.nowMs());
      }
    }
    Span ends = Objects.requireNonNull(open.fresh == null ? held : open.fresh.hull(held));
    open.fresh = null;
    open.needsBeat = false;
    open.waiting = null;
    open.parked = null;
    open.raised.removeIf(raised -> raised.ticket().isDone());
    return ends.within(
        Math.max(standpoint.horizonMs(), board.lane().spec().fromMs()),
        board.lane().spec().untilMs() - 1);
  }

  /** Whether this lane has an undecided window of the key that comes before a later lane's own. */
  private boolean holdsUp(String key, Lane later) {
    Case open = board.lane().spec().untilMs() == later.spec().fromMs() ? board.caseOf(key) : null;
    return open != null && (open.waiting != null || open.fresh != null);
  }

  private void pull(Case open, Inquiry.Want want, long nowMs) {
    Inquiry last = open.inquiry;
    if (last == null
        || !last.isUnderWay(nowMs)
        || (want.urgent()
            && !last.want.covers(
                new Inquiry.Want(
                    new Span(want.events().firstMs(), want.events().firstMs()),
                    last.want.level(),
                    true)))) {
      open.inquiry =
          new Inquiry(
              board,
              open.dossier,
              want,
              last != null && last.want.urgent() ? Inquiry.roundAfter(last) : 0);
      open.inquiry.ask(uplinks, nowMs);
      pulls++;
    }
  }

  /** While an alert stands for a hot key, none of its events need move. */
  private void rest(Dossier dossier, long quietUntilMs, long nowMs) {
    long fromMs = Time.floor(nowMs);
    long untilMs = Time.floor(quietUntilMs);
    if (untilMs - fromMs < 4 * Uplinks.GATHER_MS
        || board.lane().plan() != Plan.ADAPTIVE
        || Sighting.between(dossier.sightings(), nowMs - board.lane().withinMs(), Time.FOREVER)
                .size()
            < (board.lane().heaviest() * HOT < 8 ? HOT : 8 * HOT)
        || restedMs.containsKey(dossier.key)) {
      return;
    }
    for (int party = 0; party < dossier.parties(); party++) {
      SiteView site = board.site(dossier.site(party));
      if (site.reachable && dossier.terms(party).claimed().at(untilMs - 1) < Level.UNLIMITED) {
        uplinks.request(
            site, new Request.Rest(board.lane().id(), dossier.key, fromMs, untilMs), true, nowMs);
        restedMs.put(dossier.key, nowMs);
      }
    }
  }

  /** Asks all but the newest of a crowd of claimants to make room. */
  private void tidy(Dossier dossier, long nowMs) {
    if (dossier.parties() < CROWD || tidiedMs.containsKey(dossier.key)) {
      return;
    }
    IntList claimants = new IntArrayList();
    double claimed = 0;
    for (int party = 0; party < dossier.parties(); party++) {
      int level = dossier.terms(party).claimed().at(Time.FOREVER);
      if (level > Level.NONE) {
        claimants.add(party);
      }
      claimed += Level.weight(level);
    }
    if (claimants.size() < CROWD || claimed < CROWDED) {
      return;
    }
    tidiedMs.put(dossier.key, nowMs);
    int level = Math.max(1, Level.atMost(AFTER_TIDYING / claimants.size()));
    for (int party : claimants.subList(0, claimants.size() - 1)) {
      SiteView site = board.site(dossier.site(party));
      if (site.reachable && dossier.terms(party).claimed().at(Time.FOREVER) > level) {
        uplinks.request(
            site, new Request.Shrink(board.lane().id(), dossier.key, level), false, nowMs);
      }
    }
  }
}
