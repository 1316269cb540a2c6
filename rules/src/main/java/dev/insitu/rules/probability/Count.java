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

  /** Equal for all counts that read the same from an event. */
  private final List<Object> subject;

  private double[] coins = new double[64];

  private Count(
      Rule rule, String name, int need, Odds odds, @Nullable Function<Event, Object> grouping) {
    this.subject = List.of(rule, name);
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
    int count;
    if (events instanceof Crowd crowd && others.isEmpty()) {
      count = tossCrowd(crowd);
    } else {
      count = grouping == null ? tossEach(events) : tossGroups(events, others, grouping);
    }
    tally.clear();
    for (int i = 0; i < count; i++) {
      tally.addOutcome(1, coins[i]);
      tally.closeTerm();
    }
    return tally;
  }

  /** Gives the same coins in the same order as the two plain ways below. */
  private int tossCrowd(Crowd crowd) {
    Crowd.Reading reading = crowd.reading(subject, this::read);
    int[] positionsFromOne = new int[reading.groups().length];
    Arrays.fill(coins, 0, crowd.size(), 0);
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

  private Crowd.Reading read(List<Event> events) {
    double[] chances = new double[events.size()];
    int[] groups = new int[events.size()];
    Map<Object, Integer> firsts = new HashMap<>(countsSites() ? 16 : 2 * events.size());
    for (int i = 0; i < chances.length; i++) {
      chances[i] = odds.chance(events.get(i));
      Integer first =
          grouping == null ? null : firsts.putIfAbsent(grouping.apply(events.get(i)), i);
      groups[i] = first == null ? i : first;
    }
    return new Crowd.Reading(chances, groups);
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
