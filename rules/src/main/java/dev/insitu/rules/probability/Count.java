package dev.insitu.rules.probability;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The number of events that satisfy a predicate, or of groups with such an event. Groups share no
 * events, so either way it is the number of heads among independent coins.
 */
public final class Count implements Measure {
  private static final Function<Event, Object> BY_SITE = Event::site;

  private final String name;
  private final int need;
  private final Odds odds;
  private final @Nullable Function<Event, Object> grouping;
  private final Tally tally;
  private double[] coins = new double[64];

  private Count(String name, int need, Odds odds, @Nullable Function<Event, Object> grouping) {
    this.name = name;
    this.need = need;
    this.odds = odds;
    this.grouping = grouping;
    this.tally = new Tally(need);
  }

  static Count of(Rule rule, Predicate where, Rule.Demand demand) {
    int need = Math.toIntExact(demand.atLeast());
    Odds odds = new Odds(rule, where);
    if (demand.aggregate() == Rule.Aggregate.COUNT) {
      return new Count("COUNT(*)", need, odds, null);
    }
    int column = demand.column();
    String name = column == Predicate.SITE ? "site" : rule.stream().columns().get(column).name();
    return new Count("COUNT(DISTINCT " + name + ")", need, odds, byColumn(column));
  }

  /** Steps with the same predicate need as many different times at which it holds. */
  static Count of(Rule rule, List<Rule.Step> alike) {
    Rule.Step step = alike.get(0);
    String name = "the count of step " + step.name();
    return new Count(name, alike.size(), new Odds(rule, step.predicate()), Event::time);
  }

  static Function<Event, Object> byColumn(int column) {
    return column == Predicate.SITE ? BY_SITE : event -> event.values().get(column);
  }

  public boolean countsSites() {
    return grouping == BY_SITE;
  }

  @Override
  public int need() {
    return need;
  }

  @Override
  public double expected(Event event) {
    return odds.chance(event);
  }

  @Override
  public Tally tally(List<Event> events) {
    return tally(events, Map.of());
  }

  /**
   * The total over these events and some others.
   *
   * @param others for some groups, the probability that another event makes it count
   */
  public Tally tally(List<Event> events, Map<String, Double> others) {
    int most = events.size() + others.size();
    if (coins.length < most) {
      coins = new double[2 * most];
    }
    int count = grouping == null ? tossEach(events) : tossGroups(events, others, grouping);
    tally.clear();
    for (int i = 0; i < count; i++) {
      tally.addOutcome(1, coins[i]);
      tally.closeTerm();
    }
    return tally;
  }

  private int tossEach(List<Event> events) {
    int count = 0;
    for (Event event : events) {
      coins[count++] = odds.chance(event);
    }
    return count;
  }

  private int tossGroups(
      List<Event> events, Map<String, Double> others, Function<Event, Object> groupOf) {
    Arrays.fill(coins, 0, events.size() + others.size(), 0);
    Map<Object, Integer> positions = new HashMap<>(countsSites() ? 16 : 2 * events.size());
    for (Event event : events) {
      join(positions, groupOf.apply(event), odds.chance(event));
    }
    others.forEach((group, chance) -> join(positions, group, chance));
    return positions.size();
  }

  private void join(Map<Object, Integer> positions, Object group, double chance) {
    if (chance > 0) {
      Integer known = positions.putIfAbsent(group, positions.size());
      int position = known == null ? positions.size() - 1 : known;
      coins[position] = Coins.either(coins[position], chance);
    }
  }

  @Override
  public String name() {
    return name;
  }
}
