package dev.insitu.lab.traffic;

import dev.insitu.lab.traffic.Population.Purpose;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A storm with no common shape, which rises and falls. At a wave's crest a twelfth of all phones
 * take part, and in its trough a fifth of those. Each nearly matches the main rule in its own way,
 * with its own number of calls, scores and durations. The seed also decides the waves' period and
 * how common each {@link Shortfall} is. A few phones cross the threshold.
 */
final class StormWaves implements Habit {
  static final long WINDOW_MS = 600_000;
  static final int NEEDED_SECONDS = 2_400;
  private static final int ONE_PHONE_IN = 12;
  private static final int MOST_SITES = 7;

  /** What keeps a phone from matching. */
  private enum Shortfall {
    /** Plenty of long premium calls, but at two sites only. */
    SITES,
    /** Premium calls at many sites, which last 75 to 97% of what is needed. */
    SUM,
    /** Very long premium calls, each at another site, but only two in a window. */
    COUNT,
    /** Enough of everything, if enough of the doubtful calls are premium. */
    PROBABILITY
  }

  /** A phone's calls in one window, the sites that it takes turns at, and their typical values. */
  private record Shape(int calls, int sites, double seconds, double score) {}

  private final TrafficSpec spec;
  private final Population population;
  private final double periodMs;
  private final double[] shareBefore = new double[Shortfall.values().length + 1];

  StormWaves(TrafficSpec spec, Population population) {
    this.spec = spec;
    this.population = population;
    SplittableRandom dice = population.dice(-1, Purpose.STORM, 0);
    periodMs = dice.nextDouble(1.5, 4) * WINDOW_MS;
    for (int i = 1; i < shareBefore.length; i++) {
      shareBefore[i] = shareBefore[i - 1] + dice.nextDouble(0.3, 1);
    }
  }

  @Override
  public void call(int phone, long sliceMs, Dialer dialer) {
    if (population.rank(phone) % ONE_PHONE_IN != 0 || sliceMs + SLICE_MS <= spec.onsetMs()) {
      return;
    }
    SplittableRandom own = population.dice(phone, Purpose.STORM, -1);
    Shortfall shortfall = shortfall(own);
    int calls = shortfall == Shortfall.COUNT ? 2 : own.nextInt(3, 17);
    // The gap is a little long, so that a window seldom holds one call more.
    double gapMs = own.nextDouble(1.03, 1.15) * WINDOW_MS / calls;
    double firstMs = spec.onsetMs() + own.nextDouble(gapMs);
    double reluctance = own.nextDouble();
    // A call comes up to a little after its turn, and turns are much further apart than that.
    long turn = (long) Math.floor((sliceMs + SLICE_MS - firstMs) / gapMs);
    SplittableRandom dice = population.dice(phone, Purpose.STORM, Math.max(0, turn));
    long timeMs = (long) (firstMs + turn * gapMs + dice.nextDouble(0.02 * WINDOW_MS));
    if (turn < 0 || timeMs < sliceMs || reluctance > level(timeMs)) {
      return;
    }
    Shape shape = shape(shortfall, calls, own);
    dialer.dial(
        timeMs,
        (int) (turn % shape.sites()),
        population.number(phone),
        Population.FIRST_CALLEE + population.rank(phone) * 20L + dice.nextInt(4),
        (int) (shape.seconds() * dice.nextDouble(0.94, 1.06)),
        Math.min(1, shape.score() + dice.nextDouble(-0.03, 0.03)),
        0.001);
  }

  @Override
  public IntStream hops(long sliceMs) {
    return IntStream.range(0, MOST_SITES);
  }

  /** The share of the storm's phones that are calling at this time. */
  private double level(long timeMs) {
    return 0.6 - 0.4 * StrictMath.cos(2 * Math.PI * (timeMs - spec.onsetMs()) / periodMs);
  }

  private Shortfall shortfall(SplittableRandom own) {
    double draw = own.nextDouble(shareBefore[shareBefore.length - 1]);
    int kind = 0;
    while (draw >= shareBefore[kind + 1]) {
      kind++;
    }
    return Shortfall.values()[kind];
  }

  private static Shape shape(Shortfall shortfall, int calls, SplittableRandom own) {
    int sites = own.nextInt(3, MOST_SITES + 1);
    double likely = own.nextDouble(0.85, 0.99);
    double evenShare = (double) NEEDED_SECONDS / calls;
    return switch (shortfall) {
      case SITES -> new Shape(calls, 2, evenShare * own.nextDouble(1.2, 2.5), likely);
      case SUM -> new Shape(calls, sites, evenShare * own.nextDouble(0.75, 0.97), likely);
      case COUNT -> new Shape(calls, sites, evenShare * own.nextDouble(1.1, 2), likely);
      case PROBABILITY -> {
        int needed = own.nextInt(3, calls + 1);
        double seconds = own.nextDouble(1.04, 1.06) * NEEDED_SECONDS / needed;
        yield new Shape(calls, sites, seconds, scoreFor(own.nextDouble(0.5, 0.77), needed, calls));
      }
    };
  }

  /** The score at which so many of the calls are premium with this chance, found by bisection. */
  static double scoreFor(double chance, int needed, int calls) {
    double score = 0.5;
    for (double step = 0.25; step > 1e-3; step /= 2) {
      double tail = 0;
      double term = StrictMath.pow(score, calls);
      for (int premium = calls; premium >= needed; premium--) {
        tail += term;
        term *= premium * (1 - score) / ((calls - premium + 1) * score);
      }
      score += tail < chance ? step : -step;
    }
    return score;
  }
}
