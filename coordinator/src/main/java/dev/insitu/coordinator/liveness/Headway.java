package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;

/**
 * Notices a standby that sends heartbeats but never gets warm, as behind a link that fails one way.
 * Each such finding doubles the patience, so that a copy which is only slow ends all the same.
 */
final class Headway {
  private long patienceMs = Timeouts.LONG_OUTAGE_MS;
  private long sinceMs = Time.MIN_TIME;
  private long askedMs = Time.MIN_TIME;
  private int mostShards;

  /** Call it when another standby has been chosen. */
  void restart(long nowMs) {
    sinceMs = nowMs;
    mostShards = 0;
  }

  /** An active team that is still loading has nothing to give, and no standby is to blame. */
  boolean isStuck(Location active, Location standby, long nowMs) {
    boolean hasWatched = Math.abs(nowMs - askedMs) < Timeouts.PATIENCE_MS;
    askedMs = nowMs;
    int shards = Long.bitCount(standby.held());
    if (standby.isWarm()) {
      patienceMs = Timeouts.LONG_OUTAGE_MS;
      restart(nowMs);
    } else if (shards > mostShards || !active.isWhole() || !hasWatched) {
      sinceMs = nowMs;
      mostShards = shards;
    } else if (nowMs - sinceMs > patienceMs) {
      patienceMs *= 2;
      restart(nowMs);
      return true;
    }
    return false;
  }
}
