package dev.insitu.rules.judge;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Event;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.PagedGroups;
import dev.insitu.rules.probability.predicates.Condition;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** A certain total of a window that moves forward. Values leave in the order in which they came. */
interface SlidingTotal {
  void add(int position, Value value);

  void remove(int position, Value value);

  Value total();

  /** How many values it remembers. */
  default int held() {
    return 0;
  }

  /** No value will leave from the position {@code staying} on. */
  static SlidingTotal of(Aggregation aggregation, int staying, LongConsumer charge) {
    return switch (aggregation.kind()) {
      case COUNT, SUM -> new Sum(charge);
      case COUNT_DISTINCT -> new Distinct(aggregation.high());
      case MIN -> new Extreme(-1, staying);
      case MAX -> new Extreme(1, staying);
    };
  }

  final class Sum implements SlidingTotal {
    private final LongConsumer charge;
    private Value total = new Value.Int(0);

    Sum(LongConsumer charge) {
      this.charge = charge;
    }

    @Override
    public void add(int position, Value value) {
      change(value, 1);
    }

    @Override
    public void remove(int position, Value value) {
      change(value, -1);
    }

    /** A sum of quotients grows longer with each new divisor. */
    private void change(Value value, int sign) {
      if (total instanceof Value.Fraction fraction) {
        long bits = Long.SIZE + fraction.denominator().bitLength();
        charge.accept(bits * bits / 16);
      }
      total = Numbers.add(total, value, sign);
    }

    @Override
    public Value total() {
      return total;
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
