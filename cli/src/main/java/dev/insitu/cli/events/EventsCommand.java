package dev.insitu.cli.events;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.insitu.api.csv.Csv;
import dev.insitu.api.csv.RecordCsv;
import dev.insitu.cli.EventTable;
import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import dev.insitu.cli.TimeRangeOptions;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "events",
    description =
        "Fetches a key's events from all sites, and shows how it stands under each rule. Exits with 3 if a site does not answer.")
public final class EventsCommand implements Callable<Integer> {
  private static final Comparator<JsonNode> AS_SAVED =
      Comparator.comparingLong((JsonNode event) -> event.get("saved_at").asLong())
          .thenComparing(event -> event.get("site").asText())
          .thenComparingLong(event -> event.get("seq").asLong());

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "COLUMN",
      description = "What some rule is partitioned by, such as caller.")
  @Nullable String column;

  @Parameters(index = "1", arity = "0..1", paramLabel = "VALUE", description = "The key.")
  @Nullable String value;

  @Option(
      names = "--alert",
      paramLabel = "OFFSET",
      description = "In place of a column and a value, all events of this alert's window.")
  @Nullable Long alert;

  @Option(
      names = "--stream",
      paramLabel = "NAME",
      description = "Needed only if several streams have that key.")
  @Nullable String stream;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Only the last N that were saved. Default: ${DEFAULT-VALUE}.")
  int limit = 100_000;

  @Option(names = "--csv", description = "Prints the events as a file for a spreadsheet.")
  boolean csv;

  @Mixin TimeRangeOptions times;

  @Mixin Target target;

  @Mixin Output output;

  /** Other rules may have the same key on {@code narrower} sets of these streams. */
  private record Question(String stream, Query query, List<String> narrower) {
    Question(String stream, Query query) {
      this(stream, query, List.of());
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (alert == null ? value == null : column != null) {
      throw new IllegalArgumentException("give a column and a value, or else --alert");
    } else if (limit < 1) {
      throw new IllegalArgumentException("--limit must be at least 1");
    }
    Nodes coordinators = target.coordinators();
    Question question = alert == null ? ofKey(coordinators) : ofAlert(coordinators);
    ObjectNode found = fetchAll(coordinators, question);
    List<JsonNode> events = found.get("events").valueStream().toList();
    if (csv) {
      export(events);
    } else {
      output.result(found, () -> print(events, found.get("rules")));
    }
    noteWhatIsMissing(found);
    return found.get("unheard").isEmpty() ? 0 : Failures.FOUND_WANTING;
  }

  private Question ofKey(Nodes coordinators) throws IOException, InterruptedException {
    Query query = Query.NONE.with("column", column).with("value", value);
    if (stream != null) {
      return new Question(stream, query);
    }
    List<JsonNode> keys = coordinators.get("/v1/keys").get("keys").valueStream().toList();
    List<String> streams =
        keys.stream()
            .filter(key -> key.get("column").asText().equals(column))
            .map(key -> key.get("stream").asText())
            .toList();
    // A rule on several streams gives the events of them all.
    List<String> widest =
        streams.stream()
            .filter(
                one ->
                    streams.stream()
                        .allMatch(
                            other ->
                                Set.of(one.split(",", -1))
                                    .containsAll(Set.of(other.split(",", -1)))))
            .toList();
    if (widest.isEmpty()) {
      throw new IllegalArgumentException(
          streams.isEmpty()
              ? "no rule is partitioned by %s; choose from %s"
                  .formatted(column, keys.stream().map(key -> key.get("column").asText()).toList())
              : "say with --stream which of %s is meant".formatted(streams));
    }
    return new Question(
        widest.get(0), query, streams.stream().filter(one -> !widest.contains(one)).toList());
  }

  private Question ofAlert(Nodes coordinators) throws IOException, InterruptedException {
    JsonNode answer = coordinators.get("/v1/alerts/" + alert);
    JsonNode window = answer.path("window");
    if (window.isMissingNode()) {
      throw new IllegalArgumentException("the alert's rule is no longer known");
    }
    return new Question(
        window.get("stream").asText(),
        Query.NONE
            .with("column", window.get("column").asText())
            .with("value", answer.get("record").get("key").asText())
            .with("since", window.get("since"))
            .with("until", window.get("until")));
  }

  /** The pages as one answer. */
  private ObjectNode fetch(Nodes coordinators, String streams, Query key)
      throws IOException, InterruptedException {
    String path = "/v1/streams/" + Nodes.segment(streams) + "/events";
    ObjectNode whole = Output.JSON.createObjectNode();
    List<JsonNode> events = new ArrayList<>();
    Set<String> unheard = new TreeSet<>();
    String next = null;
    do {
      Query query = times.addTo(key).with("after", next);
      JsonNode page = coordinators.get(query.with("limit", limit - events.size()).on(path));
      page.get("events").forEach(events::add);
      page.get("unheard").forEach(site -> unheard.add(site.asText()));
      whole.remove("next");
      whole.setAll((ObjectNode) page);
      next = page.has("next") ? page.get("next").asText() : null;
    } while (next != null && events.size() < limit);
    whole.putArray("events").addAll(events);
    return whole.set("unheard", Output.JSON.valueToTree(unheard));
  }

  /** An answer has only the rules that read just its streams, and only their archived events. */
  private ObjectNode fetchAll(Nodes coordinators, Question question)
      throws IOException, InterruptedException {
    ObjectNode found = fetch(coordinators, question.stream(), question.query());
    List<JsonNode> answers = new ArrayList<>(List.of(found));
    for (String narrower : question.narrower()) {
      ObjectNode answer = fetch(coordinators, narrower, question.query());
      if (!narrower.contains(",")) {
        answer.get("events").forEach(event -> addIfAbsent(event, "stream", narrower));
      }
      answers.add(answer);
    }
    found.set("rules", union(answers, "rules", rule -> rule.get("name").asText()));
    found.set("unheard", union(answers, "unheard", JsonNode::asText));
    List<JsonNode> events = distinctEvents(answers);
    if (events.size() > limit) {
      events = events.subList(events.size() - limit, events.size());
      JsonNode first = events.get(0);
      found.put(
          "next",
          Stream.of("saved_at", "seq", "site")
              .map(it -> first.get(it).asText())
              .collect(joining(".")));
    } else {
      answers.stream()
          .filter(answer -> answer.has("next"))
          .findFirst()
          .ifPresent(answer -> found.set("next", answer.get("next")));
    }
    found
        .putArray("events")
        .addAll(
            events.stream()
                .sorted(Comparator.comparingLong(it -> it.get("time").asLong()))
                .toList());
    return found;
  }

  private static void addIfAbsent(JsonNode event, String field, String text) {
    ((ObjectNode) event).putIfAbsent(field, TextNode.valueOf(text));
  }

  /** In the order of their saving. An archive may lack columns, so each has those of all copies. */
  private static List<JsonNode> distinctEvents(List<JsonNode> answers) {
    Map<JsonNode, ObjectNode> events = new TreeMap<>(AS_SAVED);
    for (JsonNode answer : answers) {
      for (JsonNode copy : answer.get("events")) {
        ObjectNode event = events.computeIfAbsent(copy, first -> Output.JSON.createObjectNode());
        copy.forEachEntry(event::putIfAbsent);
      }
    }
    return List.copyOf(events.values());
  }

  private static JsonNode union(
      List<JsonNode> answers, String field, Function<JsonNode, String> name) {
    return Output.JSON.valueToTree(
        answers.stream()
            .flatMap(answer -> answer.get(field).valueStream())
            .distinct()
            .sorted(Comparator.comparing(name))
            .toList());
  }

  private void print(List<JsonNode> events, JsonNode rules) {
    if (events.isEmpty()) {
      output.note("no events");
    } else {
      output.table(EventTable.rows(events));
      output.line("");
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("RULE", "STATUS", "PROBABILITY", "EVENTS", "TOTALS"));
    for (JsonNode rule : rules) {
      // Under SETTLE, the events that are missing may lower the probability.
      boolean complete = rule.get("complete").asBoolean();
      rows.add(
          List.of(
              rule.get("name").asText(),
              rule.get("status").asText(),
              "%.4f".formatted(rule.get("probability").asDouble()) + (complete ? "" : " so far"),
              (complete ? "" : ">= ") + rule.get("event_count").asText(),
              rule.get("totals").valueStream().map(RecordCsv::total).collect(joining("; "))));
    }
    output.table(rows);
  }

  private void export(List<JsonNode> events) {
    List<String> fields = EventTable.fieldsOf(events);
    output.export(Csv.heading(fields));
    for (JsonNode event : events) {
      output.export(Csv.line(fields.stream().map(name -> cell(name, event.path(name))).toList()));
    }
  }

  private static String cell(String name, JsonNode value) {
    if (name.equals("time")) {
      return Csv.time(value.asLong());
    }
    return value.isNumber()
        ? Csv.number(value.decimalValue())
        : value.isBoolean() ? value.asText() : Csv.text(EventTable.text(value));
  }

  private void noteWhatIsMissing(JsonNode found) {
    if (!found.get("unheard").isEmpty()) {
      output.note(
          "these sites did not answer, so events may be missing: "
              + found.get("unheard").valueStream().map(JsonNode::asText).collect(joining(", ")));
    }
    if (found.has("kept_from")) {
      output.note(
          "sites can't give all events from before "
              + Output.preciseTime(found.get("kept_from").asLong()));
    }
    if (found.has("next")) {
      output.note("there are earlier events: raise --limit");
    }
  }
}
