package dev.insitu.lab.simulator;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.lab.history.Fault;
import dev.insitu.lab.history.History;
import dev.insitu.lab.traffic.RandomRules;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Makes rules lag in one run of three of an {@link Ordeal}, and in most long ones. Some sites are
 * throttled for a while, and an operator adds, replaces and deletes rules that need many of their
 * events. A client asks about those rules' keys.
 */
final class LaggingRules {
  private static final List<String> NAMES = List.of("wide", "wider");

  private final SplittableRandom random;
  private final World world;
  private final Workload workload;
  private final History history;
  private final RandomRules source;
  private final LongSupplier clock;
  private final Consumer<String> diary;

  /** The clock is the history's. */
  LaggingRules(
      SplittableRandom random,
      World world,
      Workload workload,
      boolean extended,
      History history,
      LongSupplier clock,
      Consumer<String> diary) {
    this.random = random;
    this.world = world;
    this.workload = workload;
    this.history = history;
    this.source =
        RandomRules.of(random, List.copyOf(world.sites.keySet()), workload.withinMs, extended);
    this.clock = clock;
    this.diary = diary;
  }

  static boolean owns(String rule) {
    return NAMES.contains(rule);
  }

  /** All throttles have ended by the end of this span. */
  void start(long spanMs) {
    if (random.nextInt(3) > (spanMs > Time.LATEST_MS ? 1 : 0)) {
      return;
    }
    List<String> sites = List.copyOf(world.sites.keySet());
    String surely = pick(sites);
    sites.stream()
        .filter(site -> site.equals(surely) || random.nextInt(3) == 0)
        .forEach(site -> throttle(site, spanMs));
    for (String name : NAMES.subList(0, random.nextInt(1, 3))) {
      long putMs = random.nextLong(spanMs / 4);
      world.timeline.after(putMs, () -> change(name, false));
      for (int changes = random.nextInt(4); changes > 0; changes--) {
        world.timeline.after(
            random.nextLong(putMs, spanMs), () -> change(name, random.nextBoolean()));
      }
    }
    world.timeline.every(Math.max(900, spanMs / 150), this::ask);
  }

  /** The pace is from a hundredth of the site's rate of batches to a few times that rate. */
  private void throttle(String site, long spanMs) {
    long fromMs = random.nextLong(spanMs / 2) >> random.nextInt(4);
    long untilMs = spanMs - (random.nextLong(spanMs - fromMs) >> random.nextInt(4));
    double pace =
        1000.0
            / workload.gapMs
            / world.sites.size()
            * StrictMath.pow(10, random.nextDouble(-2, 0.7));
    List<SiteMachine> members = Objects.requireNonNull(world.sites.get(site));
    double usual = members.get(0).site().admission().mostRulePace();
    long nowMs = clock.getAsLong();
    history.fault(new Fault(Fault.Kind.THROTTLE, site, nowMs + fromMs, nowMs + untilMs));
    world.timeline.after(fromMs, () -> setPace(site, members, pace));
    world.timeline.after(untilMs, () -> setPace(site, members, usual));
    StallWatcher watcher = new StallWatcher(site, members, history);
    world.timeline.every(StallWatcher.EVERY_MS, () -> watcher.look(clock.getAsLong()));
  }

  private void setPace(String site, List<SiteMachine> members, double pace) {
    diary.accept("THROTTLE " + site + ": " + pace + " statements a second");
    members.forEach(member -> member.setMostRulePace(pace));
  }

  private void change(String name, boolean delete) {
    CoordinatorMachine machine = pick(world.coordinators);
    if (machine.isReady()) {
      RuleEdits.send(
          world,
          machine,
          delete
              ? new Command.DeleteRule(name, machine.nowMs() + RuleEdits.NOTICE_MS)
              : new Command.PutRule(ruleText(name), machine.nowMs()),
          diary);
    }
  }

  private String ruleText(String name) {
    if (workload.allowsNewRules() && random.nextInt(3) == 0) {
      return source.ruleText(name);
    }
    boolean quiet = !workload.allowsNewRules() || random.nextBoolean();
    return "CREATE RULE %s ON things PARTITION BY %s WITHIN %d MILLISECONDS %s WITH PROBABILITY >= 0.%d QUIET %d MILLISECONDS;"
        .formatted(
            name,
            random.nextInt(6) == 0 ? "account" : "subject",
            random.nextLong(workload.withinMs / 2, 2 * workload.withinMs),
            pick(
                List.of(
                    "HAVING COUNT(*) >= 1",
                    "HAVING COUNT(*) >= 3",
                    "HAVING COUNT(DISTINCT site) >= 2",
                    "WHERE risky HAVING COUNT(*) >= 1",
                    "WHERE risky HAVING COUNT(*) >= 2")),
            random.nextInt(3, 10),
            quiet ? workload.withinMs : 1);
  }

  private void ask() {
    CoordinatorMachine machine = pick(world.coordinators);
    if (!machine.isReady()) {
      return;
    }
    long askedMs = clock.getAsLong();
    for (RuleStatus status :
        machine.coordinator().ruleStatuses(machine.nowMs()).orElse(List.of())) {
      if (status.live() != null && status.unreachable().isEmpty()) {
        history.ruleLag(status.name(), status.lagMs() > 0, askedMs);
      }
      if (status.live() != null && owns(status.name()) && random.nextInt(4) == 0) {
        String key = workload.keyOf(status.live().rule(), random.nextInt(4));
        long aheadMs = machine.nowMs() - askedMs;
        machine
            .coordinator()
            .keyStatus(status.name(), key, machine.nowMs())
            .thenAccept(
                answer ->
                    history.keyStatus(
                        status.name(), key, answer, askedMs, clock.getAsLong(), aheadMs));
      }
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
