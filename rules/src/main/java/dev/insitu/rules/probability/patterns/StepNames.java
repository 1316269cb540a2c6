package dev.insitu.rules.probability.patterns;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.probability.predicates.Odds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Names the step of a pattern that each event of an alert plays. Safe for concurrent use. */
public final class StepNames {
  private record Step(String name, Odds odds) {}

  /** The steps of one stage may come in any order. There are none unless the rule is a pattern. */
  private final List<List<Step>> stages;

  private final List<Step> steps;

  public StepNames(Rule rule) {
    List<List<Rule.Step>> written =
        rule.body() instanceof Rule.Pattern pattern
            ? pattern.steps().stream().map(List::of).toList()
            : rule.body() instanceof Rule.Sequence sequence ? sequence.stages() : List.of();
    Map<Predicate, Odds> odds = new HashMap<>();
    Function<Rule.Step, Step> compile =
        step ->
            new Step(
                step.name(), odds.computeIfAbsent(step.predicate(), test -> new Odds(rule, test)));
    stages = written.stream().map(stage -> stage.stream().map(compile).toList()).toList();
    steps = stages.stream().flatMap(List::stream).toList();
  }

  /**
   * A name for each event, or no names if the rule is no pattern.
   *
   * @param matchFirst as {@link PatternEvidence#matchFirst} ranks them. The first play the steps of
   *     one match. Each of the others gets the step that it is likeliest to satisfy.
   */
  public List<String> of(List<Event> matchFirst) {
    if (steps.isEmpty()) {
      return List.of();
    }
    List<String> names = new ArrayList<>();
    for (Event event : matchFirst) {
      names.add(
          Collections.max(steps, Comparator.comparingDouble(it -> it.odds().chance(event))).name());
    }
    if (matchFirst.size() < steps.size()) {
      return names;
    }
    List<Integer> inTime =
        IntStream.range(0, steps.size())
            .boxed()
            .sorted(Comparator.comparingLong(event -> matchFirst.get(event).time()))
            .toList();
    int first = 0;
    for (List<Step> stage : stages) {
      List<Integer> own = inTime.subList(first, first + stage.size());
      List<Step> order = likeliestOrder(stage, own.stream().map(matchFirst::get).toList());
      for (int i = 0; i < own.size(); i++) {
        if (order.get(i).odds().chance(matchFirst.get(own.get(i))) > 0) {
          names.set(own.get(i), order.get(i).name());
        }
      }
      first += stage.size();
    }
    return names;
  }

  /** Tries every order, as a stage has at most four steps. */
  private static List<Step> likeliestOrder(List<Step> stage, List<Event> events) {
    if (stage.size() == 1) {
      return stage;
    }
    List<List<Step>> orders = new ArrayList<>();
    for (int first = 0; first < stage.size(); first++) {
      List<Step> rest = new ArrayList<>(stage);
      List<Step> order = new ArrayList<>(List.of(rest.remove(first)));
      order.addAll(likeliestOrder(rest, events.subList(1, events.size())));
      orders.add(order);
    }
    return Collections.max(orders, Comparator.comparingDouble(order -> logChance(order, events)));
  }

  private static double logChance(List<Step> order, List<Event> events) {
    return IntStream.range(0, order.size())
        .mapToDouble(i -> StrictMath.log(order.get(i).odds().chance(events.get(i))))
        .sum();
  }
}
