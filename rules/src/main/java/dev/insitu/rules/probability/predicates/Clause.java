package dev.insitu.rules.probability.predicates;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A predicate in negation normal form: nested lists of tests joined by AND or OR. With negations at
 * the leaves, a small probability is never found as 1 minus a large one.
 */
public sealed interface Clause {
  /** The uncertain columns that it reads. The caller must not change the set. */
  BitSet reads();

  /** The work of {@link #condition}, in simple tests. */
  int tests();

  Condition condition();

  /** A single test that has to come out as wanted. */
  record Test(Predicate predicate, boolean wanted, BitSet reads) implements Clause {
    @Override
    public int tests() {
      return 1
          + Expressions.operands(predicate).mapToInt(Expressions::units).sum() / Formula.TEST_UNITS;
    }

    @Override
    public Condition condition() {
      return Condition.of(predicate, wanted);
    }
  }

  /** All of the parts, or else any of them. No part is a junction of the same kind. */
  record Junction(boolean needsAll, List<Clause> parts, BitSet reads) implements Clause {
    @Override
    public int tests() {
      return parts.stream().mapToInt(Clause::tests).sum();
    }

    @Override
    public Condition condition() {
      return Condition.join(
          needsAll, parts.stream().map(Clause::condition).toArray(Condition[]::new));
    }
  }

  static Clause of(Schema stream, Predicate predicate, boolean wanted) {
    if (predicate instanceof Predicate.Not not) {
      return of(stream, not.operand(), !wanted);
    } else if (!(predicate instanceof Predicate.And || predicate instanceof Predicate.Or)) {
      return new Test(predicate, wanted, Columns.uncertain(stream, predicate));
    }
    List<Predicate> operands = new ArrayList<>();
    addOperands(predicate, predicate instanceof Predicate.And, operands);
    return factored(
        predicate instanceof Predicate.And == wanted,
        operands.stream().map(operand -> of(stream, operand, wanted)).toList());
  }

  private static void addOperands(Predicate predicate, boolean ofAnd, List<Predicate> operands) {
    if (ofAnd && predicate instanceof Predicate.And and) {
      addOperands(and.left(), true, operands);
      addOperands(and.right(), true, operands);
    } else if (!ofAnd && predicate instanceof Predicate.Or or) {
      addOperands(or.left(), false, operands);
      addOperands(or.right(), false, operands);
    } else {
      operands.add(predicate);
    }
  }

  /** Joins at least one clause, without repeating any. */
  static Clause join(boolean needsAll, List<Clause> clauses) {
    Set<Clause> parts = new LinkedHashSet<>();
    BitSet reads = new BitSet();
    for (Clause clause : clauses) {
      parts.addAll(partsOf(clause, needsAll));
      reads.or(clause.reads());
    }
    return parts.size() == 1
        ? parts.iterator().next()
        : new Junction(needsAll, List.copyOf(parts), reads);
  }

  /** Takes out what all the clauses share: (a AND b) OR (a AND c) becomes a AND (b OR c). */
  private static Clause factored(boolean needsAll, List<Clause> clauses) {
    List<Clause> common = new ArrayList<>(partsOf(clauses.get(0), !needsAll));
    clauses.forEach(clause -> common.retainAll(partsOf(clause, !needsAll)));
    if (common.isEmpty()) {
      return join(needsAll, clauses);
    }
    List<Clause> rests = new ArrayList<>();
    for (Clause clause : clauses) {
      List<Clause> rest = new ArrayList<>(partsOf(clause, !needsAll));
      rest.removeAll(common);
      if (rest.isEmpty()) {
        return clause;
      }
      rests.add(join(!needsAll, rest));
    }
    common.add(join(needsAll, rests));
    return join(!needsAll, common);
  }

  private static List<Clause> partsOf(Clause clause, boolean needsAll) {
    return clause instanceof Junction junction && junction.needsAll() == needsAll
        ? junction.parts()
        : List.of(clause);
  }
}
