package dev.insitu.lab.simulator;

import dev.insitu.coordinator.state.PageStore;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Script;
import dev.insitu.site.WorkLimits;
import dev.insitu.site.ids.IdLimits;
import dev.insitu.site.lane.FloodLimits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A simulated cluster: the real site and coordinator code on a simulated clock and network. */
public final class World {
  /** The cluster starts this long before time 0, to be ready for the first event. */
  static final long WARM_UP_MS = 10_000;

  /** Reads the alert log of every coordinator, as it grows. */
  public interface Reader {
    void read(String coordinator, long offset, Command.Published record);
  }

  /** Sees every message that a coordinator takes in, but for those about who is alive. */
  public interface Listener {
    void received(CoordinatorMachine to, String from, Message message);
  }

  public final Topology topology;
  public final Script script;
  final Plan plan;

  /** The coordinators' partition. Unless the world is partitioned, it holds the sites too. */
  final Partition hub = new Partition();

  public final Timeline timeline = hub.timeline;
  final TrafficMeter meter = hub.meter;
  public final SimulatedNetwork fabric;
  public final Map<String, List<SiteMachine>> sites = new LinkedHashMap<>();
  public final List<CoordinatorMachine> coordinators = new ArrayList<>();
  public final ModelLog alertLog;
  final ModelSigner signer = new ModelSigner();

  /** The sites whose members all follow the log. If none will fail, one is enough, and faster. */
  final Predicate<String> replays;

  /** Without it, only the sites' lines are limited, and nearly all work takes no time. */
  final @Nullable Hardware hardware;

  /** The memory of each coordinator that starts from now on. */
  public long budgetBytes = Long.MAX_VALUE;

  public FloodLimits floodLimits = FloodLimits.USUAL;

  /** See {@code Site#limitIndexes}. */
  long indexBytes = Long.MAX_VALUE;

  IdLimits idLimits = IdLimits.USUAL;

  public WorkLimits workLimits = WorkLimits.USUAL;

  /** A site takes so many times the counted time of its work for rules that lag. */
  public long catchUpSlowdown;

  /** The level that the cluster is founded at. */
  public FeatureLevel level = FeatureLevel.NEWEST;

  /** Unless this is cleared before the start, the active team names a standby. */
  public boolean hasStandby = true;

  public PieceLimits pieceLimits = PieceLimits.USUAL;

  /** The sites' quota goes by this if the coordinators' budget is smaller. */
  public long leastQuotaBytes = MemoryBudget.LEAST_QUOTA_BYTES;

  /**
   * If it is set before the start, sites and coordinators are audited, and it is told of each
   * breach.
   */
  public @Nullable Consumer<String> breaches;

  /** A site is audited until it has saved so many events, as that takes quadratic time. */
  public long mostAuditedEvents = Long.MAX_VALUE;

  /** The sites whose messages are forged, so that their events may come twice. */
  public final Set<String> liars = new HashSet<>();

  @Nullable CoordinatorAudit audit;

  /** It runs along with the other audits. */
  public @Nullable StandbyAudit standbyAudit;

  /** Their machines run on, but get no new batches. */
  final Set<String> removedSites = new HashSet<>();

  /** How many events of one key a coordinator holds, or 0 to go by the budget. */
  public int eventsOfOneKey;

  /** Where the coordinators put the events of keys that are too large for their budget. */
  public PageStore pageStore = PageStore.SIMULATED;

  /**
   * If set, every machine's cluster time is exactly simulated time plus this. Otherwise each goes
   * by what it has learned from its peers, with the errors of that.
   */
  OptionalLong exactClockOffsetMs = OptionalLong.empty();

  /**
   * Whether sites may go by their wall clocks, as a benchmark's must if no reading gets through.
   */
  boolean wallClocksAreRight;

  /** Whether the alert log's leader moves to the active team, as a real one does. */
  public boolean placesLogLeader;

  /** Is told when a leader's log gets the report of a beat, and when that was due. */
  public @Nullable ObjLongConsumer<String> onReported;

  /** Changes each move of a site's leader before it is logged, as a faulty build would. */
  public UnaryOperator<byte[]> siteMoves = UnaryOperator.identity();

  public Reader reader = (coordinator, offset, record) -> {};
  public Listener listener = (to, from, message) -> {};
  Consumer<CoordinatorMachine> onEntryApplied = machine -> {};
  private final Map<String, Machine> machines = new LinkedHashMap<>();

  public World(Topology topology, Script script, Plan plan, boolean replays, long seed) {
    this(topology, script, plan, replays, false, seed);
  }

  /** A partitioned world gives each site its own time, and needs a {@link ParallelScheduler}. */
  World(
      Topology topology,
      Script script,
      Plan plan,
      boolean replays,
      boolean partitioned,
      long seed) {
    this(topology, script, plan, site -> replays, partitioned, null, seed);
  }

  public World(
      Topology topology,
      Script script,
      Plan plan,
      Predicate<String> replays,
      boolean partitioned,
      @Nullable Hardware hardware,
      long seed) {
    this.hardware = hardware;
    this.topology = topology;
    this.script = script;
    this.plan = plan;
    this.replays = replays;
    SplittableRandom random = new SplittableRandom(seed);
    this.fabric =
        hardware == null
            ? new SimulatedNetwork(topology.beatMs(), random.nextLong())
            : new QueuedNetwork(topology, hardware);
    for (Topology.Group site : topology.sites()) {
      Partition partition = partitioned ? new Partition() : hub;
      ModelLog log = new ModelLog(this, partition, random.split(), false);
      List<SiteMachine> members =
          site.members().stream()
              .map(name -> new SiteMachine(name, site.name(), this, log))
              .toList();
      members.subList(0, replays.test(site.name()) ? members.size() : 1).forEach(log::enrol);
      members.forEach(member -> machines.put(member.name, member));
      sites.put(site.name(), members);
      partition.timeline.every(replays.test(site.name()) ? 20 : 1_000, log::tend);
    }
    alertLog = new ModelLog(this, hub, random.split(), true);
    for (Topology.Group team : topology.teams()) {
      team.members()
          .forEach(
              name ->
                  coordinators.add(
                      new CoordinatorMachine(name, team.name(), this, topology, alertLog)));
    }
    coordinators.forEach(coordinator -> machines.put(coordinator.name, coordinator));
    for (String voter : topology.voters()) {
      alertLog.enrol(machine(voter));
      topology.mirrorsOf(voter).forEach(name -> alertLog.mirror(machine(name)));
    }
    timeline.every(20, alertLog::tend);
  }

  /** Sites of three members, and coordinators dealt out among three locations. */
  public static Topology topology(List<String> sites, int coordinators, int beatMs) {
    List<Topology.Group> teams =
        IntStream.range(0, Math.min(3, coordinators))
            .mapToObj(
                team ->
                    new Topology.Group(
                        "location " + team,
                        IntStream.range(0, coordinators)
                            .filter(i -> i % 3 == team)
                            .mapToObj(i -> "coordinator " + i)
                            .toList()))
            .toList();
    return new Topology(
        sites.stream()
            .map(site -> new Topology.Group(site, List.of(site + "/a", site + "/b", site + "/c")))
            .toList(),
        teams,
        beatMs);
  }

  /** Makes the machine of a coordinator that a later topology adds. It has yet to be started. */
  public CoordinatorMachine addCoordinator(String name, Topology later) {
    CoordinatorMachine added =
        new CoordinatorMachine(name, later.teamOf(name).name(), this, later, alertLog);
    machines.put(name, added);
    alertLog.mirror(added);
    return added;
  }

  /** What has crossed between places so far, in a world of one partition. */
  public long wireBytes() {
    Usage all = Usage.sum(meter.minutes());
    return all.recordBytes + all.upkeepBytes;
  }

  public Machine machine(String name) {
    return Objects.requireNonNull(machines.get(name), name);
  }

  public Collection<Machine> machines() {
    return machines.values();
  }

  /**
   * Makes each breach end the run. The error is thrown by the timeline, since a future's callback
   * would swallow it.
   */
  public void failOnBreach() {
    mostAuditedEvents = 600;
    breaches =
        breach ->
            timeline.after(
                0,
                () -> {
                  // An expected failure could take an AssertionError for its own.
                  throw new IllegalStateException(breach);
                });
  }

  public void start() {
    audit = breaches == null ? null : new CoordinatorAudit(liars, breaches);
    if (breaches != null) {
      standbyAudit = new StandbyAudit(this, breaches);
      timeline.every(StandbyAudit.INTERVAL_MS, standbyAudit::run);
    }
    machines().forEach(Machine::start);
  }
}
