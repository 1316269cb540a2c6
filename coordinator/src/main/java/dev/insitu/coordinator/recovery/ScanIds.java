package dev.insitu.coordinator.recovery;

import dev.insitu.protocol.cluster.Topology;

/**
 * Numbers one coordinator's scans. An id follows the clock, so that an answer to an earlier life of
 * this process fits nothing. It ends in the coordinator's number, since a site tells scans apart by
 * their ids, and owners tend to ask in the same millisecond.
 *
 * <p>That number comes from its team and its seat, which no other member has while it is one. A
 * later member may get the seat, but by then the clock has moved on.
 */
public final class ScanIds {
  private static final int BITS_PER_MILLISECOND = 8;
  private static final int COORDINATOR_BITS = 10;

  private final int coordinator;
  private long last;

  public ScanIds(String node, Topology topology) {
    int number =
        topology.membership().seatOf(node).number() * topology.teams().size()
            + Topology.indexOf(topology.teams(), node);
    this.coordinator = number % (1 << COORDINATOR_BITS);
  }

  public long next(long nowMs) {
    last = Math.max(last + 1, Math.abs(nowMs) << BITS_PER_MILLISECOND);
    return last << COORDINATOR_BITS | coordinator;
  }
}
