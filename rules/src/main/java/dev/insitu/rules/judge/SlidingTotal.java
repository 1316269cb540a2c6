package dev.insitu.rules.judge;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.Condition;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/** A certain total of a window that moves forward. Values leave in the order in which they came. */
interface SlidingTotal {
  void add(int position, Value value);

  void remove(int position, Value value);

  Value total();

  static SlidingTotal of(Aggregation aggregation, WorkBudget work) {
    return switch (aggregation.kind()) {
      case COUNT, SUM -> new Sum(work);
      case COUNT_DISTINCT -> new Distinct(aggregation.high());
      case MIN -> new Extreme(-1);
      case MAX -> new Extreme(1);
    };
  }

  final class Sum implements SlidingTotal {
    private final WorkBudget work;
    private Value total = new Value.Int(0);

    Sum(WorkBudget work) {
      this.work = work;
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
        work.charge(bits * bits / 16);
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
  }

  /** It remembers the values that no later one equals or surpasses. */
  final class Extreme implements SlidingTotal {
    private record Candidate(int position, Value value) {}

    private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();
    private final int direction;

    Extreme(int direction) {
      this.direction = direction;
    }

    @Override
    public void add(int position, Value value) {
      while (!candidates.isEmpty()
          && direction * Condition.order(value, candidates.getLast().value()) >= 0) {
        candidates.removeLast();
      }
      candidates.addLast(new Candidate(position, value));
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
  }
}
