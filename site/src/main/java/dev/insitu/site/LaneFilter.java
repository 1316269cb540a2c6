package dev.insitu.site;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Request;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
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

  /** How many keys one report checks while the allowance is being withdrawn. */
  private static final int WITHDRAWN_PER_REPORT = 4096;

  private static final int SAMPLED_KEYS = 256;

  private final SiteState state;
  private final LaneCache cache;
  private final Tactics tactics;
  private final Surveyor surveyor;
  private final int share;
  private final Map<Trail, KeyFilter> keys = new LinkedHashMap<>();
  private @Nullable Withdrawal withdrawal;
  private long accounted;
  private long reportedMs;
  private long talliedBeat;
  private double unclaimed;

  /** A lower allowance. It is announced only once every key has been checked against it. */
  private record Withdrawal(Steps allowance, long fromMs, Iterator<Trail> unchecked) {}

  LaneFilter(SiteState state, LaneCache cache) {
    this.state = state;
    this.cache = cache;
    this.share = cache.lane().allowance(state.topology().roster(), state.site());
    boolean silent = !cache.isOpen() || cache.allowance().at(Time.FOREVER) > Level.NONE;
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
   * @param copied whether a standby is being fed
   */
  List<Note> report(List<Request> requests, boolean urgent, List<Trail> visited, boolean copied) {
    Lane lane = cache.lane();
    boolean adaptive = lane.plan() == Plan.ADAPTIVE;
    boolean pushing =
        lane.plan() == Plan.CENTRAL || (adaptive && tactics.mode() == Tactics.Mode.PUSHING);
    Steps allowance = nextAllowance();
    KeyFilter.Setting setting =
        new KeyFilter.Setting(
            lane, allowance, adaptive, pushing, state.closedMs(), state.store().nextSeq());
    Function<Trail, KeyFilter> filterOf =
        trail -> keys.computeIfAbsent(trail, unused -> new KeyFilter(setting, trail));

    cache.unchecked().forEach(filterOf::apply);
    serve(requests, urgent, filterOf);
    visited.stream().filter(this::isIdle).forEach(trail -> filterOf.apply(trail).release());
    boolean settled = withdraw(filterOf);

    List<Note> notes = new ArrayList<>();
    for (KeyFilter key : keys.values()) {
      key.finish(notes);
      if (key.claimedUnder(Level.weight(share))) {
        tactics.recordLightClaim();
      }
    }
    keys.clear();
    tactics.record(cache.indexed() - accounted, requests.size(), notes, copied, state.closedMs());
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
    if (!cache.isOpen()) {
      return Steps.NONE.set(Time.DAWN, Time.FOREVER, share);
    }
    Steps current = cache.allowance();
    boolean has = current.at(Time.FOREVER) > Level.NONE;
    boolean wants = cache.lane().plan() != Plan.ADAPTIVE || tactics.mode() == Tactics.Mode.SILENT;
    if (withdrawal == null && has && !wants) {
      long fromMs = Time.floor(state.closedMs() - cache.lane().withinMs() - Time.GRAIN_MS);
      Steps lower =
          current
              .forgetBefore(cache.floorMs(state.closedMs()))
              .lower(fromMs, Time.FOREVER, Level.NONE);
      withdrawal = new Withdrawal(lower, fromMs, List.copyOf(cache.trails()).iterator());
    }
    if (withdrawal != null) {
      return withdrawal.allowance();
    }
    return wants && !has
        ? current.raise(Time.floor(state.closedMs()), Time.FOREVER, share)
        : current;
  }

  /** Checks the next keys against a lower allowance, and returns whether none are left. */
  private boolean withdraw(Function<Trail, KeyFilter> filterOf) {
    if (withdrawal == null) {
      return true;
    }
    for (int checked = 0; checked < WITHDRAWN_PER_REPORT && withdrawal.unchecked().hasNext(); ) {
      Trail trail = withdrawal.unchecked().next();
      if (trail.lastSeenMs >= withdrawal.fromMs()) {
        filterOf.apply(trail).recheckFrom(withdrawal.fromMs());
        checked++;
      }
    }
    boolean done = !withdrawal.unchecked().hasNext();
    withdrawal = done ? null : withdrawal;
    return done;
  }

  private void serve(List<Request> requests, boolean urgent, Function<Trail, KeyFilter> filterOf) {
    Map<String, Trail> asked = new HashMap<>();
    int pulls = 0;
    int strays = 0;
    for (Request request : requests) {
      if (request instanceof Request.OfKey ofKey) {
        Trail trail = asked.computeIfAbsent(ofKey.key(), cache::peek);
        filterOf.apply(trail).serve(request);
        if (request instanceof Request.Pull pull) {
          pulls++;
          strays += trail.indexOf(pull.fromMs()) == trail.size() ? 1 : 0;
        }
      } else if (request instanceof Request.Tally tally) {
        tactics.recordTally(
            tally.pulls(),
            state.closedBeat() - talliedBeat,
            cache.trails().size(),
            state.closedMs());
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

  /** About how many keys of the last window rely on the allowance. */
  private double estimateUnclaimed() {
    long fromMs = state.closedMs() - cache.lane().withinMs();
    long found =
        cache.trails().stream()
            .limit(SAMPLED_KEYS)
            .filter(
                trail ->
                    trail.lastSeenMs >= fromMs
                        && trail.terms.claimed().at(Time.FOREVER) == Level.NONE)
            .count();
    return found * Math.max(1, cache.trails().size() / (double) SAMPLED_KEYS);
  }

  private boolean isIdle(Trail trail) {
    return trail.size() == 0
        && trail.terms.claimed().at(Time.FOREVER) > Level.NONE
        && (trail.lastSeenMs < state.closedMs() - IDLE_MS || cache.trails().size() > MANY_KEYS);
  }
}
