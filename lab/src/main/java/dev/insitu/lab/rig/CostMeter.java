package dev.insitu.lab.rig;

import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Reads the bytes that crossed the shaped lines, and the processor time of all processes. */
final class CostMeter {
  private final LocalCluster cluster;
  private final Coordinators coordinators;
  private final List<Long> otherPids;
  private final Map<Long, Long> processorMs = new HashMap<>();
  private long readMs;

  CostMeter(LocalCluster cluster, Coordinators coordinators, List<Long> otherPids) {
    this.cluster = cluster;
    this.coordinators = coordinators;
    this.otherPids = otherPids;
  }

  /** What was spent since the last call. */
  Row.Spent take(long nowMs, Predicate<LocalNode> isActive) throws IOException {
    long activeMs = 0;
    long otherMs = otherPids.stream().mapToLong(this::takeProcessorMs).sum();
    for (LocalNode node : coordinators.nodes) {
      long spentMs = takeProcessorMs(coordinators.pid(node));
      if (isActive.test(node)) {
        activeMs += spentMs;
      } else {
        otherMs += spentMs;
      }
    }
    long spanMs = Math.max(1, nowMs - readMs);
    readMs = nowMs;
    return new Row.Spent(spanMs, cluster.resetTraffic().wireBytes(), activeMs, otherMs);
  }

  private long takeProcessorMs(long pid) {
    long beforeMs = processorMs.getOrDefault(pid, 0L);
    long totalMs =
        ProcessHandle.of(pid)
            .flatMap(process -> process.info().totalCpuDuration())
            .map(Duration::toMillis)
            .orElse(beforeMs);
    processorMs.put(pid, totalMs);
    return totalMs - beforeMs;
  }
}
