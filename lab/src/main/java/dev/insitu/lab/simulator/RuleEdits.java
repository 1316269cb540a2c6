package dev.insitu.lab.simulator;

import dev.insitu.alertlog.catalog.NamedRule;
import dev.insitu.lab.traffic.RandomRules;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * An operator who replaces, deletes and brings back the rules of an {@link Ordeal}, always or in
 * one run of four. One rule is too costly for a shard's turn. After each change of it, late batches
 * arrive whose windows end on both sides of the change. Some versions are refused or withdrawn
 * while they prepare.
 */
final class RuleEdits {
  private static final String COSTLY = "edited";
  static final long NOTICE_MS = 2_000;
  private static final long LONGEST_WINDOW_MS = 20_000;
  private static final int FIRST_SUBJECT = 200_000;

  private final SplittableRandom random;
  private final List<String> sites;
  private final RandomRules source;
  private final boolean allowsNewRules;
  private final boolean enabled;

  /** By name, the text that was last put, even if the rule has since been deleted. */
  private final Map<String, String> texts = new LinkedHashMap<>();

  private int subjects = FIRST_SUBJECT;

  RuleEdits(
      SplittableRandom random,
      List<String> sites,
      Workload workload,
      boolean extended,
      boolean always) {
    this.random = random;
    this.sites = sites;
    this.enabled = always || random.nextInt(4) == 0;
    this.source = RandomRules.of(random, sites, workload.withinMs, extended);
    this.allowsNewRules = workload.allowsNewRules();
  }

  /** The rules that the cluster must start with. */
  String rules() {
    return enabled ? costlyRule() : "";
  }

  /** Schedules the changes and their batches within this span. The clock is the cluster's. */
  void start(
      World world,
      long spanMs,
      LongSupplier clock,
      Consumer<List<Event>> sender,
      Consumer<String> diary) {
    world.script.rules().forEach(rule -> texts.put(rule.name(), rule.text()));
    for (int left = enabled ? random.nextInt(2, 8) : 0; left > 0; left--) {
      long atMs = random.nextLong(spanMs);
      String name = random.nextBoolean() ? COSTLY : pick(List.copyOf(texts.keySet()));
      // A change is sometimes overtaken by the next before it takes effect.
      for (int again = random.nextInt(4) == 0 ? 2 : 0; again >= 0; again--) {
        world.timeline.after(
            atMs + again * random.nextLong(NOTICE_MS), () -> change(world, name, diary));
      }
      long changedMs = clock.getAsLong() + atMs + NOTICE_MS;
      for (int batches = name.equals(COSTLY) ? 2 : 0; batches > 0; batches--) {
        long lateMs = random.nextLong(Math.min(spanMs - atMs, Time.LATEST_MS - 120_000) + 1);
        world.timeline.after(atMs + lateMs, () -> batchesAround(changedMs).forEach(sender));
      }
    }
  }

  private void change(World world, String name, Consumer<String> diary) {
    CoordinatorMachine machine = pick(world.coordinators);
    if (machine.isReady()) {
      long fromMs = machine.nowMs() + NOTICE_MS;
      Command command =
          random.nextInt(4) == 0
              ? new Command.DeleteRule(name, fromMs)
              : new Command.PutRule(texts.compute(name, this::nextText), machine.nowMs());
      send(world, machine, command, diary);
      SplittableRandom doubt = new SplittableRandom(machine.nowMs());
      if (doubt.nextInt(3) == 0) {
        world.timeline.after(
            doubt.nextLong(NOTICE_MS),
            () -> withdraw(world, machine, name, doubt.nextBoolean(), diary));
      }
    }
  }

  /** Ends a preparation, as the lead does for a costly rule, or by putting the text in force. */
  private static void withdraw(
      World world,
      CoordinatorMachine machine,
      String name,
      boolean refuse,
      Consumer<String> diary) {
    NamedRule rule =
        machine.isReady() ? machine.coordinator().alertLog().ruleSet().named().get(name) : null;
    if (rule != null && rule.preparing() != null) {
      send(
          world,
          machine,
          refuse || rule.current() == null
              ? new Command.RefuseRule(
                  name, rule.preparing().version(), "too costly", machine.nowMs())
              : new Command.PutRule(rule.current().rule().text(), machine.nowMs()),
          diary);
    }
  }

  static void send(
      World world, CoordinatorMachine machine, Command command, Consumer<String> diary) {
    diary.accept("the operator sends " + command);
    world.alertLog.append(machine, CommandCodec.encode(List.of(command)));
  }

  private String nextText(String name, String text) {
    if (name.equals(COSTLY)) {
      return costlyRule();
    }
    return allowsNewRules && random.nextBoolean()
        ? source.ruleText(name)
        : text.replaceFirst("PROBABILITY >= [0-9.]+", "PROBABILITY >= 0." + random.nextInt(5, 10));
  }

  /** Its table has a cell for every sum, while the reference visits the few that occur. */
  private String costlyRule() {
    return "CREATE RULE %s ON things PARTITION BY %s WITHIN %d MILLISECONDS WHERE label = '%s' AND risky HAVING SUM(seconds) > %d WITH PROBABILITY >= 0.%d%s;"
        .formatted(
            COSTLY,
            random.nextInt(6) == 0 ? "account" : "subject",
            random.nextLong(LONGEST_WINDOW_MS / 2, LONGEST_WINDOW_MS),
            COSTLY,
            30_000 * random.nextInt(6, 9) + 3,
            random.nextInt(5, 10),
            random.nextBoolean() ? " QUIET " + random.nextInt(1, 10) + " SECONDS" : "");
  }

  /** One new key's events at one site or two: a burst around an instant, and another after it. */
  private List<List<Event>> batchesAround(long timeMs) {
    int subject = subjects++;
    long[] startsMs = {
      timeMs - random.nextLong(LONGEST_WINDOW_MS), timeMs + random.nextLong(2 * LONGEST_WINDOW_MS)
    };
    List<List<Event>> batches = new ArrayList<>();
    for (int parts = random.nextInt(1, 3), part = 0; part < parts; part++) {
      String site = pick(sites);
      List<Event> events = new ArrayList<>();
      for (int count = 22 / parts; count > 0; count--) {
        long eventMs = startsMs[count % 2] + random.nextLong(LONGEST_WINDOW_MS / 2);
        List<Value> row = ExtremeKeys.likely(source.eventValues(subject), COSTLY, 30_000, random);
        events.add(new Event(eventMs, site, row));
      }
      batches.add(events);
    }
    return batches;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
