package dev.insitu.site;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Reports;
import dev.insitu.protocol.Message.Subscribe;
import dev.insitu.protocol.Roster;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Terms;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the site's committed reports to one team of coordinators, at the pace that it asked for.
 */
final class Feed {
  /** A standby that takes over has at most this much to catch up on. */
  private static final long LAZY_MS = 20_000;

  /**
   * So many pushes and limits are sent without waiting: a standby that takes over in a storm would
   * need seconds to judge all of them. Claims take it no time, and are cheaper in bulk.
   */
  private static final int LAZY_NOTES = 256;

  /**
   * Standbys change when a team takes over, which then needs the links and processors. So a large
   * snapshot for one waits this long, and at some sites up to twice as long.
   */
  private static final long SNAPSHOT_WAIT_MS = 4_000;

  /** Merged reports share one time, so that time is only so rough. */
  private static final int MOST_MERGED = 64;

  /** Even of bulky events, so many cross a slow line before its site is thought silent. */
  private static final int NOTES_PER_MESSAGE = 1024;

  /**
   * The first answer to a subscription is kept short, as the subscriber waits for a sign of life.
   */
  private static final int NOTES_PER_GREETING = 128;

  private static final int LAZY_NOTES_PER_BEAT = 4 * NOTES_PER_MESSAGE;

  private static final int MOST_LATE_MINUTES = 1 << 24;

  private final SiteState state;
  private final Subscribe subscription;
  private final Consumer<Message> send;
  private final BooleanSupplier congested;
  private @Nullable Snapshot snapshot;

  /** The last snapshot, until its last part has had time to arrive. */
  private @Nullable Snapshot retained;

  private long retainedUntilMs = Time.FOREVER;
  private long next;
  private long dueMs = Time.DAWN;

  /** Before this, a standby gets nothing, however much there is to say. */
  private long earliestMs = Time.DAWN;

  /** A burst that congestion interrupts goes on later, and is no larger for that. */
  private int sentInBurst;

  private boolean greeted;

  /** All that the site had said before report {@code next}, and how much of it has been sent. */
  private static final class Snapshot {
    final List<Note> notes = new ArrayList<>();
    long next;
    long closedBeat;
    long oldestMs;
    int edition;
    int part;
  }

  /** A snapshot that an earlier feed began is carried on: starting it again might never end. */
  Feed(
      SiteState state,
      Subscribe subscription,
      @Nullable Feed earlier,
      Consumer<Message> send,
      BooleanSupplier congested) {
    this.state = state;
    this.subscription = subscription;
    this.send = send;
    this.congested = congested;
    this.next = subscription.next();
    Snapshot begun = earlier == null ? null : earlier.retained;
    long partsHad = Subscribe.SNAPSHOT - next;
    if (begun != null
        && partsHad >= 0
        && (partsHad - 1) * NOTES_PER_MESSAGE <= begun.notes.size()
        && state.backlog().reaches(begun.next)) {
      begun.part = (int) partsHad;
      snapshot = begun;
      retained = begun;
      next = begun.next;
    }
  }

  boolean isLive() {
    return subscription.pace() == Subscribe.Pace.LIVE;
  }

  /** Sends what is due, for as long as the link takes it. */
  void pump(long nowMs) {
    retained = snapshot == null && nowMs > retainedUntilMs ? null : retained;
    if (!isLive() && !isDue(nowMs)) {
      return;
    }
    while (snapshot != null || next != state.backlog().next() || !greeted) {
      if (congested.getAsBoolean()) {
        return;
      }
      if (snapshot == null && !state.backlog().reaches(next)) {
        snapshot = takeSnapshot();
        snapshot.next = next;
        retained = snapshot;
      }
      Reports reports = snapshot != null ? nextPart(snapshot) : nextStretch();
      send.accept(reports);
      retainedUntilMs = reports.kind() == Reports.Kind.STREAM ? retainedUntilMs : nowMs + LAZY_MS;
      greeted = true;
      sentInBurst += reports.statements().size();
      if (!isLive() && sentInBurst >= LAZY_NOTES_PER_BEAT - NOTES_PER_MESSAGE / 2) {
        // Bulk for a standby must leave the site's link free for the live feed most of the time.
        dueMs = afterBeat(nowMs);
        earliestMs = dueMs;
        sentInBurst = 0;
        return;
      }
    }
    dueMs = afterBeat(nowMs + LAZY_MS - 2L * state.topology().beatMs());
    earliestMs = afterBeat(nowMs);
    sentInBurst = 0;
  }

  private boolean isDue(long nowMs) {
    if (dueMs == Time.DAWN && needsLargeSnapshot()) {
      dueMs = afterBeat(nowMs + SNAPSHOT_WAIT_MS + stagger());
      earliestMs = dueMs;
    }
    return nowMs >= dueMs
        || sentInBurst > 0
        || dueMs - nowMs > LAZY_MS
        || (nowMs >= earliestMs
            && state.backlog().reaches(next)
            && state.backlog().notClaimsFrom(next) >= LAZY_NOTES);
  }

  private boolean needsLargeSnapshot() {
    return !state.backlog().reaches(next)
        && state.lanes().stream().mapToInt(cache -> cache.trails().size()).sum()
            > LAZY_NOTES_PER_BEAT;
  }

  private long stagger() {
    Roster roster = state.topology().roster();
    return SNAPSHOT_WAIT_MS * roster.seatOf(state.site()) / roster.seats().size();
  }

  /** The next moment at which a beat's live report has just left. */
  private long afterBeat(long timeMs) {
    return state.topology().timeOf(state.topology().beatOf(timeMs))
        + state.topology().beatMs() / 10;
  }

  private Reports nextStretch() {
    long first = next;
    List<Note> notes = new ArrayList<>();
    long closedBeat = state.reportedBeat();
    long oldestMs = Time.FOREVER;
    boolean answers = !greeted;
    for (; next < state.backlog().next(); next++) {
      Backlog.Filed report = state.backlog().get(next);
      if (next - first == MOST_MERGED
          || (next > first
              && notes.size() + report.notes().size()
                  > (greeted ? NOTES_PER_MESSAGE : NOTES_PER_GREETING))) {
        break;
      }
      notes.addAll(report.notes());
      closedBeat = report.closedBeat();
      oldestMs = Math.min(oldestMs, report.oldestMs());
      answers |= report.answers();
    }
    return new Reports(
        Reports.Kind.STREAM,
        first,
        next,
        0,
        closedBeat,
        lateMinutes(closedBeat, oldestMs),
        state.catalogVersion(),
        answers,
        spell(notes));
  }

  private Snapshot takeSnapshot() {
    Snapshot taken = new Snapshot();
    for (LaneCache cache : state.lanes()) {
      int lane = cache.lane().id();
      for (Trail trail : cache.trails()) {
        for (int i = 0; i < trail.size(); i++) {
          if (trail.isPushed(i)) {
            long seq = trail.seq(i, state.store().nextSeq());
            taken.notes.add(new Note.Pushed(lane, seq, Exhibits.isChosen(seq, trail.weight(i))));
          }
        }
        if (!trail.terms().equals(Terms.SILENT)) {
          taken.notes.add(new Note.Said(shortest(lane, trail)));
        }
      }
    }
    state.allowances().forEach(allowance -> taken.notes.add(new Note.Said(allowance)));
    taken.edition = taken.notes.hashCode();
    taken.closedBeat = state.reportedBeat();
    taken.oldestMs =
        state
            .store()
            .oldestSavedIn(
                state.topology().timeOf(subscription.settledBeat()),
                state.topology().timeOf(taken.closedBeat));
    next = state.backlog().next();
    return taken;
  }

  private static Statement shortest(int lane, Trail trail) {
    Statement claim = trail.terms().asClaim(lane, trail.key);
    return claim != null ? claim : new Statement.Restate(lane, trail.key, trail.terms());
  }

  private Reports nextPart(Snapshot taken) {
    // The first part is empty. It arrives at once, and shows that the line is busy and not broken.
    int from = Math.max(0, taken.part - 1) * NOTES_PER_MESSAGE;
    int until = Math.min(taken.notes.size(), taken.part * NOTES_PER_MESSAGE);
    boolean last = until == taken.notes.size();
    snapshot = last ? null : taken;
    return new Reports(
        last ? Reports.Kind.SNAPSHOT_END : Reports.Kind.SNAPSHOT_PART,
        taken.part++,
        next,
        taken.edition,
        taken.closedBeat,
        lateMinutes(taken.closedBeat, taken.oldestMs),
        state.catalogVersion(),
        true,
        spell(taken.notes.subList(from, until)));
  }

  private int lateMinutes(long closedBeat, long oldestMs) {
    return (int)
        Math.min(
            MOST_LATE_MINUTES,
            Math.max(0, state.topology().timeOf(closedBeat) - oldestMs) / 60_000);
  }

  /** Turns notes into statements. An event that has expired meanwhile is in no judged window. */
  private List<Statement> spell(List<Note> notes) {
    List<Statement> statements = new ArrayList<>(notes.size());
    for (Note note : notes) {
      if (note instanceof Note.Pushed pushed) {
        LaneCache cache = state.lane(pushed.lane());
        SavedEvent saved = state.store().get(pushed.seq());
        if (cache != null && saved != null) {
          Event event = saved.event();
          statements.add(
              new Statement.Push(
                  pushed.lane(),
                  cache.lane().keyOf(event),
                  event.time(),
                  state.topology().beatOf(saved.savedAtMs()),
                  pushed.exhibit() ? saved.seq() : Statement.Push.NO_SEQ,
                  cache.lane().strip(event, pushed.exhibit())));
        }
      } else {
        statements.add(((Note.Said) note).statement());
      }
    }
    return statements;
  }
}
