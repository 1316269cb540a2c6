package dev.insitu.lab.traffic;

import dev.insitu.lab.traffic.Population.Purpose;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A real carrier's innocent calls that are made at one distance from the caller's home: seldom, by
 * a day's rhythm, with call centres, and with callers from abroad that are rare or forged.
 *
 * <p>Nearly all phones are silent in any slice, and there may be a billion. So the work goes by
 * <em>seats</em> instead, which borrow the indexes of a few of a home's phones. Each minute a seat
 * is taken by some caller, who makes a short burst of calls.
 */
final class CarrierCalls implements Habit {
  private static final long DAY_MS = 86_400_000;

  /** Time 0 is nine in the morning. */
  private static final long START_MS = DAY_MS * 9 / 24;

  /** The calls swing by this share of their mean, and are fewest at three in the night. */
  private static final double SWING = 0.8;

  private static final long BURST_MS = 60_000;
  private static final double CALLS_PER_BURST = 2;
  private static final double CALL_CHANCE = CALLS_PER_BURST * SLICE_MS / BURST_MS;

  private static final int[] HOPS = {0, 1, -1, 2, -3, 7, -19, 53};
  private static final double[] HOP_SHARES = {0.6, 0.14, 0.1, 0.06, 0.04, 0.03, 0.02, 0.01};
  private static final double ON_THE_WAY = 0.2;
  private static final double AT_CELL_EDGE = 0.1;

  // Shares of the calls.
  private static final double FORGED = 0.05;
  private static final double RARE = 0.15;
  private static final double FROM_CALL_CENTRES = 0.04;
  private static final double TO_ABROAD = 0.05;

  private static final int PHONES_PER_CALL_CENTRE = 20_000;

  /** Calling codes, the commonest first, and the digits that follow each. */
  private static final int[] COUNTRIES = {49, 387, 43, 39, 386, 44, 381, 1, 33, 91, 86, 234, 55};

  private static final int[] DIGITS = {11, 8, 10, 10, 8, 10, 9, 10, 9, 10, 11, 10, 11};

  private final TrafficSpec spec;
  private final Population population;
  private final int hop;
  private final double fromShare;
  private final double untilShare;

  /** The calls that raise the rate from one multiple of the usual to another. */
  static List<Habit> of(
      TrafficSpec spec, Population population, double fromTimes, double untilTimes) {
    double seats = (1 + SWING) * spec.harmless() * SLICE_MS / (CALL_CHANCE * spec.callGapMs());
    if (seats * untilTimes > 1) {
      throw new IllegalArgumentException("a carrier's phones make at most 60 calls an hour");
    }
    List<Habit> habits = new ArrayList<>();
    double from = seats * fromTimes;
    for (int i = 0; i < HOPS.length; i++) {
      double until = from + seats * (untilTimes - fromTimes) * HOP_SHARES[i];
      habits.add(new CarrierCalls(spec, population, HOPS[i], from, until));
      from = until;
    }
    return habits;
  }

  private CarrierCalls(
      TrafficSpec spec, Population population, int hop, double from, double until) {
    this.spec = spec;
    this.population = population;
    this.hop = Math.floorMod(hop, spec.sites());
    this.fromShare = from;
    this.untilShare = until;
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
  public boolean callsForOthers() {
    return true;
  }

  @Override
  public IntStream hops(long sliceMs) {
    return IntStream.rangeClosed(hop, hop + 2);
  }

  @Override
  public void call(int seat, long sliceMs, Dialer dialer) {
    if (population.draw(seat, Purpose.CALL_COUNT, sliceMs) >= CALL_CHANCE) {
      return;
    }
    long shiftedMs = sliceMs + seat * SLICE_MS % BURST_MS;
    long burst = shiftedMs / BURST_MS;
    SplittableRandom ofBurst = population.dice(seat, Purpose.SCHEDULE, burst);
    if ((1 + SWING) * ofBurst.nextDouble() >= rhythm(burst * BURST_MS)) {
      return;
    }
    boolean moves = ofBurst.nextDouble() < ON_THE_WAY * spec.mobility();
    SplittableRandom dice = population.dice(seat, Purpose.CALLS, sliceMs);
    int away = moves && shiftedMs % BURST_MS >= BURST_MS / 2 ? 1 : 0;
    int phone = phoneAt(population.homeOf(seat), ofBurst);
    double kind = ofBurst.nextDouble();
    long caller =
        kind < FORGED
            ? foreigner(dice, dice.nextLong())
            : kind < FORGED + RARE ? rareCaller(ofBurst) : population.number(phone);
    long callee =
        dice.nextDouble() < TO_ABROAD
            ? rareCaller(dice)
            : Everyday.callee(population.rank(phone), dice);
    dialer.dial(
        sliceMs + dice.nextLong(SLICE_MS),
        hop + away + (dice.nextDouble() < AT_CELL_EDGE ? 1 : 0),
        caller,
        callee,
        Everyday.seconds(dice),
        score(sliceMs, dice),
        score(sliceMs, dice));
  }

  private static double rhythm(long timeMs) {
    return 1 - SWING * StrictMath.cos(2 * Math.PI * (START_MS + timeMs - DAY_MS / 8) / DAY_MS);
  }

  /** The busiest hundredth of the people make a tenth of their calls. */
  private int phoneAt(int home, SplittableRandom dice) {
    int first = population.firstPhone(home);
    int phones = population.firstPhone(home + 1) - first;
    double place = dice.nextDouble();
    return first
        + (int)
            (dice.nextDouble() < FROM_CALL_CENTRES
                ? place * phones / PHONES_PER_CALL_CENTRE
                : place * place * phones);
  }

  /** One of ten times as many numbers as there are phones, most of which call once in a week. */
  private long rareCaller(SplittableRandom dice) {
    double place = dice.nextDouble();
    SplittableRandom own = new SplittableRandom((long) (place * place * 10 * spec.phones()));
    return foreigner(own, own.nextLong());
  }

  private static long foreigner(SplittableRandom dice, long digits) {
    int country = (int) (COUNTRIES.length * dice.nextDouble() * dice.nextDouble());
    long numbers = (long) StrictMath.pow(10, DIGITS[country]);
    return COUNTRIES[country] * numbers + Math.floorMod(digits, numbers);
  }

  /** The classifier's odds drift by a factor of two either way, within seven hours. */
  private double score(long timeMs, SplittableRandom dice) {
    double score = Everyday.score(spec, dice);
    double drift = StrictMath.pow(2, StrictMath.sin(2 * Math.PI * timeMs / (DAY_MS * 7.0 / 24)));
    return score * drift / (1 - score + score * drift);
  }
}
