package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Notices a standby that sends heartbeats but never gets warm, as behind a link that fails one way.
 * Each such finding doubles the patience, so that a copy which is only slow ends all the same.
 */
final class Headway {
  private long patienceMs = Timeouts.LONG_OUTAGE_MS;
  private long sinceMs = Time.MIN_TIME;
  private long askedMs = Time.MIN_TIME;
  private int mostShards;
  private int furthestPiece;
  private final AtomicInteger askedPiece = new AtomicInteger();

  /**
   * Most shards are copied side by side, so none is whole for most of the time. A copy that only
   * begins anew again and again sets no new record. Any thread may call it.
   */
  void onQuestion(int piece) {
    askedPiece.accumulateAndGet(piece, Math::max);
  }

  /** Call it when another standby has been chosen. */
  void restart(long nowMs) {
    sinceMs = nowMs;
    mostShards = 0;
    furthestPiece = 0;
  }

  /** An active team that is still loading has nothing to give, and no standby is to blame. */
  boolean isStuck(Location active, Location standby, long nowMs) {
    boolean hasWatched = Math.abs(nowMs - askedMs) < Timeouts.PATIENCE_MS;
    askedMs = nowMs;
    int shards = Long.bitCount(standby.held());
    int piece = askedPiece.getAndSet(0);
    if (piece > furthestPiece) {
      furthestPiece = piece;
      sinceMs = nowMs;
    }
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
