package dev.insitu.rules.judge;

import dev.insitu.rules.Exact;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.probability.predicates.Condition;
import java.util.ArrayList;
import java.util.BitSet;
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
   */
  record Test(int own, List<Comparison> comparisons) {}

  /**
   * How it must compare with the remembered event.
   *
   * @param swapped whether that one's step has the comparison, as can happen within a PERMUTE
   */
  record Comparison(Condition test, boolean swapped, long units) {}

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

  StepGraph(Exact.Steps body) {
    this.body = body;
    int stage = 0;
    BitSet before = new BitSet();
    for (List<Rule.Step> steps : body.sequence().stages()) {
      int first = nodes.size();
      for (int set = 0; set < (1 << steps.size()) - 1; set++) {
        BitSet taken = (BitSet) before.clone();
        for (int i = 0; i < steps.size(); i++) {
          taken.set(before.length() + i, (set >> i & 1) == 1);
        }
        List<Move> moves = new ArrayList<>();
        for (int i = 0; i < steps.size(); i++) {
          if ((set >> i & 1) == 0) {
            moves.add(move(steps.get(i), before.length() + i, taken, first + (set | 1 << i)));
          }
        }
        nodes.add(
            new Node(
                first,
                moves,
                set == 0 ? absent(stage) : Optional.empty(),
                !body.remembered(taken).isEmpty()));
      }
      stage++;
      before.set(0, before.length() + steps.size());
    }
    nodes.add(new Node(nodes.size(), List.of(), absent(stage), !body.remembered(before).isEmpty()));
  }

  private Move move(Rule.Step step, int position, BitSet taken, int target) {
    List<Comparison> comparisons =
        body.sequence().links().stream()
            .filter(
                link ->
                    link.step() == position
                        ? taken.get(link.earlier())
                        : link.earlier() == position && taken.get(link.step()))
            .map(link -> comparison(link, link.step() != position))
            .toList();
    BitSet after = (BitSet) taken.clone();
    after.set(position);
    return new Move(
        step.name(), test(step, comparisons), target, body.remembered(after).get(position));
  }

  private Optional<Test> absent(int stage) {
    return body.absences().stream()
        .filter(it -> it.stage() == stage)
        .findAny()
        .map(
            it ->
                test(it.step(), it.link().stream().map(link -> comparison(link, false)).toList()));
  }

  private static Comparison comparison(Rule.Link link, boolean swapped) {
    return new Comparison(
        Condition.of(link.test(), true),
        swapped,
        Expressions.operands(link.test()).mapToLong(it -> 15 + Expressions.units(it)).sum());
  }

  private Test test(Rule.Step step, List<Comparison> comparisons) {
    if (!predicates.contains(step.predicate())) {
      predicates.add(step.predicate());
    }
    return new Test(predicates.indexOf(step.predicate()), comparisons);
  }
}
