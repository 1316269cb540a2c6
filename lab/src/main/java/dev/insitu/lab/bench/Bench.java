package dev.insitu.lab.bench;

import dev.insitu.lab.client.Answers;
import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Clock;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.client.LogReader;
import dev.insitu.lab.client.Sender;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.Traffic;
import dev.insitu.lab.history.Checker;
import dev.insitu.lab.history.Fault;
import dev.insitu.lab.history.History;
import dev.insitu.lab.history.Violation;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.rules.Rule;
import dev.insitu.site.store.SavedEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** Loads a fresh local cluster, measures it, and holds all that it said against the promises. */
public final class Bench {
  private static final String STREAM = "calls";
  private static final long DRAIN_MS = 3_000;

  /** How long to wait for what is overdue, to tell late from lost. */
  private static final long OVERDUE_LIMIT_MS = 60_000;

  private static final Set<Violation.Kind> MAY_YET_MEND =
      Set.of(Violation.Kind.MISSED, Violation.Kind.REVISION, Violation.Kind.DIVERGED);

  /**
   * The parts of a run follow each other in the traffic's time.
   *
   * @param historyMs how much is loaded at once, as the recent past
   * @param warmUpMs how much is played before measuring
   * @param measuredMs how much is measured, unless the faults ask for a number of trials
   * @param newRules put while measuring. The measured time begins to count once all are live.
   */
  public record Spec(
      TrafficSpec traffic,
      long historyMs,
      long warmUpMs,
      long measuredMs,
      FaultPlan faults,
      List<Rule> newRules,
      long putEveryMs) {
    public Spec(
        TrafficSpec traffic, long historyMs, long warmUpMs, long measuredMs, FaultPlan faults) {
      this(traffic, historyMs, warmUpMs, measuredMs, faults, List.of(), 0);
    }
  }

  private final LocalCluster cluster;
  private final Spec spec;
  private final Consumer<String> progress;
  private final Client client;
  private final History history;
  private final Histogram ackWaitsMs = new Histogram(4);
  private boolean measuring;
  private long savedEvents;
  private long measuredEvents;
  private long longestSilenceMs;

  private Bench(LocalCluster cluster, Spec spec, Consumer<String> progress)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.spec = spec;
    this.progress = progress;
    this.client = new Client(cluster);
    this.history = new History(Answers.rules(client.coordinators().get("/v1/rules")));
  }

  public static BenchReport run(LocalCluster cluster, Spec spec, Consumer<String> progress)
      throws IOException, InterruptedException {
    cluster.traffic(); // Fails at once if the cluster is down, where a client would keep trying.
    try (Crew crew = new Crew()) {
      return new Bench(cluster, spec, progress).run(crew);
    }
  }

  private BenchReport run(Crew crew) throws IOException, InterruptedException {
    requireFresh();
    List<LogReader> readers =
        client.coordinators().members.stream()
            .map(coordinator -> new LogReader(client, coordinator, history::seen))
            .toList();
    readers.forEach(crew::start);
    Load load = new Load(client, crew, spec.traffic(), this::acknowledged);
    warmUp(load, crew);

    Meter meter = new Meter(cluster, client);
    cluster.resetTraffic();
    // Every node has been read by now, so whoever waits for this line may stop one.
    progress.accept("measuring");
    measure(true);
    SiteGauges gauges = new SiteGauges(client);
    crew.start(gauges);
    RulePutter putter = new RulePutter(client, history);
    putter.putAll(spec.newRules(), spec.putEveryMs());
    int faults = 0;
    if (!spec.faults().harms().isEmpty()) {
      faults =
          new Saboteur(cluster, client, history, meter, spec.faults(), spec.traffic().seed())
              .run(Clock.nowMs() + spec.measuredMs(), progress);
    } else if (spec.newRules().isEmpty()) {
      crew.sleep(spec.measuredMs());
    } else {
      putter.watchUntil(Clock.nowMs() + spec.measuredMs());
    }
    Traffic traffic = cluster.traffic();
    measure(false);
    meter.readAll();
    BenchReport.SiteMembers members =
        gauges.report(
            (double) meter.most(reading -> reading.atSite() ? reading.cpuMs() : 0)
                / traffic.elapsedMs());
    load.stop();

    crew.sleep(DRAIN_MS);
    progress.accept("reading the events back, and checking");
    readBack(crew);
    return report(traffic, meter, members, putter.report(), faults, check(crew, readers));
  }

  private void requireFresh() throws IOException, InterruptedException {
    for (String site : client.sites()) {
      if (!page(client.site(site), site, 0).isEmpty()) {
        throw new IllegalArgumentException(
            site + " already holds events; the check needs a cluster started in an empty folder");
      }
    }
  }

  private void warmUp(Load load, Crew crew) throws IOException, InterruptedException {
    long startMs = Clock.nowMs();
    if (spec.historyMs() > 0) {
      progress.accept("loading %d s of history".formatted(spec.historyMs() / 1000));
      load.backfill(spec.historyMs());
    }
    progress.accept("warming up for %d s".formatted(spec.warmUpMs() / 1000));
    load.play(spec.historyMs());
    crew.sleep(spec.warmUpMs());
    history.fault(new Fault(Fault.Kind.BACKFILL, "", startMs, Clock.nowMs()));
  }

  private synchronized void measure(boolean on) {
    measuring = on;
  }

  private synchronized void acknowledged(Sender.Ack ack) {
    history.saved(STREAM, ack.events(), ack.atMs());
    savedEvents += ack.events().size();
    if (measuring) {
      measuredEvents += ack.events().size();
      ackWaitsMs.recordValue(Math.max(0, ack.atMs() - ack.dueMs()));
      longestSilenceMs = Math.max(longestSilenceMs, ack.silenceMs());
    }
  }

  private void readBack(Crew crew) throws IOException, InterruptedException {
    List<CompletableFuture<Void>> jobs = new ArrayList<>();
    client.sites().forEach(site -> jobs.add(crew.start(() -> readBack(site))));
    for (CompletableFuture<Void> job : jobs) {
      crew.await(job);
    }
  }

  private void readBack(String site) throws IOException, InterruptedException {
    Client.Group members = client.site(site);
    List<SavedEvent> page = page(members, site, 0);
    history.served(STREAM, site, page);
    while (!page.isEmpty()) {
      page = page(members, site, page.get(page.size() - 1).seq() + 1);
      history.served(STREAM, site, page);
    }
  }

  private static List<SavedEvent> page(Client.Group members, String site, long fromSeq)
      throws IOException, InterruptedException {
    return Answers.events(site, members.get(Sender.PATH + "?limit=5000&from=" + fromSeq));
  }

  private Checker.Verdict check(Crew crew, List<LogReader> readers)
      throws IOException, InterruptedException {
    long limitMs = Clock.nowMs() + OVERDUE_LIMIT_MS;
    while (true) {
      readers.forEach(reader -> history.logEnded(reader.coordinator.name(), reader.next()));
      long endMs = Clock.nowMs();
      Checker.Verdict verdict = Checker.check(history, endMs);
      if (endMs > limitMs
          || verdict.violations().stream().noneMatch(it -> MAY_YET_MEND.contains(it.kind()))) {
        return verdict;
      }
      crew.sleep(DRAIN_MS);
    }
  }

  private synchronized BenchReport report(
      Traffic traffic,
      Meter meter,
      BenchReport.SiteMembers members,
      BenchReport.NewRules newRules,
      int faults,
      Checker.Verdict verdict) {
    List<String> sites = client.sites();
    long siteLinkBytes =
        traffic.flows().stream()
            .filter(flow -> sites.contains(flow.from()) || sites.contains(flow.to()))
            .mapToLong(Traffic.Flow::wireBytes)
            .sum();
    Histogram alertWaitsMs = new Histogram(4);
    verdict.alertLatenciesMs().forEach(alertWaitsMs::recordValue);
    double thousands = measuredEvents / 1000.0;
    double elapsedMs = traffic.elapsedMs();
    long cpuMs = meter.total(Meter.Reading::cpuMs);
    long siteCpuMs = meter.total(reading -> reading.atSite() ? reading.cpuMs() : 0);
    return new BenchReport(
        sites.size(),
        elapsedMs / 1000,
        measuredEvents,
        new BenchReport.PerThousand(
            traffic.wireBytes() / thousands,
            siteLinkBytes / thousands,
            (traffic.wireBytes() - siteLinkBytes) / thousands,
            meter.total(Meter.Reading::records) / thousands,
            meter.total(Meter.Reading::frames) / thousands),
        traffic.busiestLink(),
        traffic.peakSecondBytes(),
        BenchReport.Latency.of(ackWaitsMs),
        longestSilenceMs,
        BenchReport.Latency.of(alertWaitsMs),
        1000.0 * measuredEvents / cpuMs,
        siteCpuMs / elapsedMs,
        (cpuMs - siteCpuMs) / elapsedMs,
        meter.most(reading -> reading.atSite() ? 0 : reading.cpuMs()) / elapsedMs,
        members,
        newRules,
        faults,
        savedEvents,
        verdict.alerts(),
        verdict.violations());
  }
}
