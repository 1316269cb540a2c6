package dev.insitu.lab.client;

import dev.insitu.lab.cluster.LocalNode;
import java.io.IOException;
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

  /** Whether a coordinator knows of a standby team that could take over without loading a key. */
  public boolean knowsWarmStandby() {
    return exactSum("insitu_standby_warm ") > 0;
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
    return lines.stream()
        .filter(line -> line.startsWith("insitu_link_payload_bytes_total{"))
        .collect(Collectors.toMap(line -> line.split("\"", 3)[1], this::sum));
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

  public long longestTaskMs() {
    return Math.round(1000 * exactSum("insitu_longest_task_seconds"));
  }

  private long sum(String series) {
    return (long) exactSum(series);
  }

  private double exactSum(String series) {
    return lines.stream()
        .filter(line -> line.startsWith(series))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }
}
