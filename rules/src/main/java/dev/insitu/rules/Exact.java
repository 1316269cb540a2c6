package dev.insitu.rules;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** All that a {@link Rule.Judged} rule asks of a window, in any one world. */
public sealed interface Exact {
  /** An event is relevant if it may satisfy one of these. */
  List<Predicate> relevance();

  /** Every expression that it evaluates on events. */
  Stream<Predicate.Operand> operands();

  /**
   * Any test of the totals of the events that satisfy {@code where}.
   *
   * @param test its columns are the aggregations, by position
   */
  record Totals(Predicate where, List<Aggregation> aggregations, Predicate test) implements Exact {
    @Override
    public List<Predicate> relevance() {
      return List.of(where);
    }

    @Override
    public Stream<Predicate.Operand> operands() {
      return Stream.concat(
          Expressions.operands(where), aggregations.stream().flatMap(Aggregation::operands));
    }
  }

  /**
   * A pattern. Here the steps of a PERMUTE may have links too, also with each other.
   *
   * @param strict whether no event may lie between two of its steps
   */
  record Steps(Rule.Sequence sequence, List<Absence> absences, boolean strict) implements Exact {
    public boolean endsInAbsence() {
      return !absences.isEmpty()
          && absences.get(absences.size() - 1).stage() == sequence.stages().size();
    }

    @Override
    public List<Predicate> relevance() {
      return strict ? List.of(new Predicate.Always()) : ownTests().toList();
    }

    private Stream<Predicate> ownTests() {
      return Stream.concat(sequence.steps().stream(), absences.stream().map(Absence::step))
          .map(Rule.Step::predicate);
    }

    /** Whether it asks for no more than a {@link Rule.Sequence} can by itself. */
    public boolean isPlain() {
      return !strict
          && absences.isEmpty()
          && (sequence.links().isEmpty() || sequence.stages().size() == sequence.steps().size());
    }

    /** Those of the taken steps that have yet to be compared with another, by their positions. */
    public BitSet remembered(BitSet taken) {
      BitSet remembered = new BitSet();
      for (Rule.Link link : sequence.links()) {
        if (taken.get(link.earlier()) != taken.get(link.step())) {
          remembered.set(taken.get(link.step()) ? link.step() : link.earlier());
        }
      }
      absences.stream()
          .flatMap(absence -> absence.link().stream())
          .filter(link -> taken.get(link.earlier()) && taken.length() <= link.step())
          .forEach(link -> remembered.set(link.earlier()));
      return remembered;
    }

    /** Those of the negated steps too. */
    public List<Rule.Link> links() {
      return Stream.concat(
              sequence.links().stream(), absences.stream().flatMap(it -> it.link().stream()))
          .toList();
    }

    @Override
    public Stream<Predicate.Operand> operands() {
      return Stream.concat(ownTests(), links().stream().map(Rule.Link::test))
          .flatMap(Expressions::operands);
    }
  }

  /**
   * A negated step.
   *
   * @param stage how many stages come before it
   * @param link its comparison with an earlier step. It has the position of the step that follows.
   */
  record Absence(int stage, Rule.Step step, Optional<Rule.Link> link) {}
}
