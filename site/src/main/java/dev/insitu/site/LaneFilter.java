package dev.insitu.site;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Request;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Event;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the filter of one lane for the site's leader, and writes that lane's part of each report.
 */
final class LaneFilter {
  /** A claim on a key that has not been seen for this long is given up. */
  private static final long IDLE_MS = 6 * 3_600_000L;

  /** With more keys than this, a claim is given up as soon as its events have expired. */
  private static final int MANY_KEYS = 1 << 20;

  private static final int SAMPLED_EVENTS = 256;

  private final SiteState state;
  private final LaneCache cache;
  private final Tactics tactics;
  private final Surveyor surveyor;
  private final int share;
  private final Map<Trail, KeyFilter> keys = new LinkedHashMap<>();
  private @Nullable Audit audit;
  private long accounted;
  private long reportedMs;
  private long talliedBeat;
  private double unclaimed;

  LaneFilter(SiteState state, LaneCache cache) {
    this.state = state;
    this.cache = cache;
    this.share = cache.lane().allowance(state.topology().roster(), state.site());
    boolean silent =
        cache.isOpen()
            ? cache.allowance().at(Time.FOREVER) > Level.NONE
            : cache.lane().startsSilent(share);
    this.tactics =
        new Tactics(silent ? Tactics.Mode.SILENT : Tactics.Mode.CLAIMING, state.closedMs());
    this.surveyor = new Surveyor(state.closedMs());
    this.accounted = cache.isOpen() ? cache.indexed() : 0;
    this.reportedMs = state.closedMs();
    this.talliedBeat = state.closedBeat();
  }

  Tactics tactics() {
    return tactics;
  }

  /**
   * What the site must say of this lane now.
   *
   * @param visited trails whose turn it is to be looked at for idle claims
   */
  List<Note> report(List<Request> requests, boolean urgent, List<Trail> visited) {
    Lane lane = cache.lane();
    boolean adaptive = lane.plan() == Plan.ADAPTIVE;
    boolean pushing =
        lane.plan() == Plan.CENTRAL || (adaptive && tactics.mode() == Tactics.Mode.PUSHING);
    Steps allowance = nextAllowance();
    KeyFilter.Setting setting =
        new KeyFilter.Setting(
            cache, allowance, adaptive, pushing, state.closedMs(), state.store().nextSeq());
    Function<Trail, KeyFilter> filterOf =
        trail -> keys.computeIfAbsent(trail, unused -> new KeyFilter(setting, trail));

    if (audit != null || (adaptive && pushing)) {
      doubtNewEvents(allowance);
    }
    cache.unchecked().forEach(trail -> keys.put(trail, new KeyFilter(setting, trail)));
    serve(requests, urgent, filterOf);
    visited.stream().filter(this::isIdle).forEach(trail -> filterOf.apply(trail).release());
    boolean settled = audit(filterOf);

    List<Note> notes = new ArrayList<>();
    for (KeyFilter key : keys.values()) {
      key.finish(notes);
      if (key.claimedUnder(Level.weight(share))) {
        tactics.recordLightClaim();
      }
    }
    keys.clear();
    tactics.record(cache.indexed() - accounted, requests.size(), notes, state.closedMs());
    accounted = cache.indexed();
    reportedMs = state.closedMs();
    if (settled && (!cache.isOpen() || !allowance.equals(cache.allowance()))) {
      notes.add(new Note.Said(new Statement.Allowance(lane.id(), allowance)));
    }
    if (adaptive) {
      surveyor.poll(lane, state).ifPresent(survey -> notes.add(new Note.Said(survey)));
    }
    return notes;
  }

  /** The allowance that this report's keys are held against. */
  private Steps nextAllowance() {
    Steps current = cache.allowance();
    boolean has = current.at(Time.FOREVER) > Level.NONE;
    boolean wants = cache.lane().plan() != Plan.ADAPTIVE || tactics.mode() == Tactics.Mode.SILENT;
    if (audit == null && !cache.isOpen()) {
      audit = Audit.ofOpening(state, cache, cache.lane().startsSilent(share) ? share : Level.NONE);
    } else if (audit == null && has && !wants) {
      audit = Audit.ofWithdrawal(state, cache);
    }
    if (audit != null) {
      return audit.allowance();
    }
    return wants && !has
        ? current.raise(Time.floor(state.closedMs()), Time.FOREVER, share)
        : current;
  }

  /**
   * The cache lets events pass by what the log says. It can't know that this leader is about to
   * announce another allowance, or means to push them all.
   */
  private void doubtNewEvents(Steps allowance) {
    Lane lane = cache.lane();
    long fromSeq = audit == null || cache.isOpen() ? 0 : audit.untilSeq();
    state
        .store()
        .scan(
            lane.stream(),
            Math.max(fromSeq, state.reportedSeq()),
            state.closedSeq(),
            saved -> {
              Event event = saved.event();
              if (lane.relevance(event) != 0
                  && cache.needsFilter(allowance, lane.keyOf(event), event.time())) {
                cache.markUnchecked(cache.trail(lane.keyOf(event)), event.time());
              }
              return true;
            });
  }

  /** Checks the next keys against a coming allowance, and returns whether none are left. */
  private boolean audit(Function<Trail, KeyFilter> filterOf) {
    if (audit == null) {
      return true;
    }
    long fromMs = audit.fromMs();
    boolean done = audit.advance(trail -> filterOf.apply(trail).recheckFrom(fromMs));
    audit = done ? null : audit;
    return done;
  }

  private void serve(List<Request> requests, boolean urgent, Function<Trail, KeyFilter> filterOf) {
    int pulls = 0;
    int strays = 0;
    for (Request request : requests) {
      if (request instanceof Request.OfKey ofKey) {
        Trail trail = cache.trail(ofKey.key());
        filterOf.apply(trail).serve(request);
        if (request instanceof Request.Pull pull) {
          pulls++;
          strays += trail.indexOf(pull.fromMs()) == trail.size() ? 1 : 0;
        }
      } else if (request instanceof Request.Tally tally) {
        tactics.recordTally(tally.pulls(), state.closedBeat() - talliedBeat, state.closedMs());
        talliedBeat = state.closedBeat();
      }
    }
    if (tactics.mode() == Tactics.Mode.SILENT) {
      unclaimed = strays > 0 ? estimateUnclaimed() : unclaimed;
      tactics.recordSilent(
          strays,
          urgent && strays > 0 && strays == pulls,
          unclaimed,
          state.closedMs() - reportedMs,
          state.closedMs());
    }
  }

  /**
   * About how many keys of the last window rely on the allowance. In a sample of events, each
   * stands for its share of its key.
   */
  private double estimateUnclaimed() {
    Lane lane = cache.lane();
    long fromMs = state.closedMs() - lane.withinMs();
    long fromSeq = Math.min(cache.index().firstSeqFrom(fromMs), state.closedSeq());
    long stride = 1 + (state.closedSeq() - fromSeq) / SAMPLED_EVENTS;
    double keys = 0;
    for (long seq = fromSeq; seq < state.closedSeq(); seq += stride) {
      Event event = state.store().eventOf(lane.stream(), seq);
      if (event == null || lane.relevance(event) == 0) {
        continue;
      }
      String key = lane.keyOf(event);
      Trail trail = cache.find(key);
      if (trail == null || trail.terms().claimed().at(Time.FOREVER) == Level.NONE) {
        int events = cache.index().candidates(key, fromMs, Time.FOREVER).size();
        keys += (double) stride / Math.max(1, events);
      }
    }
    return keys;
  }

  private boolean isIdle(Trail trail) {
    return trail.lastSeenMs < cache.floorMs(state.closedMs())
        && trail.terms().claimed().at(Time.FOREVER) > Level.NONE
        && (trail.lastSeenMs < state.closedMs() - IDLE_MS || cache.trails().size() > MANY_KEYS);
  }
}
