package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.MemberStatus;
import dev.insitu.protocol.message.MemberStatus.Standby;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Decides which location evaluates keys, and which is its standby. Everyone follows the highest
 * epoch, and the latest choice of a standby in it. A new epoch is started in two cases:
 *
 * <ul>
 *   <li>by the next in line, when locations with most of the alert log's voters no longer hear the
 *       active one;
 *   <li>by a warm standby, when the active location would have to load a shard, when a member there
 *       waits for its share, or on request.
 * </ul>
 */
final class ActiveLocationElector {
  private static final Comparator<Standby> LATER_CHOICE =
      Comparator.comparingInt(Standby::turn).thenComparingInt(Standby::location);

  private final Topology topology;
  private final int own;
  private final Headway headway;

  private long epoch;
  private int active = MemberStatus.NONE;
  private Standby standby = Standby.NOBODY;

  /** The location that was last active. Ties go to the one after it. */
  private int last = MemberStatus.NONE;

  ActiveLocationElector(Topology topology, int own, Headway headway) {
    this.headway = headway;
    this.topology = topology;
    this.own = own;
  }

  long epoch() {
    return epoch;
  }

  int active() {
    return active;
  }

  Standby standby() {
    return standby;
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
      standby = status.epoch() == epoch && named == last ? standby : Standby.NOBODY;
      epoch = status.epoch();
      active = believed ? named : MemberStatus.NONE;
      last = named;
    }
    if (status.epoch() == epoch
        && named == last
        && status.standby().location() < topology.teams().size()
        && LATER_CHOICE.compare(status.standby(), standby) > 0) {
      standby = status.standby();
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
        && mayServe(locations.get(active), locations)
        && (active == own || locations.get(active).isActiveIn(epoch));
  }

  private static boolean mayServe(Location location, List<Location> locations) {
    return location.isSound()
        || location.isAlive() && locations.stream().noneMatch(Location::isSound);
  }

  /**
   * Only the first live member of a location calls this, so that they all get the same epoch and
   * the same standby.
   */
  void lead(List<Location> locations, boolean wantsStandby, long clusterMs) {
    if (isServing(locations) ? isPromoted(locations) : succeeds(locations)) {
      epoch = Math.max(epoch + 1, clusterMs);
      active = own;
      last = own;
      standby = Standby.NOBODY;
    }
    if (active == own && wantsStandby) {
      chooseStandby(locations, clusterMs);
    }
  }

  /** Whether this location is the standby, and the active one is worse off or was told to yield. */
  private boolean isPromoted(List<Location> locations) {
    return standby.location() == own
        && isReady(locations)
        && (!locations.get(active).isWhole()
            || isHandoverAsked(locations)
            || !locations.get(active).isBalanced() && locations.get(own).isBalanced());
  }

  /** Whether the standby is warm, and could stay active. */
  boolean isReady(List<Location> locations) {
    return standby.location() != MemberStatus.NONE
        && locations.get(standby.location()).isStandbyIn(epoch)
        && locations.get(standby.location()).isWarm()
        && mayServe(locations.get(standby.location()), locations)
        && topology.isMajority(position -> locations.get(position).isAlive());
  }

  private boolean isHandoverAsked(List<Location> locations) {
    return locations.stream()
        .flatMap(location -> location.members().stream())
        .anyMatch(member -> member.epoch() == epoch && member.holding().asksHandover());
  }

  /**
   * Whether this location is to replace one that no longer serves. The order goes by what each says
   * of itself, so that two locations which know of different standbys still agree on it.
   */
  private boolean succeeds(List<Location> locations) {
    IntPredicate agrees =
        position ->
            position == own
                || locations.get(position).isAlive()
                    && isVote(locations.get(position).members().get(0));
    return topology.isMajority(agrees)
        && best(locations, Comparator.comparing(Location::isStandby))
            .filter(next -> next.position() == own)
            .isPresent();
  }

  /**
   * One that has yet to hear of the latest epoch or standby may then find itself next in line, and
   * both would take over. It hears of them from this location's next heartbeat.
   */
  private boolean isVote(MemberStatus other) {
    boolean isBehind =
        other.epoch() < epoch
            || other.activeLocation() == active
                && LATER_CHOICE.compare(other.standby(), standby) < 0;
    return !other.hearsActive() && (active == MemberStatus.NONE || !isBehind);
  }

  /**
   * The standby stays unless it dies, another is sounder or is warm before it, or it makes no
   * headway. A new one is the team that holds most, which after a promotion is the demoted one.
   * While the active team loads or catches up, one that holds nothing could copy nothing, and
   * feeding it would only slow that.
   */
  private void chooseStandby(List<Location> locations, long clusterMs) {
    int present = standby.location();
    boolean stays =
        present != MemberStatus.NONE
            && !headway.isStuck(locations.get(own), locations.get(present), clusterMs);
    boolean givesCopies =
        locations.get(own).isWhole() && Math.abs(clusterMs - epoch) >= Timeouts.SPARED_MS;
    int chosen =
        best(
                locations,
                Comparator.comparing(Location::isWarm)
                    .thenComparing(it -> (it.position() == present) == stays)
                    .thenComparingInt(it -> Long.bitCount(it.held())))
            .filter(it -> it.held() != Shards.NONE || givesCopies)
            .map(Location::position)
            .orElse(MemberStatus.NONE);
    if (chosen != present) {
      standby = new Standby(standby.turn() + 1, chosen);
      headway.restart(clusterMs);
    }
  }

  /** Of the live locations that are not active, a sound one, then by merit, and then in turn. */
  private Optional<Location> best(List<Location> locations, Comparator<Location> merit) {
    Comparator<Location> order = Comparator.comparing(Location::isSound).thenComparing(merit);
    return IntStream.rangeClosed(1, locations.size())
        .mapToObj(step -> locations.get((last + step) % locations.size()))
        .filter(next -> next.position() != active && next.isAlive())
        .reduce((best, next) -> order.compare(next, best) > 0 ? next : best);
  }
}
