package dev.insitu.lab.client;

import dev.insitu.lab.cluster.LocalNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** One reading of a node's Prometheus metrics. */
public record Metrics(List<String> lines) {
  public static Metrics of(Client client, LocalNode node) throws IOException, InterruptedException {
    return new Metrics(client.getText(node, "/metrics").lines().toList());
  }

  /** Whether the node leads its replicated log: its site's, or the coordinators'. */
  public boolean leads() {
    return sum("insitu_log_leading") > 0;
  }

  public boolean isActiveCoordinator() {
    return sum("insitu_coordinator_active") > 0;
  }

  public boolean isStandby() {
    return coordinatorGauge("standby") > 0;
  }

  public boolean wantsStandby() {
    return exactSum("insitu_standby_wanted ") > 0;
  }

  /** Whether a coordinator knows of a standby team that could be promoted without loading a key. */
  public boolean knowsWarmStandby() {
    return exactSum("insitu_standby_warm ") + exactSum("insitu_standby_lacks_voter ") > 0;
  }

  /** One of a coordinator's own gauges, such as {@code open_keys}. */
  public double coordinatorGauge(String name) {
    return exactSum("insitu_coordinator_" + name + " ");
  }

  public long unreachableSites() {
    return sum("insitu_unreachable_sites");
  }

  public long recordBytesSent() {
    return sum("insitu_link_record_bytes_total{reach=\"distant\"}");
  }

  public Map<String, Long> payloadBytesByKind() {
    return byLabel("insitu_link_payload_bytes_total");
  }

  /** For each phase, how many waits have ended by each number of milliseconds. */
  public Map<String, Map<Long, Long>> phaseBuckets() {
    Map<String, Map<Long, Long>> phases = new HashMap<>();
    for (String line : lines) {
      if (line.startsWith("insitu_phase_seconds_bucket{")) {
        String[] parts = line.split("\"", -1);
        long boundMs =
            parts[3].equals("+Inf")
                ? Long.MAX_VALUE
                : Math.round(1000 * Double.parseDouble(parts[3]));
        phases
            .computeIfAbsent(parts[1], unused -> new HashMap<>())
            .put(boundMs, (long) valueOf(line));
      }
    }
    return phases;
  }

  public Map<String, Long> lastReportsByMember() {
    return byLabel("insitu_last_reports_total");
  }

  private Map<String, Long> byLabel(String name) {
    return lines.stream()
        .filter(line -> line.startsWith(name + "{"))
        .collect(Collectors.toMap(line -> line.split("\"", 3)[1], line -> (long) valueOf(line)));
  }

  public long nearDatagramBytesSent() {
    return sum("insitu_link_sent_datagram_bytes_total{reach=\"near\"}");
  }

  public long logDatagramBytesSent() {
    return sum("insitu_link_sent_datagram_bytes_total{reach=\"log\"}");
  }

  public long recordsSent() {
    return sum("insitu_link_records_total{reach=\"distant\"}");
  }

  public long framesSent() {
    return sum("insitu_link_frames_total{reach=\"distant\"}")
        + sum("insitu_link_sent_datagrams_total");
  }

  public long datagramBytesSent() {
    return sum("insitu_link_sent_datagram_bytes_total");
  }

  public long datagramBytesReceived() {
    return sum("insitu_link_received_datagram_bytes_total");
  }

  public long heapBytes() {
    return sum("insitu_heap_used_bytes");
  }

  public long siteHeldBytes() {
    return sum("insitu_site_held_bytes");
  }

  public long refusedBatches() {
    return sum("insitu_site_refused_batches_total");
  }

  public Map<String, Long> refusedBatchesByReason() {
    return byLabel("insitu_site_refused_batches_total");
  }

  public long longestTaskMs() {
    return Math.round(1000 * exactSum("insitu_longest_task_seconds"));
  }

  private long sum(String series) {
    return (long) exactSum(series);
  }

  private double exactSum(String series) {
    return lines.stream()
        .filter(line -> line.startsWith(series))
        .mapToDouble(Metrics::valueOf)
        .sum();
  }

  private static double valueOf(String line) {
    return Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1));
  }
}
