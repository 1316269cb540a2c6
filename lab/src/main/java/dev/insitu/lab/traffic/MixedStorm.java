package dev.insitu.lab.traffic;

import dev.insitu.lab.traffic.Population.Purpose;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A steady storm in which no two phones are alike. One phone in twenty makes four to ten calls a
 * window. It would match the main rule if a certain number of them were premium, and the chance of
 * that is 0.6 to 0.78. Scores vary from call to call, so some phones do cross the threshold.
 */
record MixedStorm(TrafficSpec spec, Population population) implements Habit {
  private static final int MOST_SITES = 6;

  @Override
  public void call(int phone, long sliceMs, Dialer dialer) {
    if (population.rank(phone) % 20 != 0 || sliceMs + SLICE_MS <= spec.onsetMs()) {
      return;
    }
    SplittableRandom own = population.dice(phone, Purpose.STORM, -1);
    int calls = own.nextInt(4, 11);
    // Gaps are 1.02 to 1.2 times an even share of the window, which never holds one call more.
    double shareMs = (double) StormWaves.WINDOW_MS / calls;
    double gapMs = 1.11 * shareMs;
    double firstMs = spec.onsetMs() + own.nextDouble(gapMs);
    long turn = (long) Math.floor((sliceMs + SLICE_MS - firstMs) / gapMs);
    SplittableRandom dice = population.dice(phone, Purpose.STORM, Math.max(0, turn));
    long timeMs = (long) (firstMs + turn * gapMs + dice.nextDouble(0.09 * shareMs));
    if (turn < 0 || timeMs < sliceMs) {
      return;
    }
    int needed = own.nextInt(3, calls + 1);
    double score = Math.min(0.97, StormWaves.scoreFor(own.nextDouble(0.6, 0.78), needed, calls));
    dialer.dial(
        timeMs,
        (int) (turn % own.nextInt(4, MOST_SITES + 1)),
        population.number(phone),
        Population.FIRST_CALLEE + population.rank(phone) * 20L + turn % 3,
        (int) (dice.nextDouble(1.01, 1.08) * StormWaves.NEEDED_SECONDS / needed),
        score + dice.nextDouble(-0.02, 0.02),
        0.001);
  }

  @Override
  public IntStream hops(long sliceMs) {
    return IntStream.range(0, MOST_SITES);
  }
}
