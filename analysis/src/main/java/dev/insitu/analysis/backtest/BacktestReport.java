package dev.insitu.analysis.backtest;

import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalLong;

/**
 * What a backtest has found so far.
 *
 * @param keyShare the share of all keys that the counts are of. They are a random sample.
 * @param sinceMs the first window end that was asked for, or the earliest event if that is later
 * @param keptFromMs some site lacks events from before this instant, if the windows reach back so
 *     far
 * @param sites how many may have had events in its span, heard or not
 * @param events how many the sites have gone through
 * @param sentBytes what the backtest's own tasks and results have taken
 */
public record BacktestReport(
    double keyShare,
    long sinceMs,
    OptionalLong keptFromMs,
    int sites,
    List<String> unheard,
    long events,
    Counts counts,
    LiveCost cost,
    long sentBytes) {

  /**
   * The alerts, and the keys that have any.
   *
   * @param skipped how many keys were too large or too costly to judge
   * @param skippedKeys the first of those
   */
  public record Counts(
      long alerts,
      long keys,
      long skipped,
      List<String> skippedKeys,
      List<Sweep> sweeps,
      List<String> warnings) {}

  /** How the alerts move with one number of the rule. */
  public record Sweep(String of, List<Point> points) {}

  public record Point(BigDecimal value, long alerts, boolean isCurrent) {}

  /** Whether it has every key, every site and every event of its span. */
  public boolean isExact() {
    return keyShare == 1 && unheard.isEmpty() && keptFromMs.isEmpty() && counts.skipped() == 0;
  }

  /** What a count would come to over all keys. */
  public long scaled(long count) {
    return count == 0 ? 0 : Math.round(count / keyShare);
  }
}
