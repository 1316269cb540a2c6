package dev.insitu.rules.syntax;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Predicate.Operator;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Bound;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.Rule.Goal;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.probability.Cost;
import dev.insitu.rules.probability.predicates.Condition;
import dev.insitu.rules.syntax.grammar.RulesParser.HavingContext;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the lower bounds that hold in every world in which a test of totals does. */
final class Envelopes {
  /** With so many units to a hit, rounding a hundred events up adds a hundredth. */
  private static final long FINE_NEED = 10_000;

  private static final int MOST_PLACES = 15;

  private final AggregateReader written;
  private final Set<String> texts = new HashSet<>();

  /**
   * Whether to take what only says that some ordinary event is there, as {@code AVG(x) < 8} does of
   * one under 8. Beside a better filter that would only make such events weigh more.
   */
  private boolean takesWeak;

  /** Whether to take that all the same, if it says more in smaller units. */
  private boolean takesFractions;

  Envelopes(AggregateReader written) {
    this.written = written;
  }

  /** It has as many of the bounds as fit one table. */
  Rule.Compound of(HavingContext place, Predicate test, Schema stream) {
    List<Goal> needs = needs(test, true);
    takesWeak = needs.isEmpty();
    needs = takesWeak ? needs(test, true) : needs;
    CostLimits.checkSize(place, allOf(needs));
    List<Goal> kept = new ArrayList<>(needs);
    while (!CostLimits.fitsTable(new Cost(stream, allOf(kept)))) {
      kept.remove(kept.size() - 1);
    }
    return allOf(kept);
  }

  /** See {@link Rule.Judged#fuller}. */
  Rule.Compound withFractions(Predicate test) {
    takesFractions = true;
    return allOf(needs(test, true));
  }

  private Rule.Compound allOf(List<Goal> goals) {
    Goal none =
        new Bound(new Predicate.Always(), new Demand(Rule.Aggregate.COUNT, 0, 0), "any event");
    return new Rule.Compound(
        written.where, goals.isEmpty() ? none : new Rule.Junction(true, List.copyOf(goals)));
  }

  /** What is all needed for the test to come out true, or false. */
  private List<Goal> needs(Predicate test, boolean truth) {
    if (test instanceof Predicate.Not not) {
      return needs(not.operand(), !truth);
    } else if (test instanceof Predicate.And and) {
      return join(truth, needs(and.left(), truth), needs(and.right(), truth));
    } else if (test instanceof Predicate.Or or) {
      return join(!truth, needs(or.left(), truth), needs(or.right(), truth));
    } else if (test instanceof Predicate.In in && truth) {
      Value least = Collections.min(in.values(), Condition::order);
      return needs(in.operand(), Operator.GREATER_OR_EQUAL, new Predicate.Literal(least));
    } else if (test instanceof Predicate.Compare compare) {
      return needs(
          compare.left(),
          truth ? compare.operator() : compare.operator().negated(),
          compare.right());
    }
    return List.of();
  }

  private static List<Goal> join(boolean needsBoth, List<Goal> one, List<Goal> other) {
    if (needsBoth) {
      return Stream.concat(one.stream(), other.stream()).toList();
    }
    return one.isEmpty() || other.isEmpty()
        ? List.of()
        : List.of(
            new Rule.Junction(
                false, List.of(new Rule.Junction(true, one), new Rule.Junction(true, other))));
  }

  private List<Goal> needs(Predicate.Operand left, Operator operator, Predicate.Operand right) {
    return switch (operator) {
      case GREATER -> above(left, right, true);
      case GREATER_OR_EQUAL -> above(left, right, false);
      case LESS -> above(right, left, true);
      case LESS_OR_EQUAL -> above(right, left, false);
      case EQUAL -> join(true, above(left, right, false), above(right, left, false));
      case NOT_EQUAL -> List.of();
    };
  }

  private List<Goal> above(Predicate.Operand more, Predicate.Operand less, boolean strictly) {
    Linear.Ratio ratio = Linear.difference(more, less);
    if (ratio == null
        || ratio.above().terms().isEmpty()
        || written.isText(ratio.above().terms().firstKey())
        || !isNeverNegative(ratio.below())) {
      return List.of();
    }
    return positive(ratio.above().whole(), strictly);
  }

  private boolean isNeverNegative(Linear sum) {
    return Numbers.signum(sum.constant()) >= 0
        && sum.terms().entrySet().stream()
            .allMatch(term -> isCount(term.getKey()) && Numbers.signum(term.getValue()) > 0);
  }

  private boolean isCount(int position) {
    Aggregation total = written.total(position);
    return !total.isExtreme() && total.kind() != Aggregation.Kind.SUM;
  }

  /** What it takes for a sum with whole factors to be above 0, or at least 0. */
  private List<Goal> positive(Linear sum, boolean strictly) {
    Value bound = Numbers.add(new Value.Int(0), sum.constant(), -1);
    Aggregation first = written.total(sum.terms().firstKey());
    String text =
        sum.terms().keySet().stream()
            .map(written::text)
            .distinct()
            .collect(Collectors.joining(" and ", "the bound on ", ""));
    if (sum.terms().size() == 1 && first.isExtreme()) {
      boolean rises = Numbers.signum(sum.terms().values().iterator().next()) > 0;
      Operator operator = strictly ? Operator.GREATER : Operator.GREATER_OR_EQUAL;
      Predicate beyond =
          new Predicate.Compare(
              first.value(),
              rises ? operator : operator.mirrored(),
              new Predicate.Literal(rises ? bound : sum.constant()));
      return takesWeak || rises == (first.kind() == Aggregation.Kind.MAX)
          ? bound(
              Predicate.both(first.filter(), beyond), new Demand(Rule.Aggregate.COUNT, 0, 1), text)
          : List.of();
    }
    Predicate.Operand share = shareOfOwnBound(sum);
    if (share != null) {
      return bound(
          new Predicate.Always(),
          new Demand(Rule.Aggregate.SUM, share, ScalarFunction.WHOLE_SHARE),
          text);
    }
    long need = needOf(sum, strictly);
    boolean isWeak =
        need == 1
            && sum.terms().size() > 1
            && !(takesFractions && Numbers.signum(sum.constant()) < 0);
    if (need == 0 || (isWeak && !takesWeak)) {
      return List.of();
    } else if (sum.terms().size() == 1 && isCount(sum.terms().firstKey())) {
      return bound(
          first.filter(),
          first.isAdditive()
              ? new Demand(Rule.Aggregate.COUNT, 0, need)
              : new Demand(Rule.Aggregate.COUNT_DISTINCT, first.value(), need),
          text);
    } else if (sum.terms().keySet().stream().allMatch(it -> written.total(it).isAdditive())) {
      // A demand adds up only the positive amounts, which come to no less than all do.
      Predicate.Operand amount = sum.amount(written::total);
      Predicate all = new Predicate.Always();
      return written.isAdditive(sum)
          ? bound(all, new Demand(Rule.Aggregate.SUM, amount, need), text)
          : List.of(new Bound(all, roundedUp(sum, strictly), unique(text), finer(sum, strictly)));
    }
    return anyShare(sum, strictly);
  }

  /**
   * For counts and sums that must reach the greatest of some looked-up values: an event's amount,
   * as a share of the bound that its own value would set. The true bound is no lower, so the shares
   * of a hit come to at least a whole. An event that may set a bound of 0 or less is a whole by
   * itself, and so is any amount without a value.
   *
   * <p>It is null for any other sum. That includes a MAX without a lookup, since a stored rule must
   * keep the filters that it has.
   */
  private Predicate.@Nullable Operand shareOfOwnBound(Linear sum) {
    SortedMap<Integer, Value> added = new TreeMap<>(sum.terms());
    List<Integer> others =
        added.keySet().stream().filter(it -> !written.total(it).isAdditive()).toList();
    if (others.size() != 1 || added.size() == 1) {
      return null;
    }
    Aggregation limit = written.total(others.get(0));
    Value factor = Objects.requireNonNull(added.remove(others.get(0)));
    if (limit.kind() != Aggregation.Kind.MAX
        || Numbers.signum(factor) > 0
        || !written.looksUp(limit.value())) {
      return null;
    }
    Predicate.Operand own = Expressions.times(limit.value(), Numbers.numerator(factor).negate());
    if (Numbers.signum(sum.constant()) != 0) {
      own = Expressions.call(ScalarFunction.SUBTRACT, own, new Predicate.Literal(sum.constant()));
    }
    Predicate.Operand amount = new Linear(added, sum.constant()).amount(written::total);
    Predicate.Operand none = new Predicate.Literal(new Value.Int(0));
    Predicate.Operand lacking =
        new Predicate.Case(
            new Predicate.Compare(amount, Operator.GREATER, none),
            none,
            new Predicate.Literal(new Value.Int(1)));
    return Expressions.call(
        ScalarFunction.SHARE, amount, new Predicate.Case(limit.filter(), own, lacking));
  }

  /** The least whole number that the terms must come to. */
  private static long needOf(Linear sum, boolean strictly) {
    BigInteger least =
        strictly
            ? BigInteger.ONE.subtract(Numbers.ceiling(sum.constant()))
            : Numbers.ceiling(Numbers.add(new Value.Int(0), sum.constant(), -1));
    return least
        .min(BigInteger.valueOf(Aggregation.UNBOUNDED))
        .max(BigInteger.ZERO)
        .longValueExact();
  }

  private Demand roundedUp(Linear sum, boolean strictly) {
    return new Demand(
        Rule.Aggregate.SUM,
        Expressions.call(ScalarFunction.CEILING, sum.amount(written::total)),
        needOf(sum, strictly));
  }

  /** In a power of ten so small that rounding adds next to nothing, if whole units are not. */
  private Optional<Demand> finer(Linear sum, boolean strictly) {
    if (Numbers.signum(sum.constant()) >= 0 || needOf(sum, strictly) >= FINE_NEED) {
      return Optional.empty();
    }
    Linear scaled = sum;
    for (int places = 0; places < MOST_PLACES && needOf(scaled, strictly) < FINE_NEED; places++) {
      scaled = scaled.scaled(new Value.Int(10));
    }
    return Optional.of(roundedUp(scaled, strictly));
  }

  /** Of the k terms that can be positive, one must give a k-th of what they need together. */
  private List<Goal> anyShare(Linear sum, boolean strictly) {
    SortedMap<Integer, Value> helping = new TreeMap<>(sum.terms());
    helping
        .entrySet()
        .removeIf(term -> isCount(term.getKey()) && Numbers.signum(term.getValue()) < 0);
    Value share = Numbers.divide(sum.constant(), new Value.Int(helping.size()));
    return helping.entrySet().stream()
        .map(
            term ->
                positive(
                    new Linear(new TreeMap<>(Map.of(term.getKey(), term.getValue())), share)
                        .whole(),
                    strictly))
        .reduce((one, other) -> join(false, one, other))
        .orElse(List.of());
  }

  private List<Goal> bound(Predicate filter, Demand demand, String text) {
    return List.of(new Bound(filter, demand, unique(text)));
  }

  /**
   * Bounds with different texts get a filter each, even if they mean the same. Stored rules name
   * their filters by position, so that must not change.
   */
  private String unique(String text) {
    String own = text;
    for (int copy = 2; !texts.add(own); copy++) {
      own = text + " (" + copy + ")";
    }
    return own;
  }
}
