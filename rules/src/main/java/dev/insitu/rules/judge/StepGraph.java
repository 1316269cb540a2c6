package dev.insitu.rules.judge;

import dev.insitu.rules.Exact;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.probability.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A pattern as an automaton. A node stands for the steps that a partial match has taken. The first
 * has none, and the last has all.
 */
final class StepGraph {
  /**
   * What an event must pass.
   *
   * @param own the position of a predicate among {@link #predicates}
   * @param link how it must compare with the remembered event
   */
  record Test(int own, Optional<Condition> link, long linkUnits) {}

  /**
   * Taking a step.
   *
   * @param isRemembered whether later steps are compared with this one
   */
  record Move(String step, Test test, int target, boolean isRemembered) {}

  /**
   * What a partial match may do next.
   *
   * @param firstOfStage the node at which its stage begins
   * @param absent an event that passes this ends it
   * @param remembers whether it holds an event that later steps are compared with
   */
  record Node(int firstOfStage, List<Move> moves, Optional<Test> absent, boolean remembers) {}

  final List<Predicate> predicates = new ArrayList<>();
  final List<Node> nodes = new ArrayList<>();

  private final Exact.Steps body;
  private final List<Rule.Link> links;

  StepGraph(Exact.Steps body) {
    this.body = body;
    links = body.links();
    int stage = 0;
    int taken = 0;
    for (List<Rule.Step> steps : body.sequence().stages()) {
      int first = nodes.size();
      for (int set = 0; set < (1 << steps.size()) - 1; set++) {
        List<Move> moves = new ArrayList<>();
        for (int i = 0; i < steps.size(); i++) {
          if ((set >> i & 1) == 0) {
            moves.add(move(steps.get(i), taken + i, first + (set | 1 << i)));
          }
        }
        nodes.add(
            new Node(first, moves, set == 0 ? absent(stage) : Optional.empty(), remembers(taken)));
      }
      stage++;
      taken += steps.size();
    }
    nodes.add(new Node(nodes.size(), List.of(), absent(stage), remembers(taken)));
  }

  private Move move(Rule.Step step, int position, int target) {
    Optional<Rule.Link> link =
        body.sequence().links().stream().filter(it -> it.step() == position).findAny();
    return new Move(
        step.name(),
        test(step, link),
        target,
        links.stream().anyMatch(it -> it.earlier() == position));
  }

  private Optional<Test> absent(int stage) {
    return body.absences().stream()
        .filter(it -> it.stage() == stage)
        .findAny()
        .map(it -> test(it.step(), it.link()));
  }

  private boolean remembers(int taken) {
    return links.stream().anyMatch(link -> link.earlier() < taken && taken <= link.step());
  }

  private Test test(Rule.Step step, Optional<Rule.Link> link) {
    if (!predicates.contains(step.predicate())) {
      predicates.add(step.predicate());
    }
    return new Test(
        predicates.indexOf(step.predicate()),
        link.map(it -> Condition.of(it.test(), true)),
        link.stream()
            .flatMap(it -> Expressions.operands(it.test()))
            .mapToLong(it -> 15 + Expressions.units(it))
            .sum());
  }
}
