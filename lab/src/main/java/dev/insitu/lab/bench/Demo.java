package dev.insitu.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.lab.client.Answers;
import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Clock;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.client.LogReader;
import dev.insitu.lab.client.Sender;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.site.baseline.CentralCost;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.LongAdder;

/** Plays calls with planted frauds into a cluster, for an audience. */
public final class Demo {
  private static final double FRAUDS_PER_MINUTE = 10;
  private static final long FRAUD_PACE_MS = 1_500;
  private static final long TALLY_GAP_MS = 500;
  private static final long BAR_GAP_MS = 50;
  private static final long BAR_PATIENCE_MS = 5_000;
  private static final long PROMPT_MS = 400;
  private static final long WARM_AFTER_MS = 3_000;
  private static final long LONGEST_WARM_UP_MS = 30_000;

  /**
   * The totals since the warm-up.
   *
   * @param wireBytes all that crossed between places, counted outside the nodes
   * @param centralBytes the least that sending every relevant event would have taken
   */
  public record Tally(long elapsedMs, long events, long wireBytes, long centralBytes) {}

  /** Is called from several threads. */
  public interface Audience {
    void alert(Command.Alert alert, long seenAtMs);

    /** This site now answers that the key is barred. */
    void barred(Command.Alert alert, String site, long seenAtMs);

    void tally(Tally tally);
  }

  private final LocalCluster cluster;
  private final Client client;
  private final Audience audience;
  private final CentralCost central;
  private final Map<String, String> listsByRule = new HashMap<>();
  private final BlockingQueue<Command.Alert> barring = new LinkedBlockingQueue<>();
  private final LongAdder events = new LongAdder();
  private volatile long promptSinceMs = Time.MAX_TIME;
  private volatile boolean showing;

  public Demo(LocalCluster cluster, Audience audience) throws IOException, InterruptedException {
    this.cluster = cluster;
    this.client = new Client(cluster);
    this.audience = audience;
    JsonNode rules = client.coordinators().get("/v1/rules");
    this.central = new CentralCost(Answers.rules(rules));
    for (JsonNode rule : rules.get("rules")) {
      if (rule.has("action")) {
        listsByRule.put(rule.get("name").asText(), rule.at("/action/list").asText());
      }
    }
  }

  /** Plays at this mean rate a site, until the time is up or the thread is interrupted. */
  public void play(int eventsPerSecond, long spanMs) throws IOException, InterruptedException {
    int sites = client.sites().size();
    int phones = TrafficSpec.phonesFor((double) sites * eventsPerSecond);
    TrafficSpec traffic =
        TrafficSpec.of(Scenario.ORDINARY, 1, sites, phones, Time.MAX_TIME)
            .withFraudsPerMinute(FRAUDS_PER_MINUTE, FRAUD_PACE_MS);
    try (Crew crew = new Crew()) {
      crew.start(new LogReader(client, client.coordinators().members.get(0), this::seen));
      crew.start(this::watchBars);
      new Load(client, crew, traffic, this::acknowledged).play(0);
      warmUp(crew);
      cluster.resetTraffic();
      long startMs = Clock.nowMs();
      long centralBefore = central.bytes();
      showing = true;
      for (long elapsedMs = 0; elapsedMs < spanMs; elapsedMs = Clock.nowMs() - startMs) {
        long wireBytes = cluster.traffic().wireBytes();
        audience.tally(
            new Tally(elapsedMs, events.sum(), wireBytes, central.bytes() - centralBefore));
        crew.sleep(TALLY_GAP_MS);
      }
    }
  }

  /** A dozen cold Java processes on a small machine fall seconds behind before they keep pace. */
  private void warmUp(Crew crew) throws IOException, InterruptedException {
    long limitMs = Clock.nowMs() + LONGEST_WARM_UP_MS;
    while (Clock.nowMs() < Math.min(limitMs, promptSinceMs + WARM_AFTER_MS)) {
      crew.sleep(TALLY_GAP_MS);
    }
  }

  private void acknowledged(Sender.Ack ack) {
    boolean prompt = ack.atMs() - ack.dueMs() <= PROMPT_MS;
    promptSinceMs = prompt ? Math.min(promptSinceMs, ack.atMs()) : Time.MAX_TIME;
    central.add(ack.events());
    if (showing) {
      events.add(ack.events().size());
    }
  }

  private void seen(String coordinator, long offset, Command.Published record, long atMs) {
    if (showing && record instanceof Command.Alert alert) {
      audience.alert(alert, atMs);
      if (!alert.revision() && listsByRule.containsKey(alert.rule())) {
        barring.add(alert);
      }
    }
  }

  /** Asks as a switch would, at a site that the alert shows no call of if there is one. */
  private void watchBars() throws IOException, InterruptedException {
    while (true) {
      Command.Alert alert = barring.take();
      String site =
          client.sites().stream()
              .min(
                  Comparator.comparing(
                      it ->
                          alert.evidence().stream()
                              .anyMatch(call -> call.event().site().equals(it))))
              .orElseThrow();
      String path = "/v1/lists/" + listsByRule.get(alert.rule()) + "/" + alert.key();
      for (long untilMs = Clock.nowMs() + BAR_PATIENCE_MS; Clock.nowMs() < untilMs; ) {
        try {
          client.site(site).get(path);
          audience.barred(alert, site, Clock.nowMs());
          break;
        } catch (Client.Refused notYet) {
          Thread.sleep(BAR_GAP_MS);
        }
      }
    }
  }
}
