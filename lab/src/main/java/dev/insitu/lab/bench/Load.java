package dev.insitu.lab.bench;

import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Clock;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.client.Sender;
import dev.insitu.lab.traffic.Mediation;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Generated traffic for all sites of a cluster, from senders whose clocks are up to 5 s off. */
final class Load {
  private static final long MOST_SKEW_MS = 5_000;

  /** Leaves the senders time to make their first calls. */
  private static final long LEAD_MS = 500;

  private final Traffic traffic;
  private final Crew crew;
  private final List<Sender> senders;
  private CompletableFuture<Void> playing = CompletableFuture.completedFuture(null);
  private volatile boolean stopping;

  Load(Client client, Crew crew, TrafficSpec spec, Sender.Listener listener) {
    this.traffic = new Traffic(spec);
    this.crew = crew;
    Random random = new Random(spec.seed());
    this.senders =
        traffic.sites().stream()
            .map(client::site)
            .map(
                it ->
                    new Sender(
                        it,
                        crew,
                        random.nextLong(-MOST_SKEW_MS, MOST_SKEW_MS),
                        Mediation.NONE,
                        listener))
            .toList();
  }

  /** Saves the traffic up to this time as the recent past. */
  void backfill(long untilMs) throws IOException, InterruptedException {
    long originMs = Clock.nowMs() - untilMs;
    crew.await(
        atEachSite(
            site -> () -> senders.get(site).backfill(traffic.atSite(site, 0), originMs, untilMs)));
  }

  /** Starts to play the traffic from this time on. */
  void play(long fromMs) throws InterruptedException {
    long originMs = Clock.nowMs() + LEAD_MS - fromMs;
    playing =
        atEachSite(
            site ->
                () ->
                    senders.get(site).play(traffic.atSite(site, fromMs), originMs, () -> stopping));
    Clock.sleepUntil(originMs + fromMs);
  }

  /** Returns once all that was sent is acknowledged. */
  void stop() throws IOException, InterruptedException {
    stopping = true;
    crew.await(playing);
  }

  private CompletableFuture<Void> atEachSite(IntFunction<Crew.Job> job) {
    return CompletableFuture.allOf(
        IntStream.range(0, senders.size())
            .mapToObj(site -> crew.start(job.apply(site)))
            .toArray(CompletableFuture[]::new));
  }
}
