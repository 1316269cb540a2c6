package dev.insitu.rules.judge;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Event;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Interval;
import dev.insitu.rules.probability.numbers.PagedGroups;
import dev.insitu.rules.probability.predicates.Condition;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A certain total of a window that moves forward. Values leave in the order in which they came. */
interface SlidingTotal {
  void add(int position, Value value);

  void remove(int position, Value value);

  Value total();

  /** Null if the total is exact. Otherwise it holds both that and the exact one. */
  default @Nullable Interval bounds() {
    return null;
  }

  /** How many values it remembers. */
  default int held() {
    return 0;
  }

  /** No value will leave from the position {@code staying} on. */
  static SlidingTotal of(Aggregation aggregation, int staying, LongConsumer charge) {
    return switch (aggregation.kind()) {
      case COUNT, SUM -> new Sum(charge, true);
      case COUNT_DISTINCT -> new Distinct(aggregation.high());
      case MIN -> new Extreme(-1, staying);
      case MAX -> new Extreme(1, staying);
    };
  }

  /**
   * A sum of quotients grows longer with each new divisor, and so would the work of each event. A
   * long one is therefore kept in units of 2<sup>-96</sup>, with a bound on its error.
   */
  final class Sum implements SlidingTotal {
    private static final int MOST_EXACT_BITS = 256;
    private static final int PLACES = 96;
    private static final int ROUNDING_UNITS = 400;

    private final LongConsumer charge;
    private final boolean mayRound;
    private Value exact = new Value.Int(0);

    /** Null while it is exact. */
    private @Nullable BigInteger rounded;

    /** Each has put it off by less than a unit. */
    private long roundings;

    Sum(LongConsumer charge, boolean mayRound) {
      this.charge = charge;
      this.mayRound = mayRound;
    }

    @Override
    public void add(int position, Value value) {
      change(value, 1);
    }

    @Override
    public void remove(int position, Value value) {
      change(value, -1);
    }

    private void change(Value value, int sign) {
      if (rounded != null) {
        charge.accept(ROUNDING_UNITS);
        rounded = sign > 0 ? rounded.add(round(value)) : rounded.subtract(round(value));
        return;
      }
      if (exact instanceof Value.Fraction fraction) {
        charge.accept(ROUNDING_UNITS + 2L * fraction.denominator().bitLength());
      }
      exact = Numbers.add(exact, value, sign);
      if (mayRound && Numbers.denominator(exact).bitLength() > MOST_EXACT_BITS) {
        rounded = round(exact);
      }
    }

    private BigInteger round(Value value) {
      roundings++;
      return Numbers.numerator(value).shiftLeft(PLACES).divide(Numbers.denominator(value));
    }

    @Override
    public Value total() {
      return rounded == null ? exact : Numbers.of(rounded, BigInteger.ONE.shiftLeft(PLACES));
    }

    @Override
    public @Nullable Interval bounds() {
      if (rounded == null) {
        return null;
      }
      BigInteger error = BigInteger.valueOf(roundings);
      return Interval.around(
          Math.scalb(rounded.subtract(error).doubleValue(), -PLACES),
          Math.scalb(rounded.add(error).doubleValue(), -PLACES));
    }
  }

  /** It remembers only as many of the latest values as the rule can tell from more. */
  final class Distinct implements SlidingTotal {
    private final Map<Value, Integer> lastPositions = new LinkedHashMap<>(16, 0.75f, true);
    private final long most;

    Distinct(long most) {
      this.most = most;
    }

    @Override
    public void add(int position, Value value) {
      lastPositions.put(value, position);
      if (lastPositions.size() > most) {
        lastPositions.remove(lastPositions.keySet().iterator().next());
      }
    }

    @Override
    public void remove(int position, Value value) {
      if (!lastPositions.isEmpty() && lastPositions.values().iterator().next() == position) {
        lastPositions.remove(value);
      }
    }

    @Override
    public Value total() {
      return new Value.Int(lastPositions.size());
    }

    @Override
    public int held() {
      return lastPositions.size();
    }
  }

  /**
   * It remembers only the values that may enter or leave. All others are counted once, in passes.
   */
  final class DistinctOfMany implements SlidingTotal {
    private final Set<Value> moving = new HashSet<>(Set.of(Value.ABSENT));
    private final Distinct ofMoving = new Distinct(Long.MAX_VALUE);
    private long others;

    DistinctOfMany(
        List<Event> leaving,
        PagedList<Event> staying,
        List<Event> entering,
        Function<Event, Value> valueOf,
        WorkBudget work) {
      leaving.forEach(event -> moving.add(valueOf.apply(event)));
      entering.forEach(event -> moving.add(valueOf.apply(event)));
      PagedGroups.summarize(
          staying,
          valueOf::apply,
          valueOf,
          (one, same) -> one,
          value -> others += moving.contains(value) ? 0 : 1,
          work);
    }

    @Override
    public void add(int position, Value value) {
      if (moving.contains(value)) {
        ofMoving.add(position, value);
      }
    }

    @Override
    public void remove(int position, Value value) {
      ofMoving.remove(position, value);
    }

    @Override
    public Value total() {
      return Numbers.add(ofMoving.total(), new Value.Int(others), 1);
    }
  }

  /** It remembers the values that no later one equals or surpasses. */
  final class Extreme implements SlidingTotal {
    private record Candidate(int position, Value value) {}

    private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();
    private final int direction;
    private final int staying;

    Extreme(int direction, int staying) {
      this.direction = direction;
      this.staying = staying;
    }

    @Override
    public void add(int position, Value value) {
      while (!candidates.isEmpty()
          && direction * Condition.order(value, candidates.getLast().value()) >= 0) {
        candidates.removeLast();
      }
      if (candidates.isEmpty() || candidates.getLast().position() < staying) {
        candidates.addLast(new Candidate(position, value));
      }
    }

    @Override
    public void remove(int position, Value value) {
      if (candidates.getFirst().position() == position) {
        candidates.removeFirst();
      }
    }

    @Override
    public Value total() {
      return candidates.isEmpty() ? Value.ABSENT : candidates.getFirst().value();
    }

    @Override
    public int held() {
      return candidates.size();
    }
  }
}
