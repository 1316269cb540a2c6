package dev.insitu.cli.alerts;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.api.csv.RecordCsv;
import dev.insitu.cli.EventTable;
import dev.insitu.cli.Output;
import dev.insitu.cli.ShadowOption;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "alert", description = "Explains one alert: its totals, events and revisions.")
public final class AlertCommand implements Callable<Integer> {
  @Parameters(paramLabel = "OFFSET", description = "As 'insitu alerts' prints it.")
  long offset;

  @Mixin Target target;

  @Mixin Output output;
  @Mixin ShadowOption shadow;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode answer = target.coordinators().get(shadow.query().on("/v1/alerts/" + offset));
    output.result(answer, () -> print(answer.get("record"), answer.get("history")));
    return 0;
  }

  private void print(JsonNode alert, JsonNode history) {
    output.line(
        "%s matches %s v%d with probability %.4f, in the window that ends at %s."
            .formatted(
                alert.get("key").asText(),
                alert.get("rule").asText(),
                alert.get("version").asInt(),
                alert.get("probability").asDouble(),
                Output.preciseTime(alert.get("end").asLong())));
    if (alert.has("severity")) {
      output.line("Its severity is " + alert.get("severity").asText() + ".");
    }
    if (!alert.get("unheard").isEmpty()) {
      output.line("It leaves out the unreachable " + names(alert.get("unheard")) + ".");
    }
    if (alert.has("event_count")) {
      output.line(
          (alert.get("complete").asBoolean()
                  ? "Relevant events in the window: %,d."
                  : "Events counted: %,d. The window may have more, and higher totals.")
              .formatted(alert.get("event_count").asLong()));
      alert.get("totals").forEach(total -> output.line("  " + RecordCsv.total(total)));
    }
    output.line("");
    output.table(EventTable.rows(withSteps(alert)));
    if (history.size() > 1) {
      output.line("");
      output.table(historyRows(history));
    }
  }

  private static List<JsonNode> withSteps(JsonNode alert) {
    List<JsonNode> events = new ArrayList<>();
    for (JsonNode event : alert.get("events")) {
      JsonNode step = alert.path("steps").path(events.size());
      // No column can have this name.
      events.add(step.isTextual() ? event.<ObjectNode>deepCopy().set("(step)", step) : event);
    }
    return events;
  }

  private static List<List<String>> historyRows(JsonNode history) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("OFFSET", "TYPE", "RAISED", "PROBABILITY", "UNHEARD"));
    for (JsonNode record : history) {
      rows.add(
          List.of(
              record.get("offset").asText(),
              record.get("type").asText(),
              Output.preciseTime(record.get("raised_at").asLong()),
              "%.4f".formatted(record.get("probability").asDouble()),
              names(record.get("unheard"))));
    }
    return rows;
  }

  private static String names(JsonNode sites) {
    return sites.valueStream().map(JsonNode::asText).collect(joining(", "));
  }
}
