package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Seat;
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

  /**
   * An active owner keeps the shards of a teammate that has come for so long, in the hope of a warm
   * standby. The two teams then change roles, and nothing is loaded from the sites.
   */
  private static final long LONGEST_KEPT_MS = 3 * Timeouts.LONG_OUTAGE_MS;

  private record Report(long shards, long readMs) {}

  private record Request(long epoch, long atMs) {}

  private volatile Report report = new Report(Shards.NONE, Time.MIN_TIME);
  private volatile boolean isLeaving;
  private volatile Request handover = new Request(0, Time.MIN_TIME);

  private long held = Shards.NONE;

  /** The shards that it does not say it holds, so that their preferred owners load them. */
  private long yielded = Shards.NONE;

  private long balancedMs = Time.MIN_TIME;

  /** Whether it is in the standby team, with a teammate that could take its shards. */
  private volatile boolean hasHeir;

  private boolean drains;

  /** When it last had no part in its team, unless it had kept shards or has taken a part since. */
  private long cameMs = Time.MIN_TIME;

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

  boolean hasShards() {
    return report.shards() != Shards.NONE;
  }

  void leave() {
    isLeaving = true;
  }

  /**
   * One that is to stop ranks last in the standby team, so that its teammates copy its shards. So
   * does one that {@linkplain #weighReturn has come back} while they do.
   */
  Seat seatFor(Seat own) {
    drains |= isLeaving && hasHeir;
    return drains || cameMs != Time.MIN_TIME ? new Seat(own.number(), true) : own;
  }

  /**
   * A member that comes back empty lets its teammates finish their copies of its shards, and then
   * takes those from them. They would else drop what they have fetched from another location.
   *
   * @param teammates the other live members, if this is the standby team and lacks only this one
   */
  void weighReturn(boolean isFit, Location teammates, long clusterMs) {
    boolean areCopying =
        teammates.held() != Shards.NONE
            && !teammates.isWhole()
            && teammates.members().stream().noneMatch(it -> it.seat().draining());
    cameMs = isFit ? cameMs : clusterMs;
    if (!areCopying || hasShards() || Math.abs(clusterMs - cameMs) > LONGEST_KEPT_MS) {
      cameMs = Time.MIN_TIME;
    }
  }

  boolean isPassingOn(ClusterView view) {
    return isLeaving && hasHeir && view.standby().owned() != Shards.NONE;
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
   * @param expectsStandby whether another team may come to take over
   */
  void weighShare(
      ClusterView view, Location team, String node, boolean expectsStandby, long clusterMs) {
    long share = team.shareOf(node);
    hasHeir =
        view.isStandby()
            && team.members().stream()
                .anyMatch(it -> !it.node().equals(node) && !it.seat().draining());
    boolean isActive = view.assignment().active();
    balancedMs = isActive && (view.work().owned() & ~share) != Shards.NONE ? balancedMs : clusterMs;
    boolean keeps = expectsStandby && Math.abs(clusterMs - balancedMs) < LONGEST_KEPT_MS;
    yielded = isActive && !keeps ? ~share : Shards.NONE;
  }

  /**
   * An active owner goes on holding a shard that it has once held. What it loads later, such as a
   * returning site's claims, the standby lacks too, so a promotion would gain nothing.
   */
  Holding status(ClusterView view, int location, long epoch, long clusterMs) {
    // One without a role tells what it has kept, so that its team is named the standby again.
    boolean rests =
        !view.work().active()
            && view.assignment().isServing()
            && view.assignment().activeLocation() != location;
    Report latest = report;
    Request asked = handover;
    held =
        rests
            ? latest.shards()
            : view.work().owned()
                & (view.isStandby() ? latest.shards() & vouched : latest.shards() | held);
    long told = held & ~yielded;
    long behindMs =
        !view.assignment().active() && told != Shards.NONE
            ? Math.max(0, activeReadMs - latest.readMs())
            : 0;
    return new Holding(
        isLeaving && !hasHeir ? Shards.NONE : told,
        behindMs - behindMs % (Timeouts.ALERT_DEADLINE_MS / 4),
        behindMs <= MOST_BEHIND_MS,
        asked.epoch() == epoch && Math.abs(clusterMs - asked.atMs()) < Timeouts.HANDOVER_MS);
  }
}
