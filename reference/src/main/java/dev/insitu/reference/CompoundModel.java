package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Row;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Rule.Bound;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.Rule.Goal;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Adds up the certain totals, and carries the joint distribution of the others through the events.
 * Uncertain totals count distinct values of one expression at most, so events are taken in groups
 * that share its value.
 */
final class CompoundModel implements Model {
  private static final double NEGLIGIBLE = 1e-24;

  /** What each uncertain total still lacks, and which of them have counted the group in hand. */
  private record State(List<Long> lacking, Set<Integer> counted) {}

  private final Goal goal;
  private final Worlds where;
  private final Worlds joint;
  private final Map<Bound, Worlds> passing = new HashMap<>();
  private final List<Bound> uncertain;

  /** Lists of bounds, of each of which one has to be reached. */
  private final List<List<Bound>> necessary;

  CompoundModel(Schema stream, Rule.Compound body) {
    goal = body.goal();
    where = new Worlds(body.where());
    for (Bound bound : goal.bounds().toList()) {
      Predicate both = new Predicate.And(body.where(), bound.filter());
      passing.put(bound, new Worlds(both, Stream.of(bound.demand().value())));
    }
    uncertain =
        goal.bounds()
            .filter(bound -> bound.demand().atLeast() > 0 && !passing(bound).isCertain(stream))
            .toList();
    joint = new Worlds(body.where(), uncertain.stream().flatMap(CompoundModel::operands));
    necessary =
        conjuncts(goal)
            .map(part -> part.bounds().toList())
            .filter(bounds -> bounds.stream().allMatch(bound -> bound.demand().atLeast() > 0))
            .toList();
  }

  private static Stream<Predicate.Operand> operands(Bound bound) {
    return Stream.concat(Expressions.operands(bound.filter()), Stream.of(bound.demand().value()));
  }

  private static Stream<Goal> conjuncts(Goal goal) {
    return goal instanceof Rule.Junction junction && junction.needsAll()
        ? junction.parts().stream().flatMap(CompoundModel::conjuncts)
        : Stream.of(goal);
  }

  private Worlds passing(Bound bound) {
    return passing.getOrDefault(bound, where);
  }

  @Override
  public double chance(Event event) {
    return where.chance(event);
  }

  /** Whichever bound of a list is reached, their shares of their needs add up to at least 1. */
  @Override
  public double[] needs() {
    return necessary.stream().mapToDouble(bounds -> 1).toArray();
  }

  @Override
  public double[] supplies(Event event) {
    double[] supplies = new double[necessary.size()];
    for (int i = 0; i < supplies.length; i++) {
      double[] share = {0};
      for (Bound bound : necessary.get(i)) {
        Demand demand = bound.demand();
        passing(bound)
            .forEach(
                event,
                (world, weight) ->
                    share[0] += weight * AggregateModel.amount(demand, world) / demand.atLeast());
      }
      supplies[i] = Math.min(1, share[0]);
    }
    return supplies;
  }

  @Override
  public double probability(List<Event> window) {
    Set<Bound> sure = new HashSet<>();
    goal.bounds().filter(it -> !uncertain.contains(it) && reaches(it, window)).forEach(sure::add);
    double probability = 0;
    for (Map.Entry<State, Double> entry : distribution(window).entrySet()) {
      Set<Bound> reached = new HashSet<>(sure);
      for (int i = 0; i < uncertain.size(); i++) {
        if (entry.getKey().lacking().get(i) == 0) {
          reached.add(uncertain.get(i));
        }
      }
      probability += holds(goal, reached) ? entry.getValue() : 0;
    }
    return Math.min(1, probability);
  }

  private static boolean holds(Goal goal, Set<Bound> reached) {
    if (goal instanceof Rule.Junction junction) {
      return junction.needsAll()
          ? junction.parts().stream().allMatch(part -> holds(part, reached))
          : junction.parts().stream().anyMatch(part -> holds(part, reached));
    }
    return reached.contains((Bound) goal);
  }

  private boolean reaches(Bound bound, List<Event> window) {
    Demand demand = bound.demand();
    Set<Value> seen = new HashSet<>();
    long lacking = demand.atLeast();
    for (int i = 0; i < window.size() && lacking > 0; i++) {
      Event event = window.get(i);
      if (passing(bound).chance(event) > 0
          && (!isDistinct(bound) || seen.add(Expressions.evaluate(demand.value(), event)))) {
        lacking -= AggregateModel.amount(demand, event);
      }
    }
    return lacking <= 0;
  }

  private Map<State, Double> distribution(List<Event> window) {
    List<Long> needs = uncertain.stream().map(bound -> bound.demand().atLeast()).toList();
    Map<State, Double> states = Map.of(new State(needs, Set.of()), 1.0);
    Map<List<Value>, List<Event>> groups = new LinkedHashMap<>();
    for (Event event : uncertain.isEmpty() ? List.<Event>of() : window) {
      List<Value> values =
          uncertain.stream()
              .filter(CompoundModel::isDistinct)
              .map(bound -> Expressions.evaluate(bound.demand().value(), event))
              .toList();
      groups.computeIfAbsent(values, unused -> new ArrayList<>()).add(event);
    }
    for (List<Event> group : groups.values()) {
      for (int i = 0; i < group.size(); i++) {
        states = carry(states, group.get(i), i == 0);
      }
    }
    return states;
  }

  private Map<State, Double> carry(Map<State, Double> states, Event event, boolean newGroup) {
    Map<List<Long>, Double> ways = new LinkedHashMap<>();
    joint.forEach(event, (world, weight) -> ways.merge(amounts(world), weight, Double::sum));
    ways.merge(uncertain.stream().map(it -> 0L).toList(), 1 - chance(event), Double::sum);
    Map<State, Double> next = new LinkedHashMap<>();
    states.forEach(
        (state, weight) ->
            ways.forEach(
                (amounts, chance) -> {
                  if (weight * chance > NEGLIGIBLE) {
                    next.merge(add(state, amounts, newGroup), weight * chance, Double::sum);
                  }
                }));
    return next;
  }

  private List<Long> amounts(Row world) {
    return uncertain.stream()
        .map(it -> Worlds.holds(it.filter(), world) ? AggregateModel.amount(it.demand(), world) : 0)
        .toList();
  }

  private State add(State state, List<Long> amounts, boolean newGroup) {
    List<Long> lacking = new ArrayList<>(state.lacking());
    Set<Integer> counted = new HashSet<>(newGroup ? Set.of() : state.counted());
    for (int i = 0; i < lacking.size(); i++) {
      if (amounts.get(i) > 0 && (!isDistinct(uncertain.get(i)) || counted.add(i))) {
        lacking.set(i, Math.max(0, lacking.get(i) - amounts.get(i)));
      }
    }
    return new State(lacking, counted);
  }

  private static boolean isDistinct(Bound bound) {
    return bound.demand().aggregate() == Aggregate.COUNT_DISTINCT;
  }
}
