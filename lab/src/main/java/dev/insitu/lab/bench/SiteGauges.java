package dev.insitu.lab.bench;

import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.client.Metrics;
import dev.insitu.lab.cluster.LocalNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the sites' gauges once a second, and keeps the highest value of any member. */
final class SiteGauges implements Crew.Job {
  private static final long EVERY_MS = 1_000;

  private final Client client;
  private final List<LocalNode> members;
  private final Map<String, Long> firstRefusals = new HashMap<>();
  private final Map<String, Long> laterRefusals = new HashMap<>();
  private long heapBytes;
  private long heldBytes;
  private long longestTaskMs;

  SiteGauges(Client client) {
    this.client = client;
    this.members =
        client.sites().stream().flatMap(site -> client.site(site).members.stream()).toList();
  }

  @Override
  public void run() throws InterruptedException {
    while (true) {
      for (LocalNode member : members) {
        try {
          take(member.name(), Metrics.of(client, member));
        } catch (IOException down) {
          // A fault may have taken this member.
        }
      }
      Thread.sleep(EVERY_MS);
    }
  }

  private synchronized void take(String member, Metrics metrics) {
    heapBytes = Math.max(heapBytes, metrics.heapBytes());
    heldBytes = Math.max(heldBytes, metrics.siteHeldBytes());
    longestTaskMs = Math.max(longestTaskMs, metrics.longestTaskMs());
    firstRefusals.putIfAbsent(member, metrics.refusedBatches());
    laterRefusals.merge(
        member, metrics.refusedBatches() - firstRefusals.getOrDefault(member, 0L), Math::max);
  }

  synchronized BenchReport.SiteMembers report(double busiestCores) {
    return new BenchReport.SiteMembers(
        busiestCores,
        heapBytes,
        heldBytes,
        longestTaskMs,
        laterRefusals.values().stream().mapToLong(Long::longValue).sum());
  }
}
