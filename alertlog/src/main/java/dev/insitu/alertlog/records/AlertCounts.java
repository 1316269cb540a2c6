package dev.insitu.alertlog.records;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts alerts by rule and by the period in which their windows end. The periods grow with the
 * span of the alerts, so that one pass is enough, and there are never too many for a chart.
 */
public final class AlertCounts {
  static final int MOST_PERIODS = 128;

  /**
   * From a second to 5 s, 30 s, 1 min, 5 min, 30 min, 1 h, 6 h and a day. It doubles from there.
   */
  private static final int[] GROWTH = {5, 6, 2, 5, 6, 2, 6, 4};

  /** Each array is a ring, in which a period's place is its number modulo the length. */
  private final Map<String, long[]> byRule = new HashMap<>();

  private long periodMs = 1000;
  private int grown;
  private long firstMs = Long.MAX_VALUE;
  private long lastMs = Long.MIN_VALUE;

  // Neighbours in the log mostly share their rule and their period, so those are looked up once.
  private String latestRule = "";
  private long[] latestRing = {};
  private long latestPeriodFromMs = Long.MAX_VALUE;
  private int latestPlace;

  @SuppressWarnings("ReferenceEquality") // An equal name is only looked up again.
  public void add(String rule, long endMs) {
    if (endMs < latestPeriodFromMs || endMs >= latestPeriodFromMs + periodMs) {
      reach(endMs);
      latestPeriodFromMs = periodOf(endMs) * periodMs;
      latestPlace = placeOf(periodOf(endMs));
    }
    if (rule != latestRule) {
      latestRule = rule;
      latestRing = byRule.computeIfAbsent(rule, unused -> new long[MOST_PERIODS]);
    }
    latestRing[latestPlace]++;
  }

  private void reach(long endMs) {
    long fromMs = Math.min(firstMs, endMs);
    long untilMs = Math.max(lastMs, endMs);
    while (periodOf(untilMs) - periodOf(fromMs) >= MOST_PERIODS) {
      grow();
      latestRule = "";
    }
    firstMs = fromMs;
    lastMs = untilMs;
  }

  public long periodMs() {
    return periodMs;
  }

  /** When the first period begins, or 0 if there is no alert. */
  public long sinceMs() {
    return byRule.isEmpty() ? 0 : periodOf(firstMs) * periodMs;
  }

  /** For each rule that has any alert, the count in each period from the first to the last. */
  public Map<String, long[]> byRule() {
    Map<String, long[]> inOrder = new TreeMap<>();
    byRule.forEach(
        (rule, ring) -> {
          long[] counts = new long[(int) (periodOf(lastMs) - periodOf(firstMs) + 1)];
          for (int i = 0; i < counts.length; i++) {
            counts[i] = ring[placeOf(periodOf(firstMs) + i)];
          }
          inOrder.put(rule, counts);
        });
    return inOrder;
  }

  private void grow() {
    int factor = grown < GROWTH.length ? GROWTH[grown++] : 2;
    byRule.replaceAll(
        (rule, ring) -> {
          long[] merged = new long[MOST_PERIODS];
          for (long period = periodOf(firstMs); period <= periodOf(lastMs); period++) {
            merged[placeOf(Math.floorDiv(period, factor))] += ring[placeOf(period)];
          }
          return merged;
        });
    periodMs *= factor;
  }

  private long periodOf(long timeMs) {
    return Math.floorDiv(timeMs, periodMs);
  }

  private static int placeOf(long period) {
    return Math.floorMod(period, MOST_PERIODS);
  }
}
