package dev.insitu.protocol.clock;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The estimates of a node and its peers, while none of them knows cluster time. */
final class ClockOffsetEstimates {
  private final ClockOffsetEstimate own;
  private final Map<String, ClockOffsetEstimate> byNode = new TreeMap<>();

  ClockOffsetEstimates(String node, ClockOffsetEstimate own) {
    this.own = own;
    byNode.put(node, own);
  }

  ClockOffsetEstimate own() {
    return own;
  }

  /** The peer is a node, or a site whose members agree. */
  void note(String peer, ClockOffsetEstimate heard) {
    byNode.merge(peer, heard, ClockOffsetEstimate::updatedBy);
  }

  boolean hasHeardAll(Set<String> nodes) {
    return byNode.keySet().containsAll(nodes);
  }

  /** The median of the best kind. Of two it is the earlier, since being ahead holds up alerts. */
  ClockOffsetEstimate best() {
    ClockSourceRank kind =
        byNode.values().stream()
            .map(ClockOffsetEstimate::trust)
            .max(ClockSourceRank::compareTo)
            .orElseThrow();
    List<ClockOffsetEstimate> sorted =
        byNode.values().stream()
            .filter(one -> one.trust() == kind)
            .sorted(Comparator.comparingLong(ClockOffsetEstimate::offsetMs))
            .toList();
    ClockOffsetEstimate median = sorted.get((sorted.size() - 1) / 2);
    return kind == ClockSourceRank.BOOT_MEMORY && own.agreesWith(median) ? own : median;
  }

  /** The latest of the best kind. */
  ClockOffsetEstimate latest() {
    return Collections.max(
        byNode.values(),
        Comparator.comparing(ClockOffsetEstimate::trust)
            .thenComparingLong(ClockOffsetEstimate::offsetMs));
  }

  /**
   * A wall clock may have been set while its machine was down, so its memory needs a second. That
   * must be close, or two clocks that were both set would often agree by chance.
   */
  boolean areConvincing() {
    ClockOffsetEstimate best = best();
    return best.trust() == ClockSourceRank.BOOT_MEMORY
        || (best.trust() == ClockSourceRank.WALL_MEMORY
            && byNode.values().stream()
                    .filter(
                        other ->
                            Math.abs(other.offsetMs() - best.offsetMs()) <= 3 * Time.CLOCK_NOISE_MS)
                    .count()
                > 1);
  }
}
