package dev.insitu.protocol.message;

import java.util.List;

/**
 * Why an alert was raised, in terms that a reader needs no rule for.
 *
 * @param eventCount how many events its probability was worked out from
 * @param complete false if the window may have further events, or the totals leave some out
 * @param totals one for each aggregate of a HAVING
 * @param steps of a pattern, the name of the step that each exhibit plays
 * @param countsFromMs for a rule with FROM NOW, the instant from which saved events count.
 *     Otherwise it is negative.
 */
public record AlertSummary(
    long eventCount, boolean complete, List<Total> totals, List<String> steps, long countsFromMs) {
  public AlertSummary(long eventCount, boolean complete, List<Total> totals, List<String> steps) {
    this(eventCount, complete, totals, steps, -1);
  }

  public AlertSummary countingFrom(long timeMs) {
    return new AlertSummary(eventCount, complete, totals, steps, timeMs);
  }

  /** An aggregate's mean, which is NaN if it has none, and what the rule asks of the aggregate. */
  public record Total(String of, double expected, String comparison, double bound) {}
}
