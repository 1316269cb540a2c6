package dev.insitu.protocol.bounds;

import dev.insitu.protocol.clock.Time;
import java.util.Arrays;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;

/** A {@link WeightLevel} that changes in steps over event time. Immutable. */
public final class Steps {
  public static final Steps NONE = new Steps(new long[] {pack(Time.MIN_TIME, WeightLevel.NONE)});
  public static final Steps UNLIMITED =
      new Steps(new long[] {pack(Time.MIN_TIME, WeightLevel.UNLIMITED)});

  private static final int LEVEL_BITS = 6;

  /** Each step's start and level. The first starts at dawn, and neighbours differ in level. */
  private final long[] steps;

  private Steps(long[] steps) {
    this.steps = steps;
  }

  /** The steps with these levels. Each later one begins at the next of these rising instants. */
  public static Steps of(int[] levels, long[] changesMs) {
    long[] steps = new long[levels.length];
    int size = 0;
    for (int step = 0; step < levels.length; step++) {
      long fromMs = step == 0 ? Time.MIN_TIME : changesMs[step - 1];
      size = append(steps, size, fromMs, Time.MAX_TIME, levels[step]);
    }
    return trimmed(steps, size);
  }

  public int size() {
    return steps.length;
  }

  public long start(int step) {
    return step == 0 ? Time.MIN_TIME : steps[step] >> LEVEL_BITS;
  }

  /** The first instant after the step. */
  public long end(int step) {
    return step + 1 < steps.length ? start(step + 1) : Time.MAX_TIME;
  }

  public int level(int step) {
    return (int) (steps[step] & WeightLevel.UNLIMITED);
  }

  /** The step that holds this instant. */
  public int stepAt(long timeMs) {
    int low = 0;
    for (int high = steps.length - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (start(middle) <= timeMs) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  public int at(long timeMs) {
    return level(stepAt(timeMs));
  }

  /** The highest level from one instant to another, both included. */
  public int highest(long firstMs, long lastMs) {
    int highest = WeightLevel.NONE;
    for (int step = stepAt(firstMs); step < steps.length && start(step) <= lastMs; step++) {
      highest = Math.max(highest, level(step));
    }
    return highest;
  }

  /** The lowest level from this instant on. */
  public int lowestFrom(long firstMs) {
    if (start(steps.length - 1) <= firstMs) {
      return last();
    }
    int lowest = WeightLevel.UNLIMITED;
    for (int step = stepAt(firstMs); step < steps.length; step++) {
      lowest = Math.min(lowest, level(step));
    }
    return lowest;
  }

  /** The level from the last change on. */
  public int last() {
    return level(steps.length - 1);
  }

  /** The first instant at which this level is above the other, or {@link Time#MAX_TIME}. */
  public long firstAbove(Steps other) {
    for (long timeMs = Time.MIN_TIME;
        timeMs < Time.MAX_TIME;
        timeMs = Math.min(end(stepAt(timeMs)), other.end(other.stepAt(timeMs)))) {
      if (at(timeMs) > other.at(timeMs)) {
        return timeMs;
      }
    }
    return Time.MAX_TIME;
  }

  public Steps set(long fromMs, long untilMs, int level) {
    return change(fromMs, untilMs, old -> level);
  }

  public Steps raise(long fromMs, long untilMs, int level) {
    return change(fromMs, untilMs, old -> Math.max(old, level));
  }

  public Steps lower(long fromMs, long untilMs, int level) {
    return change(fromMs, untilMs, old -> Math.min(old, level));
  }

  /** The higher of the two levels at every instant. */
  public Steps max(Steps other) {
    return other == NONE ? this : this == NONE ? other : combine(other, Math::max);
  }

  /** The lower of the two levels at every instant. */
  public Steps min(Steps other) {
    return other == UNLIMITED ? this : combine(other, Math::min);
  }

  private Steps combine(Steps other, IntBinaryOperator choice) {
    long[] result = new long[steps.length + other.steps.length];
    int size = 0;
    long fromMs = Time.MIN_TIME;
    for (int own = 0, its = 0; fromMs < Time.MAX_TIME; ) {
      long untilMs = Math.min(end(own), other.end(its));
      size = append(result, size, fromMs, untilMs, choice.applyAsInt(level(own), other.level(its)));
      own += end(own) == untilMs ? 1 : 0;
      its += other.end(its) == untilMs ? 1 : 0;
      fromMs = untilMs;
    }
    return trimmed(result, size);
  }

  /** Drops the steps that ended before this instant. */
  public Steps forgetBefore(long timeMs) {
    int step = stepAt(timeMs);
    return step == 0 ? this : set(Time.MIN_TIME, start(step), level(step));
  }

  private Steps change(long fromMs, long untilMs, IntUnaryOperator change) {
    long[] result = new long[steps.length + 2];
    int size = 0;
    for (int step = 0; step < steps.length; step++) {
      long start = start(step);
      long end = end(step);
      long from = Math.min(Math.max(fromMs, start), end);
      long until = Math.min(Math.max(untilMs, from), end);
      size = append(result, size, start, from, level(step));
      size = append(result, size, from, until, change.applyAsInt(level(step)));
      size = append(result, size, until, end, level(step));
    }
    return trimmed(result, size);
  }

  private static Steps trimmed(long[] result, int size) {
    if (size == 1 && result[0] == NONE.steps[0]) {
      return NONE;
    }
    return size == 1 && result[0] == UNLIMITED.steps[0]
        ? UNLIMITED
        : new Steps(Arrays.copyOf(result, size));
  }

  private static int append(long[] steps, int size, long fromMs, long untilMs, int level) {
    if (fromMs >= untilMs || (size > 0 && (steps[size - 1] & WeightLevel.UNLIMITED) == level)) {
      return size;
    }
    steps[size] = pack(fromMs, level);
    return size + 1;
  }

  private static long pack(long startMs, int level) {
    return startMs == Time.MIN_TIME ? level : startMs << LEVEL_BITS | level;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Steps that && Arrays.equals(steps, that.steps);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(steps);
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder().append(level(0));
    for (int step = 1; step < steps.length; step++) {
      text.append(" |").append(start(step)).append("| ").append(level(step));
    }
    return text.toString();
  }
}
