package dev.insitu.protocol.codec;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** The reports of one site of a phone network, beat by beat. */
final class SiteTraffic {
  static final int BEAT_MS = 500;

  private static final int LANE = 1;
  private static final long WINDOW_MS = 600_000;

  private final Random random = new Random(1);
  private long beat = 3_600_000_000L;
  private long report;

  /** Numbers drawn evenly from a range of this size. */
  Supplier<String> anyOf(int phones) {
    return () -> "+" + (385_900_000_000L + random.nextInt(phones));
  }

  /** Numbers from several countries and operators, a million in each block. */
  Supplier<String> manyPlans() {
    List<String> prefixes = List.of("+385910", "+385980", "+4917612", "+1415");
    return () -> prefixes.get(random.nextInt(4)) + (1_000_000 + random.nextInt(1_000_000));
  }

  Supplier<String> hexIds() {
    return () -> "%016x".formatted(random.nextLong());
  }

  /** A fixed set of callers, whose rates are lognormal. */
  Supplier<String> residents(int count, Supplier<String> keys) {
    List<String> residents = Samples.many(count, keys);
    double[] totals = random.doubles(count).map(u -> Math.exp(random.nextGaussian())).toArray();
    Arrays.parallelPrefix(totals, Double::sum);
    return () -> residents.get(~Arrays.binarySearch(totals, random.nextDouble(totals[count - 1])));
  }

  /** A beat with a Poisson number of claims. */
  Message claims(double mean, Supplier<String> keys) {
    List<Statement> claims = new ArrayList<>();
    for (double at = random.nextExponential(); at < mean; at += random.nextExponential()) {
      claims.add(
          new Statement.Claim(LANE, keys.get(), Statement.ALL_RULES, Time.floor(timeInBeat()), 38));
    }
    return report(claims);
  }

  Message pushes(int count, Supplier<String> keys) {
    long[] times = random.longs(count).map(any -> timeInBeat()).sorted().toArray();
    return report(Arrays.stream(times).mapToObj(timeMs -> push(keys.get(), timeMs)).toList());
  }

  /** The answer to a pull: a window's events of one key, and its limit. */
  Message answer(int events, String key) {
    long nowMs = beat * BEAT_MS;
    List<Statement> answer = new ArrayList<>();
    random.longs(events, nowMs - WINDOW_MS, nowMs).sorted().forEach(t -> answer.add(push(key, t)));
    answer.add(
        new Statement.Limit(
            LANE, key, 0, Time.floor(nowMs - WINDOW_MS), Time.ceil(nowMs + 60_000), 0));
    return report(answer);
  }

  private Statement push(String key, long timeMs) {
    Value duration = new Value.Int((long) (45 * Math.exp(1.2 * random.nextGaussian())));
    List<Value> values = List.of(Value.ABSENT, Value.ABSENT, duration, score(), Value.ABSENT);
    long savedBeat = -Math.floorDiv(-timeMs, BEAT_MS);
    return new Statement.Push(LANE, key, timeMs, savedBeat, Statement.Push.NO_SEQ, values);
  }

  private Value score() {
    double kind = random.nextDouble();
    double score =
        kind < 0.97
            ? random.nextDouble(0.0001, 0.002)
            : kind < 0.997 ? random.nextDouble(0.01, 0.3) : random.nextDouble(0.5, 0.99);
    return new Value.Chance(Math.round(score * 1e4) / 1e4);
  }

  private long timeInBeat() {
    return beat * BEAT_MS - random.nextInt(BEAT_MS);
  }

  private Message report(List<Statement> statements) {
    long first = report++;
    return new Message.Reports(
        Shards.ALL, false, first, first + 1, beat++, 0, 1, false, statements);
  }
}
