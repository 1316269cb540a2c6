package dev.insitu.lab.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Value;
import java.util.BitSet;
import java.util.function.ObjDoubleConsumer;

/** Lists the possible worlds of one event in which a predicate holds, by trying them all. */
final class Worlds {
  private static final Value TRUE = new Value.Int(1);
  private static final Value FALSE = new Value.Int(0);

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
      if (holds(predicate, event, world)) {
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

  private static boolean holds(Predicate predicate, Event event, Value[] world) {
    if (predicate instanceof Predicate.IsTrue isTrue) {
      return TRUE.equals(world[isTrue.column()]);
    } else if (predicate instanceof Predicate.And and) {
      return holds(and.left(), event, world) && holds(and.right(), event, world);
    } else if (predicate instanceof Predicate.Or or) {
      return holds(or.left(), event, world) || holds(or.right(), event, world);
    } else if (predicate instanceof Predicate.Not not) {
      return !holds(not.operand(), event, world);
    } else if (predicate instanceof Predicate.In in) {
      return in.values().contains(read(in.column(), event, world));
    } else if (predicate instanceof Predicate.StartsWith like) {
      return ((Value.Text) read(like.column(), event, world)).text().startsWith(like.prefix());
    } else if (predicate instanceof Predicate.Compare compare) {
      int order = order(read(compare.left(), event, world), read(compare.right(), event, world));
      return switch (compare.operator()) {
        case EQUAL -> order == 0;
        case NOT_EQUAL -> order != 0;
        case LESS -> order < 0;
        case LESS_OR_EQUAL -> order <= 0;
        case GREATER -> order > 0;
        case GREATER_OR_EQUAL -> order >= 0;
      };
    }
    return predicate instanceof Predicate.Always;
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
