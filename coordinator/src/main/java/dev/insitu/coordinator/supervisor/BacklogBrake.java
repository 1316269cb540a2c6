package dev.insitu.coordinator.supervisor;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.OwedWork;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.cluster.Timeouts;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Says for one round where the rules that lag must pause, so that they catch up only with the time,
 * the memory and the lines that are left over. A rule is paused as soon as its own keys queue up,
 * unless another has far more work waiting.
 */
final class BacklogBrake {
  /**
   * The matches that waited for a site are due soon after its return, and those of a rule that it
   * has missed wait for it to catch up. So for this long only a lack of room makes it pause that.
   */
  private static final long SPARED_MS = 2 * Timeouts.CATCH_UP_MS;

  /** Sites stop feeding the rules that lag once their keys wait so long for their turn. */
  private static final long MOST_POSTPONED_MS = 500;

  /**
   * While a rule lags, its ordinary traffic alone keeps a few keys waiting. A pause would not
   * shorten that queue, and only keep the rule from catching up.
   */
  private static final long FEW_KEYS_PER_SHARD = 16;

  /** With this share of the keys open, memory may be freed only by a move of the watermark. */
  private static final double MANY_OPEN = 1.0 / 16;

  /**
   * The coordinator in this round.
   *
   * @param isOverloaded whether it has been behind for longer than a passing cause explains
   * @param isRecovering whether shards load, or a site has just come or gone
   */
  record Strain(
      boolean isBehind,
      boolean isOverloaded,
      boolean isRecovering,
      boolean isShortOfMemory,
      Collection<SiteId> lateSites) {}

  private final Strain strain;
  private final Map<String, OwedWork> postponed;
  private final double meanQueued;
  private final long fewKeys;
  private final boolean manyOpen;

  BacklogBrake(Strain strain, List<ShardStats> stats) {
    this.strain = strain;
    postponed = OwedWork.ofAll(stats);
    meanQueued =
        postponed.values().stream()
            .filter(own -> own.queuedKeys() > 0 || own.lagMs() > 0)
            .mapToLong(OwedWork::queuedKeys)
            .average()
            .orElse(0);
    fewKeys = FEW_KEYS_PER_SHARD * stats.size();
    manyOpen =
        strain.isShortOfMemory()
            && stats.stream().mapToLong(ShardStats::openKeys).sum()
                > MANY_OPEN * stats.stream().mapToLong(ShardStats::keys).sum();
  }

  /** Whether the keys that wait for the rule's hindmost site are what fills the memory. */
  boolean needsWatermark(EvaluationContext context, LaneRule rule) {
    return manyOpen && !lacksTime(rule, context.nowMs());
  }

  /** All but the hindmost. To pause that too would keep the keys that wait for it open for good. */
  static Stream<SiteId> sitesAhead(EvaluationContext context, LaneRule rule) {
    long leastBeat = context.allowances().laggingBeat(rule, context.unheard());
    return context.covered().stream()
        .filter(site -> context.allowances().watermarkOf(rule, site).beat() > leastBeat);
  }

  /** The sites whose backlog for the rule must wait. */
  Stream<SiteId> backlogsToPause(EvaluationContext context, LaneRule rule) {
    Collection<SiteId> sites =
        strain.isShortOfMemory() || lacksTime(rule, context.nowMs())
            ? context.covered()
            : strain.lateSites();
    return sites.stream()
        .filter(site -> context.allowances().watermarkOf(rule, site).lags())
        .filter(site -> strain.isShortOfMemory() || !hasJustReturned(context, rule, site));
  }

  private boolean lacksTime(LaneRule rule, long nowMs) {
    OwedWork own = postponed.getOrDefault(rule.rule().name(), OwedWork.NONE);
    return strain.isOverloaded()
        || (!(strain.isRecovering() && isAboutToGoLive(rule, nowMs))
            && own.queuedKeys() > fewKeys
            && (own.queuedMs() > MOST_POSTPONED_MS
                || (strain.isBehind() && own.queuedKeys() >= meanQueued / 2)));
  }

  /** It then will, and its alerts would be late if the sites had yet to catch up with it. */
  private static boolean isAboutToGoLive(LaneRule rule, long nowMs) {
    return rule.isPreparing() && nowMs - rule.fromMs() > RuleSupervisor.LONGEST_PREPARATION_MS / 2;
  }

  private static boolean hasJustReturned(EvaluationContext context, LaneRule rule, SiteId site) {
    return !rule.isPreparing()
        && context.positionOf(site).changedMs() > context.nowMs() - SPARED_MS;
  }
}
