package dev.insitu.site.admission;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.catalog.Selection;
import dev.insitu.rules.Event;
import dev.insitu.rules.WorkBudget;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.filter.EventWeigher;
import dev.insitu.site.lane.FloodingKeys;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.SiteState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Estimates a batch's {@link Load} from a random sample of its events, before it is saved. */
public final class LoadEstimator {
  private static final int LARGEST_SAMPLE = 32;
  private static final int EVENTS_PER_SAMPLE = 8;

  /** A sample is tested under each rule. With more than that for each event, fewer are taken. */
  private static final int TESTS_FOR_SAMPLES = 4;

  /** What storing and indexing an event costs, besides the rules' tests. */
  private static final int EVENT_UNITS = 300;

  /** What a long lane takes to archive an event, and to delete it when it has expired. */
  private static final int ARCHIVE_UNITS = 3_000;

  /**
   * An event that is claimed or pushed is tested about so many times. That is lost in the cost of
   * an ordinary event, but not in that of one whose test takes more than {@link
   * RuleState#COSTLY_UNITS}.
   */
  private static final int TESTS_PER_EVENT = 4;

  /** A longer event counts as several pushes. */
  private static final double BYTES_PER_PUSH = 32;

  /** Each lane hashes, logs and keeps its key, so the characters beyond these are charged for. */
  private static final int SHORT_KEY_CHARS = 64;

  /** This lets a beat bring a few megabytes of keys, which is little beside any cache's budget. */
  private static final int KEY_CHAR_UNITS = 64;

  private record LaneKey(int lane, String key) {}

  private final SplittableRandom random = new SplittableRandom(0);

  public LoadEstimate estimate(SiteState state, Batch batch, int encodedBytes) {
    List<Event> events = batch.events();
    List<LaneCache> lanes =
        state.lanes().stream()
            .filter(cache -> cache.lane().stream().reads(batch.stream().name()))
            .toList();
    UnaryOperator<Event> preview = state.store().preview(batch.stream());
    int rules = lanes.stream().mapToInt(cache -> cache.rules().size()).sum();
    int spacing = Math.max(EVENTS_PER_SAMPLE, rules / TESTS_FOR_SAMPLES);
    int wanted = Math.min(LARGEST_SAMPLE, (events.size() + spacing - 1) / spacing);
    long[] unitsByRule = new long[rules];
    Map<LaneKey, Integer> pushesByKey = new HashMap<>();
    int eventsPerSample = events.size() / Math.max(1, wanted);
    long units = 0;
    int sampled = 0;
    int pushed = 0;
    for (; sampled < wanted && units < WorkBudget.UNITS_PER_MILLISECOND; sampled++) {
      Event event = preview.apply(events.get(random.nextInt(events.size())));
      units += EVENT_UNITS + WorkSlice.widthUnits(event);
      boolean isPushed = false;
      int firstRule = 0;
      for (LaneCache cache : lanes) {
        Event row = cache.lane().stream().rowOf(batch.stream().name(), event);
        units +=
            addUnits(cache, row, unitsByRule, firstRule)
                + keyUnits(cache.lane(), row)
                + archiveUnits(cache.lane(), row);
        firstRule += cache.rules().size();
        isPushed =
            isPushed
                || (isLikelyPushed(cache, row, state.closedMs())
                    && hasRoom(cache, row, eventsPerSample, pushesByKey));
      }
      pushed += isPushed ? 1 : 0;
    }
    double scale = (double) events.size() / Math.max(1, sampled);
    double pushesEach =
        Math.max(1, encodedBytes / BYTES_PER_PUSH / Math.max(EVENTS_PER_SAMPLE, events.size()));
    return new LoadEstimate(
        new Load(Math.round(scale * units), Math.round(scale * pushed * pushesEach)),
        partsOf(lanes, unitsByRule, scale));
  }

  private static long archiveUnits(Lane lane, Event event) {
    Selection selection = lane.selection();
    return selection != null && lane.isLong() && selection.evaluator().isRelevant(event)
        ? ARCHIVE_UNITS
        : 0;
  }

  private static long keyUnits(Lane lane, Event event) {
    return lane.hasKey(event)
        ? (long) KEY_CHAR_UNITS * Math.max(0, lane.keyOf(event).length() - SHORT_KEY_CHARS)
        : 0;
  }

  /** Adds each rule's units to an array, in which the lane's rules begin at a given place. */
  private static long addUnits(LaneCache cache, Event event, long[] unitsByRule, int firstRule) {
    boolean isOrdinary = RuleState.isOrdinary(event);
    long units = 0;
    int place = firstRule;
    for (RuleState state : cache.rules()) {
      long part = unitsOf(state, event, isOrdinary);
      unitsByRule[place++] += part;
      units += part;
    }
    return units;
  }

  private static List<LoadEstimate.Part> partsOf(
      List<LaneCache> lanes, long[] unitsByRule, double scale) {
    List<LoadEstimate.Part> parts = new ArrayList<>(unitsByRule.length);
    int place = 0;
    for (LaneCache cache : lanes) {
      for (RuleState state : cache.rules()) {
        long units = unitsByRule[place++];
        if (units > 0) {
          parts.add(new LoadEstimate.Part(state.name, Math.round(scale * units)));
        }
      }
    }
    return parts;
  }

  /**
   * The filter's work that the event's source is charged for under one rule.
   *
   * @param isOrdinary what {@link RuleState#isOrdinary} says of the event
   */
  static long unitsOf(RuleState state, Event event, boolean isOrdinary) {
    if (event.time() >= state.rule.untilMs()) {
      return 0;
    }
    long units = isOrdinary ? state.ordinaryUnits : state.rule.units(event);
    if (units <= RuleState.COSTLY_UNITS) {
      return units;
    }
    return state.postpones(event) ? 0 : TESTS_PER_EVENT * units;
  }

  /**
   * Whether the key has room for the events that this sample stands for. What it brings beyond that
   * stays at the site, and delays only the key's own verdicts.
   */
  private static boolean hasRoom(
      LaneCache cache, Event event, int events, Map<LaneKey, Integer> pushesByKey) {
    String key = cache.lane().keyOf(event);
    int before =
        pushesByKey.merge(new LaneKey(cache.lane().id(), key), events, Integer::sum) - events;
    return before < cache.floods().room(key);
  }

  private static boolean isLikelyPushed(LaneCache cache, Event event, long nowMs) {
    if (!cache.lane().hasKey(event)) {
      return false;
    }
    KeyHistory history = cache.find(cache.lane().keyOf(event));
    EventWeigher.Weights weights = cache.weigher().weightsOfOne();
    for (RuleState rule : cache.rules()) {
      if (isLikelyPushed(cache.lane(), rule, history, event, weights, nowMs)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether the event is too heavy for a claim, or its key is watched. A rule that lags or may lag
   * is not counted, as it gives way before a source does.
   */
  static boolean isLikelyPushed(
      Lane lane,
      RuleState state,
      @Nullable KeyHistory history,
      Event event,
      EventWeigher.Weights weights,
      long nowMs) {
    LaneRule rule = state.rule;
    double claimed = WeightLevel.weight(Lane.STANDARD_CLAIM);
    return !rule.mayLag(nowMs)
        && !state.lags()
        && weights.isRelevant(state, event)
        && (history == null || !FloodingKeys.isFree(history.terms, rule, event.time()))
        && (lane.plan() == Plan.CENTRAL
            || weights.bound(state, event) > claimed
                && !rule.countsSites()
                && rule.weight(event) > claimed
            || history != null
                && history.terms.of(rule.id()).limit().at(event.time()) == WeightLevel.NONE);
  }
}
