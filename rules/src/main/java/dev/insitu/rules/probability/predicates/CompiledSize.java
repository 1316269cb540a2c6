package dev.insitu.rules.probability.predicates;

import dev.insitu.rules.Exact;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;

/**
 * How many tests a rule compiles to, which is known before it is compiled. Its memory, and the time
 * that compiling takes, grow with this and not with its text: the WHERE is compiled anew for each
 * aggregate.
 */
public final class CompiledSize {
  /** The most for one rule. */
  public static final int MOST_TESTS = 5_000;

  /** What an aggregate, a step or a comparison of steps takes besides its tests. */
  private static final int TESTS_A_PART = 10;

  private CompiledSize() {}

  public static long tests(Rule.Body body) {
    if (body instanceof Rule.Having having) {
      return having.demands().size() * part(having.where());
    } else if (body instanceof Rule.Compound compound) {
      return compound
          .goal()
          .bounds()
          .mapToLong(bound -> part(Predicate.both(compound.where(), bound.filter())))
          .sum();
    } else if (body instanceof Rule.Pattern pattern) {
      return pattern.steps().stream().mapToLong(step -> part(step.predicate())).sum();
    } else if (body instanceof Rule.Judged judged) {
      long parts =
          judged.exact() instanceof Exact.Totals totals
              ? totals.aggregations().size()
              : judged.exact().relevance().size();
      return tests(judged.envelope())
          + TESTS_A_PART * parts
          + judged.exact().operands().flatMap(Expressions::leaves).count() / 2;
    }
    Rule.Sequence sequence = (Rule.Sequence) body;
    long tests = sequence.steps().stream().mapToLong(step -> part(step.predicate())).sum();
    for (Rule.Link link : sequence.links()) {
      // A filter may count the values of a compared column over the events of both steps.
      long bothSteps =
          part(sequence.steps().get(link.earlier()).predicate())
              + part(sequence.steps().get(link.step()).predicate());
      tests += part(link.test()) + link.test().conjuncts().count() * bothSteps;
    }
    return tests;
  }

  private static long part(Predicate predicate) {
    return TESTS_A_PART + count(predicate);
  }

  /** An expression is shared by all copies, but each of them goes through it. */
  private static long count(Predicate predicate) {
    if (predicate instanceof Predicate.Not not) {
      return count(not.operand());
    } else if (predicate instanceof Predicate.And and) {
      return count(and.left()) + count(and.right());
    } else if (predicate instanceof Predicate.Or or) {
      return count(or.left()) + count(or.right());
    }
    return 1 + Expressions.operands(predicate).flatMap(Expressions::leaves).count() / TESTS_A_PART;
  }
}
