package dev.insitu.lab.simulator;

import dev.insitu.lab.traffic.RandomExtendedRules;
import dev.insitu.lab.traffic.RandomJoins;
import dev.insitu.lab.traffic.RandomListRules;
import dev.insitu.lab.traffic.RandomPairs;
import dev.insitu.lab.traffic.RandomRules;
import dev.insitu.lab.traffic.RandomSettled;
import dev.insitu.lab.traffic.RandomTableRules;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.PartitionKey;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The random rules and calls of one {@link Ordeal}. */
final class Workload {
  private static final int RISKY = 5;
  private static final int CROWD_KEY = 0;

  private final SplittableRandom random;
  private final List<String> sites;
  private final RandomRules source;
  final long withinMs;
  private final int keys;
  private final double mobility;
  private final double lateShare;

  /** The share of calls that are nearly harmless. With many, claims and limits do the work. */
  private final double harmlessShare;

  private final boolean hasCrowd;
  private final boolean withJoins;
  private final boolean withLongWindows;
  private final boolean withSettle;
  private final @Nullable LateStreams late;

  /** The mean time between batches, over all sites. */
  final long gapMs;

  Workload(
      SplittableRandom random,
      List<String> sites,
      long spanMs,
      boolean extended,
      boolean withLists,
      boolean withTables,
      boolean withJoins,
      boolean withLongWindows,
      boolean withSettle,
      @Nullable LateStreams late) {
    this.late = late;
    this.withSettle = withSettle;
    this.withJoins = withJoins;
    this.withLongWindows = withLongWindows;
    this.random = random;
    this.sites = sites;
    this.gapMs = Math.max(1, spanMs / random.nextInt(200, 1500));
    this.withinMs = Math.min(1_200_000, gapMs * random.nextInt(5, 200));
    this.source =
        withTables
            ? new RandomTableRules(random, sites, withinMs, false)
            : withLists
                ? new RandomListRules(random, sites, withinMs, false)
                : RandomRules.of(random, sites, withinMs, extended);
    this.harmlessShare = List.of(0.0, 0.7, 0.9, 0.97).get(random.nextInt(4));
    long typicalMs = withLongWindows ? Math.min(spanMs, Time.LATEST_MS) : withinMs;
    this.keys =
        1 + (int) (2 * typicalMs / gapMs / random.nextDouble(1, 3 / (1.05 - harmlessShare)));
    this.mobility = List.of(0.02, 0.3, 1.0).get(random.nextInt(3));
    this.lateShare = List.of(late == null ? 0.0 : 0.7, 0.02, 0.3).get(random.nextInt(3));
    this.hasCrowd = !withJoins && random.nextInt(8) == 0;
  }

  Script script(String furtherRules) {
    StringBuilder text =
        new StringBuilder(withJoins ? RandomJoins.schemaText(source) : source.schemaText());
    for (int rules = hasCrowd ? 0 : random.nextInt(1, 4); rules > 0; rules--) {
      text.append(ruleText("rule" + rules));
    }
    if (hasCrowd) {
      text.append(
          "CREATE RULE crowd ON things PARTITION BY subject WITHIN %d MILLISECONDS WHERE risky HAVING COUNT(*) >= 600 WITH PROBABILITY >= 0.8 QUIET %d MILLISECONDS;"
              .formatted(8 * withinMs, random.nextLong(4 * withinMs, 16 * withinMs)));
    }
    return Script.parse((late == null ? text : late.declareIn(text.toString())) + furtherRules);
  }

  /** Whether this is the name of one of its random rules. */
  static boolean owns(String rule) {
    return rule.startsWith("rule");
  }

  /** No stream ever takes a later event. */
  long mostLateMs() {
    return late == null ? Time.LATEST_MS : late.mostMs;
  }

  String ruleText(String name) {
    boolean isJoin = withJoins && random.nextInt(withLongWindows ? 2 : 5) > 0;
    String text =
        withSettle && random.nextInt(5) > 0
            ? random.nextInt(3) == 0
                ? RandomJoins.ruleText(source, () -> settledText(name))
                : settledText(name)
            : isJoin
                ? RandomJoins.ruleText(source, name)
                : withJoins && random.nextInt(3) == 0
                    ? RandomPairs.ruleText(source, name)
                    : textOnOneStream(name);
    // The checker would take too long over one key that has all events of hours.
    if (!withLongWindows || random.nextInt(5) == 0 || !text.contains("PARTITION BY")) {
      return text;
    }
    String window =
        random.nextInt(3) == 0
            ? random.nextInt(1, 32) + " DAYS"
            : random.nextInt(61, 200) + " MINUTES";
    return text.replaceFirst("WITHIN \\d+ MILLISECONDS", "WITHIN " + window);
  }

  private String settledText(String name) {
    return RandomSettled.ruleText((RandomExtendedRules) source, name);
  }

  /** Whether the next batch goes to the second stream. */
  boolean choosesTwins() {
    return withJoins && random.nextBoolean();
  }

  private String textOnOneStream(String name) {
    if (source instanceof RandomExtendedRules || random.nextDouble() >= harmlessShare) {
      return source.ruleText(name);
    }
    String body =
        List.of(
                "WHERE risky HAVING COUNT(DISTINCT site) >= 2 AND SUM(seconds) > 900",
                "WHERE risky HAVING COUNT(*) >= 3",
                "PATTERN (a b b) DEFINE a AS remote, b AS risky AND seconds > 50",
                "PATTERN (a a b) DEFINE a AS remote, b AS risky AND amount > 1")
            .get(random.nextInt(4));
    return "CREATE RULE %s ON things PARTITION BY subject WITHIN %d MILLISECONDS %s WITH PROBABILITY >= 0.6 %s;"
        .formatted(
            name,
            withinMs,
            body,
            random.nextBoolean() ? "QUIET " + withinMs + " MILLISECONDS" : "");
  }

  /** A key that some events of this subject have. It draws nothing from the run's own stream. */
  String keyOf(Rule rule, int subject) {
    RandomRules sample = RandomRules.of(new SplittableRandom(subject), sites, withinMs, true);
    List<Value> values = new ArrayList<>(sample.eventValues(subject));
    Schema things = rule.stream().sources().get(0);
    while (values.size() < rule.stream().columns().size()) {
      values.add(Value.ABSENT);
    }
    if (rule.key().columns().stream().anyMatch(it -> rule.stream().columns().get(it).test() != null)
        && !rule.tables().isEmpty()) {
      Event sent = new Event(0, sites.get(0), values.subList(0, things.version()));
      Event row = RandomTableRules.CONTENTS.rowOf(rule.stream(), "things", sent);
      return rule.hasKey(row) ? rule.keyOf(row) : "k" + subject;
    }
    Event event = rule.stream().rowOf("things", new Event(0, sites.get(0), values));
    return rule.keyColumn() == PartitionKey.COMPUTED || rule.stream().join() != null
        ? rule.keyOf(event)
        : (rule.keyColumn() == 0 ? "k" : "") + subject;
  }

  boolean allowsNewRules() {
    return !hasCrowd;
  }

  /** The events of one batch, all at one site. */
  List<Event> batch(long nowMs) {
    int site = random.nextInt(sites.size());
    boolean rush = hasCrowd && Math.floorDiv(nowMs, 40 * gapMs) % 8 == 1;
    List<Event> events = new ArrayList<>();
    for (int count = rush ? random.nextInt(60) : random.nextInt(1, 4); count > 0; count--) {
      int key = rush ? CROWD_KEY : random.nextInt(keys);
      key += rush || random.nextDouble() < mobility ? 0 : Math.floorMod(site - key, sites.size());
      List<Value> values = new ArrayList<>(source.eventValues(key));
      if (!rush && random.nextDouble() < harmlessShare) {
        values.set(RISKY, new Value.Chance(random.nextInt(1, 200) / 10_000.0));
      }
      events.add(new Event(nowMs - lateness(), sites.get(site), values));
    }
    return events;
  }

  private long lateness() {
    if (random.nextDouble() >= lateShare) {
      return random.nextInt(50);
    }
    return switch (random.nextInt(4)) {
      case 0 -> -random.nextLong(Time.EARLIEST_MS - 10_000);
      case 1 -> random.nextLong(mostLateMs());
      default -> random.nextLong(2 * withinMs);
    };
  }
}
