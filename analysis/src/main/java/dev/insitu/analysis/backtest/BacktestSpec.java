package dev.insitu.analysis.backtest;

import dev.insitu.alertlog.LostEvents;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Join;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;

/**
 * What a backtest is asked to find: the alerts of a rule on the windows that end in a span.
 *
 * @param asOfMs only the events count that were saved by then
 * @param lists the versions that stand in for those of the events' own times, unless it is empty
 */
public record BacktestSpec(
    Rule rule,
    long sinceMs,
    long untilMs,
    long asOfMs,
    LostEvents lost,
    Map<String, ListVersion> lists) {
  /** The time of the earliest event that any of its windows can hold. */
  long firstMs() {
    return rule.firstMs(sinceMs);
  }

  /**
   * The columns that are fetched, with those that are looked up in lists. The first of a join tells
   * a row's stream.
   */
  BitSet columns() {
    BitSet read = rule.columns();
    Join join = rule.stream().join();
    for (Schema source : rule.stream().sources()) {
      IntUnaryOperator position =
          column -> join == null ? column : join.position(source.name(), column);
      for (int column = source.columns().size() - 1; column >= 0; column--) {
        ListTest test = source.columns().get(column).test();
        if (test != null && read.get(position.applyAsInt(column))) {
          Expressions.columns(test.operand()).stream().map(position).forEach(read::set);
        }
      }
    }
    read.set(0, read.get(0) || join != null);
    return read;
  }

  /** Their names. In a join, those outside the key begin with their stream's and a dot. */
  public Set<String> columnNames() {
    return columns().stream()
        .mapToObj(it -> rule.stream().columns().get(it).name())
        .collect(Collectors.toSet());
  }
}
