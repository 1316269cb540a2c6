package dev.insitu.rules.probability.predicates;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Row;
import dev.insitu.rules.Value;
import java.util.function.Function;

/** A predicate compiled for a world in which every column that it reads is settled. */
public interface Condition {
  boolean holds(Row world);

  /** Those of the rows for which it holds. */
  default long holding(EventBlock block, long rows) {
    long holding = 0;
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      holding |= holds(block.event(row)) ? 1L << row : 0;
    }
    return holding;
  }

  /** A comparison of a column with a whole number, for which a block needs to make no event. */
  record WithNumber(
      int column, Predicate.Operator operator, long number, boolean wanted, Condition general)
      implements Condition {
    @Override
    public boolean holds(Row world) {
      return world.value(column) instanceof Value.Int own
          ? admits(operator, Long.compare(own.number(), number)) == wanted
          : general.holds(world);
    }

    @Override
    public long holding(EventBlock block, long rows) {
      long ifLess = admits(operator, -1) == wanted ? 1 : 0;
      long ifEqual = admits(operator, 0) == wanted ? 1 : 0;
      long ifMore = admits(operator, 1) == wanted ? 1 : 0;
      long holding = 0;
      long others = 0;
      for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
        if (block.hasNumber(row, column)) {
          long own = block.number(row, column);
          holding |= (own < number ? ifLess : own == number ? ifEqual : ifMore) << row;
        } else {
          others |= 1L << row;
        }
      }
      return holding | general.holding(block, others);
    }
  }

  /**
   * Holds if the predicate comes out as wanted. A test of a missing value comes out neither way.
   */
  static Condition of(Predicate predicate, boolean wanted) {
    if (predicate instanceof Predicate.IsTrue test) {
      return world ->
          world.value(test.column()) instanceof Value.Chance chance
              && (chance.probability() == 1) == wanted;
    } else if (predicate instanceof Predicate.Compare compare) {
      Function<Row, Value> left = operand(compare.left());
      Function<Row, Value> right = operand(compare.right());
      Condition general =
          world -> {
            Value one = left.apply(world);
            Value other = right.apply(world);
            return isPresent(one)
                && isPresent(other)
                && admits(compare.operator(), order(one, other)) == wanted;
          };
      return compare.left() instanceof Predicate.ColumnRef own
              && own.column() >= 0
              && compare.right() instanceof Predicate.Literal literal
              && literal.value() instanceof Value.Int whole
          ? new WithNumber(own.column(), compare.operator(), whole.number(), wanted, general)
          : general;
    } else if (predicate instanceof Predicate.In in) {
      return world -> {
        Value value = Expressions.evaluate(in.operand(), world);
        return isPresent(value) && in.values().contains(value) == wanted;
      };
    } else if (predicate instanceof Predicate.StartsWith like) {
      return world ->
          world.value(like.column()) instanceof Value.Text text
              && text.text().startsWith(like.prefix()) == wanted;
    } else if (predicate instanceof Predicate.IsNull test) {
      return world -> isPresent(Expressions.evaluate(test.operand(), world)) != wanted;
    } else if (predicate instanceof Predicate.Not not) {
      return of(not.operand(), !wanted);
    } else if (predicate instanceof Predicate.And and) {
      return join(wanted, new Condition[] {of(and.left(), wanted), of(and.right(), wanted)});
    } else if (predicate instanceof Predicate.Or or) {
      return join(!wanted, new Condition[] {of(or.left(), wanted), of(or.right(), wanted)});
    }
    return world -> wanted;
  }

  static Condition join(boolean needsAll, Condition[] parts) {
    return new Condition() {
      @Override
      public boolean holds(Row world) {
        for (Condition part : parts) {
          if (part.holds(world) != needsAll) {
            return !needsAll;
          }
        }
        return needsAll;
      }

      @Override
      public long holding(EventBlock block, long rows) {
        long open = rows;
        for (Condition part : parts) {
          long holding = part.holding(block, open);
          open = needsAll ? holding : open & ~holding;
        }
        return needsAll ? open : rows & ~open;
      }
    };
  }

  private static boolean isPresent(Value value) {
    return !(value instanceof Value.Absent);
  }

  private static Function<Row, Value> operand(Predicate.Operand operand) {
    if (operand instanceof Predicate.ColumnRef reference) {
      return world -> world.value(reference.column());
    } else if (operand instanceof Predicate.Literal literal) {
      Value value = literal.value();
      return world -> value;
    }
    return world -> Expressions.evaluate(operand, world);
  }

  /** Compares two texts or two numbers. */
  static int order(Value left, Value right) {
    return left instanceof Value.Text text
        ? text.text().compareTo(((Value.Text) right).text())
        : Numbers.compare(left, right);
  }

  private static boolean admits(Predicate.Operator operator, int order) {
    return switch (operator) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
    };
  }
}
