package dev.insitu.cli.rules;

import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Each rule's part of the bytes that cross between sites, the costliest first.
 *
 * @param counted which records the bytes are of
 */
record ByteShares(String counted, String source, List<Share> rules) {
  private static final Pattern SERIES =
      Pattern.compile(
          "^insitu_rule_record_bytes_total\\{rule=\"(.*)\"} (\\S+)$", Pattern.MULTILINE);

  record Share(String rule, long bytes, double share) {}

  /** Each node counts what it has sent itself. One that does not answer is left out. */
  static ByteShares ofCluster(Nodes nodes, List<String> rules) throws IOException {
    Map<String, Double> bytes = new TreeMap<>();
    rules.forEach(rule -> bytes.put(rule, 0.0));
    List<String> readings = nodes.textFromEach("/metrics");
    for (String metrics : readings) {
      for (Matcher line = SERIES.matcher(metrics); line.find(); ) {
        bytes.merge(line.group(1), Double.parseDouble(line.group(2)), Double::sum);
      }
    }
    return of(
        "statements and requests",
        "sent by %d of %d nodes since each started".formatted(readings.size(), nodes.size()),
        bytes);
  }

  static ByteShares of(String counted, String source, Map<String, Double> bytes) {
    double total = bytes.values().stream().mapToDouble(Double::doubleValue).sum();
    List<Share> shares = new ArrayList<>();
    bytes.forEach(
        (rule, own) -> shares.add(new Share(rule, Math.round(own), total == 0 ? 0 : own / total)));
    shares.sort(Comparator.comparingDouble(Share::share).reversed());
    return new ByteShares(counted, source, shares);
  }

  void print(Output output) {
    output.line("");
    output.line("Bytes of " + counted + ", " + source + ":");
    List<List<String>> rows = new ArrayList<>(List.of(List.of("RULE", "BYTES", "SHARE")));
    for (Share one : rules) {
      rows.add(
          List.of(
              one.rule(),
              String.format(Locale.ROOT, "%,d", one.bytes()),
              String.format(Locale.ROOT, "%.1f%%", 100 * one.share())));
    }
    output.table(rows);
  }
}
