package dev.insitu.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Prints the outcome of a backtest for a person. */
final class BacktestPrinter {
  private BacktestPrinter() {}

  static void print(Output output, JsonNode outcome) {
    String rule = outcome.get("rule").asText();
    String reason = outcome.path("reason").asText("it was cancelled");
    JsonNode result = outcome.get("result");
    if (result == null) {
      output.line("the backtest of %s has no result: %s".formatted(rule, reason));
      return;
    }
    double share = result.get("key_share").asDouble();
    output.line(
        "%s would have raised %s%s for %s from %s to %s"
            .formatted(
                rule,
                share < 1 ? "about " : "",
                count(result.get("alerts"), "alert"),
                count(result.get("keys"), "key"),
                Output.time(result.get("from").asLong()),
                Output.time(outcome.get("until").asLong())));
    output.line(
        "%d of %s went through %s in %.1f s, which moved %,d bytes"
            .formatted(
                result.get("sites").asInt() - result.get("unheard").size(),
                count(result.get("sites"), "site"),
                count(result.get("events"), "event"),
                outcome.get("elapsed_ms").asLong() / 1000.0,
                result.get("backtest_bytes").asLong()));
    output.line(
        "live, it would send roughly %,.1f bytes a second; sending all its events would take %,.1f"
            .formatted(
                result.get("live_bytes_per_second").asDouble(),
                result.get("central_bytes_per_second").asDouble()));
    if (share < 1) {
      output.line(
          "the counts are estimated from %.3g%% of the keys, since %s"
              .formatted(100 * share, reason));
    }
    printOmissions(output, result);
    result.path("warnings").forEach(warning -> output.line(warning.asText()));
    printThresholds(output, result.get("thresholds"));
    printAlerts(output, outcome.get("records"), result.get("alerts").asLong());
    output.line("");
  }

  private static void printOmissions(Output output, JsonNode result) {
    if (!result.get("unheard").isEmpty()) {
      output.line("unheard, so their events may be missing: " + names(result.get("unheard")));
    }
    if (result.has("kept_from")) {
      output.line(
          "events from before %s have expired, and are missing from the windows that reach back to them"
              .formatted(Output.time(result.get("kept_from").asLong())));
    }
    if (result.get("skipped").asLong() > 0) {
      output.line(
          "%s had too many events to be judged, and may have alerts too: %s"
              .formatted(count(result.get("skipped"), "key"), names(result.get("skipped_keys"))));
    }
  }

  private static void printThresholds(Output output, JsonNode sweeps) {
    for (JsonNode sweep : sweeps) {
      List<List<String>> rows =
          new ArrayList<>(List.of(List.of(sweep.get("of").asText(), "ALERTS", "")));
      for (JsonNode point : sweep.get("points")) {
        rows.add(
            List.of(
                point.get("value").asText(),
                "%,d".formatted(point.get("alerts").asLong()),
                point.get("current").asBoolean() ? "as written" : ""));
      }
      output.line("");
      output.table(rows);
    }
  }

  private static void printAlerts(Output output, JsonNode records, long total) {
    if (records.isEmpty()) {
      return;
    }
    List<List<String>> rows =
        new ArrayList<>(List.of(List.of("END", "KEY", "PROBABILITY", "EVENTS")));
    for (JsonNode alert : records) {
      rows.add(
          List.of(
              Output.time(alert.get("end").asLong()),
              alert.get("key").asText(),
              "%.4f".formatted(alert.get("probability").asDouble()),
              alert.get("event_count").asText()));
    }
    output.line("");
    output.table(rows);
    if (records.size() < total) {
      output.line("these are of keys chosen at random; see more with --alerts or --json");
    }
  }

  private static String count(JsonNode number, String noun) {
    return "%,d %s%s".formatted(number.asLong(), noun, number.asLong() == 1 ? "" : "s");
  }

  private static String names(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
  }
}
