package dev.insitu.site.admission;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.rules.Event;
import dev.insitu.site.filter.EventWeigher;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.store.SavedEvent;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * When admission is about to refuse a source, this looks in a sample of the latest events for one
 * rule that is the cause. That rule then falls behind, and the source is no longer charged for it.
 *
 * <p>An older rule is blamed only at a site with a single source. Where there are several, refusing
 * the one whose traffic has changed keeps that rule on time for all the others.
 */
public final class CostlyRuleDetector {
  private static final int SAMPLE = 64;

  /** A rule is the cause if it has this share of the load. */
  private static final double DOMINANT = 0.8;

  private final Map<RuleState, Long> units = new LinkedHashMap<>();
  private final Map<RuleState, Long> pushes = new LinkedHashMap<>();

  /**
   * A key counts once. Those that come often are a narrower cause than any rule, and soon flood.
   */
  private final Set<Map.Entry<RuleState, String>> pushedKeys = new HashSet<>();

  private int sampled;

  private CostlyRuleDetector() {}

  public static Optional<RuleState> find(SiteState state, boolean hasOneSource) {
    CostlyRuleDetector sample = new CostlyRuleDetector();
    long fromSeq = Math.max(state.store().firstSeq(), state.reportedSeq());
    long stride = 1 + (state.closedSeq() - fromSeq) / SAMPLE;
    for (long seq = fromSeq; seq < state.closedSeq(); seq += stride) {
      sample.add(state, seq);
    }
    return dominant(sample.units, (long) RuleState.COSTLY_UNITS * sample.sampled)
        .or(() -> dominant(sample.pushes, sample.sampled / 2))
        .filter(rule -> hasOneSource || rule.rule.mayLag(state.closedMs()));
  }

  private void add(SiteState state, long seq) {
    sampled++;
    for (LaneCache cache : state.lanes()) {
      Lane lane = cache.lane();
      SavedEvent saved = cache.store().get(seq);
      Event event = saved == null ? null : saved.event();
      if (event != null && lane.hasKey(event) && lane.plan() == Plan.ADAPTIVE) {
        String key = lane.keyOf(event);
        KeyHistory history = cache.find(key);
        boolean isOrdinary = RuleState.isOrdinary(event);
        EventWeigher.Weights weights = cache.weightsOf(seq);
        for (RuleState rule : cache.rules()) {
          units.merge(rule, LoadEstimator.unitsOf(rule, event, isOrdinary), Long::sum);
          boolean pushed =
              LoadEstimator.isLikelyPushed(lane, rule, history, event, weights, state.closedMs());
          boolean counts =
              pushed && !cache.floods().isFlooding(key) && pushedKeys.add(Map.entry(rule, key));
          pushes.merge(rule, counts ? 1L : 0, Long::sum);
        }
      }
    }
  }

  /** A rule that is alone holds up no other, so its source may as well wait. */
  private static Optional<RuleState> dominant(Map<RuleState, Long> loads, long least) {
    long total = loads.values().stream().mapToLong(Long::longValue).sum();
    return loads.entrySet().stream()
        .filter(rule -> loads.size() > 1 && rule.getValue() > Math.max(least, DOMINANT * total))
        .map(Map.Entry::getKey)
        .findAny();
  }
}
