package dev.insitu.coordinator.marks;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Overlap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Compares the tests of two rules once for all shards, since that can take milliseconds. */
public final class Overlaps {
  /** Enough for all pairs of 250 rules. */
  private static final int MOST_KEPT = 1 << 16;

  private record Digests(long sentFor, long readBy) {}

  private final Map<Digests, Overlap> known = new ConcurrentHashMap<>();

  Overlap of(LaneRule sentFor, LaneRule readBy) {
    if (known.size() > MOST_KEPT) {
      known.clear();
    }
    return known.computeIfAbsent(
        new Digests(sentFor.relevance().digest(), readBy.relevance().digest()),
        unused -> Overlap.of(sentFor.rule(), readBy.rule()));
  }
}
