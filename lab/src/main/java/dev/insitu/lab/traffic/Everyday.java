package dev.insitu.lab.traffic;

import dev.insitu.lab.traffic.Population.Purpose;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Innocent calls, as a noisy classifier scores them, of the phones that move in one way. */
final class Everyday implements Habit {
  private static final long COMMUTE_MS = 1_200_000;
  private static final long TRAVEL_MS = 180_000;
  private static final long CROWD_MS = 600_000;
  private static final int SCATTER_LANES = 8;
  private static final double AT_CELL_EDGE = 0.01;

  private enum Movement {
    STAY,
    COMMUTE,
    TRAVEL,
    SCATTER,
    FOLLOW_CROWD
  }

  private final TrafficSpec spec;
  private final Population population;
  private final Movement movement;
  private final double fromShare;
  private final double untilShare;

  /** Log-normal mean calls a slice, and for each the chance of making none. */
  private final double[] rates;

  private final double[] silences;

  static List<Habit> of(TrafficSpec spec, Population population) {
    double stayers = 1 - 0.2 * spec.mobility();
    double locals = 1 - 0.01 * spec.mobility();
    return switch (spec.scenario()) {
      case SPARSE -> List.of(new SparseCalls(spec, population));
      case CARRIER -> CarrierCalls.of(spec, population, 0, 1);
      case ROAMING -> List.of(new Everyday(spec, population, Movement.TRAVEL, 0, 1));
      case THIN -> List.of(new Everyday(spec, population, Movement.SCATTER, 0, 1));
      case CROWD -> List.of(new Everyday(spec, population, Movement.FOLLOW_CROWD, 0, 1));
      default ->
          List.of(
              new Everyday(spec, population, Movement.STAY, 0, stayers),
              new Everyday(spec, population, Movement.COMMUTE, stayers, locals),
              new Everyday(spec, population, Movement.TRAVEL, locals, 1));
    };
  }

  private Everyday(
      TrafficSpec spec, Population population, Movement movement, double from, double until) {
    this.spec = spec;
    this.population = population;
    this.movement = movement;
    this.fromShare = from;
    this.untilShare = until;
    this.rates = logNormalRates(spec.harmless() * SLICE_MS / spec.callGapMs());
    this.silences = Arrays.stream(rates).map(rate -> StrictMath.exp(-rate)).toArray();
  }

  /** The rates of many kinds of phone, some of which call far more than others. */
  static double[] logNormalRates(double meanRate) {
    double[] rates = new double[4096];
    SplittableRandom dice = new SplittableRandom(0);
    Arrays.setAll(rates, unused -> StrictMath.exp(dice.nextGaussian()));
    double scale = meanRate / Arrays.stream(rates).average().orElseThrow();
    Arrays.setAll(rates, i -> Math.min(700, rates[i] * scale)); // Beyond, exp(-rate) underflows.
    return rates;
  }

  @Override
  public double fromShare() {
    return fromShare;
  }

  @Override
  public double untilShare() {
    return untilShare;
  }

  @Override
  public void call(int phone, long sliceMs, Dialer dialer) {
    int calls = countCalls(phone, sliceMs);
    if (calls == 0) {
      return;
    }
    SplittableRandom dice = population.dice(phone, Purpose.CALLS, sliceMs);
    for (int i = 0; i < calls; i++) {
      long timeMs = sliceMs + dice.nextLong(SLICE_MS);
      int hop = hop(phone, sliceMs) + (dice.nextDouble() < AT_CELL_EDGE ? 1 : 0);

      dialer.dial(
          timeMs,
          hop,
          population.number(phone),
          callee(population.rank(phone), dice),
          seconds(dice),
          premiumScore(dice),
          score(spec, dice));
    }
  }

  @Override
  public IntStream hops(long sliceMs) {
    int legs = (int) (sliceMs / TRAVEL_MS);
    IntStream hops =
        switch (movement) {
          case STAY, FOLLOW_CROWD -> IntStream.of(hop(0, sliceMs));
          case COMMUTE -> IntStream.range(0, 4);
          case TRAVEL -> IntStream.of(legs, legs + 1);
          case SCATTER -> IntStream.range(0, SCATTER_LANES).map(lane -> hop(lane, sliceMs));
        };
    return hops.flatMap(hop -> IntStream.of(hop, hop + 1));
  }

  private int hop(int phone, long sliceMs) {
    double phase = population.draw(phone, Purpose.SCHEDULE, 0);
    return switch (movement) {
      case STAY -> 0;
      case COMMUTE -> (int) ((sliceMs + (long) (phase * 4 * COMMUTE_MS)) / COMMUTE_MS % 4);
      case TRAVEL -> (int) ((sliceMs + (long) (phase * TRAVEL_MS)) / TRAVEL_MS);
      case SCATTER ->
          (int) (spec.sites() * population.draw(phone % SCATTER_LANES, Purpose.SCATTER, sliceMs));
      case FOLLOW_CROWD ->
          sliceMs < spec.onsetMs() ? 0 : 7 * (int) (1 + (sliceMs - spec.onsetMs()) / CROWD_MS);
    };
  }

  /** A Poisson count, by inverting its distribution function. */
  private int countCalls(int phone, long sliceMs) {
    int kind = (int) (rates.length * population.draw(phone, Purpose.TALKATIVENESS, 0));
    double left = population.draw(phone, Purpose.CALL_COUNT, sliceMs);
    int calls = 0;
    for (double exactly = silences[kind]; left >= exactly && exactly > 0; ) {
      left -= exactly;
      exactly *= rates[kind] / ++calls;
    }
    return calls;
  }

  /** Mostly one of the caller's twenty acquaintances. */
  static long callee(int rank, SplittableRandom dice) {
    return Population.FIRST_CALLEE
        + (dice.nextDouble() < 0.1 ? popularNumber(dice) : rank * 20L + dice.nextInt(20));
  }

  static int seconds(SplittableRandom dice) {
    return (int) (45 * StrictMath.exp(1.2 * dice.nextGaussian()));
  }

  /** A heavy tail: a few numbers get many calls, and many get one. */
  private static long popularNumber(SplittableRandom dice) {
    return (long) (100 * (StrictMath.pow(1 - dice.nextDouble(), -5) - 1)) % 10_000_000;
  }

  private double premiumScore(SplittableRandom dice) {
    return switch (spec.scenario()) {
      case HIGH_SCORES -> dice.nextDouble(0.5, 0.99);
      case THIN -> dice.nextDouble(0.01, 0.3);
      default -> score(spec, dice);
    };
  }

  /** Nearly always tiny but never 0; now and then doubtful; rarely plain wrong. */
  static double score(TrafficSpec spec, SplittableRandom dice) {
    double kind = dice.nextDouble() * spec.harmless();
    if (kind >= 0.03 * spec.noise()) {
      return dice.nextDouble(0.0001, 0.002);
    }
    return kind < 0.003 * spec.noise() ? dice.nextDouble(0.5, 0.99) : dice.nextDouble(0.01, 0.3);
  }
}
