package dev.insitu.lab.bench;

import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Time;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;

/** Plays calls with planted frauds into a cluster, for an audience. */
public final class Demo {
  private static final double FRAUDS_PER_MINUTE = 15;
  private static final long FRAUD_PACE_MS = 1_500;
  private static final long TALLY_GAP_MS = 500;

  /**
   * The totals so far.
   *
   * @param wireBytes all that crossed between places, counted outside the nodes
   * @param centralBytes the least that sending every relevant event would have taken
   */
  public record Tally(long elapsedMs, long events, long wireBytes, long centralBytes) {}

  /** Is called from several threads. */
  public interface Audience {
    void alert(Command.Alert alert, long seenAtMs);

    void tally(Tally tally);
  }

  private Demo() {}

  /** Plays at this mean rate a site, until the time is up or the thread is interrupted. */
  public static void play(LocalCluster cluster, int eventsPerSecond, long spanMs, Audience audience)
      throws IOException, InterruptedException {
    Client client = new Client(cluster);
    CentralCost central = new CentralCost(Answers.rules(client.coordinators().get("/v1/rules")));
    LongAdder events = new LongAdder();
    int sites = client.sites().size();
    int phones = TrafficSpec.phonesFor((double) sites * eventsPerSecond);
    TrafficSpec traffic =
        TrafficSpec.of(Scenario.ORDINARY, 1, sites, phones, Time.FOREVER)
            .withFraudsPerMinute(FRAUDS_PER_MINUTE, FRAUD_PACE_MS);
    try (Crew crew = new Crew()) {
      LogReader.Listener show =
          (coordinator, offset, record, atMs) -> {
            if (record instanceof Command.Alert alert) {
              audience.alert(alert, atMs);
            }
          };
      crew.start(new LogReader(client, client.coordinators().members.get(0), show));
      Sender.Listener count =
          ack -> {
            events.add(ack.events().size());
            central.add(ack.events());
          };
      new Load(client, crew, traffic, count).play(0);
      cluster.resetTraffic();
      for (long startMs = Clock.nowMs(); Clock.nowMs() - startMs < spanMs; ) {
        crew.sleep(TALLY_GAP_MS);
        long wireBytes = cluster.traffic().wireBytes();
        audience.tally(
            new Tally(Clock.nowMs() - startMs, events.sum(), wireBytes, central.bytes()));
      }
    }
  }
}
