package dev.insitu.rules.probability;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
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

  /** Equal for all counts that read the same from an event. */
  private final List<Object> subject;

  private Count(
      Rule rule, String name, int need, Odds odds, @Nullable Function<Event, Object> grouping) {
    this.subject = List.of(rule, name);
    this.name = name;
    this.need = need;
    this.odds = odds;
    this.grouping = grouping;
  }

  static Count of(Rule rule, Predicate where, Rule.Demand demand) {
    int need = Math.toIntExact(demand.atLeast());
    Odds odds = new Odds(rule, where);
    if (demand.aggregate() == Rule.Aggregate.COUNT) {
      return new Count(rule, "COUNT(*)", need, odds, null);
    }
    int column = demand.column();
    String name = column == Predicate.SITE ? "site" : rule.stream().columns().get(column).name();
    return new Count(rule, "COUNT(DISTINCT " + name + ")", need, odds, byColumn(column));
  }

  /** Steps with the same predicate need as many different times at which it holds. */
  static Count of(Rule rule, List<Rule.Step> alike) {
    Rule.Step step = alike.get(0);
    String name = "the count of step " + step.name();
    return new Count(rule, name, alike.size(), new Odds(rule, step.predicate()), Event::time);
  }

  static Function<Event, Object> byColumn(int column) {
    return column == Predicate.SITE ? BY_SITE : event -> event.values().get(column);
  }

  /** COUNT(DISTINCT) skips an event whose value is missing. */
  static boolean isCounted(@Nullable Object group) {
    return !(group instanceof Value.Absent);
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
  public Tally tally(List<Event> events, WorkBudget work) {
    return tally(events, Map.of(), work);
  }

  /**
   * The total over these events and some others.
   *
   * @param others for some groups, the probability that another event makes it count
   */
  public Tally tally(List<Event> events, Map<String, Double> others, WorkBudget work) {
    Tally tally = new Tally(need, events.size() + others.size(), work);
    double[] coins = new double[events.size() + others.size()];
    int count;
    if (events instanceof Crowd crowd && others.isEmpty()) {
      count = tossCrowd(crowd, coins, work);
    } else {
      count =
          grouping == null
              ? tossEach(events, coins, work)
              : tossGroups(events, others, grouping, coins, work);
    }
    for (int i = 0; i < count; i++) {
      tally.addOutcome(1, coins[i]);
      tally.closeTerm();
    }
    return tally;
  }

  /** Gives the same coins in the same order as the two plain ways below. */
  private int tossCrowd(Crowd crowd, double[] coins, WorkBudget work) {
    Crowd.Reading reading = crowd.reading(subject, whole -> read(whole, work));
    int[] positionsFromOne = new int[reading.groups().length];
    int count = 0;
    for (int i = crowd.offset(); i < crowd.offset() + crowd.size(); i++) {
      if (reading.chances()[i] > 0) {
        int group = reading.groups()[i];
        if (positionsFromOne[group] == 0) {
          positionsFromOne[group] = ++count;
        }
        int position = positionsFromOne[group] - 1;
        coins[position] = Coins.either(coins[position], reading.chances()[i]);
      }
    }
    return count;
  }

  private Crowd.Reading read(List<Event> events, WorkBudget work) {
    double[] chances = new double[events.size()];
    int[] groups = new int[events.size()];
    Map<Object, Integer> firsts = new HashMap<>(countsSites() ? 16 : 2 * events.size());
    for (int i = 0; i < chances.length; i++) {
      Object group = grouping == null ? null : grouping.apply(events.get(i));
      chances[i] = isCounted(group) ? odds.chance(events.get(i), work) : 0;
      Integer first = group == null ? null : firsts.putIfAbsent(group, i);
      groups[i] = first == null ? i : first;
    }
    return new Crowd.Reading(chances, groups);
  }

  private int tossEach(List<Event> events, double[] coins, WorkBudget work) {
    int count = 0;
    for (Event event : events) {
      coins[count++] = odds.chance(event, work);
    }
    return count;
  }

  private int tossGroups(
      List<Event> events,
      Map<String, Double> others,
      Function<Event, Object> groupOf,
      double[] coins,
      WorkBudget work) {
    Map<Object, Integer> positions = new HashMap<>(countsSites() ? 16 : 2 * events.size());
    for (Event event : events) {
      join(coins, positions, groupOf.apply(event), odds.chance(event, work));
    }
    others.forEach((group, chance) -> join(coins, positions, group, chance));
    return positions.size();
  }

  private static void join(
      double[] coins, Map<Object, Integer> positions, Object group, double chance) {
    if (chance > 0 && isCounted(group)) {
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
