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
                .thenComparingLong(one -> -one.roundTripMs()));
  }
}
