package dev.insitu.api.csv;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Writes a record of the alert log, as the API gives it, as one line of a spreadsheet. */
public final class RecordCsv {
  public static final List<String> COLUMNS =
      List.of(
          "offset",
          "type",
          "rule",
          "version",
          "key",
          "end",
          "probability",
          "event_count",
          "complete",
          "summary",
          "unheard",
          "raised_at",
          "id",
          "severity");

  private RecordCsv() {}

  public static String row(JsonNode record) {
    boolean isGap = record.get("type").asText().equals("gap");
    return Csv.line(
        List.of(
            Csv.number(record.get("offset").decimalValue()),
            record.get("type").asText(),
            Csv.text(record.path("rule").asText()),
            record.path("version").asText(),
            Csv.text(record.path("key").asText()),
            Csv.time(record.get(isGap ? "until" : "end").asLong()),
            record.path("probability").asText(),
            record.path("event_count").asText(),
            record.path("complete").asText(),
            Csv.text(isGap ? gap(record) : summary(record)),
            Csv.text(
                record.path("unheard").valueStream().map(JsonNode::asText).collect(joining(" "))),
            Csv.time(record.get("raised_at").asLong()),
            Csv.text(record.path("id").asText()),
            record.path("severity").asText()));
  }

  /** One of an alert's totals against its bound, in words. */
  public static String total(JsonNode total) {
    String value = total.get("of").asText() + " = " + amount(total.get("expected"));
    return !total.path("bound").isNumber()
        ? value
        : "%s (needs %s %s)"
            .formatted(
                value,
                total.get("comparison").asText(),
                total.get("bound").decimalValue().stripTrailingZeros().toPlainString());
  }

  private static String summary(JsonNode alert) {
    return alert.path("totals").isEmpty()
        ? alert.path("steps").valueStream().map(JsonNode::asText).collect(joining(" "))
        : alert.get("totals").valueStream().map(RecordCsv::total).collect(joining("; "));
  }

  private static String amount(JsonNode number) {
    BigDecimal rounded = number.decimalValue().setScale(3, RoundingMode.HALF_EVEN);
    return number.isNull() ? "none" : rounded.stripTrailingZeros().toPlainString();
  }

  private static String gap(JsonNode gap) {
    String site = gap.get("site").asText();
    return "matches at %s since %s may be missing"
        .formatted(site.equals("*") ? "any site" : site, Csv.time(gap.get("from").asLong()));
  }
}
