package dev.insitu.rules.probability.totals;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Moments;
import dev.insitu.rules.probability.predicates.Odds;
import java.util.List;

/** The sum of an expression over the events that satisfy a predicate. */
public final class Sum implements Measure {
  private final String name;
  private final Subject subject;
  private final int need;
  private final Odds odds;
  private final Predicate.Operand value;
  private final Totals total;

  Sum(Rule rule, Predicate where, Rule.Demand demand) {
    value = demand.value();
    name = "SUM(" + Expressions.text(value, rule.stream()) + ")";
    subject = Subject.of(rule, where, Rule.Aggregate.SUM, value);
    need = Math.toIntExact(demand.atLeast());
    odds = new Odds(rule, where, List.of(value));
    total = Totals.of(rule, where, odds, List.of(demand));
  }

  @Override
  public int need() {
    return need;
  }

  @Override
  public double expected(Event event) {
    double[] expected = {0};
    odds.forEachWay(
        event, (chance, world) -> expected[0] += chance * Odds.amount(world, value, need));
    return expected[0] < need ? expected[0] : need;
  }

  @Override
  public void expected(EventBlock block, long rows, double[] amounts) {
    int column = value instanceof Predicate.ColumnRef summed ? summed.column() : -1;
    long numbers = 0;
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      if (column >= 0 && block.hasNumber(row, column)) {
        numbers |= 1L << row;
      } else {
        amounts[row] = expected(block.event(row));
      }
    }
    odds.chances(block, numbers, amounts);
    for (int row = first(numbers); row < MOST_ROWS; row = next(numbers, row)) {
      long amount = block.number(row, column);
      amounts[row] *= amount < 0 ? 0 : amount < need ? (int) amount : need;
    }
  }

  @Override
  public Tally tally(List<Event> events, WorkBudget work) {
    return Tally.of(total, events, work);
  }

  @Override
  public RoughTally roughTally(List<Event> events, WorkBudget work) {
    return new RoughTally(total, events, work);
  }

  @Override
  public Moments roughMoments(Event event, WorkBudget work) {
    return RoughTally.momentsOf(total, event, work);
  }

  @Override
  public double chance(Event event) {
    return odds.chance(event);
  }

  @Override
  public Subject subject() {
    return subject;
  }

  @Override
  public String name() {
    return name;
  }
}
