package dev.insitu.api.console;

import dev.insitu.alertlog.records.Evidence;
import dev.insitu.analysis.backtest.TableMemory;
import dev.insitu.protocol.message.AlertCommands.Exhibit;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Judge;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.Cost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * How a match's probability rose, worked out anew from its alert's evidence alone. The evidence may
 * be only some of the window's events, so each step is a lower bound. Steps that the budget does
 * not reach repeat the last probability, which is a lower bound too. Under SETTLE a step is no
 * bound, but only what the evidence so far would give by itself.
 *
 * @param complete whether the evidence accounts for all of the alert's probability
 */
public record ProbabilityTimeline(Rule rule, List<Step> steps, boolean complete) {
  private static final double TOLERANCE = 1e-9;

  /** The probability on the evidence up to this exhibit. */
  public record Step(Exhibit exhibit, double probability) {}

  public static ProbabilityTimeline of(Rule rule, Command.Alert alert, TableMemory tables) {
    return tables.reserving(
        Cost.windowBytes(rule),
        WorkBudget.MOST_UNCANCELLABLE,
        () -> true,
        units -> of(rule, alert, WorkBudget.of(units)));
  }

  private static ProbabilityTimeline of(Rule rule, Command.Alert alert, WorkBudget work) {
    Evaluator evaluator = Evaluator.of(rule);
    Judge judge = Judge.of(rule);
    List<Exhibit> exhibits = new ArrayList<>(Evidence.padded(alert, rule).evidence());
    exhibits.sort(Comparator.comparingLong(exhibit -> exhibit.event().time()));
    List<Event> seen = new ArrayList<>();
    List<Step> steps = new ArrayList<>();
    double probability = 0;

    // A very large event may be shown without the columns that the rule reads.
    int width = Math.max(evaluator.columns().length(), rule.key().columns().length());
    for (Exhibit exhibit : exhibits) {
      if (exhibit.event().values().size() >= width && evaluator.isRelevant(exhibit.event())) {
        seen.add(exhibit.event());
        probability = probabilityOr(probability, judge, seen, work);
      }
      steps.add(new Step(exhibit, probability));
    }
    return new ProbabilityTimeline(
        rule, steps, Math.abs(alert.probability() - probability) <= TOLERANCE);
  }

  private static double probabilityOr(
      double lowerBound, Judge judge, List<Event> events, WorkBudget work) {
    try {
      return judge.probability(events, work);
    } catch (WorkBudget.Exceeded overrun) {
      return lowerBound;
    }
  }
}
