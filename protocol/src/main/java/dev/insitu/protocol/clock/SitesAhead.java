package dev.insitu.protocol.clock;

import dev.insitu.protocol.cluster.Topology;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * How far the sites' running clocks are ahead of a coordinator that may have lost time. As in
 * {@link SiteClockReadings}, only what most members of a site say counts.
 */
final class SitesAhead {
  private static final long ASK_EVERY_MS = 1_000;

  /** Readings of an earlier check may have drifted. */
  private static final long STALE_MS = 10_000;

  private final Map<String, Long> offsetsMs = new HashMap<>();
  private long askedMs = Time.MIN_TIME;

  /** Whether the sites are to be asked now. No member can have that done more often. */
  boolean beginsCheck(long monotonicMs) {
    if (monotonicMs - askedMs < ASK_EVERY_MS) {
      return false;
    }
    if (monotonicMs - askedMs > STALE_MS) {
      offsetsMs.clear();
    }
    askedMs = monotonicMs;
    return true;
  }

  void note(String member, long offsetMs) {
    offsetsMs.put(member, offsetMs);
  }

  /** The highest offset that so many sites have reached, or {@link Time#MIN_TIME}. */
  long reachedBy(int count, List<Topology.Group> sites) {
    return highest(count, sites.stream().map(this::reachedBy));
  }

  private long reachedBy(Topology.Group site) {
    return highest(
        site.members().size() / 2 + 1,
        site.members().stream().map(offsetsMs::get).filter(Objects::nonNull));
  }

  private static long highest(int place, Stream<Long> offsetsMs) {
    return offsetsMs
        .sorted(Comparator.reverseOrder())
        .skip(place - 1L)
        .findFirst()
        .orElse(Time.MIN_TIME);
  }
}
