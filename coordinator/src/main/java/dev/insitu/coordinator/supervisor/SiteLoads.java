package dev.insitu.coordinator.supervisor;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Tells a site to slow its heaviest sources down, for its own rate or for memory. Its own rate is
 * that of the events which it pushes unasked. It is too high if the site's reports arrive late, or
 * if it is a <em>flood</em> while the coordinator is behind. Nothing is sent to a site under
 * ordinary load.
 */
final class SiteLoads {
  /** A site that pushes fewer events a second than this begins no flood. */
  private static final int LIGHT_RATE = 500;

  /** One that pushes more floods whatever the others do. */
  private static final int FLOOD_RATE = 2_000;

  /** Between the two, it floods if it pushes so many times as much as the median site. */
  private static final int STANDS_OUT = 4;

  /**
   * A site that sends more may be near its limit, which it raises only if told that all is well.
   */
  private static final int HEAVY_RATE = 1_500;

  /** A flood's limit is halved each second from then on, down to a sixteenth. */
  private static final long SPARED_MS = 2_000;

  private static final int MOST_HALVINGS = 4;

  /** A site that has not been slowed for so long floods no more. */
  private static final long FORGOTTEN_MS = 15_000;

  /** What most sites have sent for so long is their ordinary traffic. */
  private static final long ORDINARY_MS = 60_000;

  /** With this share of the budget held, light sources are refused too. */
  private static final double HARD_LIMIT = 1.5;

  /**
   * What a round has shown.
   *
   * @param isFlooded whether floods make up much of the load, and have been told to slow down
   * @param memoryShare how much of the budget is held
   * @param lateSites those whose reports came late
   */
  record Findings(boolean isFlooded, double memoryShare, Set<SiteId> lateSites) {}

  /** What one site has sent in this round. */
  private static final class Traffic {
    long statements;
    long pushes;
    long beats;
    boolean late;
  }

  private record Flood(long sinceMs, long slowedMs) {}

  private final Topology topology;
  private final SiteIds sites;
  private final Map<SiteId, Traffic> traffic = new LinkedHashMap<>();
  private final Map<SiteId, Flood> floods = new HashMap<>();
  private long roundStartMs;

  SiteLoads(Topology topology, SiteIds sites) {
    this.topology = topology;
    this.sites = sites;
  }

  /**
   * Notes a site's reports. The backlog of an outage counts as late too, as it drains only if the
   * site's senders stay under what the link carries.
   *
   * @param pushes those of the statements that are events which nobody asked for
   * @param fromBeat the last beat that the site had closed before these
   */
  void onReports(
      SiteId site, int statements, int pushes, long fromBeat, long untilBeat, long nowMs) {
    if (statements > 0) {
      Traffic sent = traffic.computeIfAbsent(site, unused -> new Traffic());
      sent.statements += statements;
      sent.pushes += pushes;
      sent.beats += fromBeat > 0 ? Math.max(0, untilBeat - fromBeat) : 0;
      sent.late |= fromBeat < topology.beatOf(nowMs) - 2;
    }
  }

  /**
   * Ends a round of a few beats.
   *
   * @param shards those that this coordinator owns
   */
  Findings endRound(
      Delay delay,
      List<ShardStats> shards,
      long budgetBytes,
      long nowMs,
      BiConsumer<SiteId, Message> send) {
    Map<SiteId, Integer> leastRates = new LinkedHashMap<>();
    boolean isFlooded = !shards.isEmpty() && addHeavy(delay, shards.size(), leastRates, nowMs);
    long heldBytes = shards.stream().mapToLong(ShardStats::totalHeldBytes).sum();
    addOverBudget(shards, heldBytes, budgetBytes, leastRates);
    leastRates.forEach((site, rate) -> send.accept(site, new Message.Backpressure(rate)));
    Set<SiteId> late = new HashSet<>();
    traffic.entrySet().stream()
        .filter(it -> it.getValue().late)
        .forEach(it -> late.add(it.getKey()));
    traffic.clear();
    roundStartMs = nowMs;
    return new Findings(isFlooded, (double) heldBytes / budgetBytes, late);
  }

  /** Returns whether floods have been slowed. */
  private boolean addHeavy(Delay delay, int shards, Map<SiteId, Integer> leastRates, long nowMs) {
    // This coordinator sees only its own shards' share of what a site sends.
    double perSecond = 1000.0 * Shards.COUNT / shards;
    long roundMs = Math.max(topology.beatMs(), nowMs - roundStartMs);
    Map<SiteId, Double> rates = new LinkedHashMap<>();
    traffic.forEach(
        (site, sent) -> {
          // Reports that were held up come together, which is no higher rate.
          rates.put(
              site, perSecond * sent.pushes / Math.max(roundMs, sent.beats * topology.beatMs()));
          if (sent.late && perSecond * sent.pushes / roundMs > LIGHT_RATE) {
            leastRates.put(site, LIGHT_RATE);
          } else if (!sent.late
              && !delay.isBehind()
              && perSecond * sent.statements / roundMs > HEAVY_RATE) {
            leastRates.put(site, Message.Backpressure.NONE.leastRate());
          }
        });
    floods.values().removeIf(flood -> Math.abs(nowMs - flood.slowedMs()) > FORGOTTEN_MS);
    if (!delay.isBehind()) {
      return false;
    }
    List<SiteId> flooding = flooding(rates);
    flooding.forEach(
        site ->
            floods.merge(
                site, new Flood(nowMs, nowMs), (old, unused) -> new Flood(old.sinceMs(), nowMs)));
    long lasting =
        floods.values().stream().filter(it -> nowMs - it.sinceMs() > ORDINARY_MS).count();
    if (2 * lasting > sites.all().size()) {
      return false;
    }
    long halvings = Math.min(MOST_HALVINGS, Math.max(0, delay.lastedMs() - SPARED_MS) / 1_000);
    flooding.forEach(site -> leastRates.put(site, LIGHT_RATE >> halvings));
    return !flooding.isEmpty();
  }

  /** None, if they are together too small a part of the load to be its cause. */
  private List<SiteId> flooding(Map<SiteId, Double> rates) {
    double[] sorted =
        sites.all().stream().mapToDouble(site -> rates.getOrDefault(site, 0.0)).sorted().toArray();
    double median = sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    double least = Math.min(FLOOD_RATE, Math.max(LIGHT_RATE, STANDS_OUT * median));
    List<SiteId> heavy =
        sites.all().stream()
            .filter(site -> floods.containsKey(site) || rates.getOrDefault(site, 0.0) > least)
            .toList();
    double ofHeavy = heavy.stream().mapToDouble(site -> rates.getOrDefault(site, 0.0)).sum();
    double ofAll = rates.values().stream().mapToDouble(Double::doubleValue).sum();
    return 3 * ofHeavy >= ofAll ? heavy : List.of();
  }

  /** The sites with less than an equal share may still fill it, which adds at most one budget. */
  private void addOverBudget(
      List<ShardStats> shards, long heldBytes, long budgetBytes, Map<SiteId, Integer> leastRates) {
    Message.Backpressure pressure =
        heldBytes > HARD_LIMIT * budgetBytes
            ? Message.Backpressure.MEMORY_FULL
            : Message.Backpressure.MEMORY_SHORT;
    for (SiteId site : heldBytes > budgetBytes ? sites.all() : List.<SiteId>of()) {
      long ofSite = shards.stream().mapToLong(shard -> shard.heldBytesOf(site)).sum();
      if (ofSite > budgetBytes / sites.all().size()) {
        leastRates.put(site, pressure.leastRate());
      }
    }
  }
}
