package dev.insitu.cli.rules;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import de.siegmar.fastcsv.reader.CsvParseException;
import dev.insitu.cli.RulesFile;
import dev.insitu.cli.TimeUnitOption;
import dev.insitu.cli.events.NamedRow;
import dev.insitu.host.config.ConfigException;
import dev.insitu.ingest.CsvRow;
import dev.insitu.ingest.TextFile;
import dev.insitu.reference.Match;
import dev.insitu.reference.Reference;
import dev.insitu.reference.trace.Cells;
import dev.insitu.reference.trace.TimeColumn;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A file of tests for rules. Each is some events, and all the alerts that they are due. */
record RuleTests(@Nullable String rules, @Nullable List<Case> tests) {
  private static final String SHAPE =
      "a file has rules and tests; a test has name, rule, events and alerts; an alert has key, end"
          + " and probability";

  /** Expected probabilities are written by hand, to three places. */
  private static final double TOLERANCE = 0.0005;

  record Case(String name, String rule, String events, @Nullable List<Alert> alerts) {}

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

  static List<Outcome> run(Path file, TimeUnitOption timeUnit) throws IOException {
    RuleTests suite = read(file);
    List<Rule> rules = RulesFile.parse(file.resolveSibling(suite.rules)).rules();
    List<Outcome> outcomes = new ArrayList<>();
    for (Case test : Objects.requireNonNull(suite.tests)) {
      try {
        outcomes.add(run(file, test, RulesFile.named(rules, test.rule), timeUnit.newColumn()));
      } catch (IllegalArgumentException | CsvParseException mistake) {
        throw new IllegalArgumentException(
            "%s, test '%s': %s".formatted(file, test.name, mistake.getMessage()));
      }
    }
    return outcomes;
  }

  private static RuleTests read(Path file) throws IOException {
    try {
      RuleTests suite =
          new YAMLMapper()
              .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
              .readValue(TextFile.readWhole(file), RuleTests.class);
      if (suite == null
          || suite.rules == null
          || suite.tests == null
          || suite.tests.isEmpty()
          || suite.tests.stream().anyMatch(test -> test == null || test.events == null)) {
        throw new ConfigException(file, 1, 1, "rules, tests or a test's events are missing", SHAPE);
      }
      return suite;
    } catch (JsonProcessingException mistake) {
      JsonLocation place = Objects.requireNonNullElse(mistake.getLocation(), JsonLocation.NA);
      String reason =
          mistake instanceof UnrecognizedPropertyException unknown
              ? "there is no setting named " + unknown.getPropertyName()
              : "this is not the YAML of a test";
      throw new ConfigException(file, place.getLineNr(), place.getColumnNr(), reason, SHAPE);
    }
  }

  private static Outcome run(Path file, Case test, Rule rule, TimeColumn times) {
    List<Alert> unexpected = new ArrayList<>();
    for (Match match : new Reference(rule).alerts(events(test.events, rule.stream(), times))) {
      unexpected.add(new Alert(match.key(), match.endMs(), match.probability()));
    }
    List<Alert> missing = new ArrayList<>();
    for (Alert expected : Objects.requireNonNullElse(test.alerts, List.<Alert>of())) {
      unexpected.stream()
          .filter(expected::admits)
          .findFirst()
          .ifPresentOrElse(unexpected::remove, () -> missing.add(expected));
    }
    boolean passed = missing.isEmpty() && unexpected.isEmpty();
    return new Outcome(file.toString(), test.name, passed, missing, unexpected);
  }

  private static List<Event> events(String csv, Schema stream, TimeColumn times) {
    List<Event> events = new ArrayList<>();
    for (NamedRow row :
        NamedRow.afterHeader(CsvRow.reader().build(CsvRow.parser(), csv).iterator())) {
      try {
        long copies = row.find("copies").map(Cells::wholeNumber).orElse(1L);
        for (long copy = 0; copy < copies; copy++) {
          events.add(event(row, copy, stream, times));
        }
      } catch (IllegalArgumentException | NoSuchElementException mistake) {
        throw new IllegalArgumentException(
            "line %d of its events: %s".formatted(row.line(), mistake.getMessage()));
      }
    }
    events.sort(Comparator.comparingLong(Event::time));
    return events;
  }

  private static Event event(NamedRow row, long copy, Schema stream, TimeColumn times) {
    List<Value> values =
        stream.columns().stream()
            .map(
                column ->
                    Cells.parse(
                        column, row.cell(column) == null ? null : cell(row, column.name(), copy)))
            .toList();
    return new Event(times.read(cell(row, "time", copy)), cell(row, "site", copy), values);
  }

  private static String cell(NamedRow row, String column, long copy) {
    return row.get(column).replace("{n}", Long.toString(copy));
  }
}
