package dev.insitu.rules.probability;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SummedColumns;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds the events that some rule would add to a sum as a negative amount. They are bad input,
 * because a late one could undo an alert. Any other event may hold negative values, such as a
 * refund under {@code WHERE kind = 'sale'}. Safe for concurrent use.
 */
public final class NegativeSums {
  public static final NegativeSums NONE = new NegativeSums(List.of());

  /**
   * One SUM of a rule.
   *
   * @param columns those that can make the value negative
   * @param counted the ways in which an event passes the WHERE and the FILTER
   */
  private record Sum(Rule rule, Predicate.Operand value, List<Integer> columns, Odds counted) {}

  private final List<Sum> sums;

  private NegativeSums(List<Sum> sums) {
    this.sums = sums;
  }

  /** The check for the events of one stream. Rules on other streams are ignored. */
  public static NegativeSums of(Schema stream, List<Rule> rules) {
    List<Sum> sums = new ArrayList<>();
    for (Rule rule : rules) {
      if (!rule.stream().name().equals(stream.name())) {
        continue;
      }
      if (rule.body() instanceof Rule.Having having) {
        having.demands().forEach(demand -> add(rule, having.where(), demand, sums));
      } else if (rule.body() instanceof Rule.Compound compound) {
        for (Rule.Bound bound : compound.goal().bounds().toList()) {
          add(rule, Predicate.both(compound.where(), bound.filter()), bound.demand(), sums);
        }
      }
    }
    return new NegativeSums(List.copyOf(sums));
  }

  private static void add(Rule rule, Predicate counted, Rule.Demand demand, List<Sum> sums) {
    if (demand.aggregate() == Rule.Aggregate.SUM) {
      Predicate.Operand value = demand.value();
      List<Integer> columns = SummedColumns.of(value).stream().boxed().toList();
      sums.add(new Sum(rule, value, columns, new Odds(rule, counted, List.of(value))));
    }
  }

  /** Why the event is bad input, if it is. Only an event with a negative value costs any work. */
  public Optional<String> complaint(Event event, WorkBudget work) {
    for (Sum sum : sums) {
      for (int column : sum.columns()) {
        if (mayBeNegative(event.values().get(column)) && lowers(sum, event, work)) {
          return Optional.of(
              "%s must not be negative here, because the rule %s would sum it"
                  .formatted(sum.rule().stream().columns().get(column).name(), sum.rule().name()));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean mayBeNegative(Value value) {
    return value instanceof Value.Choice choice
        ? choice.outcomes().stream().anyMatch(outcome -> mayBeNegative(outcome.value()))
        : value instanceof Value.Int whole && whole.number() < 0;
  }

  private static boolean lowers(Sum sum, Event event, WorkBudget work) {
    work.charge(sum.counted().cost(event));
    boolean[] negative = {false};
    sum.counted()
        .forEachWay(
            event,
            (probability, world) -> {
              Value amount = Expressions.evaluate(sum.value(), world);
              negative[0] |= !(amount instanceof Value.Absent) && Numbers.signum(amount) < 0;
            });
    return negative[0] && sum.rule().hasKey(event);
  }
}
