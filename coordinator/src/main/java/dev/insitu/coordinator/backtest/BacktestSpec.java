package dev.insitu.coordinator.backtest;

import java.util.stream.Collectors;
import java.util.BitSet;
import java.util.Set;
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

  /** The columns that are fetched. The first of a join tells a row's stream. */
  BitSet columns() {
    BitSet read = rule.columns();
    read.set(0, read.get(0) || rule.stream().join() != null);
    return read;
  }

  /** Their names. In a join, those outside the key begin with their stream's and a dot. */
  public Set<String> columnNames() {
    return columns().stream().mapToObj(it -> rule.stream().columns().get(it).name()).collect(Collectors.toSet());
  }
}
