package dev.insitu.coordinator.supervisor;

import dev.insitu.rules.ColumnRange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Turns the ranges that sites have seen in their samples into those of a lane's member. */
final class RangePlanner {
  /** A range is widened by this share at each end, for what its sample has missed. */
  private static final double MARGIN = 1.0 / 8;

  /** Ranges are replaced once they don't fit this share of the sites. */
  private static final double STALE = 1.0 / 16;

  private RangePlanner() {}

  /** The ranges in force, unless new ones are worth a change for a column that differs by site. */
  static Map<String, List<ColumnRange>> plan(
      Map<String, List<ColumnRange>> inForce, Map<String, List<ColumnRange>> sampled) {
    Set<Integer> local =
        sampled.values().stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(ColumnRange::column))
            .entrySet()
            .stream()
            .filter(column -> differBySite(column.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    Map<String, List<ColumnRange>> next = new TreeMap<>(inForce);
    int misfits = 0;
    for (Map.Entry<String, List<ColumnRange>> site : sampled.entrySet()) {
      List<ColumnRange> seen =
          site.getValue().stream().filter(it -> local.contains(it.column())).toList();
      List<ColumnRange> given = inForce.getOrDefault(site.getKey(), List.of());
      if (!seen.stream().allMatch(range -> given.stream().anyMatch(old -> fits(old, range)))) {
        misfits++;
        next.put(site.getKey(), site.getValue().stream().map(RangePlanner::widened).toList());
      }
    }
    return misfits > STALE * sampled.size() ? next : inForce;
  }

  /** A position tells of its site, whereas a duration is much the same everywhere. */
  private static boolean differBySite(List<ColumnRange> ranges) {
    long[] lows = ranges.stream().mapToLong(ColumnRange::low).sorted().toArray();
    long[] highs = ranges.stream().mapToLong(ColumnRange::high).sorted().toArray();
    return highs[ranges.size() / 8] < lows[ranges.size() - 1 - ranges.size() / 8];
  }

  private static boolean fits(ColumnRange given, ColumnRange seen) {
    return given.column() == seen.column()
        && given.admits(seen.low())
        && given.admits(seen.high())
        && given.width() <= 2 * seen.width();
  }

  private static ColumnRange widened(ColumnRange seen) {
    long margin = (long) (MARGIN * seen.width());
    return new ColumnRange(
        seen.column(),
        Math.max(seen.low(), Long.MIN_VALUE + margin) - margin,
        Math.min(seen.high(), Long.MAX_VALUE - margin) + margin);
  }
}
