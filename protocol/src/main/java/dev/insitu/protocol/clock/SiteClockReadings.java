package dev.insitu.protocol.clock;

import dev.insitu.protocol.cluster.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What the members of sites have told a coordinator of the time. One member may be stolen or
 * broken, so only what most members of a site say counts.
 */
final class SiteClockReadings {
  private final Map<String, ClockOffsetEstimate> byMember = new TreeMap<>();

  /** Notes a member's reading, and returns the best that most members of its site bear out. */
  Optional<ClockOffsetEstimate> note(
      Topology.Group site, String member, ClockOffsetEstimate heard) {
    byMember.merge(member, heard, ClockOffsetEstimate::updatedBy);
    List<ClockOffsetEstimate> readings =
        site.members().stream().map(byMember::get).filter(Objects::nonNull).toList();
    return readings.stream()
        .filter(
            one -> readings.stream().filter(one::isBorneOutBy).count() > site.members().size() / 2)
        .max(
            Comparator.comparing(ClockOffsetEstimate::trust)
                .thenComparingLong(one -> -one.roundTripMs()))
        .or(() -> medianOfWallClocks(readings, site.members().size()));
  }

  /** Wall clocks drift apart in a power loss. Their median still lies between two honest ones. */
  private static Optional<ClockOffsetEstimate> medianOfWallClocks(
      List<ClockOffsetEstimate> readings, int members) {
    List<ClockOffsetEstimate> sorted =
        readings.stream()
            .filter(one -> one.trust() == ClockSourceRank.WALL_MEMORY)
            .sorted(Comparator.comparingLong(ClockOffsetEstimate::offsetMs))
            .toList();
    boolean areClose =
        sorted.size() == members
            && sorted.get(members - 1).offsetMs() - sorted.get(0).offsetMs() <= Time.EARLIEST_MS;
    return areClose ? Optional.of(sorted.get((members - 1) / 2)) : Optional.empty();
  }
}
