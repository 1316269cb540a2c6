package dev.insitu.coordinator.backtest;

import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a backtest is asked to find: the alerts of a rule on the windows that end in a span.
 *
 * @param asOfMs only the events count that were saved by then
 */
public record BacktestSpec(
    Rule rule, List<Schema> streams, long sinceMs, long untilMs, long asOfMs) {
  /** The time of the earliest event that any of its windows can hold. */
  long firstMs() {
    return sinceMs - rule.withinMs() + 1;
  }

  /** The positions of the declared columns that the rule reads. Its evidence has only those. */
  IntStream shownColumns() {
    return rule.columns().stream()
        .filter(column -> !rule.stream().columns().get(column).isHidden());
  }

  /** The stream as its evidence has it. */
  public Schema shownStream() {
    return new Schema(
        rule.stream().name(), shownColumns().mapToObj(rule.stream().columns()::get).toList());
  }
}
