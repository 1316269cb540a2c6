package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Row;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.ObjDoubleConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** Lists the possible worlds of one event in which a predicate holds, by trying them all. */
final class Worlds {
  private static final Value TRUE = new Value.Chance(1);
  private static final Value FALSE = new Value.Chance(0);
  private static final int YES = 1;
  private static final int UNKNOWN = 0;

  private final Predicate predicate;
  private final int[] columns;

  Worlds(Predicate predicate) {
    this(predicate, Stream.of());
  }

  /**
   * The worlds also settle what the other expressions read, so that these stay tied to the
   * predicate.
   */
  Worlds(Predicate predicate, Stream<Predicate.Operand> others) {
    BitSet read = new BitSet();
    Stream.concat(Expressions.operands(predicate), others)
        .map(Expressions::columns)
        .forEach(read::or);
    this.predicate = predicate;
    this.columns = read.stream().toArray();
  }

  /** Gives each world's certain values, and its probability, if that is above 0. */
  void forEach(Event event, ObjDoubleConsumer<Row> action) {
    branch(event, new Value[event.values().size()], 0, 1, action);
  }

  /** The probability that the predicate holds. */
  double chance(Event event) {
    double[] total = {0};
    forEach(event, (world, probability) -> total[0] += probability);
    return Math.min(1, total[0]);
  }

  private void branch(
      Event event, Value[] world, int settled, double weight, ObjDoubleConsumer<Row> action) {
    if (weight <= 0) {
      return;
    }
    if (settled == columns.length) {
      Row row = column -> column < 0 ? event.value(column) : world[column];
      if (holds(predicate, row)) {
        action.accept(row, weight);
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
      // Exactly one outcome holds, even if the chances were rounded before they were sent.
      double total = choice.outcomes().stream().mapToDouble(Value.Outcome::probability).sum();
      for (Value.Outcome outcome : choice.outcomes()) {
        world[column] = outcome.value();
        branch(event, world, settled + 1, weight * (outcome.probability() / total), action);
      }
    } else {
      world[column] = value;
      branch(event, world, settled + 1, weight, action);
    }
  }

  boolean readsOnly(BitSet known) {
    return Arrays.stream(columns).allMatch(known::get);
  }

  boolean isCertain(Schema stream) {
    return Arrays.stream(columns).allMatch(it -> stream.columns().get(it).type().isCertain());
  }

  static boolean holds(Predicate predicate, Row world) {
    return truth(predicate, world) == YES;
  }

  /** SQL's three truth values, in an order that makes AND the lower and OR the higher of two. */
  private static int truth(Predicate predicate, Row world) {
    if (predicate instanceof Predicate.And and) {
      return Math.min(truth(and.left(), world), truth(and.right(), world));
    } else if (predicate instanceof Predicate.Or or) {
      return Math.max(truth(or.left(), world), truth(or.right(), world));
    } else if (predicate instanceof Predicate.Not not) {
      return -truth(not.operand(), world);
    } else if (predicate instanceof Predicate.IsNull isNull) {
      return truth(Value.ABSENT.equals(Expressions.evaluate(isNull.operand(), world)));
    } else if (predicate instanceof Predicate.IsTrue isTrue) {
      return test(world.value(isTrue.column()), value -> truth(TRUE.equals(value)));
    } else if (predicate instanceof Predicate.In in) {
      return test(
          Expressions.evaluate(in.operand(), world), value -> truth(in.values().contains(value)));
    } else if (predicate instanceof Predicate.StartsWith like) {
      return test(
          world.value(like.column()),
          value -> truth(((Value.Text) value).text().startsWith(like.prefix())));
    } else if (predicate instanceof Predicate.Compare compare) {
      Value right = Expressions.evaluate(compare.right(), world);
      return test(
          Expressions.evaluate(compare.left(), world),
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

  static int order(Value left, Value right) {
    return left instanceof Value.Text text
        ? text.text().compareTo(((Value.Text) right).text())
        : Numbers.compare(left, right);
  }
}
