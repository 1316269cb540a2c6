package dev.insitu.lab.bench;

import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Metrics;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Adds up what the nodes' processes have sent and spent since its making, dead ones included. */
final class Meter {
  record Reading(boolean atSite, long cpuMs, long records, long frames) {}

  private final LocalCluster cluster;
  private final Client client;
  private final Map<Long, Reading> latestByPid = new HashMap<>();
  private final Map<Long, Reading> firstByPid;

  Meter(LocalCluster cluster, Client client) throws IOException, InterruptedException {
    this.cluster = cluster;
    this.client = client;
    readAll();
    this.firstByPid = Map.copyOf(latestByPid);
  }

  void readAll() throws IOException, InterruptedException {
    for (LocalNode node : cluster.nodes()) {
      read(node);
    }
  }

  /** To be called before a process is killed, as its counters die with it. */
  void read(LocalNode node) throws IOException, InterruptedException {
    Metrics metrics = Metrics.of(client, node);
    long cpuMs =
        ProcessHandle.of(node.pid())
            .flatMap(process -> process.info().totalCpuDuration())
            .map(Duration::toMillis)
            .orElse(0L);
    latestByPid.put(
        node.pid(),
        new Reading(node.site() != null, cpuMs, metrics.recordsSent(), metrics.framesSent()));
  }

  /** The largest that any one process has added to a total. */
  long most(ToLongFunction<Reading> part) {
    long most = 0;
    for (Map.Entry<Long, Reading> latest : latestByPid.entrySet()) {
      Reading first = firstByPid.get(latest.getKey());
      long before = first == null ? 0 : part.applyAsLong(first);
      most = Math.max(most, part.applyAsLong(latest.getValue()) - before);
    }
    return most;
  }

  long total(ToLongFunction<Reading> part) {
    return latestByPid.values().stream().mapToLong(part).sum()
        - firstByPid.values().stream().mapToLong(part).sum();
  }
}
