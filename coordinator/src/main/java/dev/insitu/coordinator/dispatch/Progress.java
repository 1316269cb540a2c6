package dev.insitu.coordinator.dispatch;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * How far an owner of shards has come, for monitoring. An instant that is not known is {@link
 * Time#MIN_TIME}.
 *
 * @param closedMsBySite the last instant of which each site's reports have been read
 * @param watermarkMsByRule the least watermark that any of its shards has for each rule
 * @param lagging the rules for which some site has a backlog
 * @param delayMs for how long a batch or an urgent key has been waiting for its shard
 */
public record Progress(
    Map<String, Long> closedMsBySite,
    Map<String, Long> watermarkMsByRule,
    Set<String> lagging,
    long delayMs) {
  /** Of a coordinator that owns no shards. */
  public static final Progress NONE = new Progress(Map.of(), Map.of(), Set.of(), 0);

  public static Progress of(
      Topology topology, SiteStreams streams, ShardDispatcher dispatcher, long nowMs) {
    if (dispatcher.owned() == Shards.NONE) {
      return NONE;
    }
    Map<String, Long> closed = new HashMap<>();
    streams.all().forEach(it -> closed.put(it.site.name(), timeOf(it.closedBeat, topology)));
    Map<String, Long> watermarks = new HashMap<>();
    Set<String> lagging = new HashSet<>();
    for (EvaluationContext lane : dispatcher.contexts(nowMs)) {
      boolean recovering = (lane.recovering() & dispatcher.owned()) != Shards.NONE;
      for (LaneRule rule : lane.lane().members()) {
        if (!rule.isPreparing()) {
          long beat = recovering ? EvaluationContext.NOT_YET : lane.forRule(rule).asOfBeat();
          watermarks.merge(rule.rule().name(), timeOf(beat, topology), Math::min);
          if (lane.lags(rule)) {
            lagging.add(rule.rule().name());
          }
        }
      }
    }
    return new Progress(closed, watermarks, lagging, dispatcher.delayMs(nowMs));
  }

  private static long timeOf(long beat, Topology topology) {
    return beat <= Message.Scan.EVERYTHING ? Time.MIN_TIME : topology.timeOf(beat);
  }
}
