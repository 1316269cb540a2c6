package dev.insitu.rules;

import java.util.List;

/**
 * A parsed and checked rule.
 *
 * @param sites the sites that it covers; empty for all
 * @param keyColumn the position of the certain column that it is partitioned by
 * @param quietMs the least distance between two alerts of a key; 1 without a QUIET clause
 * @param text the CREATE RULE statement, which parses to an equal rule
 */
public record Rule(
    String name,
    Schema stream,
    List<String> sites,
    int keyColumn,
    long withinMs,
    Body body,
    double threshold,
    long quietMs,
    boolean waitsForAllSites,
    String text) {

  /** A window is a hit if its probability falls short of the threshold by no more than this. */
  public static final double TOLERANCE = 1e-12;

  public sealed interface Body {}

  /** Holds if the events that satisfy {@code where} meet every demand. */
  public record Having(Predicate where, List<Demand> demands) implements Body {}

  /** Holds if some events satisfy the steps at strictly rising times. */
  public record Pattern(List<Step> steps) implements Body {}

  public record Step(String name, Predicate predicate) {}

  /** An aggregate that must reach {@code atLeast}. COUNT ignores {@code column}. */
  public record Demand(Aggregate aggregate, int column, long atLeast) {}

  public enum Aggregate {
    COUNT,
    SUM,
    COUNT_DISTINCT
  }

  public boolean covers(String site) {
    return sites.isEmpty() || sites.contains(site);
  }

  /** An event whose key is missing is irrelevant to the rule. */
  public boolean hasKey(Event event) {
    return !(event.values().get(keyColumn) instanceof Value.Absent);
  }

  /** The key of a relevant event, as alerts name it. */
  public String keyOf(Event event) {
    Value key = event.values().get(keyColumn);
    return key instanceof Value.Int number
        ? Long.toString(number.number())
        : ((Value.Text) key).text();
  }
}
