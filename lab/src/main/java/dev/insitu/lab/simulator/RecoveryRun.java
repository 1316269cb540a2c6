package dev.insitu.lab.simulator;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.lab.history.Checker;
import dev.insitu.lab.history.Fault;
import dev.insitu.lab.history.History;
import dev.insitu.lab.history.Violation;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.transport.LinkCounters;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Plays generated traffic with many keys on limited {@link Hardware}, through a schedule of faults
 * and changes of rules, and holds every alert against the reference. It knows nothing of how the
 * cluster recovers.
 */
public final class RecoveryRun {
  /** The log is watched for so long after the last event. */
  private static final long AFTERMATH_MS = 10_000;

  /** Batches are made, and the rules' statuses asked for, once in so long. */
  private static final long STRETCH_MS = 1_000;

  /**
   * All that decides a run.
   *
   * @param traffic the first is the traffic itself, and each further one adds its scenario
   * @param shares into how many parts the allowances are cut. With a few sites and as many shares,
   *     a site would speak of hardly any key.
   * @param budgetBytes the memory above which a coordinator holds the sites back
   * @param checked whether the alerts are checked, which takes memory for every event
   */
  public record Settings(
      Script script,
      List<TrafficSpec> traffic,
      int shares,
      int coordinators,
      Hardware hardware,
      long budgetBytes,
      List<PlannedFault> faults,
      List<PlannedChange> changes,
      boolean checked) {
    /** The same run without faults, to compare the bytes with. */
    public Settings control() {
      return new Settings(
          script, traffic, shares, coordinators, hardware, budgetBytes, List.of(), changes, false);
    }

    /** Every version that the run may have, grouped by its key. */
    Collection<List<Rule>> rulesByKey() {
      List<Rule> all = new ArrayList<>(script.rules());
      changes.stream().map(PlannedChange::rule).filter(Objects::nonNull).forEach(all::add);
      Map<String, Rule> firstByName = new HashMap<>();
      for (Rule rule : all) {
        if (!firstByName.computeIfAbsent(rule.name(), name -> rule).key().equals(rule.key())) {
          throw new IllegalArgumentException(
              "the versions of " + rule.name() + " can be checked only if they have one key");
        }
      }
      return all.stream()
          .collect(Collectors.groupingBy(Rule::key, LinkedHashMap::new, Collectors.toList()))
          .values();
    }

    TrafficSpec spec() {
      return traffic.get(0);
    }
  }

  private final Settings settings;
  private final World world;
  private final QueuedNetwork network;
  private final FaultSchedule schedule;
  private final ChangeSchedule changes;
  private final List<String> sites;
  private final List<SiteSender> senders = new ArrayList<>();
  private final List<PartitionedHistory> histories = new ArrayList<>();
  private final History statuses;
  private final List<RecoveryReport.Step> steps = new ArrayList<>();

  /** What each running total stood at, at the end of the last step. */
  private final Map<String, Long> totals = new HashMap<>();

  private final Map<SimulatedThreads, Double> busyMs = new IdentityHashMap<>();
  private long records;
  private long alerts;

  public RecoveryRun(Settings settings) {
    this.settings = settings;
    TrafficSpec spec = settings.spec();
    Traffic traffic =
        new Traffic(spec, settings.traffic().stream().skip(1).toArray(TrafficSpec[]::new));
    sites = traffic.sites();
    Set<String> replicated =
        settings.faults().stream()
            .filter(fault -> fault.action() != PlannedFault.Action.CUT)
            .map(PlannedFault::site)
            .collect(Collectors.toSet());
    Topology plain = World.topology(sites, settings.coordinators(), Topology.DEFAULT_BEAT_MS);
    Roster roster = new Roster(sites, Math.max(sites.size(), settings.shares()));
    world =
        new World(
            new Topology(plain.sites(), plain.teams(), plain.beatMs(), roster),
            settings.script(),
            Plan.ADAPTIVE,
            replicated::contains,
            true,
            settings.hardware(),
            spec.seed());
    world.budgetBytes = settings.budgetBytes();
    world.wallClocksAreRight = true;
    world.reader = this::read;
    network = (QueuedNetwork) world.fabric;
    schedule = new FaultSchedule(world, settings.faults());
    changes = new ChangeSchedule(world, settings.changes());
    statuses = new History(List.of());
    for (int site = 0; site < sites.size(); site++) {
      List<SiteMachine> members = Objects.requireNonNull(world.sites.get(sites.get(site)));
      senders.add(new SiteSender(members, traffic.atSite(site, 0)));
    }
    if (settings.checked()) {
      long events = spec.phones() * spec.spanMs() / spec.callGapMs();
      settings
          .rulesByKey()
          .forEach(rules -> histories.add(new PartitionedHistory(rules, sites, events)));
    }
  }

  public World world() {
    return world;
  }

  /** Tells of each step as soon as it is over. The threads change only how long the run takes. */
  public RecoveryReport run(int threads, Consumer<RecoveryReport.Step> progress) {
    long endMs = settings.spec().spanMs() + AFTERMATH_MS;
    List<Partition> partitions =
        world.sites.values().stream().map(members -> members.get(0).partition).toList();

    // A turn is twice as long, and whole turns must make up a stretch.
    long lookaheadMs = Collections.min(settings.hardware().roundTripsMs()) >= 50 ? 25 : 10;
    try (ParallelScheduler scheduler =
        new ParallelScheduler(world.hub, partitions, threads, 2, lookaheadMs)) {
      world.start();
      for (long nowMs = -World.WARM_UP_MS; nowMs < endMs; ) {
        long untilMs =
            Math.min(schedule.nextMs(), nowMs + STRETCH_MS - Math.floorMod(nowMs, STRETCH_MS));
        partitions.forEach(Partition::flush);
        scheduler.start(untilMs + lookaheadMs);
        tendSenders(untilMs + 2 * STRETCH_MS);
        scheduler.await();
        nowMs = untilMs;
        askStatuses();
        if (nowMs >= 0 && nowMs % RecoveryReport.STEP_MS == 0) {
          RecoveryReport.Step step = endStep(nowMs);
          if (nowMs > 0 && nowMs <= settings.spec().spanMs()) {
            steps.add(step);
            progress.accept(step);
          }
        }
        schedule.runThrough(nowMs);
      }
    }
    tendSenders(endMs);
    return check(endMs);
  }

  /** Makes the next batches, and files those that have been saved. */
  private void tendSenders(long untilMs) {
    IntStream.range(0, senders.size())
        .parallel()
        .forEach(
            site -> {
              SiteSender sender = senders.get(site);
              sender.makeBatches(untilMs);
              for (SiteSender.Acknowledged batch; (batch = sender.acknowledged.poll()) != null; ) {
                for (PartitionedHistory history : histories) {
                  history.saved(site, batch);
                }
              }
            });
  }

  private void read(String coordinator, long offset, Command.Published record) {
    if (offset == records) {
      records++;
      if (record instanceof Command.Alert alert) {
        alerts += alert.revision() ? 0 : 1;
        histories.forEach(it -> it.seen(coordinator, offset, alert, world.timeline.nowMs()));
      }
    }
  }

  private void askStatuses() {
    long nowMs = world.timeline.nowMs();
    for (CoordinatorMachine machine : world.coordinators) {
      if (nowMs >= 0 && machine.isReady()) {
        for (RuleStatus status :
            machine.coordinator().ruleStatuses(machine.nowMs()).orElse(List.of())) {
          List<String> named = status.unreachable();
          statuses.ruleStatus(status.name(), !named.isEmpty(), named, nowMs, nowMs);
          changes.observe(status, nowMs);
        }
      }
    }
  }

  private RecoveryReport.Step endStep(long nowMs) {
    List<Usage> usage = new ArrayList<>(world.meter.minutes());
    long mostFromSite = 0;
    long mostToSite = 0;
    for (Map.Entry<String, List<SiteMachine>> site : world.sites.entrySet()) {
      usage.addAll(site.getValue().get(0).partition.meter.minutes());
      long[] bytes = network.bytesOf(site.getKey(), nowMs);
      mostFromSite = Math.max(mostFromSite, rise("from " + site.getKey(), bytes[0]));
      mostToSite = Math.max(mostToSite, rise("to " + site.getKey(), bytes[1]));
    }
    Usage sum = Usage.sum(usage);
    double mostBusyMs = 0;
    Map<String, Long> heldByLocation = new HashMap<>();
    for (CoordinatorMachine machine : world.coordinators) {
      Processor processor = QueuedNetwork.processorOf(machine);
      for (SimulatedThreads threads :
          List.of(processor.control, processor.workers, processor.log)) {
        mostBusyMs = Math.max(mostBusyMs, threads.busyMs() - busyMs.getOrDefault(threads, 0.0));
        busyMs.put(threads, threads.busyMs());
      }
      List<ShardStats> shards = machine.isUp() ? machine.coordinator().stats() : List.of();
      heldByLocation.merge(
          machine.location, shards.stream().mapToLong(ShardStats::totalHeldBytes).sum(), Long::sum);
    }
    return new RecoveryReport.Step(
        nowMs,
        rise("events", senders.stream().mapToLong(sender -> sender.savedEvents).sum()),
        rise("bytes", sum.recordBytes + sum.upkeepBytes),
        rise("coordinators", sum.coordinatorBytes),
        mostFromSite,
        mostToSite,
        mostBusyMs / RecoveryReport.STEP_MS,
        heldByLocation.values().stream().reduce(0L, Math::max),
        rise("timeouts", network.timeouts.sum()),
        rise("drops", network.counters.get(LinkCounters.Count.DROPPED_MESSAGES)),
        rise("refusals", senders.stream().mapToLong(sender -> sender.refusals).sum()),
        rise("alerts", alerts));
  }

  private long rise(String name, long total) {
    return total - Objects.requireNonNullElse(totals.put(name, total), 0L);
  }

  private RecoveryReport check(long endMs) {
    List<Fault> faults = schedule.faults();
    CommittedRules committed = new CommittedRules(world, settings.script().streams());
    PartitionedHistory.Findings findings =
        PartitionedHistory.Findings.merge(
            histories.stream().map(history -> history.check(committed, faults, endMs)).toList());
    // A coordinator's fault is no reason to name a healthy site, so the checker is not told of it.
    faults.stream().filter(fault -> !fault.site().isEmpty()).forEach(statuses::fault);
    List<Violation> violations = new ArrayList<>(findings.violations());
    committed.recordVersions(statuses, rule -> true);
    violations.addAll(Checker.check(statuses, endMs).violations());
    History preparations = new History(List.of());
    faults.forEach(preparations::fault);
    committed.preparations().forEach(preparations::prepared);
    violations.addAll(Checker.check(preparations, endMs).violations());
    List<RecoveryReport.Inflicted> inflicted =
        settings.faults().stream()
            .map(
                fault ->
                    new RecoveryReport.Inflicted(
                        fault, schedule.skipped().contains(fault), schedule.logLedMs(fault)))
            .toList();
    return new RecoveryReport(
        settings,
        steps,
        inflicted,
        changes.report(committed),
        violations,
        findings.delays(),
        findings.allDelays());
  }
}
