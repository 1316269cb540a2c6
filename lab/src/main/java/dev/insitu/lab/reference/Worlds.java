package dev.insitu.lab.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Value;
import java.util.BitSet;
import java.util.function.ObjDoubleConsumer;
import java.util.function.ToIntFunction;

/** Lists the possible worlds of one event in which a predicate holds, by trying them all. */
final class Worlds {
  private static final Value TRUE = new Value.Int(1);
  private static final Value FALSE = new Value.Int(0);
  private static final int YES = 1;
  private static final int UNKNOWN = 0;

  private final Predicate predicate;
  private final int[] columns;

  /** The worlds also settle {@code otherColumns}, so that these stay tied to the predicate. */
  Worlds(Predicate predicate, int... otherColumns) {
    BitSet read = new BitSet();
    collect(predicate, read);
    for (int column : otherColumns) {
      read.set(column);
    }
    this.predicate = predicate;
    this.columns = read.stream().toArray();
  }

  /** Gives each world's certain values, by column, and its probability, if that is above 0. */
  void forEach(Event event, ObjDoubleConsumer<Value[]> action) {
    branch(event, new Value[event.values().size()], 0, 1, action);
  }

  /** The probability that the predicate holds. */
  double chance(Event event) {
    double[] total = {0};
    forEach(event, (world, probability) -> total[0] += probability);
    return Math.min(1, total[0]);
  }

  private void branch(
      Event event, Value[] world, int settled, double weight, ObjDoubleConsumer<Value[]> action) {
    if (weight <= 0) {
      return;
    }
    if (settled == columns.length) {
      if (truth(predicate, event, world) == YES) {
        action.accept(world, weight);
      }
      return;
    }
    int column = columns[settled];
    Value value = event.values().get(column);
    if (value instanceof Value.Chance chance) {
      world[column] = TRUE;
      branch(event, world, settled + 1, weight * chance.probability(), action);
      world[column] = FALSE;
      branch(event, world, settled + 1, weight * (1 - chance.probability()), action);
    } else if (value instanceof Value.Choice choice) {
      for (Value.Outcome outcome : choice.outcomes()) {
        world[column] = outcome.value();
        branch(event, world, settled + 1, weight * outcome.probability(), action);
      }
    } else {
      world[column] = value;
      branch(event, world, settled + 1, weight, action);
    }
  }

  /** SQL's three truth values, in an order that makes AND the lower and OR the higher of two. */
  private static int truth(Predicate predicate, Event event, Value[] world) {
    if (predicate instanceof Predicate.And and) {
      return Math.min(truth(and.left(), event, world), truth(and.right(), event, world));
    } else if (predicate instanceof Predicate.Or or) {
      return Math.max(truth(or.left(), event, world), truth(or.right(), event, world));
    } else if (predicate instanceof Predicate.Not not) {
      return -truth(not.operand(), event, world);
    } else if (predicate instanceof Predicate.IsNull isNull) {
      return truth(Value.ABSENT.equals(read(isNull.column(), event, world)));
    } else if (predicate instanceof Predicate.IsTrue isTrue) {
      return test(world[isTrue.column()], value -> truth(TRUE.equals(value)));
    } else if (predicate instanceof Predicate.In in) {
      return test(read(in.column(), event, world), value -> truth(in.values().contains(value)));
    } else if (predicate instanceof Predicate.StartsWith like) {
      return test(
          read(like.column(), event, world),
          value -> truth(((Value.Text) value).text().startsWith(like.prefix())));
    } else if (predicate instanceof Predicate.Compare compare) {
      Value right = read(compare.right(), event, world);
      return test(
          read(compare.left(), event, world),
          left ->
              test(right, present -> truth(compares(compare.operator(), order(left, present)))));
    }
    return truth(predicate instanceof Predicate.Always);
  }

  private static int truth(boolean holds) {
    return holds ? YES : -YES;
  }

  private static int test(Value value, ToIntFunction<Value> ifPresent) {
    return Value.ABSENT.equals(value) ? UNKNOWN : ifPresent.applyAsInt(value);
  }

  private static boolean compares(Predicate.Operator operator, int order) {
    return switch (operator) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
    };
  }

  private static int order(Value left, Value right) {
    return left instanceof Value.Int number
        ? Long.compare(number.number(), ((Value.Int) right).number())
        : ((Value.Text) left).text().compareTo(((Value.Text) right).text());
  }

  private static Value read(Predicate.Operand operand, Event event, Value[] world) {
    return operand instanceof Predicate.ColumnRef reference
        ? read(reference.column(), event, world)
        : ((Predicate.Literal) operand).value();
  }

  private static Value read(int column, Event event, Value[] world) {
    return column == Predicate.SITE ? new Value.Text(event.site()) : world[column];
  }

  private static void collect(Predicate predicate, BitSet read) {
    if (predicate instanceof Predicate.IsTrue isTrue) {
      collect(isTrue.column(), read);
    } else if (predicate instanceof Predicate.IsNull isNull) {
      collect(isNull.column(), read);
    } else if (predicate instanceof Predicate.And and) {
      collect(and.left(), read);
      collect(and.right(), read);
    } else if (predicate instanceof Predicate.Or or) {
      collect(or.left(), read);
      collect(or.right(), read);
    } else if (predicate instanceof Predicate.Not not) {
      collect(not.operand(), read);
    } else if (predicate instanceof Predicate.In in) {
      collect(in.column(), read);
    } else if (predicate instanceof Predicate.StartsWith like) {
      collect(like.column(), read);
    } else if (predicate instanceof Predicate.Compare compare) {
      if (compare.left() instanceof Predicate.ColumnRef left) {
        collect(left.column(), read);
      }
      if (compare.right() instanceof Predicate.ColumnRef right) {
        collect(right.column(), read);
      }
    }
  }

  private static void collect(int column, BitSet read) {
    if (column != Predicate.SITE) {
      read.set(column);
    }
  }
}
