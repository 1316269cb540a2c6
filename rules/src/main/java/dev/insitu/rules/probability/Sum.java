package dev.insitu.rules.probability;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import java.util.List;

/** The sum of a column over the events that satisfy a predicate. */
public final class Sum implements Measure {
  private final String name;
  private final int need;
  private final Odds odds;
  private final Tally tally;
  private final Odds.Way addToTally;
  private final Odds.Way addToExpected;
  private double expected;

  Sum(Rule rule, Predicate where, Rule.Demand demand) {
    int column = demand.column();
    name = "SUM(" + rule.stream().columns().get(column).name() + ")";
    need = Math.toIntExact(demand.atLeast());
    odds = new Odds(rule, where, column);
    tally = new Tally(need);
    addToTally = (chance, world) -> tally.addOutcome(Odds.amount(world, column, need), chance);
    addToExpected = (chance, world) -> expected += chance * Odds.amount(world, column, need);
  }

  @Override
  public int need() {
    return need;
  }

  @Override
  public double expected(Event event) {
    expected = 0;
    odds.forEachWay(event, addToExpected);
    return expected < need ? expected : need;
  }

  @Override
  public Tally tally(List<Event> events) {
    tally.clear();
    for (Event event : events) {
      odds.forEachWay(event, addToTally);
      tally.closeTerm();
    }
    return tally;
  }

  @Override
  public String name() {
    return name;
  }
}
