package dev.insitu.cli.cases;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Prints cases for a person. */
record CasePrinter(Output output) {
  void printTable(List<JsonNode> cases) {
    if (cases.isEmpty()) {
      output.note("no cases");
      return;
    }
    table(
        List.of("ID", "KEY", "STATUS", "ASSIGNEE", "SEVERITY", "OPENED", "ALERTS", "RULES"),
        cases.stream()
            .map(
                one ->
                    List.of(
                        one.get("id").asText(),
                        one.get("key").asText(),
                        one.get("status").asText(),
                        one.get("assignee").asText("-"),
                        one.path("severity").asText("-"),
                        Output.time(one.get("opened_at").asLong()),
                        one.get("alerts").asText(),
                        String.join(", ", one.get("rules").findValuesAsText("name")))));
  }

  void printStanding(JsonNode one) {
    output.line(
        "case %s of %s is %s, and assigned to %s"
            .formatted(
                one.get("id").asText(),
                one.get("key").asText(),
                isOpen(one) ? "open" : "closed as " + one.get("status").asText(),
                one.get("assignee").asText("nobody")));
  }

  void printWhole(JsonNode one) {
    printStanding(one);
    JsonNode alerts = one.get("newest_alerts");
    if (!alerts.isEmpty()) {
      output.line("");
      table(
          List.of("WINDOW END", "RULE", "PROBABILITY", "OFFSET"),
          alerts
              .valueStream()
              .map(
                  alert ->
                      List.of(
                          Output.time(alert.get("end").asLong()),
                          alert.get("rule").asText(),
                          percent(alert.get("probability")),
                          alert.path("offset").asText("expired"))));
    }
    if (one.get("alerts").asLong() > alerts.size()) {
      output.line("and %,d earlier".formatted(one.get("alerts").asLong() - alerts.size()));
    }
    for (JsonNode edit : one.get("history")) {
      output.line("");
      output.line(
          "%s  %s %s"
              .formatted(
                  Output.time(edit.get("at").asLong()), edit.get("by").asText(), deeds(edit)));
      edit.path("comment").asText().lines().forEach(line -> output.line("    " + line));
    }
  }

  void printPrecision(JsonNode all) {
    table(
        List.of("RULE", "OPEN", "FRAUD", "FALSE ALARM", "PRECISION"),
        Stream.concat(all.get("rules").valueStream(), Stream.of(all))
            .map(
                tally ->
                    List.of(
                        tally.path("name").asText("(all cases)"),
                        tally.get("open").asText(),
                        tally.get("fraud").asText(),
                        tally.get("false_alarm").asText(),
                        percent(tally.get("precision")))));
  }

  private static String deeds(JsonNode edit) {
    List<String> deeds = new ArrayList<>();
    if (edit.has("status")) {
      deeds.add(isOpen(edit) ? "opened it" : "closed it as " + edit.get("status").asText());
    }
    if (edit.has("assignee")) {
      deeds.add("assigned it to " + edit.get("assignee").asText("nobody"));
    }
    if (edit.has("list")) {
      deeds.add("put the key on " + edit.get("list").asText());
    }
    return deeds.isEmpty() ? "commented" : String.join(" and ", deeds);
  }

  private static boolean isOpen(JsonNode one) {
    return one.get("status").asText().equals("open");
  }

  private static String percent(JsonNode share) {
    return share.isNull() ? "-" : String.format(Locale.ROOT, "%.1f%%", 100 * share.asDouble());
  }

  private void table(List<String> heading, Stream<List<String>> rows) {
    output.table(Stream.concat(Stream.of(heading), rows).toList());
  }
}
