package dev.insitu.coordinator.supervisor;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * Tells sites to slow their heaviest sources down when a site's reports arrive late, when keys or
 * alerts wait for their turn, or when memory is short. Only sites that add much to the load are
 * told. While all is well, nothing is sent to a site under ordinary load.
 */
public final class OverloadDetector {
  /** A site that sends fewer statements a second than this is not blamed for a short delay. */
  private static final int LIGHT_RATE = 500;

  /** Keys may wait for so many rounds, as after a takeover, before lighter sites are blamed too. */
  private static final int SPARED_ROUNDS = 2;

  /**
   * Each further round halves the rate that a site keeps, but all sites together keep about this.
   */
  private static final int LEAST_CLUSTER_RATE = 400;

  /**
   * A site that sends more may be near its limit, which it raises only if told that all is well.
   */
  private static final int HEAVY_RATE = 1_500;

  /** With this share of the budget held, light sources are refused too. */
  private static final double HARD_LIMIT = 1.5;

  /**
   * What a round has shown.
   *
   * @param behind whether keys waited for their turn
   * @param memoryShare how much of the budget is held
   * @param lateSites those whose reports came late
   */
  public record Overload(boolean behind, double memoryShare, Set<SiteId> lateSites) {}

  /** What one site has sent in this round. */
  private static final class Traffic {
    long statements;
    boolean late;
  }

  private final LongSupplier budget;
  private final Topology topology;
  private final SiteIds sites;
  private final int mostHalvings;
  private final Map<SiteId, Traffic> traffic = new LinkedHashMap<>();
  private long roundStartMs;

  /**
   * The shortest wait of this round. A beat's burst is gone before the next, and does not count.
   */
  private long standingDelayMs = Long.MAX_VALUE;

  /** It rises with each round that ends behind, and falls with each other one. */
  private int roundsBehind;

  public OverloadDetector(LongSupplier budget, Topology topology, SiteIds sites) {
    this.budget = budget;
    this.topology = topology;
    this.sites = sites;
    int leastRate =
        Math.min(
            LIGHT_RATE / 16, Math.max(1, LEAST_CLUSTER_RATE / Math.max(1, sites.all().size())));
    this.mostHalvings =
        Integer.numberOfLeadingZeros(leastRate) - Integer.numberOfLeadingZeros(LIGHT_RATE);
  }

  /**
   * Notes a site's reports. The backlog of an outage counts as late too, as it drains only if the
   * site's senders stay under what the link carries.
   *
   * @param closedBeat the last beat that the site had closed before these
   */
  public void onReports(SiteId site, int statements, long closedBeat, long nowMs) {
    if (statements > 0) {
      Traffic sent = traffic.computeIfAbsent(site, unused -> new Traffic());
      sent.statements += statements;
      sent.late |= closedBeat < topology.beatOf(nowMs) - 2;
    }
  }

  /** Notes for how long the oldest live work has been waiting. Call it at every poll. */
  public void onDelay(long delayMs) {
    standingDelayMs = Math.min(standingDelayMs, delayMs);
  }

  /**
   * Ends a round of a few beats.
   *
   * @param shards those that this coordinator owns
   * @param alertsWait whether alerts are held back because too many are on their way to the log
   */
  public Overload endRound(
      List<ShardStats> shards, boolean alertsWait, long nowMs, BiConsumer<SiteId, Message> send) {
    Map<SiteId, Integer> leastRates = new LinkedHashMap<>();
    boolean behind = standingDelayMs != Long.MAX_VALUE && standingDelayMs > topology.beatMs() / 2;
    standingDelayMs = Long.MAX_VALUE;
    // If most sites are late, the queue is on this side.
    long lateSites = traffic.values().stream().filter(sent -> sent.late).count();
    boolean isShared = behind || alertsWait || lateSites > Math.max(1, sites.all().size() / 2);
    roundsBehind =
        Math.max(0, Math.min(SPARED_ROUNDS + mostHalvings, roundsBehind + (isShared ? 1 : -1)));
    if (!shards.isEmpty()) {
      // This coordinator sees only its own shards' share of what a site sends.
      double toRate =
          1000.0 / Math.max(topology.beatMs(), nowMs - roundStartMs) * Shards.COUNT / shards.size();
      addDelayed(isShared, toRate, leastRates);
    }
    long heldBytes = shards.stream().mapToLong(ShardStats::totalHeldBytes).sum();
    long budgetBytes = budget.getAsLong();
    addOverBudget(shards, heldBytes, budgetBytes, leastRates);
    leastRates.forEach((site, rate) -> send.accept(site, new Message.Backpressure(rate)));
    Set<SiteId> late = new HashSet<>(traffic.keySet());
    late.removeIf(site -> !Objects.requireNonNull(traffic.get(site)).late);
    traffic.clear();
    roundStartMs = nowMs;
    return new Overload(behind, (double) heldBytes / budgetBytes, late);
  }

  /**
   * A delay that all sites share is laid on those that send over half the mean. Many light sites
   * can be too much together, so the rate that each may keep falls for as long as the delay lasts.
   */
  private void addDelayed(boolean behind, double toRate, Map<SiteId, Integer> leastRates) {
    double meanRate =
        toRate * traffic.values().stream().mapToLong(sent -> sent.statements).average().orElse(0);
    int leastRate = LIGHT_RATE >> Math.max(0, roundsBehind - SPARED_ROUNDS);
    traffic.forEach(
        (site, sent) -> {
          double rate = toRate * sent.statements;
          if (behind && rate > Math.max(leastRate, meanRate / 2)) {
            leastRates.put(site, leastRate);
          } else if (sent.late && rate > LIGHT_RATE) {
            leastRates.put(site, LIGHT_RATE);
          } else if (rate > HEAVY_RATE && !behind) {
            leastRates.put(site, Message.Backpressure.NONE.leastRate());
          }
        });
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
