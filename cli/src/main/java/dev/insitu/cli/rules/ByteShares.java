package dev.insitu.cli.rules;

import dev.insitu.cli.Output;
import dev.insitu.cli.RulesFile;
import dev.insitu.cli.TimeUnitOption;
import dev.insitu.cli.client.Nodes;
import dev.insitu.lab.simulator.Replay;
import dev.insitu.lab.simulator.Usage;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.reference.Lists;
import dev.insitu.reference.trace.Trace;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Each rule's part of the bytes that cross between sites, the costliest first. */
record ByteShares(String source, List<Share> rules) {
  private static final Pattern SERIES =
      Pattern.compile(
          "^insitu_rule_record_bytes_total\\{rule=\"(.*)\"} (\\S+)$", Pattern.MULTILINE);

  record Share(String rule, long bytes, double share) {}

  static ByteShares ofTrace(
      Script script,
      Lists lists,
      Plan plan,
      Path file,
      TimeUnitOption timeUnit,
      Consumer<String> notes)
      throws IOException {
    Schema stream = RulesFile.onlyStream(script);
    Replay replay =
        new Replay(
                script,
                stream,
                Trace.sites(file),
                Replay.Settings.of(plan).onAllCores(),
                record -> {})
            .fill(lists);
    Map<String, Double> bytes = new TreeMap<>();
    script.rules().forEach(rule -> bytes.put(rule.name(), 0.0));
    try (Trace trace = Trace.open(file, stream, timeUnit.newColumn(), notes)) {
      Usage usage = Usage.sum(replay.play(trace).minutes());
      bytes.putAll(usage.rules);
      return of(String.format(Locale.ROOT, "simulated, for %,d events", usage.events), bytes);
    }
  }

  /** Each node counts what it has sent itself. One that does not answer is left out. */
  static ByteShares ofCluster(Nodes nodes, List<String> rules) {
    Map<String, Double> bytes = new TreeMap<>();
    rules.forEach(rule -> bytes.put(rule, 0.0));
    List<String> readings = nodes.textFromEach("/metrics");
    for (String metrics : readings) {
      for (Matcher line = SERIES.matcher(metrics); line.find(); ) {
        bytes.merge(line.group(1), Double.parseDouble(line.group(2)), Double::sum);
      }
    }
    return of(
        "sent by %d of %d nodes since each started".formatted(readings.size(), nodes.size()),
        bytes);
  }

  private static ByteShares of(String source, Map<String, Double> bytes) {
    double total = bytes.values().stream().mapToDouble(Double::doubleValue).sum();
    List<Share> shares = new ArrayList<>();
    bytes.forEach(
        (rule, own) -> shares.add(new Share(rule, Math.round(own), total == 0 ? 0 : own / total)));
    shares.sort(Comparator.comparingDouble(Share::share).reversed());
    return new ByteShares(source, shares);
  }

  void print(Output output) {
    output.line("");
    output.line("Bytes of statements and requests, " + source + ":");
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
