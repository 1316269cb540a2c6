package dev.insitu.cli.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.cli.ListFiles;
import dev.insitu.cli.RulesFile;
import dev.insitu.cli.TimeUnitOption;
import dev.insitu.host.config.ConfigException;
import dev.insitu.ingest.RowReader;
import dev.insitu.ingest.TimeColumn;
import dev.insitu.ingest.file.EventFile;
import dev.insitu.ingest.file.Lines;
import dev.insitu.ingest.file.TraceException;
import dev.insitu.reference.Lists;
import dev.insitu.reference.Match;
import dev.insitu.reference.Reference;
import dev.insitu.reference.trace.UniqueIds;
import dev.insitu.rules.Event;
import dev.insitu.rules.ListEntries;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A file of tests for rules. Each is some events, and all the alerts that they are due. */
final class RuleTests {
  private static final String SHAPE =
      "a file has rules, lists, tables and tests; a test has name, rule, lists, tables, events and alerts; an alert has key, end and probability";

  /** Expected probabilities are written by hand, to three places. */
  private static final double TOLERANCE = 0.0005;

  private static final int MOST_COPIES = 1_000_000;

  private static final Comparator<Alert> MOST_EXACT_FIRST =
      Comparator.comparing((Alert alert) -> alert.end() == null)
          .thenComparing(alert -> alert.probability() == null);

  private RuleTests() {}

  /** What is left out is not compared. */
  record Alert(String key, @Nullable Long end, @Nullable Double probability) {
    boolean admits(Alert actual) {
      return actual.key.equals(key)
          && (end == null || end.equals(actual.end))
          && (probability == null
              || Math.abs(probability - Objects.requireNonNull(actual.probability)) <= TOLERANCE);
    }

    @Override
    public String toString() {
      return "key \"%s\"".formatted(key)
          + (end == null ? "" : ", end " + end)
          + (probability == null ? "" : ", probability %.4f".formatted(probability));
    }
  }

  record Outcome(
      String file, String name, boolean passed, List<Alert> missing, List<Alert> unexpected) {}

  static List<Outcome> run(Path file, TimeUnitOption timeUnit, Consumer<String> notes)
      throws IOException {
    List<Outcome> outcomes = new ArrayList<>();
    for (YamlNode suite : YamlNode.documents(file, SHAPE)) {
      suite.allowOnly("rules", "lists", "tables", "tests");
      Script script = RulesFile.parse(file.resolveSibling(suite.get("rules").text()));
      Lists shared = listsOf(suite, script, Lists.NONE, notes);
      for (YamlNode test : suite.get("tests").items()) {
        test.allowOnly("name", "rule", "lists", "tables", "events", "alerts");
        Lists lists = listsOf(test, script, shared, notes);
        String name = test.find("name").map(YamlNode::text).orElse("test " + (outcomes.size() + 1));
        String ruleName = test.get("rule").text();
        YamlNode given = test.get("events");
        List<Alert> expected =
            test.find("alerts").map(YamlNode::items).orElse(List.of()).stream()
                .map(RuleTests::expected)
                .toList();
        try {
          Rule rule = RulesFile.named(script.rules(), ruleName);
          List<Event> events = new ArrayList<>();
          for (Map.Entry<Schema, String> table : tablesOf(given, rule.stream()).entrySet()) {
            Schema stream = table.getKey().declared();
            events(table.getValue(), stream, timeUnit.newColumn(), notes)
                .forEach(event -> events.add(lists.rowOf(rule.stream(), stream.name(), event)));
          }
          events.sort(Comparator.comparingLong(Event::time));
          outcomes.add(compare(file, name, expected, new Reference(rule).alerts(events)));
        } catch (IllegalArgumentException mistake) {
          throw new IllegalArgumentException(
              "%s, test '%s': %s".formatted(file, name, mistake.getMessage()));
        }
      }
    }
    if (outcomes.isEmpty()) {
      throw new ConfigException(file, 1, 1, "there are no tests", SHAPE);
    }
    return outcomes;
  }

  /** The CSV of each stream. A rule on several has one under the name of each that has events. */
  private static Map<Schema, String> tablesOf(YamlNode events, Schema rows) {
    if (rows.join() == null && !events.isMapping()) {
      return Map.of(rows, events.text());
    } else if (!events.isMapping() || events.entries().isEmpty()) {
      throw events.mistake(
          "the rule reads several streams, so give the events of each under its name, as in '%s: |'"
              .formatted(rows.sources().get(0).name()));
    }
    Map<Schema, String> tables = new LinkedHashMap<>();
    events
        .entries()
        .forEach(
            (name, csv) ->
                tables.put(
                    Schema.named(name, rows.sources())
                        .orElseThrow(() -> csv.mistake("the rule reads no stream named " + name)),
                    csv.text()));
    return tables;
  }

  /**
   * The lists and tables that a file or a test gives take the place of those with the same names.
   */
  private static Lists listsOf(
      YamlNode owner, Script script, Lists inherited, Consumer<String> notes) throws IOException {
    Map<String, Set<String>> lists = new HashMap<>(inherited.entries());
    owner
        .find("lists")
        .map(YamlNode::entries)
        .orElse(Map.of())
        .forEach(
            (name, entries) -> {
              if (!script.lists().contains(name)) {
                throw entries.mistake("the rules declare no list named " + name);
              }
              lists.put(
                  name, entries.items().stream().map(RuleTests::entry).collect(Collectors.toSet()));
            });
    Map<String, Lists.Rows> tables = new HashMap<>(inherited.tables());
    for (Map.Entry<String, YamlNode> given :
        owner.find("tables").map(YamlNode::entries).orElse(Map.of()).entrySet()) {
      String name = given.getKey();
      YamlNode csv = given.getValue();
      TableSchema table =
          TableSchema.named(name, script.tables())
              .orElseThrow(() -> csv.mistake("the rules declare no table named " + name));
      try {
        Lines lines = Lines.open(name, new ByteArrayInputStream(csv.text().getBytes(UTF_8)));
        tables.put(name, ListFiles.rowsOf(lines, table, notes));
      } catch (TraceException bad) {
        throw csv.mistake(String.valueOf(bad.getMessage()));
      }
    }
    return new Lists(lists, tables);
  }

  private static String entry(YamlNode given) {
    ListEntries.refusal(given.text())
        .ifPresent(
            reason -> {
              throw given.mistake(reason);
            });
    return given.text();
  }

  private static Alert expected(YamlNode alert) {
    alert.allowOnly("key", "end", "probability");
    return new Alert(
        alert.get("key").text(),
        alert.find("end").map(RuleTests::endMs).orElse(null),
        alert.find("probability").map(RuleTests::probability).orElse(null));
  }

  private static long endMs(YamlNode end) {
    try {
      return end.text().contains(":")
          ? new TimeColumn(null).read(end.text())
          : RowReader.wholeNumber("end", end.text());
    } catch (IllegalArgumentException unreadable) {
      throw end.mistake("end must be whole milliseconds, or a time like 2027-01-04T16:30:00Z");
    }
  }

  private static double probability(YamlNode given) {
    if (!given.text().matches("[01]|0?\\.\\d+|1\\.0*|\\d(\\.\\d+)?[eE]-\\d+")) {
      throw given.mistake("probability must be a number from 0 to 1");
    }
    return Double.parseDouble(given.text());
  }

  private static Outcome compare(Path file, String name, List<Alert> expected, List<Match> due) {
    List<Alert> unexpected = new ArrayList<>();
    due.forEach(
        match -> unexpected.add(new Alert(match.key(), match.endMs(), match.probability())));
    List<Alert> missing = new ArrayList<>();
    // An alert that leaves out its end could take the match that another one names.
    for (Alert alert : expected.stream().sorted(MOST_EXACT_FIRST).toList()) {
      unexpected.stream()
          .filter(alert::admits)
          .findFirst()
          .ifPresentOrElse(unexpected::remove, () -> missing.add(alert));
    }
    boolean passed = missing.isEmpty() && unexpected.isEmpty();
    return new Outcome(file.toString(), name, passed, missing, unexpected);
  }

  private static List<Event> events(
      String csv, Schema stream, TimeColumn times, Consumer<String> notes) throws IOException {
    if (csv.strip().lines().count() < 2) {
      throw new IllegalArgumentException(
          "it has no events; after 'events: |', give a header and then a line for each");
    }
    List<Event> events = new ArrayList<>();
    try (EventFile rows =
        new EventFile(
            "its events", new StringReader(csv), stream, List.of("copies"), times, notes)) {
      rows.require("time");
      rows.require("site");
      while (rows.advance()) {
        for (int copy = 0, copies = copiesOf(rows); copy < copies; copy++) {
          String number = Integer.toString(copy);
          rows.editCells(cell -> cell.replace("{n}", number));
          events.add(rows.event());
        }
      }
    }
    if (events.isEmpty()) {
      throw new IllegalArgumentException("it has no events");
    } else if (!stream.unique().isEmpty()) {
      UniqueIds ids = new UniqueIds();
      return events.stream()
          .sorted(Comparator.comparingLong(Event::time))
          .filter(event -> ids.isNew(stream, event, IllegalArgumentException::new))
          .toList();
    }
    return events;
  }

  private static int copiesOf(EventFile row) {
    String copies = row.field("copies").strip();
    if (copies.isEmpty()) {
      return 1;
    } else if (!copies.matches("[1-9]\\d{0,6}") || Integer.parseInt(copies) > MOST_COPIES) {
      throw row.mistake("copies must be a whole number from 1 to %,d".formatted(MOST_COPIES));
    }
    return Integer.parseInt(copies);
  }
}
