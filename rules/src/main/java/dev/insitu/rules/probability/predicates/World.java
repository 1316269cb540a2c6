package dev.insitu.rules.probability.predicates;

import dev.insitu.rules.Event;
import dev.insitu.rules.Row;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One event, with some of its uncertain columns settled on one of their outcomes. */
public final class World implements Row {
  private static final Value TRUE = new Value.Chance(1);
  private static final Value FALSE = new Value.Chance(0);

  private final Event event;
  private final int tableCount;

  /** Null until a column is settled, which most rules never need. */
  private @Nullable Settled state;

  private static final class Settled {
    final @Nullable Value[] values;
    final int[] outcomes;
    final double[] @Nullable [] chances;
    final long[] @Nullable [] tables;

    Settled(int columns, int tableCount) {
      values = new Value[columns];
      outcomes = new int[columns];
      chances = new double[columns][];
      tables = new long[tableCount][];
    }
  }

  World(Event event, int tableCount) {
    this.event = event;
    this.tableCount = tableCount;
  }

  /** A product that doesn't underflow to 0, because an unlikely event is still relevant. */
  static double times(double left, double right) {
    double product = left * right;
    return product == 0 && left > 0 && right > 0 ? Double.MIN_VALUE : product;
  }

  @Override
  public Value value(int column) {
    if (column < 0) {
      return event.value(column);
    }
    Value outcome = state == null ? null : state.values[column];
    return outcome == null ? event.values().get(column) : outcome;
  }

  /** The position of the outcome that a column is settled on. True comes before false. */
  int outcome(int column) {
    return state().outcomes[column];
  }

  /**
   * Settles the column in every possible way, and adds up what {@code visit} returns when it is
   * given the weight times the probability of that way.
   */
  double sumOver(int column, double weight, DoubleUnaryOperator visit) {
    Settled settled = state();
    Value value = value(column);
    double sum = 0;
    if (value instanceof Value.Chance chance) {
      settled.outcomes[column] = 0;
      sum += visit(column, TRUE, times(weight, chance.probability()), visit);
      settled.outcomes[column] = 1;
      sum += visit(column, FALSE, times(weight, 1 - chance.probability()), visit);
    } else if (value instanceof Value.Choice choice) {
      double[] chances = chances(column);
      for (int i = 0; i < chances.length; i++) {
        settled.outcomes[column] = i;
        sum += visit(column, choice.outcomes().get(i).value(), times(weight, chances[i]), visit);
      }
    } else {
      sum = visit.applyAsDouble(weight);
    }
    settled.values[column] = null;
    return sum;
  }

  private double visit(int column, Value outcome, double weight, DoubleUnaryOperator visit) {
    state().values[column] = outcome;
    return weight == 0 ? 0 : visit.applyAsDouble(weight);
  }

  /** One bit for each outcome of an unsettled choice, set if the condition holds with it. */
  long mask(int column, Condition condition) {
    @Nullable Value[] values = state().values;
    List<Value.Outcome> outcomes = ((Value.Choice) value(column)).outcomes();
    long bits = 0;
    for (int i = 0; i < outcomes.size(); i++) {
      values[column] = outcomes.get(i).value();
      bits |= condition.holds(this) ? 1L << i : 0;
    }
    values[column] = null;
    return bits;
  }

  /** Room for 64 masks, and for a word that says which of them are known. */
  long[] table(int slot) {
    long[] table = state().tables[slot];
    if (table == null) {
      table = new long[Long.SIZE + 1];
      state().tables[slot] = table;
    }
    return table;
  }

  /**
   * The chances of a choice's outcomes. Their total may be sent as a hair over or under 1, which
   * would compound over a window if it weren't divided out.
   */
  double[] chances(int column) {
    double[] chances = state().chances[column];
    if (chances == null) {
      List<Value.Outcome> outcomes = ((Value.Choice) event.values().get(column)).outcomes();
      double total = 0;
      for (Value.Outcome outcome : outcomes) {
        total += outcome.probability();
      }
      chances = new double[outcomes.size()];
      for (int i = 0; i < chances.length; i++) {
        chances[i] = times(1 / total, outcomes.get(i).probability());
      }
      state().chances[column] = chances;
    }
    return chances;
  }

  private Settled state() {
    if (state == null) {
      state = new Settled(event.values().size(), tableCount);
    }
    return state;
  }
}
