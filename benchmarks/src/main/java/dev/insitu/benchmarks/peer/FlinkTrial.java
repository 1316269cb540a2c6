package dev.insitu.benchmarks.peer;

import dev.insitu.host.config.Address;
import dev.insitu.lab.bench.Bench;
import dev.insitu.lab.bench.BenchReport;
import dev.insitu.lab.client.Clock;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.Traffic.Kind;
import dev.insitu.lab.cluster.shaper.Shaper;
import dev.insitu.lab.history.Checker;
import dev.insitu.lab.history.Fault;
import dev.insitu.lab.history.History;
import dev.insitu.lab.history.Violation;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.site.baseline.CentralBaselineEstimator;
import dev.insitu.site.store.SavedEvent;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;

/** Plays the bench's traffic to {@link FlinkJob} over shaped links, and checks its alerts. */
final class FlinkTrial {
  private static final String CENTRE = "centre";
  private static final int BEAT_MS = Topology.DEFAULT_BEAT_MS;
  private static final long DRAIN_MS = 3_000;

  /** Flink is given the time to take the history in this much faster than it happened. */
  private static final int HISTORY_SPEED = 8;

  /** The bench's senders hand a site their calls this often. */
  private static final long BATCH_MS = 50;

  private final ClusterSpec cluster;
  private final Bench.Spec spec;
  private final List<Rule> rules;
  private final Traffic traffic;
  private final History history;
  private final Map<String, Integer> ports = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> listening = new CompletableFuture<>();
  private final AtomicLong events = new AtomicLong();

  FlinkTrial(ClusterSpec cluster, Bench.Spec spec) throws IOException {
    this.cluster = cluster;
    this.spec = spec;
    this.rules = Script.parse(Files.readString(cluster.rules())).rules();
    this.traffic = new Traffic(spec.traffic());
    this.history = new History(rules);
  }

  Outcome run(int parallelism, Path log) throws IOException, InterruptedException {
    Map<String, Double> bandwidths = new HashMap<>(Map.of(CENTRE, 10_000.0));
    traffic.sites().forEach(site -> bandwidths.put(site, cluster.siteMegabits()));
    Process flink =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseG1GC",
                "-XX:MaxRAMPercentage=30",
                "-Xms2g",
                "-cp",
                System.getProperty("java.class.path"),
                FlinkJob.class.getName(),
                cluster.rules().toString(),
                Integer.toString(cluster.sites()),
                Integer.toString(parallelism))
            .redirectError(log.toFile())
            .start();
    try (Shaper shaper = new Shaper(bandwidths, cluster.roundTripMs());
        Crew crew = new Crew()) {
      crew.start(() -> listen(flink, log));
      crew.await(listening);
      return measure(flink, shaper, crew);
    } finally {
      flink.destroyForcibly().waitFor();
    }
  }

  private Outcome measure(Process flink, Shaper shaper, Crew crew)
      throws IOException, InterruptedException {
    long startMs = (Clock.nowMs() / BEAT_MS + 3) * BEAT_MS;
    for (int i = 0; i < cluster.sites(); i++) {
      int site = i;
      Address target = Address.loopback(ports.get("s" + site));
      Address way = shaper.route("s" + site, CENTRE, Kind.LINK, target);
      crew.start(() -> forward(site, way, startMs));
    }
    // Halfway through a beat, no frame is under way.
    crew.sleep(startMs + loadingMs() + spec.warmUpMs() - BEAT_MS / 2 - Clock.nowMs());
    history.fault(new Fault(Fault.Kind.BACKFILL, "", startMs - spec.historyMs(), Clock.nowMs()));
    shaper.traffic(true);
    long eventsBefore = events.get();
    long cpuBeforeMs = cpuMs(flink);
    crew.sleep(spec.measuredMs());
    double bytes = 1000.0 * shaper.traffic(false).wireBytes() / (events.get() - eventsBefore);
    double cores = (double) (cpuMs(flink) - cpuBeforeMs) / spec.measuredMs();
    crew.sleep(DRAIN_MS);
    Checker.Verdict verdict = Checker.check(history, Clock.nowMs());
    Histogram waitsMs = new Histogram(4);
    verdict.alertLatenciesMs().forEach(waitsMs::recordValue);
    return new Outcome(
        bytes,
        bytes,
        BenchReport.Latency.of(waitsMs),
        cores,
        Double.NaN,
        verdict.alerts(),
        verdict.violations().stream().filter(it -> !isLackOfEvidence(it)).toList());
  }

  /** Flink is spared the evidence that Insitu's alerts must show. */
  private static boolean isLackOfEvidence(Violation violation) {
    return violation.toString().endsWith(" shows no event")
        || violation.toString().endsWith(" does not show each step, but only []");
  }

  /** As in the bench, the history is sent at once, and play goes on when it has been taken in. */
  private long loadingMs() {
    return spec.historyMs() / HISTORY_SPEED / BEAT_MS * BEAT_MS;
  }

  /** A site that stores nothing and has a perfect clock. It sends each beat as the beat ends. */
  private void forward(int site, Address way, long startMs)
      throws IOException, InterruptedException {
    CentralBaselineEstimator link = new CentralBaselineEstimator(rules);
    Iterator<Event> calls = traffic.atSite(site, 0);
    Event next = calls.next();
    long seq = 0;
    try (Socket socket = new Socket(way.host(), way.port())) {
      socket.setTcpNoDelay(true);
      for (long closedMs = 0; true; closedMs += BEAT_MS) {
        long originMs =
            startMs - spec.historyMs() + (closedMs > spec.historyMs() ? loadingMs() : 0);
        List<SavedEvent> beat = new ArrayList<>();
        boolean playing = closedMs <= spec.historyMs() + spec.warmUpMs() + spec.measuredMs();
        for (; playing && next.time() <= closedMs; next = calls.next()) {
          long timeMs = originMs + next.time();
          beat.add(new SavedEvent(seq++, timeMs, new Event(timeMs, next.site(), next.values())));
        }
        Clock.sleepUntil(originMs + closedMs);
        long beatNumber = (originMs + closedMs) / BEAT_MS;
        beat.forEach(saved -> link.add(saved.event(), beatNumber));
        byte[] frame = link.close(beatNumber);
        socket
            .getOutputStream()
            .write(ByteBuffer.allocate(4 + frame.length).putInt(frame.length).put(frame).array());
        events.addAndGet(beat.size());
        for (SavedEvent saved : beat) {
          long handedOverMs = -Math.floorDiv(-saved.savedAtMs(), BATCH_MS) * BATCH_MS;
          history.saved(Traffic.CALLS.name(), List.of(saved), handedOverMs);
        }
      }
    }
  }

  private void listen(Process flink, Path log) throws IOException {
    BufferedReader lines = flink.inputReader();
    long offset = 0;
    for (String line; (line = lines.readLine()) != null; ) {
      long atMs = Clock.nowMs();
      String[] words = line.split(" ");
      if (words[0].equals(FlinkJob.LISTENING)) {
        ports.put(words[1], Integer.parseInt(words[2]));
        if (ports.size() == cluster.sites()) {
          listening.complete(null);
        }
      } else if (words[0].equals(FlinkJob.ALERT)) {
        long endMs = Long.parseLong(words[3]);
        double probability = Double.parseDouble(words[4]);
        Command.Alert alert =
            new Command.Alert(
                false,
                words[1],
                1,
                Traffic.CALLS.name(),
                words[2],
                endMs,
                probability,
                endMs,
                atMs,
                List.of(),
                List.of());
        history.seen(CENTRE, offset++, alert, atMs);
      }
    }
    throw new IOException("Flink has ended; see " + log);
  }

  private static long cpuMs(Process process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis();
  }
}
