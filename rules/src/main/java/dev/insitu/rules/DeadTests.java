package dev.insitu.rules;

import dev.insitu.rules.Predicate.Call;
import dev.insitu.rules.Predicate.ColumnRef;
import dev.insitu.rules.Predicate.Compare;
import dev.insitu.rules.Predicate.Literal;
import dev.insitu.rules.Predicate.Operand;
import dev.insitu.rules.Predicate.Operator;
import dev.insitu.rules.probability.predicates.Condition;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Finds tests against constants that no value passes, alone or together. It never doubts a test
 * that some value passes.
 */
final class DeadTests {
  private static final ColumnRef SUBJECT = new ColumnRef(0);
  private static final Value STEP = Numbers.of(BigInteger.ONE, BigInteger.TEN.pow(60));
  private static final int MOST_CONSTANTS = 2_000;

  /** The values that an expression can have, with what to tell an author who asks for another. */
  record Range(long least, long most, boolean whole, String hint) {
    static Range open(boolean whole) {
      return new Range(Long.MIN_VALUE, Long.MAX_VALUE, whole, "");
    }

    boolean has(Value value) {
      return value instanceof Value.Text
          || ((least == Long.MIN_VALUE || Numbers.compare(value, new Value.Int(least)) >= 0)
              && (most == Long.MAX_VALUE || Numbers.compare(value, new Value.Int(most)) <= 0));
    }
  }

  /** A test of one expression, for which {@link #SUBJECT} stands. */
  private record Limit(Operand subject, Predicate test, List<Value> constants) {}

  private final Function<Operand, String> names;
  private final IntFunction<Range> columns;

  DeadTests(Function<Operand, String> names, IntFunction<Range> columns) {
    this.names = names;
    this.columns = columns;
  }

  /** A warning for each such part of the predicate. */
  Stream<String> in(Predicate predicate) {
    Map<Operand, List<Limit>> bySubject = new LinkedHashMap<>();
    List<String> warnings = new ArrayList<>();
    for (Predicate part : predicate.conjuncts().toList()) {
      Optional<Limit> limit = limitOf(part);
      limit.ifPresent(
          it -> bySubject.computeIfAbsent(it.subject(), any -> new ArrayList<>()).add(it));
      if (part instanceof Predicate.Or or) {
        Stream.concat(in(or.left()), in(or.right())).forEach(warnings::add);
      } else if (part instanceof Predicate.Not not) {
        in(not.operand()).forEach(warnings::add);
      } else {
        limit.flatMap(this::onTexts).ifPresent(warnings::add);
      }
    }
    bySubject.forEach((subject, limits) -> onRange(subject, limits).ifPresent(warnings::add));
    return warnings.stream();
  }

  private static Optional<Limit> limitOf(Predicate test) {
    if (test instanceof Compare it
        && it.left() instanceof Call difference
        && difference.function() == ScalarFunction.SUBTRACT
        && difference.arguments().get(1) instanceof Literal taken
        && it.right() instanceof Literal) {
      // Some totals are compared by the sign of such a difference.
      Operand bound = Expressions.call(ScalarFunction.ADD, it.right(), taken);
      return limitOf(new Compare(difference.arguments().get(0), it.operator(), bound));
    } else if (test instanceof Compare it && it.right() instanceof Literal constant) {
      return Optional.of(
          new Limit(
              it.left(), new Compare(SUBJECT, it.operator(), constant), List.of(constant.value())));
    } else if (test instanceof Compare it && it.left() instanceof Literal) {
      return limitOf(new Compare(it.right(), it.operator().mirrored(), it.left()));
    } else if (test instanceof Predicate.In it) {
      return Optional.of(
          new Limit(it.operand(), new Predicate.In(SUBJECT, it.values()), it.values()));
    } else if (test instanceof Predicate.StartsWith it) {
      Predicate own = new Predicate.StartsWith(SUBJECT.column(), it.prefix());
      return Optional.of(
          new Limit(new ColumnRef(it.column()), own, List.of(new Value.Text(it.prefix()))));
    } else if (test instanceof Predicate.Not not
        && !(not.operand() instanceof Predicate.StartsWith)) {
      return limitOf(not.operand())
          .map(it -> new Limit(it.subject(), new Predicate.Not(it.test()), it.constants()));
    }
    return Optional.empty();
  }

  /** If any value passes all tests, one does that lies at or just beside a constant or an end. */
  private Optional<String> onRange(Operand subject, List<Limit> limits) {
    Range range = rangeOf(subject);
    List<Value> constants = limits.stream().flatMap(it -> it.constants().stream()).toList();
    List<Condition> tests = limits.stream().map(it -> Condition.of(it.test(), true)).toList();
    if (constants.size() > MOST_CONSTANTS || constants.contains(Value.ABSENT)) {
      return Optional.empty();
    }
    Stream<Value> ends =
        constants.get(0) instanceof Value.Text
            ? Stream.of(new Value.Text(""))
            : Stream.of(new Value.Int(range.least()), new Value.Int(range.most()));
    List<Value> passing =
        Stream.concat(constants.stream().flatMap(it -> around(it, range.whole())), ends)
            .filter(value -> tests.stream().allMatch(test -> test.holds(column -> value)))
            .toList();
    if (passing.stream().anyMatch(range::has)) {
      return Optional.empty();
    } else if (subject instanceof Literal) {
      return Optional.of("Warning: a comparison of two constants is never true.");
    }
    return Optional.of(
        passing.isEmpty()
            ? ("Warning: %s is never in its range, since no value passes all of its tests."
                    + " For a range that wraps around, or for alternatives, join them with OR.")
                .formatted(names.apply(subject))
            : "Warning: %s never passes its test, since %s."
                .formatted(names.apply(subject), range.hint()));
  }

  private static Stream<Value> around(Value constant, boolean whole) {
    if (constant instanceof Value.Text text) {
      return Stream.of(text, new Value.Text(text.text() + '\0'));
    }
    Value middle = whole ? Numbers.of(Numbers.ceiling(constant)) : constant;
    Value step = whole ? new Value.Int(1) : STEP;
    return Stream.of(middle, Numbers.add(middle, step, 1), Numbers.add(middle, step, -1));
  }

  private Range rangeOf(Operand subject) {
    if (subject instanceof ColumnRef own) {
      return columns.apply(own.column());
    }
    if (!(subject instanceof Call call)) {
      return Range.open(false);
    }
    return switch (call.function()) {
      case HOUR -> new Range(0, 23, true, "hours go from 0 to 23");
      case DAYOFWEEK -> new Range(1, 7, true, "days go from 1 for Sunday to 7");
      case MONTH -> new Range(1, 12, true, "months go from 1 to 12");
      case ABS, SQRT, LENGTH -> new Range(0, Long.MAX_VALUE, false, "it is never negative");
      default -> Range.open(false);
    };
  }

  /** Finds a text that is asked of a function which never gives it. */
  private Optional<String> onTexts(Limit limit) {
    if (limit.subject() instanceof Call like && like.function() == ScalarFunction.LIKE) {
      String pattern = ((Value.Text) ((Literal) like.arguments().get(1)).value()).text();
      return onText(like.arguments().get(0), pattern, true);
    } else if (limit.test() instanceof Compare it
        && it.operator() != Operator.EQUAL
        && it.operator() != Operator.NOT_EQUAL) {
      return Optional.empty();
    }
    boolean isPrefix = limit.test() instanceof Predicate.StartsWith;
    return limit.constants().stream()
        .flatMap(
            value ->
                value instanceof Value.Text text
                    ? onText(limit.subject(), text.text() + (isPrefix ? "%" : ""), isPrefix)
                        .stream()
                    : Stream.empty())
        .findFirst();
  }

  private Optional<String> onText(Operand subject, String text, boolean isPattern) {
    String quoted = names.apply(new Literal(new Value.Text(text)));
    if (isPattern && (text.contains("__") || text.matches("[^\\p{L}]*_[^\\p{L}]*"))) {
      return Optional.of(
          "Warning: in LIKE %s, _ stands for itself, and not for any character. Use SUBSTRING or LENGTH."
              .formatted(quoted));
    }
    return misfit(
            subject, isPattern ? text.replace("%", "") : text, !isPattern || !text.startsWith("%"))
        .map(
            reason ->
                "Warning: %s is never %s, since %s."
                    .formatted(names.apply(subject), (isPattern ? "LIKE " : "") + quoted, reason));
  }

  /** Why no result has these characters. */
  private static Optional<String> misfit(Operand subject, String text, boolean atStart) {
    if (!(subject instanceof Call call)) {
      return Optional.empty();
    }
    List<Operand> arguments = call.arguments();
    int length = text.codePointCount(0, text.length());
    return switch (call.function()) {
      case LEFT, RIGHT, SUBSTRING ->
          arguments.size() == (call.function() == ScalarFunction.SUBSTRING ? 3 : 2)
                  && arguments.get(arguments.size() - 1) instanceof Literal count
                  && Numbers.amount(count.value(), length) < length
              ? Optional.of("that has %d characters".formatted(length))
              : misfit(arguments.get(0), text, atStart && call.function() == ScalarFunction.LEFT);
      case LOWER ->
          LowerCase.of(text).equals(text) ? Optional.empty() : Optional.of("that has capitals");
      case E164 ->
          text.matches(atStart ? "(\\+[0-9]*)?" : "\\+?[0-9]*")
              ? Optional.empty()
              : Optional.of("it gives a plus and digits");
      default -> Optional.empty();
    };
  }
}
