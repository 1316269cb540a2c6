package dev.insitu.lab.traffic;

import dev.insitu.lab.traffic.Population.Purpose;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The calls that rules are meant to notice, or very nearly to. */
final class Plots {
  static final long HOT_NUMBER = 882_160_000_001L;
  private static final long WINDOW_MS = 600_000;

  private Plots() {}

  static List<Habit> of(TrafficSpec spec, Population population) {
    return Stream.concat(Stream.of(new Fraud(spec, population)), ofScenario(spec, population))
        .toList();
  }

  static Stream<Habit> ofScenario(TrafficSpec spec, Population population) {
    return switch (spec.scenario()) {
      case STORM -> Stream.of(new Storm(spec, population));
      case WAVES -> Stream.of(new StormWaves(spec, population));
      case MIXED -> Stream.of(new MixedStorm(spec, population));
      case HOT -> Stream.of(new Rush(spec, population));
      case SIMMER -> Stream.of(new Simmer(spec, population));
      case FLOOD -> Stream.of(new Flood(spec, population));
      default -> Stream.empty();
    };
  }

  /** A short probe abroad, then four long premium calls at four more sites. Some just miss. */
  private record Fraud(TrafficSpec spec, Population population) implements Habit {
    @Override
    public void call(int phone, long sliceMs, Dialer dialer) {
      long current = sliceMs / WINDOW_MS;
      for (long period = Math.max(0, current - 1); period <= current; period++) {
        if (population.draw(phone, Purpose.FRAUD, period) < spec.fraudShare()) {
          commit(phone, period, dialer);
        }
      }
    }

    private void commit(int phone, long period, Dialer dialer) {
      SplittableRandom dice = population.dice(phone, Purpose.FRAUD, period);
      long caller = population.number(phone);
      long timeMs = period * WINDOW_MS + dice.nextLong(WINDOW_MS);
      dialer.dial(timeMs, 0, caller, callee(dice), 2, 0.01, dice.nextDouble(0.8, 1));
      for (int hop = 1; hop <= 4; hop++) {
        timeMs += (long) (spec.fraudPaceMs() * dice.nextDouble(0.5, 1.5));
        int seconds = dice.nextInt(600, 1300);
        dialer.dial(timeMs, hop, caller, callee(dice), seconds, dice.nextDouble(0.75, 1), 0.1);
      }
    }

    private static long callee(SplittableRandom dice) {
      return Population.FIRST_CALLEE + dice.nextLong(10_000_000);
    }

    @Override
    public IntStream hops(long sliceMs) {
      return IntStream.rangeClosed(0, 4);
    }
  }

  /** Four calls a window at four sites, all needed and each 93% premium: about 0.75 together. */
  private record Storm(TrafficSpec spec, Population population) implements Habit {
    private static final long TURN_MS = WINDOW_MS / 4;

    @Override
    public void call(int phone, long sliceMs, Dialer dialer) {
      if (population.rank(phone) % 20 != 0) {
        return;
      }
      long firstMs = spec.onsetMs() + (long) (TURN_MS * population.draw(phone, Purpose.STORM, -1));
      long turn = Math.floorDiv(sliceMs + SLICE_MS - 1 - firstMs, TURN_MS);
      if (turn >= 0) {
        dialer.dial(
            firstMs + turn * TURN_MS,
            (int) (turn % 4),
            population.number(phone),
            Population.FIRST_CALLEE + population.rank(phone) * 20L,
            700,
            0.91 + 0.04 * population.draw(phone, Purpose.STORM, turn),
            0.001);
      }
    }

    @Override
    public IntStream hops(long sliceMs) {
      return IntStream.range(0, 4);
    }
  }

  private record Rush(TrafficSpec spec, Population population) implements Habit {
    private static final long RUSH_MS = 60_000;

    @Override
    public void call(int phone, long sliceMs, Dialer dialer) {
      boolean rushing = sliceMs + SLICE_MS > spec.onsetMs() && sliceMs < spec.onsetMs() + RUSH_MS;
      if (rushing && population.rank(phone) < spec.callers()) {
        SplittableRandom dice = population.dice(phone, Purpose.HOT, 0);
        long timeMs = spec.onsetMs() + dice.nextLong(RUSH_MS);
        long caller = population.number(phone);
        dialer.dial(
            timeMs, 0, caller, HOT_NUMBER, dice.nextInt(20, 300), dice.nextDouble(0.6, 0.95), 0.9);
      }
    }

    @Override
    public IntStream hops(long sliceMs) {
      return IntStream.of(0);
    }
  }

  /**
   * The same phones dial once a window each, evenly spaced. They are expected to pass the threshold
   * by half a standard deviation, which holds the probability near 0.7.
   */
  private record Simmer(TrafficSpec spec, Population population) implements Habit {
    @Override
    public void call(int phone, long sliceMs, Dialer dialer) {
      long crowd = (long) ((spec.callers() + 0.5 * Math.sqrt(0.2 * spec.callers())) / 0.8);
      int rank = population.rank(phone);
      long firstMs = spec.onsetMs() + rank * WINDOW_MS / crowd;
      long round = Math.floorDiv(sliceMs + SLICE_MS - 1 - firstMs, WINDOW_MS);
      if (rank < crowd && round >= 0) {
        double premium = 0.75 + 0.01 * (rank % 11);
        dialer.dial(
            firstMs + round * WINDOW_MS, 0, population.number(phone), HOT_NUMBER, 60, premium, 0.9);
      }
    }

    @Override
    public IntStream hops(long sliceMs) {
      return IntStream.of(0);
    }
  }

  /** Each call is suspect enough to be worth remembering, and its numbers never come again. */
  private record Flood(TrafficSpec spec, Population population) implements Habit {
    private static final long FIRST_STRANGER = 900_000_000_000_000L;

    @Override
    public void call(int phone, long sliceMs, Dialer dialer) {
      double turn = population.draw(phone, Purpose.FLOOD, sliceMs) * TrafficSpec.CALL_GAP_MS;
      if (sliceMs >= spec.onsetMs() && turn < SLICE_MS) {
        SplittableRandom dice = population.dice(phone, Purpose.FLOOD, sliceMs);
        long serial = sliceMs / SLICE_MS * spec.phones() + population.rank(phone);
        long caller = FIRST_STRANGER + 2 * serial;
        int seconds = dice.nextInt(60, 1300);
        dialer.dial(
            sliceMs + (long) turn, 0, caller, caller + 1, seconds, dice.nextDouble(0.5, 1), 0.1);
      }
    }

    @Override
    public IntStream hops(long sliceMs) {
      return IntStream.of(0);
    }
  }
}
