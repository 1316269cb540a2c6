package dev.insitu.cli.operations;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import dev.insitu.cli.rules.RulesCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description =
        "Shows the nodes, sites and rules of a cluster. Exits with 3 unless all are well and nothing lags.")
public final class StatusCommand implements Callable<Integer> {
  @Mixin Target target;

  @Mixin Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Nodes coordinators = target.coordinators();
    NodeReport nodes;
    try {
      nodes = NodeReport.fetch(coordinators);
    } catch (IOException silence) {
      throw new IOException(
          "detection has stopped, or the coordinators can't be reached from here: "
              + silence.getMessage());
    }
    ObjectNode status = Output.JSON.valueToTree(nodes);
    if (!nodes.isFromReadyNode()) {
      output.result(status, () -> nodes.print(output));
      return Failures.FOUND_WANTING;
    }
    try {
      status.setAll((ObjectNode) coordinators.get("/v1/overview"));
      status.remove("traffic");
      status.set("rules", coordinators.get("/v1/rules").get("rules"));
    } catch (IOException silence) {
      output.result(
          status.put("stopped", silence.getMessage()),
          () -> {
            nodes.print(output);
            output.line("Detection has stopped: " + silence.getMessage() + ".");
          });
      return Failures.FOUND_WANTING;
    }
    long reachable =
        status.get("sites").valueStream().filter(site -> site.get("reachable").asBoolean()).count();
    output.result(status, () -> print(status, nodes, reachable));
    return nodes.isWell() && reachable == status.get("sites").size() && lagging(status).isEmpty()
        ? 0
        : Failures.FOUND_WANTING;
  }

  private void print(JsonNode status, NodeReport nodes, long reachable) {
    nodes.print(output);
    output.line(
        "%d of %d sites are reachable. The coordinators at %s are active."
            .formatted(reachable, status.get("sites").size(), status.get("active").asText()));
    if (status.has("standby")) {
      output.line(StandbyCommand.sentence(status.get("standby")));
    }
    output.line("");
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("SITE", "STATE", "READY", "LAG", "CLOCK", "EVENTS", "BYTES", "IF CENTRAL"));
    for (JsonNode site : status.get("sites")) {
      rows.add(
          List.of(
              site.get("name").asText(),
              site.get("reachable").asBoolean() ? "reachable" : "unreachable",
              nodes.readyIn(site.get("name").asText()),
              figure(site, "lag_ms", "%,d ms"),
              figure(site, "clock_offset_ms", "%+,d ms"),
              figure(site, "events_per_minute", "%,d/min"),
              figure(site, "bytes_per_minute", "%,d/min"),
              figure(site, "central_bytes_per_minute", "%,d/min")));
    }
    output.table(rows);
    output.line("");
    output.table(RulesCommand.rows(status.get("rules")));
    if (!lagging(status).isEmpty()) {
      output.line("");
      output.line(
          "The alerts of these rules come late: " + String.join(", ", lagging(status)) + ".");
    }
  }

  /** Another status may outrank {@code lagging}, so this goes by the lag itself. */
  private static List<String> lagging(JsonNode status) {
    return status
        .get("rules")
        .valueStream()
        .filter(rule -> rule.has("lag_ms"))
        .map(rule -> rule.get("name").asText())
        .toList();
  }

  private static String figure(JsonNode site, String field, String format) {
    return site.has(field) ? format.formatted(site.get(field).asLong()) : "-";
  }
}
