package dev.insitu.rules.syntax;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Predicate.ColumnRef;
import dev.insitu.rules.Predicate.Literal;
import dev.insitu.rules.Predicate.Operand;
import dev.insitu.rules.Predicate.Operator;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Value;
import dev.insitu.rules.probability.Cost;
import dev.insitu.rules.probability.TableSize;
import dev.insitu.rules.syntax.grammar.RulesParser.TestContext;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites tests so that they tell few values of each uncertain total apart, which keeps a window's
 * table small. {@code AVG(x) < 8} asks only for the sign of {@code SUM(x - 8)}, and {@code MAX(x) <
 * 8} only whether there are events above, at and below 8.
 */
final class NarrowTotals {
  private static final Literal ZERO = new Literal(new Value.Int(0));
  private static final Literal ONE = new Literal(new Value.Int(1));
  private static final Literal MISSING = new Literal(Value.ABSENT);

  /** ABS and CASE repeat what they hold, so nesting them doubles the comparisons at each level. */
  private static final int MOST_COMPARISONS = 2_000;

  private final AggregateReader written;
  private final List<Aggregation> totals = new ArrayList<>();
  private final Map<Aggregation, Integer> positions = new HashMap<>();
  private int comparisons;

  NarrowTotals(AggregateReader written) {
    this.written = written;
  }

  /** The columns of the tests that have been rewritten. */
  List<Aggregation> totals() {
    return List.copyOf(totals);
  }

  Predicate rewrite(Predicate test, TestContext place) {
    if (test instanceof Predicate.Not not) {
      return new Predicate.Not(rewrite(not.operand(), place));
    } else if (test instanceof Predicate.And and) {
      return new Predicate.And(rewrite(and.left(), place), rewrite(and.right(), place));
    } else if (test instanceof Predicate.Or or) {
      return new Predicate.Or(rewrite(or.left(), place), rewrite(or.right(), place));
    } else if (test instanceof Predicate.StartsWith like) {
      return new Predicate.StartsWith(use(written.total(like.column())).column(), like.prefix());
    } else if (test instanceof Predicate.IsNull missing) {
      if (missing.operand() instanceof ColumnRef total && totalOf(total).isExtreme()) {
        return new Predicate.Not(exists(totalOf(total), new Predicate.Always()));
      }
      Operand sign =
          missing.operand() instanceof Predicate.Case ? null : sign(missing.operand(), ZERO, place);
      return new Predicate.IsNull(sign == null ? whole(missing.operand(), place) : sign);
    } else if (test instanceof Predicate.In in) {
      return totalsOf(in.operand()).allMatch(Aggregation::certain)
          ? new Predicate.In(whole(in.operand(), place), in.values())
          : PredicateReader.join(
              in.values().stream()
                  .map(
                      value ->
                          rewrite(
                              new Predicate.Compare(
                                  in.operand(), Operator.EQUAL, new Literal(value)),
                              place))
                  .toList(),
              Predicate.Or::new);
    } else if (test instanceof Predicate.Compare compare) {
      if (compare.left() instanceof Literal && !(compare.right() instanceof Literal)) {
        return rewrite(
            new Predicate.Compare(compare.right(), compare.operator().mirrored(), compare.left()),
            place);
      }
      Operand sign = sign(compare.left(), compare.right(), place);
      return sign == null
          ? new Predicate.Compare(
              whole(compare.left(), place), compare.operator(), whole(compare.right(), place))
          : new Predicate.Compare(sign, compare.operator(), ZERO);
    }
    return test;
  }

  /** The expression itself, which needs every value of its totals. */
  private Operand whole(Operand operand, TestContext place) {
    if (operand instanceof Predicate.Call call) {
      return new Predicate.Call(
          call.function(), call.arguments().stream().map(it -> whole(it, place)).toList());
    } else if (operand instanceof Predicate.Case choice) {
      return new Predicate.Case(
          rewrite(choice.when(), place),
          whole(choice.then(), place),
          whole(choice.otherwise(), place));
    } else if (operand instanceof ColumnRef total) {
      if (isUncertainSum(totalOf(total)) && TableSize.values(totalOf(total)) > Cost.MOST_STATES) {
        throw unbounded(place);
      }
      return use(totalOf(total));
    }
    return operand;
  }

  private static RuleException unbounded(TestContext place) {
    return Mistakes.at(
            place,
            "an exact answer would need every value that a sum of uncertain events can have, and no constant limits those",
            "compare such a SUM or AVG with a constant, and subtract no column from another; or compare counts, or certain sums")
        .asTooCostly();
  }

  /**
   * A number with the sign of the difference, which is missing if that is. Null if none is found.
   */
  private @Nullable Operand sign(Operand left, Operand right, TestContext place) {
    if (++comparisons > MOST_COMPARISONS) {
      throw Mistakes.at(
              place,
              "this test is too large once it is written out",
              "shorten its IN, or nest CASE and ABS less deeply")
          .asTooCostly();
    }
    List<Aggregation> read = Stream.concat(totalsOf(left), totalsOf(right)).distinct().toList();
    List<Aggregation> uncertain = read.stream().filter(it -> !it.certain()).toList();
    if (left.equals(MISSING)) {
      return MISSING;
    } else if (right instanceof Literal && !uncertain.isEmpty()) {
      if (left instanceof ColumnRef total && totalOf(total).isExtreme()) {
        return signOfExtreme(totalOf(total), right);
      } else if (withoutAbs(left) instanceof Predicate.Case choice) {
        Operand then = sign(choice.then(), right, place);
        Operand otherwise = sign(choice.otherwise(), right, place);
        return then == null || otherwise == null
            ? null
            : new Predicate.Case(rewrite(choice.when(), place), then, otherwise);
      }
    }
    // One uncertain count beside certain totals is cheapest as it is.
    boolean pays =
        uncertain.size() > 1
            || uncertain.stream().anyMatch(NarrowTotals::isUncertainSum)
            || (read.size() <= 1 && read.stream().noneMatch(it -> it.certain() && it.isAdditive()));
    Linear.Ratio ratio =
        pays && read.stream().noneMatch(Aggregation::isExtreme)
            ? Linear.difference(left, right)
            : null;
    if (ratio == null
        || !Stream.of(ratio.above(), ratio.below())
            .allMatch(it -> it.terms().size() == 1 || written.isAdditive(it))) {
      return null;
    }
    Operand above = signOf(ratio.above(), place);
    return ratio.below().terms().isEmpty()
        ? above
        : Expressions.call(ScalarFunction.DIVIDE, above, signOf(ratio.below(), place));
  }

  private static Operand withoutAbs(Operand operand) {
    if (operand instanceof Predicate.Call call && call.function() == ScalarFunction.ABS) {
      Operand inner = call.arguments().get(0);
      return new Predicate.Case(
          new Predicate.Compare(inner, Operator.LESS, ZERO),
          Expressions.call(ScalarFunction.SUBTRACT, ZERO, inner),
          inner);
    }
    return operand;
  }

  private Operand signOf(Linear sum, TestContext place) {
    if (sum.terms().isEmpty()) {
      return new Literal(sum.constant());
    }
    int first = sum.terms().firstKey();
    int direction = Numbers.signum(sum.terms().values().iterator().next());
    Linear rising = sum.whole().scaled(new Value.Int(direction));
    Aggregation total =
        rising.terms().size() == 1
            ? written.total(first)
            : new Aggregation(
                Aggregation.Kind.SUM,
                new Predicate.Always(),
                rising.amount(written::total),
                rising.terms().keySet().stream().allMatch(it -> written.total(it).certain()),
                0,
                0);
    Value bound = Numbers.add(ZERO.value(), rising.constant(), -1);
    total =
        total.between(
            limited(Numbers.ceiling(bound)) - 1, 1 - limited(Numbers.ceiling(rising.constant())));
    if (Double.isInfinite(TableSize.values(total))) {
      throw unbounded(place);
    }
    return direction > 0
        ? Expressions.call(ScalarFunction.SUBTRACT, use(total), new Literal(bound))
        : Expressions.call(ScalarFunction.SUBTRACT, new Literal(bound), use(total));
  }

  /** No count comes so far, and a sum that could is refused for the size of its table. */
  private static long limited(BigInteger number) {
    BigInteger most = BigInteger.valueOf(Aggregation.UNBOUNDED);
    return number.min(most).max(most.negate()).longValueExact();
  }

  private Operand signOfExtreme(Aggregation extreme, Operand bound) {
    int outward = extreme.kind() == Aggregation.Kind.MAX ? 1 : -1;
    Operand result = MISSING;
    for (int sign : new int[] {-outward, 0, outward}) {
      Operator side = sign < 0 ? Operator.LESS : sign > 0 ? Operator.GREATER : Operator.EQUAL;
      result =
          new Predicate.Case(
              exists(extreme, new Predicate.Compare(extreme.value(), side, bound)),
              new Literal(new Value.Int(sign)),
              result);
    }
    return result;
  }

  /** Whether some event that counts for the total passes a test. */
  private Predicate exists(Aggregation total, Predicate test) {
    Aggregation count =
        new Aggregation(
            Aggregation.Kind.COUNT,
            Predicate.both(total.filter(), test),
            ONE,
            total.certain(),
            0,
            1);
    return new Predicate.Compare(use(count), Operator.GREATER, ZERO);
  }

  /** The column of a total, whose range grows to hold that of each use. */
  private ColumnRef use(Aggregation total) {
    int position = positions.computeIfAbsent(total.between(0, 0), unused -> totals.size());
    if (position == totals.size()) {
      totals.add(total);
    }
    Aggregation before = totals.get(position);
    totals.set(
        position,
        total.between(Math.min(before.low(), total.low()), Math.max(before.high(), total.high())));
    return new ColumnRef(position);
  }

  private Aggregation totalOf(ColumnRef column) {
    return written.total(column.column());
  }

  private Stream<Aggregation> totalsOf(Operand operand) {
    return Expressions.columns(operand).stream().mapToObj(written::total);
  }

  private static boolean isUncertainSum(Aggregation total) {
    return !total.certain() && total.kind() == Aggregation.Kind.SUM;
  }
}
