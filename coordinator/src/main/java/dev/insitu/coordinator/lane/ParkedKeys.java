package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.KeyState.Parked;
import dev.insitu.coordinator.state.KeyState.Parked.Awaited;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.work.Blocker;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The undecided keys of one lane in one shard that are closed for want of heap, or of a lookup.
 * Their ends are kept with their state, and whatever opens one next has them evaluated again. Here
 * they are only counted. A key is <em>overdue</em> if it waited for its verdict, or if the unheard
 * sites have changed in a way that may concern it.
 */
public final class ParkedKeys {
  /** The kinds of open keys that can be parked, from the cheapest to the dearest. */
  public enum Tier {
    /** No deadline runs: it waits for a replay's lookup, or for rules that lag or prepare. */
    COLD,
    /** It waits only for unheard sites. */
    PENDING,
    /** It waits for anything but a live turn. */
    WAITING,
    /** It has queued for a live turn beyond its deadline, and its known events make no hit. */
    DOUBTFUL,
    /** The same, or it has yet to be weighed. */
    QUEUED
  }

  private final LaneState lane;

  /** How many there are, by their {@link OpenKey#sinceBeat}. */
  private final NavigableMap<Long, Integer> bySinceBeat = new TreeMap<>();

  /** By the id of the rule, the least {@link Obligation#behindSinceMs} that any has had. */
  private final Map<Integer, Long> behindSinceMs = new HashMap<>();

  /** It grows whenever the unheard sites change. */
  private int epoch;

  /** The last epoch that began with the loss of a site. */
  private int lossEpoch;

  private int size;
  private boolean awaitsLoad;
  private boolean hasUnscanned;

  // These leave out the keys that a change has made overdue.
  private int forSites;
  private int forReplay;
  private int forVerdict;

  /** Since when some key has been parked that waits for more than the unheard sites. */
  private long inProgressSinceMs = Time.MAX_TIME;

  ParkedKeys(LaneState lane) {
    this.lane = lane;
  }

  /** The open keys of a tier. The stream is lazy, and must end before any of them is parked. */
  public Stream<OpenKey> candidates(Tier tier, MemoryBudget memory) {
    return obligationsIn(tier)
        .map(owed -> owed.key)
        .filter(key -> isIn(tier, key) && onlyWaits(key) && !memory.isLarge(key.state))
        .distinct();
  }

  private Stream<Obligation> obligationsIn(Tier tier) {
    Obligations table = lane.open().table;
    return switch (tier) {
      case COLD -> table.waitingFor(Blocker.REPLAY, Blocker.BACKLOG, Blocker.BEAT, Blocker.ANSWER);
      case PENDING -> table.waitingFor(Blocker.SITE);
      case WAITING -> table.waitingFor(Blocker.values());
      case DOUBTFUL, QUEUED -> table.waitingFor(Blocker.TURN);
    };
  }

  private boolean isIn(Tier tier, OpenKey key) {
    EvaluationContext context = lane.context();
    if (tier.compareTo(Tier.WAITING) > 0) {
      long lateMs = context.nowMs() - Timeouts.ALERT_DEADLINE_MS;
      return !key.holdsHit
          && key.any(owed -> owed.isDue() && owed.sinceMs <= lateMs)
          && !key.awaitsLookup()
          && (tier == Tier.QUEUED || !key.ofAllRules.isDue());
    } else if (key.fresh != null || key.any(Obligation::isDue)) {
      return tier == Tier.WAITING
          && !key.any(
              owed ->
                  owed == key.ofAllRules
                      ? owed.isDue() && (key.isUrgent() || key.holdsHit) || key.awaitsLookup()
                      : !owed.isPostponed(context) || !isLiveAtAllSites(owed.rule));
    }
    return switch (tier) {
      case COLD ->
          key.awaitsLookup()
              ? key.origin == OpenKey.Origin.REPLAY && key.loaded.isEmpty()
              : !key.any(
                  owed -> owed.pending != null || owed.ends != null && !owed.isPostponed(context));
      case PENDING -> key.isOnlyPending();
      case WAITING, DOUBTFUL, QUEUED -> true;
    };
  }

  private boolean isLiveAtAllSites(int id) {
    LaneRule rule = lane.lane().member(id);
    return rule != null && !rule.isPreparing() && lane.context().keepsUp(rule);
  }

  /** Whether its ends are all that must be kept of it. */
  private static boolean onlyWaits(OpenKey key) {
    return key.recheck == null
        && undecidedEnds(key) != null
        && !key.any(owed -> owed.suspended != null || owed.background != null)
        && key.proposed.isEmpty()
        && !key.backlog.hasDelays()
        && !key.backlog.isPaused()
        && !key.state.parties().isEmpty();
  }

  private static @Nullable Span undecidedEnds(OpenKey key) {
    return Span.hull(key.fresh, key.hull(owed -> Span.hull(owed.ends, owed.pending)));
  }

  /** Closes a key of which only its ends must be kept, and returns whether it is one. */
  boolean parkIfPossible(OpenKey key) {
    boolean isPossible = onlyWaits(key) && !key.state.isPaged();
    if (isPossible) {
      park(key);
    }
    return isPossible;
  }

  /** Closes a key that gets no lookup, and returns whether that was possible. */
  public boolean parkUntilLoaded(OpenKey key) {
    if (!parkIfPossible(key)) {
      return false;
    }
    awaitsLoad = true;
    hasUnscanned = true;
    return true;
  }

  /**
   * Whether some may have got no lookup. Their rules then lag, as too many are late to be listed.
   */
  public boolean awaitsLoad() {
    return awaitsLoad;
  }

  /** Whether a key has got no lookup since the last call. */
  public boolean takeUnscanned() {
    boolean had = hasUnscanned;
    hasUnscanned = false;
    return had;
  }

  /** Closes one of the {@link #candidates}. */
  public void park(OpenKey key) {
    if (key.awaitsLookup()) {
      lane.coverage().onParked(key.state.key);
    }
    Span ends = Objects.requireNonNull(undecidedEnds(key));
    Obligation last = key.obligations.get(key.obligations.size() - 1);
    boolean awaitsOneWatermark =
        key.obligations.size() == 2
            && !key.awaitsLookup()
            && last.blocker() == Blocker.BACKLOG
            && last.pull == null
            && last.pending == null;
    key.state.parked =
        new Parked(
            ends,
            key.sinceBeat,
            lane.owedFromMs(key, ends),
            awaitsOneWatermark ? last.rule : Parked.ANY_RULE,
            awaitsOneWatermark ? last.wakeBeat : 0,
            List.copyOf(key.listedRules),
            awaitedBy(key, ends),
            epoch);
    count(key.state.parked, 1);
    for (Obligation owed : key.obligations.subList(1, key.obligations.size())) {
      behindSinceMs.merge(owed.rule, owed.behindSinceMs, Math::min);
    }
    lane.open().close(key);
  }

  private Awaited awaitedBy(OpenKey key, Span ends) {
    if (key.isOnlyPending() || key.origin == OpenKey.Origin.LIST) {
      return Awaited.SITES;
    }
    return !lane.coverage().isComplete(key.state.key)
            && (lane.coverage().isRationed() || !key.isUrgent() && key.state.parties().size() == 1)
            && !mayWaitForASite(key.state, ends)
        ? Awaited.REPLAY
        : Awaited.VERDICT;
  }

  /** The log may have yet to get the events that an unheard site has sent. */
  private boolean mayWaitForASite(KeyState key, Span ends) {
    return !lane.context().unheard().isEmpty()
        && (key.parties().stream().anyMatch(party -> !lane.context().hears(party.site))
            || lane.lane().members().stream()
                .anyMatch(rule -> lane.mayWaitForASite(key.key, rule, ends)));
  }

  /** The lane has the earlier one's store. All its keys are overdue, as the sites have changed. */
  void takeOver(ParkedKeys earlier) {
    bySinceBeat.putAll(earlier.bySinceBeat);
    behindSinceMs.putAll(earlier.behindSinceMs);
    size = earlier.size;
    forVerdict = earlier.forVerdict;
    epoch = earlier.epoch;
    onUnheardChanged(true);
  }

  /** Counts a key that its last owner had parked. What it waited for there may have come since. */
  public void adopt(KeyState key) {
    Parked was = Objects.requireNonNull(key.parked);
    key.parked =
        new Parked(
            was.ends(),
            was.sinceBeat(),
            was.owedFromMs(),
            was.rule(),
            was.awaitedBeat(),
            was.listedRules(),
            Awaited.VERDICT,
            epoch);
    count(key.parked, 1);
  }

  /** Opens a key, if it is still parked. */
  public void resume(String key) {
    if (size > 0 && lane.peek(key).parked != null) {
      lane.open().resume(key);
    }
  }

  /** The same, unless it would only go on waiting for its lookup or a rule's watermark. */
  public void resumeIfDue(String key) {
    EvaluationContext context = lane.context();
    Parked was = lane.peek(key).parked;
    LaneRule rule = was == null ? null : lane.lane().member(was.rule());
    if (was != null
        && (was.owedFromMs() < context.horizonMs()
            || !lane.coverage().isUnderWay(key)
                && (rule == null
                    || context.forRule(rule).asOfBeat() >= was.awaitedBeat()
                    || context.keepsUp(rule)
                    || context.withoutLeftOut(rule) != null))) {
      lane.open().resume(key);
    }
  }

  /** Returns the ends that a key which has just been opened was parked with. */
  Span unpark(OpenKey key, Parked was) {
    key.state.parked = null;
    key.sinceBeat = was.sinceBeat();
    key.listedRules.addAll(was.listedRules());
    if (isOverdue(was)) {
      key.origin = OpenKey.Origin.REPLAY;
      key.ofAllRules.sinceMs = lane.context().nowMs() - Timeouts.ALERT_DEADLINE_MS;
    }
    if (was.owedFromMs() < lane.context().horizonMs()) {
      // The evaluation finds that these have expired while they waited, and has their gap written.
      key.ofAllRules.ends = new Span(was.owedFromMs(), was.ends().lastMs());
    }
    count(was, -1);
    return was.ends();
  }

  void onUnheardChanged(boolean lost) {
    epoch++;
    forSites = 0;
    if (lost) {
      lossEpoch = epoch;
      forReplay = 0;
    }
    noteProgress();
  }

  /** The step is 1 for a key that is parked, and -1 for one that is opened. */
  private void count(Parked key, int step) {
    size += step;
    bySinceBeat.merge(key.sinceBeat(), step, (count, more) -> count == -more ? null : count + more);
    if (key.awaited() == Awaited.VERDICT) {
      forVerdict += step;
    } else if (!isOverdue(key)) {
      forSites += key.awaited() == Awaited.SITES ? step : 0;
      forReplay += key.awaited() == Awaited.REPLAY ? step : 0;
    }
    if (size == 0) {
      behindSinceMs.clear();
      awaitsLoad = false;
    }
    noteProgress();
  }

  private void noteProgress() {
    inProgressSinceMs =
        size == forSites ? Time.MAX_TIME : Math.min(inProgressSinceMs, lane.context().nowMs());
  }

  public boolean isOverdue(Parked key) {
    return switch (key.awaited()) {
      case SITES -> key.epoch() != epoch;
      case REPLAY -> key.epoch() < lossEpoch;
      case VERDICT -> true;
    };
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public int overdue() {
    return size - forSites - forReplay;
  }

  /** The narrowest selection that has all the overdue keys. */
  public KeyStateStore.Selection overdueSelection() {
    return overdue() == forVerdict
        ? KeyStateStore.Selection.AWAITS_VERDICT
        : KeyStateStore.Selection.PARKED;
  }

  /** Whether some wait for their lookups in a replay. */
  public boolean awaitsReplay() {
    return forReplay > 0;
  }

  long inProgressSinceMs() {
    return inProgressSinceMs;
  }

  /** Whether a key may be parked that was weighed, and that this rule was then in doubt about. */
  boolean hasKeysOf(LaneRule rule) {
    return behindSinceMs.containsKey(rule.id());
  }

  /** No parked key has been part of the rule's backlog for longer. */
  long behindSinceMs(LaneRule rule) {
    return behindSinceMs.getOrDefault(rule.id(), Time.MAX_TIME);
  }

  /** A replay from this beat would reopen them all. */
  public long sinceBeat() {
    return size == 0 ? OpenKey.NO_BEAT : bySinceBeat.firstKey();
  }
}
