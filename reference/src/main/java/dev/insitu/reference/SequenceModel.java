package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Row;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Carries the distribution of the set of all partial matches through the events. A partial match is
 * the steps that it has taken, and the events of those that later steps are compared with.
 */
final class SequenceModel implements Model {
  private record Partial(BitSet taken, Map<Integer, Event> remembered) {}

  /** The partial matches from before the instant in hand, and those that it has made so far. */
  private record State(Set<Partial> old, Set<Partial> made) {}

  private final List<Rule.Step> steps;
  private final List<Rule.Link> links;
  private final PatternModel inARow;
  private final Worlds worlds;

  /** For each step, the number of steps in earlier stages. */
  private final List<Integer> stepsBefore = new ArrayList<>();

  SequenceModel(Rule.Sequence body) {
    steps = body.steps();
    links = body.links();
    inARow = new PatternModel(new Rule.Pattern(steps));
    worlds =
        new Worlds(
            new Predicate.Always(),
            steps.stream().map(Rule.Step::predicate).flatMap(Expressions::operands));
    for (List<Rule.Step> stage : body.stages()) {
      int before = stepsBefore.size();
      stage.forEach(step -> stepsBefore.add(before));
    }
  }

  @Override
  public double chance(Event event) {
    return inARow.chance(event);
  }

  @Override
  public double[] needs() {
    return inARow.needs();
  }

  @Override
  public double[] supplies(Event event) {
    return inARow.supplies(event);
  }

  /** It could only be the last step, and so needs a partner for what that is compared with. */
  @Override
  public boolean mayComplete(Event newest, Supplier<Stream<Event>> window) {
    return links.stream()
        .filter(link -> link.step() == steps.size() - 1)
        .allMatch(
            link ->
                window
                    .get()
                    .anyMatch(
                        earlier ->
                            earlier.time() < newest.time()
                                && Worlds.holds(link.test(), new Row.Pair(newest, earlier))));
  }

  @Override
  public double probability(List<Event> window) {
    if (steps.size() == 2 && !links.isEmpty()) {
      return PairModel.probability(window, links.get(0).test(), this::suitedSteps);
    }
    Map<State, Double> states =
        Map.of(new State(Set.of(new Partial(new BitSet(), Map.of())), Set.of()), 1.0);
    double matched = 0;
    for (int i = 0; i < window.size(); i++) {
      Event event = window.get(i);
      boolean endsInstant = i + 1 == window.size() || window.get(i + 1).time() > event.time();
      Map<State, Double> next = new LinkedHashMap<>();
      for (Map.Entry<BitSet, Double> way : suitedSteps(event).entrySet()) {
        for (Map.Entry<State, Double> entry : states.entrySet()) {
          State state = entry.getKey();
          Set<Partial> made = new HashSet<>(state.made());
          state.old().forEach(partial -> extend(partial, event, way.getKey(), made));
          double weight = entry.getValue() * way.getValue();
          if (made.stream().anyMatch(partial -> partial.taken().cardinality() == steps.size())) {
            matched += weight;
          } else {
            next.merge(
                endsInstant ? merged(state.old(), made) : new State(state.old(), made),
                weight,
                Double::sum);
          }
        }
      }
      states = next;
    }
    return Math.min(1, matched);
  }

  /** Without links, a match that has reached a later stage makes all in earlier ones needless. */
  private State merged(Set<Partial> old, Set<Partial> made) {
    made.addAll(old);
    int furthest = links.isEmpty() ? made.stream().mapToInt(this::stage).max().orElseThrow() : 0;
    return new State(
        made.stream().filter(it -> stage(it) >= furthest).collect(Collectors.toSet()), Set.of());
  }

  private int stage(Partial partial) {
    return stepsBefore.get(partial.taken().nextClearBit(0));
  }

  /** The probability of each set of steps whose own predicates the event satisfies. */
  private Map<BitSet, Double> suitedSteps(Event event) {
    Map<BitSet, Double> ways = new LinkedHashMap<>();
    worlds.forEach(
        event,
        (world, weight) -> {
          BitSet suited = new BitSet();
          for (int step = 0; step < steps.size(); step++) {
            suited.set(step, Worlds.holds(steps.get(step).predicate(), world));
          }
          ways.merge(suited, weight, Double::sum);
        });
    return ways;
  }

  private void extend(Partial partial, Event event, BitSet suited, Set<Partial> made) {
    for (int step : suited.stream().toArray()) {
      if (!partial.taken().get(step)
          && stepsBefore.get(step) == stage(partial)
          && links.stream().allMatch(link -> link.step() != step || holds(link, partial, event))) {
        BitSet taken = (BitSet) partial.taken().clone();
        taken.set(step);
        Map<Integer, Event> remembered = new HashMap<>(partial.remembered());
        remembered.put(step, event);
        remembered
            .keySet()
            .removeIf(
                it -> links.stream().noneMatch(link -> link.earlier() == it && link.step() > step));
        made.add(new Partial(taken, remembered));
      }
    }
  }

  private static boolean holds(Rule.Link link, Partial partial, Event event) {
    Event earlier = partial.remembered().get(link.earlier());
    return earlier != null && Worlds.holds(link.test(), new Row.Pair(event, earlier));
  }
}
