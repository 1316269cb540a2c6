package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.MemberStatus.Holding;

/** Works out what this coordinator says of its own shards. */
final class OwnHolding {
  /**
   * A standby that is further behind the active team is not warm. Reading so much again takes less
   * than all but the smallest loads.
   */
  private static final long MOST_BEHIND_MS = Timeouts.PATIENCE_MS;

  private record Report(long shards, long readMs) {}

  private record Request(long epoch, long atMs) {}

  private volatile Report report = new Report(Shards.NONE, Time.MIN_TIME);
  private volatile boolean isLeaving;
  private volatile Request handover = new Request(0, Time.MIN_TIME);

  private long held = Shards.NONE;

  /**
   * Its shards that the active team has said that it holds. A copy can overtake that word, and the
   * standby would then be promoted for a load that is over.
   */
  private long vouched = Shards.NONE;

  /** The most that the active team has said that it has read. A slow site holds both teams up. */
  private long activeReadMs = Time.MIN_TIME;

  void report(long shards, long readMs) {
    report = new Report(shards, readMs);
  }

  void leave() {
    isLeaving = true;
  }

  void askHandover(long epoch, long clusterMs) {
    handover = new Request(epoch, clusterMs);
  }

  /** Takes what the active team says that it holds, and up to when it has read the sites. */
  void compare(ClusterView view, long heldByActive, long readByActiveMs, long clusterMs) {
    vouched = view.work().owned() & (vouched | held | heldByActive);
    activeReadMs = Math.min(clusterMs, Math.max(activeReadMs, readByActiveMs));
  }

  /**
   * An active owner goes on holding a shard that it has once held. What it loads later, such as a
   * returning site's claims, the standby lacks too, so a promotion would gain nothing.
   */
  Holding status(ClusterView view, long epoch, long clusterMs) {
    Report latest = report;
    Request asked = handover;
    held =
        view.work().owned()
            & (view.isStandby() ? latest.shards() & vouched : latest.shards() | held);
    long behindMs =
        view.isStandby() && held != Shards.NONE ? Math.max(0, activeReadMs - latest.readMs()) : 0;
    return new Holding(
        isLeaving ? Shards.NONE : held,
        behindMs - behindMs % (Timeouts.ALERT_DEADLINE_MS / 4),
        behindMs <= MOST_BEHIND_MS,
        asked.epoch() == epoch && Math.abs(clusterMs - asked.atMs()) < Timeouts.HANDOVER_MS);
  }
}
