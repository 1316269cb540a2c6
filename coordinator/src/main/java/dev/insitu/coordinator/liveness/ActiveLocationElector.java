package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.MemberStatus;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which location evaluates keys. The active one stays active for as long as it can serve.
 * When locations with most of the alert log's voters no longer hear it, the next in line starts a
 * new epoch, and everyone follows the highest epoch.
 */
final class ActiveLocationElector {

  private final Topology topology;
  private final int own;

  private long epoch;
  private int active = MemberStatus.NONE;

  /** The location that was last active. Ties go to the one after it. */
  private int last = MemberStatus.NONE;

  ActiveLocationElector(Topology topology, int own) {
    this.topology = topology;
    this.own = own;
  }

  long epoch() {
    return epoch;
  }

  int active() {
    return active;
  }

  /**
   * Takes another coordinator's word. That this location is active is believed only from its own
   * members: if all of them have just restarted, another location is better placed.
   */
  void follow(int from, MemberStatus status) {
    int named = status.activeLocation();
    boolean believed = named != own || from == own;
    if (named != MemberStatus.NONE
        && named < topology.teams().size()
        && (status.epoch() > epoch
            || status.epoch() == epoch
                && believed
                && (active == MemberStatus.NONE || named < active))) {
      epoch = status.epoch();
      active = believed ? named : MemberStatus.NONE;
      last = named;
    }
  }

  /** Forgets that this location is active, unless its other members say so again. */
  void resign() {
    active = active == own ? MemberStatus.NONE : active;
  }

  /**
   * Whether the active location is alive, by these heartbeats. A degraded one yields to a sound
   * one.
   */
  boolean isServing(List<Location> locations) {
    return active != MemberStatus.NONE
        && locations.get(active).isAlive()
        && (locations.get(active).isSound() || locations.stream().noneMatch(Location::isSound))
        && (active == own || locations.get(active).isActiveIn(epoch));
  }

  /** Of the other locations, the first that is sound, or else the first that is alive. */
  @Nullable Location nextInLine(List<Location> locations) {
    Location best = null;
    for (int step = 1; step <= locations.size(); step++) {
      Location next = locations.get((last + step) % locations.size());
      if (next.position() != active
          && next.isAlive()
          && (best == null || next.isSound() && !best.isSound())) {
        best = next;
      }
    }
    return best;
  }

  /** Only the first live member of a location calls this, so that they all get the same epoch. */
  void takeOverIfDue(List<Location> locations, long clusterMs) {
    if (isServing(locations)) {
      return;
    }
    IntPredicate agrees =
        position ->
            position == own
                || locations.get(position).isAlive()
                    && !locations.get(position).members().get(0).hearsActive();
    Location next = nextInLine(locations);
    if (topology.isMajority(agrees) && next != null && next.position() == own) {
      epoch = Math.max(epoch + 1, clusterMs);
      active = own;
      last = own;
    }
  }
}
