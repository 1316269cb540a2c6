package dev.insitu.protocol.catalog;

import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * How many of the events that are relevant to one rule are relevant to another of the same stream,
 * as far as their texts show. It errs only toward {@link #UNKNOWN}.
 */
public enum Overlap {
  ALL,
  NONE,
  UNKNOWN;

  public static Overlap of(Rule one, Rule other) {
    List<Predicate> ones = Relevance.predicatesOf(one.body()).toList();
    List<Predicate> others = Relevance.predicatesOf(other.body()).toList();
    Prover prover = new Prover(one.stream(), (a, b) -> false);
    if (ones.stream().allMatch(a -> others.stream().anyMatch(b -> prover.implies(a, b)))) {
      return ALL;
    }
    return ones.stream().allMatch(a -> others.stream().allMatch(b -> prover.excludes(a, b)))
        ? NONE
        : UNKNOWN;
  }

  /** Like {@link #ALL}, but it also knows NOT, prefixes and expressions. */
  static boolean narrows(Rule one, Rule other) {
    Prover prover = new Prover(one.stream(), Narrowing::implies);
    Predicate wanted =
        Relevance.predicatesOf(other.body())
            .map(Narrowing::normalized)
            .reduce(Predicate.Or::new)
            .orElseThrow();
    return Relevance.predicatesOf(one.body())
        .allMatch(test -> prover.implies(Narrowing.normalized(test), wanted));
  }

  /** Knows AND, OR, and the comparisons of a column with constants. */
  private static final class Prover {
    private final Schema stream;
    private final BiPredicate<Predicate, Predicate> otherProof;

    /** Once they are used up, nothing more is proven. */
    private int stepsLeft = 10_000;

    Prover(Schema stream, BiPredicate<Predicate, Predicate> otherProof) {
      this.otherProof = otherProof;
      this.stream = stream;
    }

    /** Whether the second holds in every world in which the first does. */
    boolean implies(Predicate a, Predicate b) {
      if (--stepsLeft < 0) {
        return false;
      } else if (b instanceof Predicate.Always || a.equals(b)) {
        return true;
      } else if (b instanceof Predicate.And and) {
        return implies(a, and.left()) && implies(a, and.right());
      } else if (a instanceof Predicate.Or or) {
        return implies(or.left(), b) && implies(or.right(), b);
      }
      return (a instanceof Predicate.And and && (implies(and.left(), b) || implies(and.right(), b)))
          || (b instanceof Predicate.Or or && (implies(a, or.left()) || implies(a, or.right())))
          || (compareOneColumn(a, b) && probes(a, b).allMatch(it -> !holds(a, it) || holds(b, it)))
          || (stepsLeft >= 0 && otherProof.test(a, b));
    }

    /** An uncertain value may satisfy both in different worlds, so only certain ones prove this. */
    boolean excludes(Predicate a, Predicate b) {
      if (--stepsLeft < 0) {
        return false;
      } else if (a instanceof Predicate.Or or) {
        return excludes(or.left(), b) && excludes(or.right(), b);
      } else if (a instanceof Predicate.And and && !(b instanceof Predicate.Or)) {
        return excludes(and.left(), b) || excludes(and.right(), b);
      } else if (b instanceof Predicate.And || b instanceof Predicate.Or) {
        return excludes(b, a);
      }
      return compareOneColumn(a, b)
          && isCertain(((Predicate.ColumnRef) operandOf(a)).column())
          && probes(a, b).noneMatch(it -> holds(a, it) && holds(b, it));
    }

    private boolean isCertain(int column) {
      return column < 0 || stream.columns().get(column).type().isCertain();
    }

    private boolean compareOneColumn(Predicate a, Predicate b) {
      if (!(operandOf(a) instanceof Predicate.ColumnRef column && column.equals(operandOf(b)))) {
        return false;
      }
      stepsLeft -= constantsOf(a).size() + constantsOf(b).size();
      return stepsLeft >= 0 && isPlain(a) && isPlain(b);
    }

    private static boolean isPlain(Predicate test) {
      boolean orders =
          test instanceof Predicate.Compare compare
              && compare.operator() != Predicate.Operator.EQUAL
              && compare.operator() != Predicate.Operator.NOT_EQUAL;
      return constantsOf(test).stream()
          .allMatch(it -> it instanceof Value.Int || (it instanceof Value.Text && !orders));
    }

    /** What a test compares with constants, or else something that is no column. */
    private static Predicate.Operand operandOf(Predicate test) {
      if (test instanceof Predicate.Compare compare
          && compare.right() instanceof Predicate.Literal) {
        return compare.left();
      }
      return test instanceof Predicate.In in ? in.operand() : new Predicate.Literal(Value.ABSENT);
    }

    private static List<Value> constantsOf(Predicate test) {
      return test instanceof Predicate.Compare compare
          ? List.of(((Predicate.Literal) compare.right()).value())
          : ((Predicate.In) test).values();
    }

    /** The two tests treat any value as they do one of these. The absent one is any other text. */
    private static Stream<Value> probes(Predicate a, Predicate b) {
      return Stream.concat(constantsOf(a).stream(), constantsOf(b).stream())
          .flatMap(
              it ->
                  it instanceof Value.Int whole
                      ? Stream.of(
                          new Value.Int(whole.number() - 1), it, new Value.Int(whole.number() + 1))
                      : Stream.of(it, Value.ABSENT));
    }

    private static boolean holds(Predicate test, Value value) {
      if (!(test instanceof Predicate.Compare compare)) {
        return constantsOf(test).contains(value);
      }
      Value constant = constantsOf(test).get(0);
      int order =
          value instanceof Value.Int left && constant instanceof Value.Int right
              ? Long.compare(left.number(), right.number())
              : value.equals(constant) ? 0 : 1;
      return switch (compare.operator()) {
        case EQUAL -> order == 0;
        case NOT_EQUAL -> order != 0;
        case LESS -> order < 0;
        case LESS_OR_EQUAL -> order <= 0;
        case GREATER -> order > 0;
        case GREATER_OR_EQUAL -> order >= 0;
      };
    }
  }
}
