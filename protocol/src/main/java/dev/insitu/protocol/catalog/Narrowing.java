package dev.insitu.protocol.catalog;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Value;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a test of a value against constants passes no more than another does. It errs only
 * toward false. The alert log chooses lanes by it, so proving more needs a new feature level.
 */
final class Narrowing {
  private Narrowing() {}

  /** The same test, with each NOT moved down to a single test and each constant on the right. */
  static Predicate normalized(Predicate test) {
    return normalized(test, false);
  }

  private static Predicate normalized(Predicate test, boolean negated) {
    if (test instanceof Predicate.Not not) {
      return normalized(not.operand(), !negated);
    } else if (test instanceof Predicate.And and) {
      return joined(!negated, normalized(and.left(), negated), normalized(and.right(), negated));
    } else if (test instanceof Predicate.Or or) {
      return joined(negated, normalized(or.left(), negated), normalized(or.right(), negated));
    } else if (test instanceof Predicate.Compare it) {
      Predicate.Operator operator = negated ? it.operator().negated() : it.operator();
      return it.left() instanceof Predicate.Literal
          ? new Predicate.Compare(it.right(), operator.mirrored(), it.left())
          : new Predicate.Compare(it.left(), operator, it.right());
    }
    return negated ? new Predicate.Not(test) : test;
  }

  private static Predicate joined(boolean byAnd, Predicate left, Predicate right) {
    return byAnd ? new Predicate.And(left, right) : new Predicate.Or(left, right);
  }

  /**
   * A test that passes all that a {@link #normalized} one does, whatever these columns turn into.
   * It is the same test if that can only lose events.
   *
   * @param flags those of the columns that are BOOLEAN, and can only turn from false to true
   */
  static Predicate widened(Predicate test, BitSet changing, BitSet flags) {
    if (test instanceof Predicate.And and) {
      return Predicate.both(
          widened(and.left(), changing, flags), widened(and.right(), changing, flags));
    } else if (test instanceof Predicate.Or or) {
      Predicate left = widened(or.left(), changing, flags);
      Predicate right = widened(or.right(), changing, flags);
      return left instanceof Predicate.Always || right instanceof Predicate.Always
          ? new Predicate.Always()
          : new Predicate.Or(left, right);
    }
    boolean canOnlyLose =
        Expressions.operands(test).noneMatch(it -> Expressions.columns(it).intersects(changing))
            || flags.stream()
                .anyMatch(
                    flag -> gives(true, test, new Predicate.ColumnRef(flag), new Value.Int(0)));
    return canOnlyLose ? test : new Predicate.Always();
  }

  /** Whether the wanted test is true wherever the given one is. Both are {@link #normalized}. */
  static boolean implies(Predicate given, Predicate wanted) {
    Predicate.Operand operand = operandOf(given);
    if (operand == null) {
      return false;
    } else if (wanted.equals(new Predicate.Not(new Predicate.IsNull(operand)))) {
      return true;
    }
    List<Value> passed = onlyValues(given);
    if (passed != null) {
      return passed.stream().allMatch(value -> gives(true, wanted, operand, value));
    } else if (!operand.equals(operandOf(wanted))) {
      return false;
    }
    List<Value> barred = onlyValues(normalized(wanted, true));
    if (barred != null) {
      return barred.stream().allMatch(value -> gives(false, given, operand, value));
    } else if (given instanceof Predicate.Compare tight
        && wanted instanceof Predicate.Compare loose) {
      return isTighter(tight, loose);
    } else if (given instanceof Predicate.Not one && wanted instanceof Predicate.Not other) {
      return extendsPrefix(other.operand(), one.operand());
    }
    return extendsPrefix(given, wanted);
  }

  private static boolean extendsPrefix(Predicate one, Predicate other) {
    return one instanceof Predicate.StartsWith longer
        && other instanceof Predicate.StartsWith shorter
        && longer.prefix().startsWith(shorter.prefix());
  }

  /** What a single test compares with constants. Such a test is never true of a missing value. */
  private static Predicate.@Nullable Operand operandOf(Predicate test) {
    if (test instanceof Predicate.Not not) {
      return operandOf(not.operand());
    } else if (test instanceof Predicate.In in) {
      return in.operand();
    } else if (test instanceof Predicate.StartsWith starts) {
      return new Predicate.ColumnRef(starts.column());
    }
    return test instanceof Predicate.Compare it
            && it.right() instanceof Predicate.Literal constant
            && !(constant.value() instanceof Value.Absent)
        ? it.left()
        : null;
  }

  /** The values that pass a single test, if it lists them. */
  private static @Nullable List<Value> onlyValues(Predicate test) {
    if (test instanceof Predicate.Compare it
        && it.operator() == Predicate.Operator.EQUAL
        && it.right() instanceof Predicate.Literal constant) {
      return List.of(constant.value());
    }
    return test instanceof Predicate.In in ? in.values() : null;
  }

  /** Whether the test surely has this answer where the operand has this value. */
  private static boolean gives(
      boolean answer, Predicate test, Predicate.Operand operand, Value value) {
    if (test instanceof Predicate.Not not) {
      return gives(!answer, not.operand(), operand, value);
    } else if (answer && test instanceof Predicate.Or or) {
      return gives(true, or.left(), operand, value) || gives(true, or.right(), operand, value);
    } else if (!operand.equals(operandOf(test))) {
      return false;
    } else if (test instanceof Predicate.In in) {
      return !(value instanceof Value.Fraction) && answer == in.values().contains(value);
    } else if (test instanceof Predicate.StartsWith starts) {
      return value instanceof Value.Text text && answer == text.text().startsWith(starts.prefix());
    }
    Predicate.Compare compare = (Predicate.Compare) test;
    return holds(
        value,
        answer ? compare.operator() : compare.operator().negated(),
        ((Predicate.Literal) compare.right()).value());
  }

  private static boolean holds(Value left, Predicate.Operator operator, Value right) {
    if (left instanceof Value.Text && right instanceof Value.Text) {
      return operator
          == (left.equals(right) ? Predicate.Operator.EQUAL : Predicate.Operator.NOT_EQUAL);
    } else if (!isNumber(left) || !isNumber(right)) {
      return false;
    }
    int order = Numbers.compare(left, right);
    return switch (operator) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS, GREATER -> direction(operator) * order > 0;
      case LESS_OR_EQUAL, GREATER_OR_EQUAL -> direction(operator) * order >= 0;
    };
  }

  /** Whether both bound the same value from the same side, and the first passes less. */
  static boolean isTighter(Predicate.Compare tight, Predicate.Compare loose) {
    int direction = direction(tight.operator());
    if (direction == 0
        || direction != direction(loose.operator())
        || !tight.left().equals(loose.left())
        || !(tight.right() instanceof Predicate.Literal own
            && loose.right() instanceof Predicate.Literal other)
        || !isNumber(own.value())
        || !isNumber(other.value())) {
      return false;
    }
    int order = direction * Numbers.compare(own.value(), other.value());
    return order > 0
        || (order == 0
            && (tight.operator() == Predicate.Operator.GREATER
                || tight.operator() == Predicate.Operator.LESS));
  }

  private static boolean isNumber(Value value) {
    return value instanceof Value.Int || value instanceof Value.Fraction;
  }

  private static int direction(Predicate.Operator operator) {
    return switch (operator) {
      case GREATER, GREATER_OR_EQUAL -> 1;
      case LESS, LESS_OR_EQUAL -> -1;
      case EQUAL, NOT_EQUAL -> 0;
    };
  }
}
