package dev.insitu.lab.traffic;

import dev.insitu.lab.traffic.Population.Purpose;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Innocent calls of people who seldom call, so that most keys are new when they are seen. It has
 * the traits that studies of call records report (González, Hidalgo and Barabási 2008; Song, Koren,
 * Wang and Barabási 2010). Calls come in bursts with heavy-tailed gaps. A person returns to a few
 * places, whose visits follow Zipf's law and whose distances follow a power law. Some calls are
 * made on the way, and some go to a neighbouring antenna.
 */
final class SparseCalls implements Habit {
  /** A phone has at most one burst that begins in each period. A burst lasts up to two more. */
  static final long PERIOD_MS = 600_000;

  private static final int LONGEST_BURST_PERIODS = 2;
  private static final double CALLS_PER_BURST = 2.2;
  private static final int PLACES = 30;
  private static final double ON_THE_WAY = 0.25;
  private static final double AT_CELL_EDGE = 0.12;

  private final TrafficSpec spec;
  private final Population population;
  private final double[] burstChances;

  SparseCalls(TrafficSpec spec, Population population) {
    this.spec = spec;
    this.population = population;
    this.burstChances =
        Everyday.logNormalRates(spec.harmless() * PERIOD_MS / (CALLS_PER_BURST * spec.callGapMs()));
  }

  @Override
  public void call(int phone, long sliceMs, Dialer dialer) {
    int kind = (int) (burstChances.length * population.draw(phone, Purpose.TALKATIVENESS, 0));
    long current = sliceMs / PERIOD_MS;
    for (long period = current - LONGEST_BURST_PERIODS; period <= current; period++) {
      if (population.draw(phone, Purpose.CALL_COUNT, period) < burstChances[kind]) {
        burst(phone, period, dialer);
      }
    }
  }

  @Override
  public IntStream hops(long sliceMs) {
    return IntStream.range(0, spec.sites());
  }

  private void burst(int phone, long period, Dialer dialer) {
    SplittableRandom dice = population.dice(phone, Purpose.CALLS, period);
    long timeMs = period * PERIOD_MS + dice.nextLong(PERIOD_MS);
    long untilMs = timeMs + LONGEST_BURST_PERIODS * PERIOD_MS;
    int hop = place(phone, dice);
    int heading = dice.nextDouble() >= ON_THE_WAY * spec.mobility() ? 0 : 2 * dice.nextInt(2) - 1;
    do {
      int edge = dice.nextDouble() < AT_CELL_EDGE ? 1 : 0;
      dialer.dial(
          timeMs,
          Math.floorMod(hop + edge, spec.sites()),
          population.number(phone),
          Everyday.callee(population.rank(phone), dice),
          Everyday.seconds(dice),
          Everyday.score(spec, dice),
          Everyday.score(spec, dice));
      long gapMs = (long) (30_000 / StrictMath.pow(1 - dice.nextDouble(), 1.1));
      timeMs += gapMs;
      hop += heading * (int) Math.min(PLACES, gapMs / 120_000.0 + dice.nextDouble());
    } while (timeMs < untilMs && dice.nextDouble() > 1 / CALLS_PER_BURST);
  }

  /** One of the phone's places, as a hop from its home, which is the most visited. */
  private int place(int phone, SplittableRandom dice) {
    int rank = (int) StrictMath.pow(PLACES, dice.nextDouble() * dice.nextDouble());
    if (rank <= 1) {
      return 0;
    }
    SplittableRandom place = population.dice(phone, Purpose.SCHEDULE, rank);
    int distance = (int) (StrictMath.pow(1 - place.nextDouble(), -1 / 0.75) % spec.sites());
    return place.nextBoolean() ? distance : -distance;
  }
}
