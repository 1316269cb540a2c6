package dev.insitu.lab.simulator;

import dev.insitu.lab.traffic.RandomRules;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Keys of an {@link Ordeal} at which several features meet, as random rules and traffic seldom make
 * them. Some have equal events, which are sent again for a rule that reads a new column, or from an
 * archive. Some have only the common step of a pattern. Some are costly to revise, just as two
 * sites return one after the other.
 */
final class MixedKeys {
  /** The cluster must start with these. The first two share a lane. */
  static final String RULES =
      """
      CREATE RULE slow ON things PARTITION BY subject WITHIN 9 DAYS
      WHERE label = 'slow' AND risky HAVING COUNT(*) >= 4 WITH PROBABILITY >= 0.5;
      CREATE RULE brief ON things PARTITION BY subject WITHIN 1 MINUTE
      WHERE amount > 1000 HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;
      CREATE RULE equal ON things PARTITION BY subject WITHIN 10 MINUTES
      WHERE label = 'equal' AND risky HAVING SUM(seconds) > 1000 WITH PROBABILITY >= 0.6;
      CREATE RULE spree ON things PARTITION BY subject WITHIN 10 MINUTES
      WHERE label = 'spree' AND risky HAVING SUM(seconds) > 400020 WITH PROBABILITY >= 0.8 QUIET 10 MINUTES;
      """;

  private static final String WITH_NEW_COLUMN =
      """
      CREATE RULE gross ON things PARTITION BY subject WITHIN 10 MINUTES
      WHERE label = 'equal' HAVING SUM(seconds + amount2) > 900 QUIET 1 MINUTE;""";

  private static final String PATTERN =
      """
      CREATE RULE steps ON things PARTITION BY account WITHIN 5 MINUTES
      PATTERN (common rare) DEFINE common AS label = 'common', rare AS label = 'rare';""";

  private static final int FIRST_SUBJECT = 400_000;
  private static final int KEYS = 24;

  private final World world;
  private final SplittableRandom random;
  private final List<String> sites;
  private final RandomRules values;
  private final Senders senders;
  private final LongSupplier clock;
  private final Consumer<String> diary;

  /** The clock is the cluster's. */
  MixedKeys(
      World world,
      SplittableRandom random,
      Senders senders,
      LongSupplier clock,
      Consumer<String> diary) {
    this.world = world;
    this.random = random;
    this.sites = List.copyOf(world.sites.keySet());
    this.values = RandomRules.of(random, sites, 1, true);
    this.senders = senders;
    this.clock = clock;
    this.diary = diary;
  }

  /** Call it before the nemesis starts. */
  void plan(Nemesis nemesis, long spanMs) {
    repeat(2 * KEYS, spanMs / 50, () -> send("slow", 5, random.nextInt(1, 3)));
    world.timeline.after(
        spanMs - spanMs / 50, () -> repeat(2 * KEYS, spanMs / 50, () -> send("slow", 5, 1)));
    repeat(3 * KEYS, spanMs, () -> send("equal", random.nextInt(20, 80), random.nextInt(2, 10)));
    repeat(
        16 * KEYS,
        spanMs,
        () -> senders.send(List.of(event(anySite(), random.nextInt(16 * KEYS), "common", 5))));
    repeat(3, spanMs, () -> send("rare", 5, 1));
    repeat(6, spanMs, this::putWithNewColumn);
    repeat(2, spanMs / 8, () -> put(PATTERN));
    int first = random.nextInt(sites.size());
    String unheard = sites.get(first);
    String proving = sites.get((first + 1) % sites.size());
    long atMs = random.nextLong(spanMs / 2);
    nemesis.plan(
        Nemesis.COORDINATORS, atMs, 24_000, lastsMs -> returnInTurn(nemesis, unheard, proving));
    // The two have no other fault meanwhile.
    nemesis.plan(unheard, atMs, 24_000, lastsMs -> {});
    nemesis.plan(proving, atMs, 24_000, lastsMs -> {});
  }

  private void repeat(int times, long spanMs, Runnable step) {
    random.longs(times, 0, spanMs).forEach(atMs -> world.timeline.after(atMs, step));
  }

  private void putWithNewColumn() {
    if (world.coordinators.get(0).coordinator().alertLog().catalog().streams().stream()
        .anyMatch(stream -> stream.name().equals("things") && stream.indexOf("amount2") >= 0)) {
      put(WITH_NEW_COLUMN);
    }
  }

  private void put(String rule) {
    CoordinatorMachine machine = world.coordinators.get(0);
    if (machine.isReady()) {
      RuleEdits.send(world, machine, new Command.PutRule(rule, machine.nowMs()), diary);
    }
  }

  /**
   * One site proves some hits while another is cut off. Then it is cut off too, and the owner dies,
   * so that the revisions begin with what the log has of its events.
   */
  private void returnInTurn(Nemesis nemesis, String unheard, String proving) {
    nemesis.cutOff(unheard, 16_000);
    world.timeline.after(
        3_000,
        () -> {
          for (int key = 0; key < 4; key++) {
            int subject = 16 * KEYS + key;
            senders.send(
                Stream.generate(() -> event(unheard, subject, "spree", 10_000)).limit(45).toList());
            senders.send(
                Stream.generate(() -> certain(event(proving, subject, "spree", 10_000)))
                    .limit(45)
                    .toList());
          }
        });
    world.timeline.after(8_000, () -> nemesis.cutOff(proving, 8_000 + random.nextLong(4_000)));
    world.timeline.after(10_000, () -> nemesis.killAnOwner(14_000));
    world.timeline.after(16_000, () -> world.coordinators.forEach(this::slowDownBriefly));
  }

  private void slowDownBriefly(CoordinatorMachine machine) {
    int usual = machine.backgroundSlowdown;
    machine.backgroundSlowdown = 256;
    world.timeline.after(3_000, () -> machine.backgroundSlowdown = usual);
  }

  private void send(String label, int seconds, int copies) {
    senders.send(
        Collections.nCopies(copies, event(anySite(), random.nextInt(KEYS), label, seconds)));
  }

  private Event event(String site, int key, String label, int seconds) {
    List<Value> row =
        ExtremeKeys.likely(values.eventValues(FIRST_SUBJECT + key), label, seconds, random);
    return new Event(clock.getAsLong(), site, row);
  }

  private static Event certain(Event event) {
    List<Value> row = new ArrayList<>(event.values());
    row.set(ExtremeKeys.RISKY, new Value.Chance(1));
    return new Event(event.time(), event.site(), row);
  }

  private String anySite() {
    return sites.get(random.nextInt(sites.size()));
  }
}
