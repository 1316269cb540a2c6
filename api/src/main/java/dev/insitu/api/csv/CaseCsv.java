package dev.insitu.api.csv;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** Writes a case, as the API gives it, as one line of a spreadsheet. */
public final class CaseCsv {
  public static final List<String> COLUMNS =
      List.of(
          "id",
          "key",
          "status",
          "assignee",
          "severity",
          "alerts",
          "rules",
          "probability",
          "opened_at",
          "last_end",
          "edited_at");

  private CaseCsv() {}

  public static String row(JsonNode one) {
    return Csv.line(
        List.of(
            Csv.number(one.get("id").decimalValue()),
            Csv.text(one.get("key").asText()),
            one.get("status").asText(),
            Csv.text(one.get("assignee").asText("")),
            one.path("severity").asText(),
            one.get("alerts").asText(),
            Csv.text(String.join(" ", one.get("rules").findValuesAsText("name"))),
            one.path("probability").asText(),
            time(one.path("opened_at")),
            time(one.path("last_end")),
            time(one.path("edited_at"))));
  }

  private static String time(JsonNode epochMs) {
    return epochMs.isNumber() ? Csv.time(epochMs.asLong()) : "";
  }
}
