package dev.insitu.coordinator.supervisor;

import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.OwedWork;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Request;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Makes rules give way when this coordinator is overloaded, by telling the sites to pause them. A
 * rule that lags already is paused at the first sign, unless another has far more work waiting. One
 * that keeps up is paused only if it {@link LaneRule#mayLag} and is plainly the cause. Each owner
 * of shards decides for itself, and a pause runs out unless it is repeated.
 */
public final class RulePauser {
  /** Rules stop filling the memory before sources are refused for it. */
  private static final double MOST_MEMORY = 0.9;

  /** A delay that ends sooner than this is not laid on a rule that keeps up. */
  private static final int LASTING_ROUNDS = 3;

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

  private final AlertProposer proposer;
  private Map<String, Long> workBefore = Map.of();
  private int roundsBehind;

  public RulePauser(AlertProposer proposer) {
    this.proposer = proposer;
  }

  /**
   * Ends a round of a few beats. While shards are loading, or a site has just come or gone, that is
   * taken to be what delays keys.
   */
  public void endRound(
      OverloadDetector.Overload overload,
      boolean loading,
      ShardDispatcher shards,
      BiConsumer<SiteId, Request> send,
      long nowMs) {
    boolean recovering = loading || shards.sitesChangedMs() > nowMs - Timeouts.CATCH_UP_MS;
    roundsBehind = overload.behind() && !recovering ? roundsBehind + 1 : 0;
    List<ShardStats> stats = shards.stats();
    Map<String, OwedWork> postponed = OwedWork.ofAll(stats);
    double meanQueued =
        postponed.values().stream()
            .filter(own -> own.queuedKeys() > 0 || own.lagMs() > 0)
            .mapToLong(OwedWork::queuedKeys)
            .average()
            .orElse(0);
    boolean shortOfMemory = overload.memoryShare() > MOST_MEMORY;
    Optional<String> cause =
        costliest(stats).filter(rule -> shortOfMemory || roundsBehind >= LASTING_ROUNDS);
    boolean manyOpen =
        shortOfMemory
            && stats.stream().mapToLong(ShardStats::openKeys).sum()
                > MANY_OPEN * stats.stream().mapToLong(ShardStats::keys).sum();
    for (EvaluationContext context : shards.contexts(nowMs)) {
      for (LaneRule rule : context.lane().members()) {
        String name = rule.rule().name();
        boolean lags = context.lags(rule);
        boolean isCause = proposer.isFull(name) || cause.filter(name::equals).isPresent();
        OwedWork own = postponed.getOrDefault(name, OwedWork.NONE);
        boolean behind =
            roundsBehind >= LASTING_ROUNDS
                || !(recovering && isAboutToGoLive(rule, nowMs))
                    && own.queuedKeys() > FEW_KEYS_PER_SHARD * stats.size()
                    && (own.queuedMs() > MOST_POSTPONED_MS
                        || overload.behind() && own.queuedKeys() >= meanQueued / 2);
        if (lags && manyOpen && !behind && !proposer.isFull(name)) {
          pause(context, rule, sitesAhead(context, rule), false, send);
        } else if (isCause && (lags || rule.mayLag(nowMs) && rule.untilMs() > nowMs)) {
          pause(context, rule, context.covered().stream(), false, send);
        } else if (lags) {
          Collection<SiteId> sites =
              behind || shortOfMemory ? context.covered() : overload.lateSites();
          pause(
              context,
              rule,
              sites.stream()
                  .filter(site -> context.allowances().watermarkOf(rule, site).lags())
                  .filter(site -> shortOfMemory || !hasJustReturned(context, rule, site)),
              true,
              send);
        }
      }
    }
  }

  /** It then will, and its alerts would be late if the sites had yet to catch up with it. */
  private static boolean isAboutToGoLive(LaneRule rule, long nowMs) {
    return rule.isPreparing() && nowMs - rule.fromMs() > RuleSupervisor.LONGEST_PREPARATION_MS / 2;
  }

  private static boolean hasJustReturned(EvaluationContext context, LaneRule rule, SiteId site) {
    return !rule.isPreparing()
        && context.positionOf(site).changedMs() > context.nowMs() - SPARED_MS;
  }

  /** All but the hindmost. To pause that too would keep the keys that wait for it open for good. */
  private static Stream<SiteId> sitesAhead(EvaluationContext context, LaneRule rule) {
    long leastBeat = context.allowances().laggingBeat(rule, context.unheard());
    return context.covered().stream()
        .filter(site -> context.allowances().watermarkOf(rule, site).beat() > leastBeat);
  }

  private static void pause(
      EvaluationContext context,
      LaneRule rule,
      Stream<SiteId> sites,
      boolean onlyIfLagging,
      BiConsumer<SiteId, Request> send) {
    Request pause = new Request.Pause(context.lane().id(), rule.id(), onlyIfLagging);
    sites.filter(context::hears).forEach(site -> send.accept(site, pause));
  }

  /** The rule that did over half of the last round's work, if one did. */
  private Optional<String> costliest(List<ShardStats> shards) {
    Map<String, Long> total = new HashMap<>();
    shards.forEach(
        shard -> shard.workByRule().forEach((rule, work) -> total.merge(rule, work, Long::sum)));
    Map<String, Long> recent = new HashMap<>(total);
    recent.replaceAll((rule, work) -> Math.max(0, work - workBefore.getOrDefault(rule, 0L)));
    workBefore = total;
    long all = recent.values().stream().mapToLong(Long::longValue).sum();
    return recent.entrySet().stream()
        .filter(rule -> 2 * rule.getValue() > all)
        .map(Map.Entry::getKey)
        .findAny();
  }
}
