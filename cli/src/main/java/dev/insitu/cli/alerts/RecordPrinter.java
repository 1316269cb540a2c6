package dev.insitu.cli.alerts;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.api.csv.Csv;
import dev.insitu.api.csv.RecordCsv;
import dev.insitu.cli.Output;
import dev.insitu.protocol.message.AlertCommands.Gap;

/** Prints records of the alert log as they come: as a table, as CSV or as JSON. */
final class RecordPrinter {
  /** The widths are fixed, as rows are printed before the next ones are known. */
  private static final String ROW = "%-7s %-20s %-9s %-20s %-18s %-12s %s";

  private final Output output;
  private final boolean csv;
  private long printed;

  RecordPrinter(Output output, boolean csv) {
    this.output = output;
    this.csv = csv;
    if (csv) {
      output.export(Csv.heading(RecordCsv.COLUMNS));
    }
  }

  long printed() {
    return printed;
  }

  void print(JsonNode record) {
    if (csv) {
      output.export(RecordCsv.row(record));
    } else {
      output.result(record, () -> printRow(record));
    }
    printed++;
  }

  private void printRow(JsonNode record) {
    if (printed == 0) {
      output.line(ROW.formatted("OFFSET", "END", "TYPE", "RULE", "KEY", "PROBABILITY", "UNHEARD"));
    }
    String type = record.get("type").asText();
    if (type.equals("gap")) {
      printGap(record);
      return;
    }
    output.line(
        ROW.formatted(
                    record.get("offset"),
                    Output.time(record.get("end").asLong()),
                    type,
                    record.get("rule").asText(),
                    record.get("key").asText(),
                    "%.4f".formatted(record.get("probability").asDouble()),
                    record.get("unheard").valueStream().map(JsonNode::asText).collect(joining(" ")))
                .stripTrailing()
            + action(record.path("action")));
  }

  private static String action(JsonNode action) {
    if (action.isMissingNode()) {
      return "";
    }
    return action.get("acted").asBoolean()
        ? "  (on the list %s)".formatted(action.get("list").asText())
        : "  (not added to %s: %s)"
            .formatted(action.get("list").asText(), action.get("reason").asText());
  }

  private void printGap(JsonNode gap) {
    String site = gap.get("site").asText();
    String since = Output.time(gap.get("from").asLong());
    String words;
    if (gap.has("rule")) {
      words = "matches of %s since %s may be missing".formatted(gap.get("rule").asText(), since);
    } else if (site.equals(Gap.ALL_SITES)) {
      words = "the log was restored or emptied; records since %s may be lost".formatted(since);
    } else {
      words = "matches at %s since %s may be missing".formatted(site, since);
    }
    output.line(
        "%-7s %-20s %-9s %s"
            .formatted(gap.get("offset"), Output.time(gap.get("until").asLong()), "gap", words));
  }
}
