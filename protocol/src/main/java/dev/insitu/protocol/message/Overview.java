package dev.insitu.protocol.message;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What people are shown of the sites. No verdict depends on any of it. */
public record Overview(List<Site> sites, List<Sample> traffic, Costs costs) {
  public static final long UNKNOWN = -1;

  /**
   * One site, as its gateway knows it.
   *
   * @param lagMs the age of the last instant that it has reported on, or {@link #UNKNOWN}
   */
  public record Site(String name, boolean reachable, long lagMs, Message.Vitals vitals) {}

  /** What evaluation costs the active coordinators. It is left empty unless it was asked for. */
  public record Costs(List<RuleCost> rules, List<CostlyKey> keys) {
    public static final Costs NONE = new Costs(List.of(), List.of());
    private static final int MOST_KEYS = 100;

    /**
     * Adds up each rule's figures, and keeps the keys that have waited longest. Both lists have the
     * worst first.
     */
    public static Costs of(List<RuleCost> rules, List<CostlyKey> keys) {
      Map<String, RuleCost> totals = new TreeMap<>();
      rules.forEach(cost -> totals.merge(cost.rule(), cost, RuleCost::plus));
      return new Costs(
          totals.values().stream()
              .sorted(Comparator.comparingLong(RuleCost::workMs).reversed())
              .toList(),
          keys.stream()
              .sorted(Comparator.comparingLong(CostlyKey::sinceMs))
              .limit(MOST_KEYS)
              .toList());
    }
  }

  /**
   * The processor time that a rule's work is estimated to have taken, and its keys in the
   * background.
   */
  public record RuleCost(String rule, long workMs, long backgroundKeys) {
    RuleCost plus(RuleCost other) {
      return new RuleCost(rule, workMs + other.workMs, backgroundKeys + other.backgroundKeys);
    }
  }

  /** A key that a coordinator has been evaluating in the background since an instant. */
  public record CostlyKey(String rule, String key, long events, long sinceMs, String coordinator) {}

  /** The rates of the reachable sites, added up at one instant. */
  public record Sample(
      long timeMs, long eventsPerMinute, long bytesPerMinute, long centralBytesPerMinute) {
    public Sample plus(Sample other) {
      return new Sample(
          timeMs,
          eventsPerMinute + other.eventsPerMinute,
          bytesPerMinute + other.bytesPerMinute,
          centralBytesPerMinute + other.centralBytesPerMinute);
    }
  }
}
