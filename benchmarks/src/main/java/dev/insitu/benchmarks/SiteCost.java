package dev.insitu.benchmarks;

import dev.insitu.lab.simulator.World;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.catalog.SharedRules;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.CatalogExtras;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.site.Site;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs the cores of a few of a carrier's sites in turn on one thread, on a simulated clock, and
 * gives that thread's processor time for each event. No coordinator asks them anything. Two builds
 * that print the same digest have said the same.
 */
@Command(name = "sites", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class SiteCost implements Callable<Integer> {
  private static final int POLL_MS = 20;
  private static final int BATCH_MS = 100;

  /** A real site has the processor's caches to itself, so these must not crowd each other out. */
  private static final SharedRules RULES = new SharedRules();

  @Option(names = "--rules")
  private Path rules = Path.of("examples/rules.sql");

  @Option(names = "--sites", description = "Of the carrier.")
  private int sites = 1_000;

  @Option(names = "--running", description = "So many of them run here.")
  private int running = 20;

  @Option(names = "--phones")
  private int phones = 300_000_000;

  @Option(names = "--scenario")
  private Scenario scenario = Scenario.CARRIER;

  @Option(names = "--seconds", description = "The second half is measured.")
  private int seconds = 120;

  @Option(names = "--seed")
  private long seed = 1;

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new SiteCost()).setCaseInsensitiveEnumValuesAllowed(true).execute(args));
  }

  @Override
  public Integer call() throws IOException {
    long spanMs = 1_000L * seconds;
    Traffic traffic = new Traffic(TrafficSpec.of(scenario, seed, sites, phones, spanMs));
    Topology topology = World.topology(traffic.sites(), 3, Topology.DEFAULT_BEAT_MS);
    Message.Catalog catalog = catalogOf(Script.parse(Files.readString(rules)));
    long beganNanos = cpuNanos();
    List<Core> cores =
        IntStream.range(0, running)
            .mapToObj(i -> new Core(topology, i * sites / running, catalog))
            .toList();
    System.out.printf("%.1f ms to start a site%n", (cpuNanos() - beganNanos) / 1e6 / running);

    long events = 0;
    long nanos = 0;
    for (long fromMs = 0; fromMs < spanMs; fromMs += traffic.sliceLengthMs()) {
      for (Core core : cores) {
        core.due.addAll(traffic.sliceAtSite(core.number, fromMs));
        events += fromMs >= spanMs / 2 ? core.due.size() : 0;
      }
      nanos -= fromMs >= spanMs / 2 ? cpuNanos() : 0;
      play(cores, fromMs, fromMs + traffic.sliceLengthMs());
      nanos += fromMs >= spanMs / 2 ? cpuNanos() : 0;
      cores.forEach(Core::digest);
    }
    Map<String, Long> said = new TreeMap<>();
    cores.forEach(core -> core.counts.forEach((kind, count) -> said.merge(kind, count, Long::sum)));
    System.out.printf(
        "%.2f us an event, %.2f ms a second and site, %d events; said %s, digest %08x%n",
        nanos / 1e3 / events,
        nanos / 1e6 / running / (seconds / 2.0),
        events,
        said,
        cores.stream().map(core -> core.digest).toList().hashCode());
    return 0;
  }

  private static void play(List<Core> cores, long fromMs, long untilMs) {
    for (long nowMs = fromMs + POLL_MS; nowMs <= untilMs; nowMs += POLL_MS) {
      for (Core core : cores) {
        if (nowMs % BATCH_MS == 0) {
          core.save(nowMs);
        }
        core.poll(nowMs);
      }
    }
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static Message.Catalog catalogOf(Script script) {
    List<LaneSpec> lanes = new ArrayList<>();
    for (List<Rule> group : Lane.group(script.rules())) {
      lanes.add(LaneSpec.of(lanes.size(), Plan.ADAPTIVE, group, FeatureLevel.NEWEST));
    }
    CatalogExtras extras =
        CatalogExtras.newBuilder().setLevel(FeatureLevel.NEWEST.number()).build();
    return new Message.Catalog(1, 0, 0, 0, script.streams(), lanes, 0, "", extras);
  }

  /** A site of one member, whose log is applied at once. */
  private static final class Core implements Network {
    final int number;
    final Queue<Event> due = new ArrayDeque<>();
    final Map<String, Long> counts = new TreeMap<>();
    int digest;

    private final Site site;
    private final Queue<byte[]> log = new ArrayDeque<>();
    private final List<Statement> said = new ArrayList<>();
    private long index;

    Core(Topology topology, int number, Message.Catalog catalog) {
      this.number = number;
      site =
          new Site(
              topology.sites().get(number).members().get(0),
              topology,
              this,
              entry -> {
                log.add(entry);
                return new CompletableFuture<>();
              });
      site.share(RULES);
      site.onLeadership(true);
      poll(1);
      String coordinator = topology.teams().get(0).members().get(0);
      site.receive(coordinator, catalog);
      site.receive(
          coordinator,
          new Message.Subscribe(Message.Subscribe.Action.TRY, 0, Message.Subscribe.LATEST));
      poll(1);
    }

    void save(long nowMs) {
      List<Event> calls = new ArrayList<>();
      while (!due.isEmpty() && due.element().time() <= nowMs) {
        calls.add(due.remove());
      }
      if (!calls.isEmpty()) {
        Batch batch = new Batch(Traffic.CALLS, null, 0, calls);
        byte[] encoded = BatchCodec.encode(batch);
        site.admission().admit("switch", site.estimate(batch, encoded.length).load());
        log.add(site.entryFor(List.of(encoded), nowMs));
      }
    }

    void poll(long nowMs) {
      site.poll(nowMs);
      while (!log.isEmpty()) {
        site.apply(++index, log.remove());
      }
    }

    void digest() {
      for (Statement statement : said) {
        counts.merge(statement.getClass().getSimpleName(), 1L, Long::sum);
        digest = 31 * digest + statement.toString().hashCode();
      }
      said.clear();
    }

    @Override
    public void send(String node, Message message) {
      if (message instanceof Message.Reports reports) {
        said.addAll(reports.statements());
      }
    }

    @Override
    public boolean isCongested(String node) {
      return false;
    }
  }
}
