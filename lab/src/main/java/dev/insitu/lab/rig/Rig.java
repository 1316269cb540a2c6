package dev.insitu.lab.rig;

import dev.insitu.host.Folders;
import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Clock;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One run of the rig, from its first process to its report. */
public final class Rig implements AutoCloseable {
  private static final int LOCATIONS = 3;
  private static final long READY_LIMIT_MS = 300_000;
  private static final long CALM_LIMIT_MS = 30_000;
  private static final double CALM_SHARE = 0.3;
  private static final long ROW_MS = 5_000;
  private static final long JUDGE_MS = 250;
  private static final int ROWS_PER_HEADER = 25;
  private static final int ROWS_PER_BREAKDOWN = 4;

  /** Time for the sites to make their first calls. */
  private static final long NOTICE_MS = 1_000;

  private final Path folder;
  private final RigSpec spec;
  private final List<Rule> rules;
  private final Consumer<String> out;
  private final Cores cores;
  private final LocalCluster cluster;
  private final Coordinators coordinators;
  private final SiteHosts sites = new SiteHosts();
  private final Crew crew = new Crew();
  private final AtomicLong readySites = new AtomicLong();
  private volatile Consumer<SiteNews> listener =
      news -> readySites.addAndGet(news.get(SiteNews.Count.READY_SITES));

  /**
   * Starts the network, and writes the nodes' files.
   *
   * @param folder must hold no earlier cluster
   * @param out takes the lines of progress
   */
  public Rig(Path folder, Path rulesFile, RigSpec spec, Consumer<String> out) throws IOException {
    if (LocalCluster.existsAt(folder)) {
      throw new IllegalArgumentException(folder + " holds an earlier run; choose an empty folder");
    }
    RigSpec.Machines machines = spec.machines();
    this.folder = folder.toAbsolutePath();
    this.spec = spec;
    this.rules = Script.parse(Files.readString(rulesFile)).rules();
    if (rules.stream().noneMatch(rule -> rule.name().equals(PlantedMatches.RULE))) {
      throw new IllegalArgumentException(
          "the rules need the examples' " + PlantedMatches.RULE + ", whose matches are timed");
    }
    this.out = out;
    this.cores = new Cores(machines.coordinatorCores());
    ClusterSpec shape =
        new ClusterSpec(
            ClusterSpec.numbered(spec.calls().sites()),
            rulesFile,
            Plan.ADAPTIVE,
            LOCATIONS * machines.members(),
            Topology.DEFAULT_BEAT_MS,
            machines.roundTripMs(),
            machines.siteMegabits(),
            Math.max(0, RigSpec.USUAL_SITES - spec.calls().sites()),
            1);
    this.cluster = LocalCluster.prepare(folder, shape, out);
    this.coordinators = new Coordinators(cluster, machines, cores);
  }

  /** Plays the run, or its part up to the first failure. */
  public RigReport run(boolean stopsAtFailure) throws IOException, InterruptedException {
    startAll();
    List<Long> otherPids = new ArrayList<>(sites.pids());
    otherPids.addAll(List.of(cluster.networkPid(), ProcessHandle.current().pid()));
    CostMeter meter = new CostMeter(cluster, coordinators, cores, otherPids);
    awaitCalm(meter);
    Timetable timetable = Timetable.beginningAt(Clock.nowMs() + NOTICE_MS, spec);
    Findings findings = new Findings(timetable.startMs(), out);
    Scoreboard board = new Scoreboard(timetable, findings);
    Client client = new Client(cluster);
    listener = board::told;
    sites.play(timetable);
    crew.start(() -> lendSitesAllCores(timetable));
    new Probes(timetable, coordinators, client, board, findings).start(crew);
    new Mishaps(timetable, cluster, coordinators, client, board, findings).start(crew);
    List<Row> rows =
        follow(timetable, board, meter, () -> stopsAtFailure && !findings.failures().isEmpty());
    long endMs = Clock.nowMs();
    // The last alerts rest on calls of which the sites have yet to tell.
    board.stopWatching();
    crew.sleep(NOTICE_MS);
    close();
    out.accept("# checking the sample");
    return board.report(rows, new KeySample(timetable, rules), endMs);
  }

  private void startAll() throws IOException, InterruptedException {
    RigSpec.Calls calls = spec.calls();
    out.accept(
        String.format(
            Locale.ROOT,
            "# %d sites, %,d phones, seed %d; 3 x %d coordinators of %,d MB, the active ones on %d cores, the standby on %s; files in %s",
            calls.sites(),
            calls.phones(),
            calls.seed(),
            spec.machines().members(),
            spec.machines().heapMb(),
            spec.machines().coordinatorCores(),
            cores.reserved().size() > 1 ? "as many" : "those of the sites",
            folder));
    for (LocalNode node : coordinators.nodes) {
      coordinators.start(node);
    }
    sites.start(folder, spec, cores, crew, news -> listener.accept(news));
    for (LocalNode node : coordinators.nodes) {
      cluster.awaitReady(node.name());
    }
    for (long limitMs = Clock.nowMs() + READY_LIMIT_MS;
        readySites.get() < calls.sites();
        crew.sleep(JUDGE_MS)) {
      if (Clock.nowMs() > limitMs) {
        throw new IOException(
            "only %d sites got ready; %s has the logs".formatted(readySites.get(), folder));
      }
    }
    cores.confine(cluster.networkPid(), cores.shared());
  }

  /** The history takes more than the shared cores, and a site that is 5 s late is left out. */
  private void lendSitesAllCores(Timetable timetable) throws IOException, InterruptedException {
    List<Long> pids = new ArrayList<>(sites.pids());
    pids.add(cluster.networkPid());
    for (long pid : pids) {
      cores.confine(pid, cores.all());
    }
    Clock.sleepUntil(timetable.startMs() - Timetable.WARM_UP_MS / 3);
    for (long pid : pids) {
      cores.confine(pid, cores.shared());
    }
  }

  /** A coordinator compiles its code just after it starts, which would take the sites' cores. */
  private void awaitCalm(CostMeter meter) throws IOException, InterruptedException {
    meter.take(Clock.nowMs(), node -> true);
    for (long limitMs = Clock.nowMs() + CALM_LIMIT_MS; Clock.nowMs() < limitMs; ) {
      crew.sleep(NOTICE_MS);
      Row.Spent spent = meter.take(Clock.nowMs(), node -> true);
      if (spent.otherMs() < CALM_SHARE * cores.sharedCount() * spent.spanMs()) {
        return;
      }
    }
  }

  private List<Row> follow(
      Timetable timetable, Scoreboard board, CostMeter meter, BooleanSupplier givesUp)
      throws IOException, InterruptedException {
    List<Row> rows = new ArrayList<>();
    long rowMs =
        timetable.startMs() - (timetable.startMs() - timetable.firstMs() - 1) / ROW_MS * ROW_MS;
    for (boolean ends = false; !ends; ) {
      crew.sleep(Math.min(JUDGE_MS, rowMs - Clock.nowMs()));
      long nowMs = Clock.nowMs();
      board.judge(nowMs);
      ends = nowMs >= timetable.endMs() || givesUp.getAsBoolean();
      if (nowMs >= rowMs || ends) {
        if (rows.size() % ROWS_PER_HEADER == 0) {
          out.accept(Row.HEADER);
        }
        Row row = board.takeRow(nowMs, meter.take(nowMs, board::isActive));
        rows.add(row);
        out.accept(row.toString());
        if (rows.size() % ROWS_PER_BREAKDOWN == 0) {
          out.accept(
              "# "
                  + Row.describeBytes(rows.subList(rows.size() - ROWS_PER_BREAKDOWN, rows.size())));
        }
        rowMs += ROW_MS;
      }
    }
    return rows;
  }

  /** Stops every process. Any thread may call it, also twice. */
  @Override
  public synchronized void close() throws IOException {
    crew.close();
    coordinators.stop();
    sites.close();
    cluster.down();
  }

  /** Removes the nodes' data, which takes gigabytes. Their logs stay. */
  public synchronized void deleteData() throws IOException {
    for (LocalNode node : cluster.nodes()) {
      Folders.delete(Path.of(node.data()));
    }
  }
}
