package dev.insitu.lab.traffic;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a run adds to {@link Scenario#CARRIER}'s calls. Times are multiples of 5 s.
 *
 * @param rollCall in which every phone makes one call from home, so that a short run has the claims
 *     that days of calls leave standing
 * @param surge in which there are {@code surgeTimes} as many innocent calls
 */
public record CarrierDay(Span rollCall, Span surge, double surgeTimes) {
  public CarrierDay {
    if (!(surgeTimes >= 1 && surgeTimes <= 15)) {
      throw new IllegalArgumentException("a surge has from 1 to 15 times the calls");
    }
  }

  public record Span(long fromMs, long untilMs) {
    public static final Span NEVER = new Span(0, 0);
    static final Span ALWAYS = new Span(0, Long.MAX_VALUE);

    public Span {
      if (fromMs < 0 || fromMs > untilMs) {
        throw new IllegalArgumentException("a span begins at 0 or later, and ends after that");
      }
    }

    boolean has(long timeMs) {
      return timeMs >= fromMs && timeMs < untilMs;
    }

    long lengthMs() {
      return untilMs - fromMs;
    }

    Span shifted(long byMs) {
      return new Span(fromMs + byMs, untilMs + byMs);
    }
  }

  public CarrierDay shifted(long byMs) {
    return new CarrierDay(rollCall.shifted(byMs), surge.shifted(byMs), surgeTimes);
  }

  /** About how many calls it adds. */
  public long calls(TrafficSpec spec) {
    return (rollCall.lengthMs() > 0 ? spec.phones() : 0)
        + (long) ((surgeTimes - 1) * surge.lengthMs() * spec.phones() / spec.callGapMs());
  }

  Stream<Habit> habits(TrafficSpec spec, Population population) {
    return Stream.concat(
        Stream.of(new Limited(new RollCall(spec, population, rollCall), rollCall, 1)),
        CarrierCalls.of(spec, population, 1, surgeTimes).stream()
            .map(habit -> new Limited(habit, surge, 1)));
  }

  /** A habit that holds only for a time, and only for the first phones of each home. */
  record Limited(Habit habit, Span span, double mostShare) implements Habit {
    @Override
    public void call(int phone, long sliceMs, Dialer dialer) {
      if (span.has(sliceMs)) {
        habit.call(phone, sliceMs, dialer);
      }
    }

    @Override
    public IntStream hops(long sliceMs) {
      return span.has(sliceMs) ? habit.hops(sliceMs) : IntStream.empty();
    }

    @Override
    public boolean callsForOthers() {
      return habit.callsForOthers();
    }

    @Override
    public double fromShare() {
      return habit.fromShare();
    }

    @Override
    public double untilShare() {
      return Math.min(mostShare, habit.untilShare());
    }
  }

  private record RollCall(TrafficSpec spec, Population population, Span span) implements Habit {
    @Override
    public void call(int phone, long sliceMs, Dialer dialer) {
      double turn = population.draw(phone, Population.Purpose.ROLL_CALL, 0);
      long timeMs = span.fromMs() + (long) (turn * span.lengthMs());
      if (timeMs >= sliceMs && timeMs < sliceMs + SLICE_MS) {
        SplittableRandom dice = population.dice(phone, Population.Purpose.ROLL_CALL, 1);
        dialer.dial(
            timeMs,
            0,
            population.number(phone),
            Everyday.callee(population.rank(phone), dice),
            Everyday.seconds(dice),
            Everyday.score(spec, dice),
            Everyday.score(spec, dice));
      }
    }

    @Override
    public IntStream hops(long sliceMs) {
      return IntStream.of(0);
    }
  }
}
