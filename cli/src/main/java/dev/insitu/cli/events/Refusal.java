package dev.insitu.cli.events;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.ingest.BadValue;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Why a site has refused a batch, or one of its rows. */
record Refusal(long line, String reason) {
  private static final Pattern TOO_OLD =
      Pattern.compile("time (-?\\d+) is too old: (.*?) before now, (\\d+).*");

  /** Whether the status says that a batch is bad, or that one of its ids has other values. */
  static boolean isOfRows(int status) {
    return status == 400 || status == 409;
  }

  /** Of a problem document, or of an entry of a receipt's rejected rows. */
  static Refusal of(JsonNode problem) {
    return new Refusal(
        problem.path("line").asLong(),
        problem.path("reason").asText(problem.path("detail").asText()));
  }

  /** Each row's first line in the body of a batch, where the header is the first. */
  static List<Long> linesOf(List<Row> batch) {
    List<Long> lines = new ArrayList<>();
    long line = 2;
    for (Row row : batch) {
      lines.add(line);
      line += row.text().lines().count();
    }
    return lines;
  }

  /** The position of the row that it names, or a negative number. */
  int blamedAmong(List<Long> lines) {
    int found = Collections.binarySearch(lines, line);
    return found >= 0 ? found : -found - 2;
  }

  boolean isOfUnknownColumn(String name) {
    return reason.startsWith("unknown column " + BadValue.quote(name));
  }

  boolean isTooOld() {
    return reason.matches("time -?\\d+ is too old.*");
  }

  boolean isAhead() {
    return reason.matches("time -?\\d+ is in the future.*");
  }

  /** Such a refusal names no row, but that of the next try does. */
  boolean agedWhileItWaited() {
    return reason.startsWith("an event is too old");
  }

  /** The site's time, which it tells if a row is too old. */
  OptionalLong nowMs() {
    Matcher tooOld = TOO_OLD.matcher(reason);
    return tooOld.matches()
        ? OptionalLong.of(Long.parseLong(tooOld.group(3)))
        : OptionalLong.empty();
  }

  /** An old row gets the same words in every run, so that it is set aside once. */
  String reasonFor(Row row) {
    Matcher tooOld = TOO_OLD.matcher(reason);
    return tooOld.matches()
        ? "time %s is too old: %s ago"
            .formatted(Instant.ofEpochMilli(row.timeMs()), tooOld.group(2))
        : reason;
  }
}
