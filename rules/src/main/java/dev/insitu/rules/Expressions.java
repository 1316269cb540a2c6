package dev.insitu.rules;

import dev.insitu.rules.Predicate.Call;
import dev.insitu.rules.Predicate.ColumnRef;
import dev.insitu.rules.Predicate.EarlierRef;
import dev.insitu.rules.Predicate.Literal;
import dev.insitu.rules.Predicate.Operand;
import dev.insitu.rules.probability.predicates.Condition;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Evaluates and inspects expressions. */
public final class Expressions {
  /** A search may compare each character of a pattern with each of the longest text. */
  private static final int UNITS_A_PATTERN_CHARACTER = 100;

  private static final int UNITS_A_WORD = 10;
  private static final int UNITS_A_CASE_TEST = 30;

  /** Prices are for texts shorter than this. A longer one costs so much more for each such part. */
  public static final int PRICED_CHARACTERS = 128;

  private Expressions() {}

  /** The value in a row with nothing uncertain. It is missing if any argument is. */
  public static Value evaluate(Operand operand, Row row) {
    if (operand instanceof ColumnRef reference) {
      return row.value(reference.column());
    } else if (operand instanceof Literal literal) {
      return literal.value();
    } else if (operand instanceof EarlierRef reference) {
      return row.earlier(reference.column());
    } else if (operand instanceof Predicate.Case choice) {
      boolean holds = Condition.of(choice.when(), true).holds(row);
      return evaluate(holds ? choice.then() : choice.otherwise(), row);
    }
    Call call = (Call) operand;
    Value first = evaluate(call.arguments().get(0), row);
    Value last = call.arguments().size() == 1 ? first : evaluate(call.arguments().get(1), row);
    if (first instanceof Value.Absent || last instanceof Value.Absent) {
      return Value.ABSENT;
    } else if (call.arguments().size() < 3) {
      return call.function().apply(first, last);
    }
    Value third = evaluate(call.arguments().get(2), row);
    return third instanceof Value.Absent ? third : call.function().apply(first, last, third);
  }

  /** The call, or its result if all arguments are constants. */
  public static Operand call(ScalarFunction function, Operand... arguments) {
    Call call = new Call(function, List.of(arguments));
    return call.arguments().stream().allMatch(Literal.class::isInstance)
        ? new Literal(evaluate(call, column -> Value.ABSENT))
        : call;
  }

  /** The expression times a whole number. That cancels a division by the same number. */
  public static Operand times(Operand operand, BigInteger factor) {
    Literal literal = new Literal(Numbers.of(factor));
    if (operand instanceof Call call
        && call.function() == ScalarFunction.DIVIDE
        && call.arguments().get(1).equals(literal)) {
      return call.arguments().get(0);
    }
    return factor.equals(BigInteger.ONE)
        ? operand
        : call(ScalarFunction.MULTIPLY, operand, literal);
  }

  /** The columns and constants of an expression. */
  public static Stream<Operand> leaves(Operand operand) {
    Stream.Builder<Operand> leaves = Stream.builder();
    forEachLeaf(operand, leaves);
    return leaves.build();
  }

  /** Gives the columns and constants of an expression. */
  public static void forEachLeaf(Operand operand, Consumer<Operand> action) {
    if (operand instanceof Call call) {
      call.arguments().forEach(argument -> forEachLeaf(argument, action));
    } else if (operand instanceof Predicate.Case choice) {
      forEachOperand(choice.when(), tested -> forEachLeaf(tested, action));
      forEachLeaf(choice.then(), action);
      forEachLeaf(choice.otherwise(), action);
    } else {
      action.accept(operand);
    }
  }

  /** The declared columns that an expression reads, of its own event or of an earlier one. */
  public static BitSet columns(Operand operand) {
    BitSet columns = new BitSet();
    forEachLeaf(
        operand,
        leaf -> {
          if (leaf instanceof ColumnRef own && own.column() >= 0) {
            columns.set(own.column());
          } else if (leaf instanceof EarlierRef earlier && earlier.column() >= 0) {
            columns.set(earlier.column());
          }
        });
    return columns;
  }

  /** The expressions that a predicate tests. */
  public static Stream<Operand> operands(Predicate predicate) {
    Stream.Builder<Operand> operands = Stream.builder();
    forEachOperand(predicate, operands);
    return operands.build();
  }

  /** Compiling does this for every copy of every test, and nested streams would take far longer. */
  public static void forEachOperand(Predicate predicate, Consumer<Operand> action) {
    if (predicate instanceof Predicate.IsTrue test) {
      action.accept(new ColumnRef(test.column()));
    } else if (predicate instanceof Predicate.StartsWith like) {
      action.accept(new ColumnRef(like.column()));
    } else if (predicate instanceof Predicate.Compare compare) {
      action.accept(compare.left());
      action.accept(compare.right());
    } else if (predicate instanceof Predicate.In in) {
      action.accept(in.operand());
    } else if (predicate instanceof Predicate.IsNull test) {
      action.accept(test.operand());
    } else if (predicate instanceof Predicate.Not not) {
      forEachOperand(not.operand(), action);
    } else if (predicate instanceof Predicate.And and) {
      forEachOperand(and.left(), action);
      forEachOperand(and.right(), action);
    } else if (predicate instanceof Predicate.Or or) {
      forEachOperand(or.left(), action);
      forEachOperand(or.right(), action);
    }
  }

  /**
   * The work of one evaluation, in the units of a {@link WorkBudget}. Exact numbers grow with the
   * size of an expression, and arithmetic on them with the square of that.
   */
  public static int units(Operand operand) {
    if (operand instanceof Predicate.Case choice) {
      long tests =
          operands(choice.when()).mapToLong(tested -> UNITS_A_CASE_TEST + units(tested)).sum();
      return (int)
          Math.min(
              tests + Math.max(units(choice.then()), units(choice.otherwise())),
              2 * WorkBudget.UNITS_PER_MILLISECOND);
    }
    if (!(operand instanceof Call call)) {
      return UNITS_A_WORD * (size(operand) - 1);
    }
    long size = leaves(call).mapToLong(Expressions::size).sum();
    long units = call.function().units * Math.max(2, size * size / 2);
    if (call.function() == ScalarFunction.E164) {
      // It reads only short texts, however they were made.
      units = 2L * call.function().units;
    } else if ((call.function() == ScalarFunction.LIKE
            || call.function() == ScalarFunction.ESCAPED_LIKE)
        && call.arguments().get(1) instanceof Literal literal
        && literal.value() instanceof Value.Text pattern) {
      units += (long) UNITS_A_PATTERN_CHARACTER * pattern.text().length();
    }
    units *= growth(call);
    for (Operand argument : call.arguments()) {
      units += units(argument);
    }
    return (int) Math.min(units, 2 * WorkBudget.UNITS_PER_MILLISECOND);
  }

  /** How many times longer than its leaves a text can be, since REPLACE has lengthened it. */
  public static long growth(Operand operand) {
    if (operand instanceof Predicate.Case choice) {
      return Math.max(growth(choice.then()), growth(choice.otherwise()));
    }
    if (!(operand instanceof Call call)) {
      return 1;
    }
    long most = 1;
    for (Operand argument : call.arguments()) {
      most = Math.max(most, growth(argument));
    }
    if (call.function() != ScalarFunction.REPLACE) {
      return most;
    }
    int sought = Math.max(1, lengthOf(call.arguments().get(1)));
    return most * Math.max(1, (lengthOf(call.arguments().get(2)) + sought - 1) / sought);
  }

  private static int lengthOf(Operand constant) {
    return ((Value.Text) ((Literal) constant).value()).text().length();
  }

  /** A long constant counts as several, also one that was worked out from many short ones. */
  private static int size(Operand leaf) {
    Value value = leaf instanceof Literal literal ? literal.value() : Value.ABSENT;
    if (value instanceof Value.Fraction fraction) {
      return 1
          + (fraction.numerator().bitLength() + fraction.denominator().bitLength()) / Long.SIZE;
    }
    return value instanceof Value.Text text ? 1 + text.text().length() / PRICED_CHARACTERS : 1;
  }

  /** The expression for people. All calls of SHARE, which only filters have, print alike. */
  public static String text(Operand operand, Schema stream) {
    if (operand instanceof Call call) {
      return call.function()
          .format
          .formatted(call.arguments().stream().map(part -> text(part, stream)).toArray());
    } else if (operand instanceof ColumnRef reference) {
      return text(reference.column(), stream);
    } else if (operand instanceof EarlierRef reference) {
      return "the earlier " + text(reference.column(), stream);
    } else if (operand instanceof Predicate.Case choice) {
      return "CASE WHEN %s THEN %s ELSE %s END"
          .formatted(
              text(choice.when(), stream),
              text(choice.then(), stream),
              text(choice.otherwise(), stream));
    }
    Value value = ((Literal) operand).value();
    if (value instanceof Value.Text text) {
      return "'" + text.text().replace("'", "''") + "'";
    } else if (value instanceof Value.Fraction fraction) {
      return fraction.numerator() + "/" + fraction.denominator();
    }
    return value instanceof Value.Int whole ? Long.toString(whole.number()) : "NULL";
  }

  private static String text(Predicate predicate, Schema stream) {
    if (predicate instanceof Predicate.IsTrue test) {
      return text(test.column(), stream);
    } else if (predicate instanceof Predicate.Compare test) {
      return text(test.left(), stream)
          + " "
          + test.operator().sign
          + " "
          + text(test.right(), stream);
    } else if (predicate instanceof Predicate.In test) {
      return test.values().stream()
          .map(value -> text(new Literal(value), stream))
          .collect(Collectors.joining(", ", text(test.operand(), stream) + " IN (", ")"));
    } else if (predicate instanceof Predicate.StartsWith test) {
      return text(test.column(), stream)
          + " LIKE "
          + text(new Literal(new Value.Text(test.prefix() + "%")), stream);
    } else if (predicate instanceof Predicate.IsNull test) {
      return text(test.operand(), stream) + " IS NULL";
    } else if (predicate instanceof Predicate.Not not) {
      return "NOT (" + text(not.operand(), stream) + ")";
    } else if (predicate instanceof Predicate.And and) {
      return "(" + text(and.left(), stream) + " AND " + text(and.right(), stream) + ")";
    } else if (predicate instanceof Predicate.Or or) {
      return "(" + text(or.left(), stream) + " OR " + text(or.right(), stream) + ")";
    }
    return "TRUE";
  }

  /** A DECIMAL is held without its point. */
  private static String text(int position, Schema stream) {
    if (position < 0) {
      return position == Predicate.SITE ? "site" : "time";
    }
    Schema.Column column = stream.columns().get(position);
    if (column.test() != null && column.test().table() == null) {
      return "(" + column.name() + ")";
    }
    return column.name() + (column.scale() == 0 ? "" : " * " + BigInteger.TEN.pow(column.scale()));
  }
}
