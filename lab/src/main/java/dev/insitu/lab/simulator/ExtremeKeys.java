package dev.insitu.lab.simulator;

import dev.insitu.lab.traffic.RandomRules;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;

/**
 * Traffic that takes an {@link Ordeal} off the usual paths, in one run of eight each. One key whose
 * verdict is too costly for a shard's turn creeps up to its threshold. Or hundreds of keys are one
 * event short of a match, so that checkpoints and recoveries have many parts.
 */
final class ExtremeKeys {
  private static final int SUBJECT_OF_COSTLY_KEY = 100_000;
  static final int LABEL = 2;
  private static final int SECONDS = 4;
  static final int RISKY = 5;
  private static final int MANY_KEYS = 500;

  private final SplittableRandom random;
  private final List<String> sites;
  private final RandomRules values;
  private final long spanMs;
  private final int costlyBatches;
  private final boolean hasManyKeys;

  /** With {@code hasManyHits}, there is always a costly key, and it goes far past its threshold. */
  ExtremeKeys(
      SplittableRandom random,
      List<String> sites,
      long spanMs,
      boolean extended,
      boolean hasManyHits) {
    this.random = random;
    this.sites = sites;
    this.values = RandomRules.of(random, sites, spanMs, extended);
    this.spanMs = Math.min(spanMs, 240_000);
    this.costlyBatches = hasManyHits ? 24 : random.nextInt(8) == 0 ? 12 : 0;
    this.hasManyKeys = random.nextInt(8) == 0;
  }

  /** The rules that this traffic is meant for. The run's other rules read it too. */
  String rules() {
    return (costlyBatches > 0 ? rule("costly", "SUM(seconds) > 400020") : "")
        + (hasManyKeys ? rule("many", "COUNT(DISTINCT site) >= 2") : "");
  }

  private String rule(String name, String having) {
    return "CREATE RULE %s ON things PARTITION BY subject WITHIN %d MILLISECONDS WHERE label = '%s' AND risky HAVING %s WITH PROBABILITY >= 0.7;"
        .formatted(name, spanMs, name, having);
  }

  /** Schedules the batches. The clock is the cluster's. */
  void start(Timeline timeline, LongSupplier clock, Consumer<List<Event>> sender) {
    for (int batch = 0; batch < costlyBatches; batch++) {
      timeline.after(
          random.nextLong(spanMs),
          () -> sender.accept(batch("costly", 5, i -> SUBJECT_OF_COSTLY_KEY, clock.getAsLong())));
    }
    if (hasManyKeys) {
      int first = SUBJECT_OF_COSTLY_KEY + 1;
      timeline.after(
          random.nextLong(spanMs / 4),
          () -> sender.accept(batch("many", MANY_KEYS, i -> first + i, clock.getAsLong())));
      for (int batch = 0; batch < 40; batch++) {
        timeline.after(
            random.nextLong(spanMs),
            () ->
                sender.accept(
                    batch("many", 1, i -> first + random.nextInt(MANY_KEYS), clock.getAsLong())));
      }
    }
  }

  private List<Event> batch(String label, int count, IntUnaryOperator keyAt, long nowMs) {
    String site = sites.get(random.nextInt(sites.size()));
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      List<Value> row = likely(values.eventValues(keyAt.applyAsInt(i)), label, 10_000, random);
      events.add(new Event(nowMs - random.nextInt(50), site, row));
    }
    return events;
  }

  /** The row with this label, likely to be risky, and with so many seconds or one more. */
  static List<Value> likely(
      List<Value> values, String label, int seconds, SplittableRandom random) {
    List<Value> row = new ArrayList<>(values);
    row.set(LABEL, new Value.Text(label));
    // The evaluator's table has a cell for every sum, while the reference visits the few that
    // occur.
    row.set(SECONDS, new Value.Int(seconds + random.nextInt(2)));
    row.set(RISKY, new Value.Chance(random.nextDouble(0.8, 0.95)));
    return row;
  }
}
