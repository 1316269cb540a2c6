package dev.insitu.protocol.catalog;

import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Total;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.ExpectedTotals;
import dev.insitu.rules.probability.patterns.StepNames;
import java.util.ArrayList;
import java.util.List;

/** Makes the {@link AlertSummary} of a rule's windows. Safe for concurrent use. */
public final class Summarizer {
  /** Enough for the totals of some thousand ordinary events. */
  private static final long LEAST_UNITS = WorkBudget.UNITS_PER_MILLISECOND / 2;

  private final Rule rule;
  private final ExpectedTotals totals;
  private final StepNames steps;

  Summarizer(Rule rule) {
    this.rule = rule;
    this.totals = new ExpectedTotals(rule);
    this.steps = new StepNames(rule.envelope());
  }

  /** See {@link StepNames#of}. */
  public List<String> stepsOf(List<Event> matchFirst) {
    return steps.of(matchFirst);
  }

  /**
   * Beyond a small amount, it works no longer than the verdict did that has been paid from the same
   * budget. The totals are then lower bounds. A part says nothing under SETTLE, so those take all
   * the work that they need.
   *
   * @param complete whether these are all relevant events of the window
   */
  public AlertSummary of(
      List<Event> counted, boolean complete, List<String> names, WorkBudget work) {
    return of(
        counted,
        complete,
        names,
        rule.settles() ? Long.MAX_VALUE : LEAST_UNITS + work.spent(),
        work);
  }

  /** The same with any limit on the work for the totals. */
  public AlertSummary of(
      List<Event> counted, boolean complete, List<String> names, long mostUnits, WorkBudget work) {
    ExpectedTotals.Result result = totals.over(counted, mostUnits, work);
    List<AlertSummary.Total> shown = new ArrayList<>();
    for (Total total : rule.totals()) {
      double mean = result.means().get(shown.size());
      shown.add(new AlertSummary.Total(total.text(), mean, total.comparison(), total.bound()));
    }
    return new AlertSummary(counted.size(), complete && result.complete(), shown, names);
  }
}
