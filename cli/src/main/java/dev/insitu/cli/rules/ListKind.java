package dev.insitu.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What the commands for lists and for tables share. A table is a list whose entries have values.
 */
enum ListKind {
  LIST("lists", "entries"),
  TABLE("tables", "rows");

  private static final int PAGE_ITEMS = 10_000;
  private static final int SHOWN_ITEMS = 20;
  private static final int SHOWN_NAMES = 10;

  private final String plural;
  private final String items;

  ListKind(String plural, String items) {
    this.plural = plural;
    this.items = items;
  }

  String path() {
    return "/v1/" + plural;
  }

  String pathOf(String name) {
    return path() + "/" + Nodes.segment(name);
  }

  String pathOf(String name, String key) {
    return pathOf(name) + "/" + Nodes.segment(key);
  }

  JsonNode firstPage(Nodes nodes, String name) throws IOException, InterruptedException {
    return nodes.get(pathOf(name) + "?limit=" + SHOWN_ITEMS);
  }

  void printOverview(Nodes nodes, Output output) throws IOException, InterruptedException {
    JsonNode answer = nodes.get(path());
    output.result(answer, () -> printStatuses(output, answer.get(plural).valueStream().toList()));
  }

  void printAllItems(Nodes nodes, Output output, String name, Function<JsonNode, String> format)
      throws IOException, InterruptedException {
    Set<JsonNode> versions = new HashSet<>();
    for (String after = ""; after != null && !output.isClosed(); ) {
      JsonNode page = nodes.get(pathOf(name) + "?limit=" + PAGE_ITEMS + after);
      versions.add(page.get("version"));
      output.results(page.get(items), format);
      after = page.has("next") ? "&after=" + Nodes.segment(page.get("next").asText()) : null;
    }
    if (versions.size() > 1) {
      output.note(
          "warning: the %s changed while it was read, so these %s are of several versions"
              .formatted(name().toLowerCase(Locale.ROOT), items));
    }
  }

  /** A site tells from which event on it uses the version, and a coordinator the rest. */
  void printStatuses(Output output, List<JsonNode> lists) {
    boolean ofSite = lists.stream().anyMatch(list -> list.has("seq"));
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        ofSite
            ? List.of(name(), "VERSION", "CHANGED", "FROM SEQ")
            : List.of(name(), "VERSION", "CHANGED", "ENTRIES", "RULES", "SITES THAT LACK IT"));
    for (JsonNode list : lists) {
      List<String> row =
          new ArrayList<>(
              List.of(
                  list.get("name").asText(),
                  list.get("version").asText(),
                  time(list.path("changed_at"))));
      row.addAll(
          ofSite
              ? List.of(list.get("seq").asText())
              : List.of(
                  "%,d".formatted(list.get("size").asLong()),
                  names(list.get("rules")),
                  names(list.get("lacking"))));
      rows.add(row);
    }
    output.table(rows);
  }

  static void printChange(Output output, JsonNode list) {
    long size = list.get("size").asLong();
    output.result(
        list,
        () ->
            output.line(
                "%s: version %d, with %,d %s"
                    .formatted(
                        list.get("name").asText(),
                        list.get("version").asLong(),
                        size,
                        size == 1 ? "entry" : "entries")));
  }

  static String time(JsonNode epochMs) {
    return epochMs.isNumber() ? Output.time(epochMs.asLong()) : "-";
  }

  static String names(JsonNode array) {
    String first =
        array
            .valueStream()
            .limit(SHOWN_NAMES)
            .map(JsonNode::asText)
            .collect(Collectors.joining(", "));
    return array.isEmpty()
        ? "-"
        : array.size() > SHOWN_NAMES
            ? first + " and " + (array.size() - SHOWN_NAMES) + " more"
            : first;
  }
}
