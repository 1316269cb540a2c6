package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes a batch's statements on in small groups, after it has fetched their keys' slots into the
 * cache. One statement after another would wait for each of those cache misses in turn.
 */
final class StatementPrefetcher {
  /** More misses than this don't overlap. */
  private static final int GROUP = 64;

  private StatementPrefetcher() {}

  static void forEach(
      List<ShardBatch.Statements> batch,
      Collection<LaneState> lanes,
      Consumer<ShardBatch.Statements> apply) {
    List<Statement.OfKey> group = new ArrayList<>();
    for (int first = 0, end = 0; first < batch.size(); first = end) {
      group.clear();
      while (end < batch.size() && group.size() < GROUP) {
        group.addAll(batch.get(end++).list());
      }
      for (LaneState lane : lanes) {
        lane.prefetch(group);
      }
      batch.subList(first, end).forEach(apply);
    }
  }
}
