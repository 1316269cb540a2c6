package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.memory.MemoryBudget;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The undecided keys of one lane in one shard that are closed for want of heap. */
public final class ParkedKeys {
  /** The kinds of open keys that can be parked, from the cheapest to the dearest. */
  public enum Tier {
    /** Only a replay has named it, and nothing of its lookup has come. */
    REPLAYED,
    /** It waits only for rules that lag or are preparing. */
    BACKLOG,
    /** It waits only for unheard sites. */
    PENDING,
    /** It waits for its turn in a backlog that no site holds back. */
    POSTPONED,
    /** It waits for sites that are heard. */
    WAITING,
    /** The same, or it waits for its lookup. */
    LOOKUP
  }

  private final LaneState lane;

  /** How many there are, by their {@link OpenKey#sinceBeat}. */
  private final NavigableMap<Long, Integer> parked = new TreeMap<>();

  /** By the id of the rule, the least {@link OpenRules#behindSinceMs} of the parked keys. */
  private final Map<Integer, Long> parkedBehindMs = new HashMap<>();

  private final ParkedCounts parkedCounts = new ParkedCounts();

  ParkedKeys(LaneState lane) {
    this.lane = lane;
  }

  /** The open keys of a tier. The stream is lazy, and must end before any of them is parked. */
  public Stream<OpenKey> candidates(Tier tier, MemoryBudget memory) {
    return lane.open().all().stream().filter(key -> isIn(tier, key, memory));
  }

  private boolean isIn(Tier tier, OpenKey key, MemoryBudget memory) {
    return switch (tier) {
      case REPLAYED ->
          key.awaitsLookup
              && !key.urgent
              && !key.isOnlyListed
              && key.loaded.isEmpty()
              && mayParkAsLastResort(key, memory);
      case BACKLOG -> mayPark(key, memory) && key.onlyWaitsForBacklogs(lane.context());
      case PENDING -> key.isOnlyPending() && mayPark(key, memory);
      case POSTPONED -> mayParkPostponed(key, memory);
      case WAITING -> mayPark(key, memory);
      case LOOKUP -> mayParkAsLastResort(key, memory);
    };
  }

  /** Whether an open key only waits for the sites, and only its ends need be kept meanwhile. */
  private boolean mayPark(OpenKey key, MemoryBudget memory) {
    return key.onlyWaitsForSites() && mayParkAsLastResort(key, memory);
  }

  /** The same, but it may wait for its lookup, before which its pending windows are not known. */
  private boolean mayParkAsLastResort(OpenKey key, MemoryBudget memory) {
    return key.onlyWaitsForSitesOrLookup()
        && !lane.open().due().contains(key)
        && isParkable(key, memory);
  }

  /**
   * Whether a key only waits for an idle worker, in a backlog that is the coordinator's own. No
   * site holds such keys back, and a busy coordinator may have no idle worker for a long time.
   */
  private boolean mayParkPostponed(OpenKey key, MemoryBudget memory) {
    return lane.open().due().isPostponed(key)
        && !lane.open().due().isDue(key)
        && key.waiting != null
        && key.onlyWaitsForSites()
        && key.rules.areAllPostponed(lane.context())
        && lane.lane().members().stream()
            .filter(rule -> key.rules.ids().contains(rule.id()))
            .allMatch(rule -> !rule.isPreparing() && lane.context().keepsUp(rule))
        && isParkable(key, memory);
  }

  private static boolean isParkable(OpenKey key, MemoryBudget memory) {
    return !key.state.parties().isEmpty() && !memory.isLarge(key.state);
  }

  /** Closes one of the {@link #candidates}. Whatever opens it next has its ends evaluated again. */
  public void park(OpenKey key) {
    if (key.awaitsLookup) {
      lane.coverage().onParked(key.state.key);
    }
    KeyState.Parked.Awaited awaited = awaitedBy(key);
    int rule =
        lane.open().due().isPostponed(key) ? KeyState.Parked.ANY_RULE : key.soleAwaitedRule();
    long awaitedBeat = key.awaitedBeats.getOrDefault(rule, 0L);
    Span ends = Objects.requireNonNull(key.takeUndecided());
    key.state.parked =
        new KeyState.Parked(
            ends,
            key.sinceBeat,
            lane.owedFromMs(key.state, ends),
            rule,
            awaitedBeat,
            List.copyOf(key.listedRules),
            awaited,
            parkedCounts.epoch());
    parkedCounts.add(key.state.parked, 1);
    parked.merge(key.sinceBeat, 1, Integer::sum);
    key.rules.ids().forEach(id -> parkedBehindMs.merge(id, key.rules.behindSinceMs(id), Math::min));
    lane.open().close(key);
  }

  private KeyState.Parked.Awaited awaitedBy(OpenKey key) {
    if (key.isOnlyPending() || key.isOnlyListed) {
      return KeyState.Parked.Awaited.SITES;
    }
    Span ends = Objects.requireNonNull(Span.hull(key.waiting, key.pending));
    return key.awaitsLookup
            && !key.urgent
            && lane.lane().members().stream()
                .noneMatch(rule -> lane.mayWaitForASite(key.state.key, rule, ends))
        ? KeyState.Parked.Awaited.REPLAY
        : KeyState.Parked.Awaited.VERDICT;
  }

  /** Opens a key, if it is still parked. */
  public void resume(String key) {
    if (lane.peek(key).parked != null) {
      lane.open().open(key);
    }
  }

  /** The same, unless it would only go on waiting for its lookup or a rule's watermark. */
  public void resumeIfDue(String key) {
    KeyState.Parked was = lane.peek(key).parked;
    LaneRule rule = was == null ? null : lane.lane().member(was.rule());
    if (was != null
        && (!lane.coverage().isUnderWay(key) || was.owedFromMs() < lane.context().horizonMs())
        && (rule == null
            || lane.context().forRule(rule).asOfBeat() >= was.awaitedBeat()
            || lane.context().keepsUp(rule)
            || lane.context().withoutLeftOut(rule) != null
            || was.owedFromMs() < lane.context().horizonMs())) {
      lane.open().open(key);
    }
  }

  int size() {
    return parked.values().stream().mapToInt(Integer::intValue).sum();
  }

  public ParkedCounts counts() {
    return parkedCounts;
  }

  public boolean isEmpty() {
    return parked.isEmpty();
  }

  /** Whether a key may be parked that was weighed, and that this rule was then in doubt about. */
  boolean hasKeysOf(LaneRule rule) {
    return parkedBehindMs.containsKey(rule.id());
  }

  /** No parked key has been part of the rule's backlog for longer. */
  long behindSinceMs(LaneRule rule) {
    return parkedBehindMs.getOrDefault(rule.id(), Time.MAX_TIME);
  }

  /** A replay from this beat would reopen all parked keys. */
  long sinceBeat() {
    return parked.isEmpty() ? OpenKey.NO_BEAT : parked.firstKey();
  }

  Span unpark(OpenKey key, KeyState.Parked was) {
    key.state.parked = null;
    parked.merge(was.sinceBeat(), -1, (count, less) -> count == 1 ? null : count + less);
    if (parked.isEmpty()) {
      parkedBehindMs.clear();
    }
    key.wasPutOff = parkedCounts.isOverdue(was);
    parkedCounts.add(was, -1);
    key.sinceBeat = was.sinceBeat();
    key.listedRules.addAll(was.listedRules());
    if (was.owedFromMs() < lane.context().horizonMs()) {
      // The evaluation finds that these have expired while they waited, and has their gap written.
      key.waiting = new Span(was.owedFromMs(), was.ends().lastMs());
    }
    return was.ends();
  }
}
