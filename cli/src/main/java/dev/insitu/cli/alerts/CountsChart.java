package dev.insitu.cli.alerts;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Output;
import java.util.ArrayList;
import java.util.List;

/** Draws each rule's alerts over time as one line of bars. */
final class CountsChart {
  private static final String BARS = "·▁▂▃▄▅▆▇█";

  private CountsChart() {}

  static void print(JsonNode counts, Output output) {
    if (counts.get("rules").isEmpty()) {
      output.note("no alerts");
      return;
    }
    String scale =
        "FROM %s, %,d s A BAR"
            .formatted(
                Output.preciseTime(counts.get("since").asLong()),
                counts.get("period_ms").asLong() / 1000);
    List<List<String>> rows = new ArrayList<>(List.of(List.of("RULE", "ALERTS", scale)));
    for (JsonNode rule : counts.get("rules")) {
      long most = rule.get("counts").valueStream().mapToLong(JsonNode::asLong).max().orElse(1);
      rows.add(
          List.of(
              rule.get("name").asText(),
              "%,d".formatted(rule.get("total").asLong()),
              rule.get("counts")
                  .valueStream()
                  .map(it -> bar(it.asLong(), most))
                  .collect(joining())));
    }
    output.table(rows);
  }

  private static String bar(long count, long most) {
    return String.valueOf(BARS.charAt((int) Math.ceil((BARS.length() - 1.0) * count / most)));
  }
}
