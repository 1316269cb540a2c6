package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.ingest.Json;
import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Severity;
import dev.insitu.rules.Shadow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Renders the records of the alert log as users see them. Safe for concurrent use. */
public final class RecordJson {
  private static final int ABRIDGED_KEY = 1024;
  private static final ObjectMapper TREES =
      new ObjectMapper()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);

  private final Supplier<List<Schema>> streams;
  private final BiFunction<Long, Command.Alert, Optional<Severity>> severities;
  private final UnaryOperator<Command.Alert> asRaised;

  /** A stream only gains columns at its end, so its latest version names those of any record. */
  public RecordJson(
      Supplier<List<Schema>> streams,
      BiFunction<Long, Command.Alert, Optional<Severity>> severities) {
    this(streams, severities, UnaryOperator.identity());
  }

  private RecordJson(
      Supplier<List<Schema>> streams,
      BiFunction<Long, Command.Alert, Optional<Severity>> severities,
      UnaryOperator<Command.Alert> asRaised) {
    this.asRaised = asRaised;
    this.streams = streams;
    this.severities = severities;
  }

  public RecordJson(CoordinatorApi coordinator) {
    this(coordinator::streams, coordinator::severityOf, coordinator::asRaised);
  }

  /** For the alerts of rules that never change. */
  public RecordJson(Script script) {
    this(
        always(script.catalogStreams()),
        (offset, alert) ->
            script.rules().stream()
                .filter(it -> it.name().equals(alert.rule()))
                .findAny()
                .flatMap(Rule::severity));
  }

  /** The record as one line of JSON, without a line break. */
  public String render(long offset, Command.Published record) {
    return new String(Json.object(json -> writeFields(json, offset, record)), UTF_8);
  }

  JsonNode tree(long offset, Command.Published record) {
    try {
      return TREES.readTree(Json.object(json -> writeFields(json, offset, record)));
    } catch (IOException impossibleInMemory) {
      throw new UncheckedIOException(impossibleInMemory);
    }
  }

  /**
   * The record for a reader that takes no large ones. Its events have no columns, a long key is cut
   * short in {@code key} and {@code id}, and {@code abridged} says so.
   */
  public String renderAbridged(long offset, Command.Alert whole) {
    Command.Alert alert = abridged(whole);
    byte[] line =
        Json.object(
            json -> {
              writeFields(json, offset, alert);
              json.writeBooleanField("abridged", true);
            });
    return new String(line, UTF_8);
  }

  /** A key that is cut short ends in a digest, so that ids stay distinct. */
  public static Command.Alert abridged(Command.Alert alert) {
    String key = alert.key();
    if (key.codePointCount(0, key.length()) > ABRIDGED_KEY) {
      key =
          key.substring(0, key.offsetByCodePoints(0, ABRIDGED_KEY))
              + "…"
              + UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
    }
    List<Command.Exhibit> bare =
        alert.evidence().stream()
            .map(
                it ->
                    new Command.Exhibit(
                        it.seq(), new Event(it.event().time(), it.event().site(), List.of())))
            .toList();
    return new Command.Alert(
        alert.revision(),
        alert.rule(),
        alert.version(),
        alert.stream(),
        key,
        alert.endMs(),
        alert.probability(),
        alert.asOfMs(),
        alert.raisedAtMs(),
        alert.unheard(),
        bare,
        alert.seats(),
        alert.summary(),
        alert.action());
  }

  /** Returns how many of the records fit the page. */
  int writePage(JsonGenerator json, List<AlertPage.Item> items) throws IOException {
    return Json.writePage(
        json, "records", items, item -> out -> writeFields(out, item.offset(), item.record()));
  }

  void writeFields(JsonGenerator json, long offset, Command.Published record) throws IOException {
    json.writeNumberField("offset", offset);
    if (Shadow.isShadow(record.rule())) {
      json.writeBooleanField("shadow", true);
    }
    if (record instanceof Command.Alert alert) {
      writeAlert(json, offset, asRaised.apply(alert));
    } else if (record instanceof Command.Gap gap) {
      json.writeStringField("type", "gap");
      json.writeStringField("site", gap.site());
      if (!gap.rule().isEmpty()) {
        json.writeStringField("rule", Shadow.plainName(gap.rule()));
      }
      json.writeNumberField("from", gap.fromMs());
      json.writeNumberField("until", gap.untilMs());
      json.writeNumberField("raised_at", gap.raisedAtMs());
    }
  }

  private void writeAlert(JsonGenerator json, long offset, Command.Alert alert) throws IOException {
    json.writeStringField("type", alert.revision() ? "revision" : "alert");
    json.writeStringField("id", alert.id());
    json.writeStringField("rule", Shadow.plainName(alert.rule()));
    json.writeNumberField("version", alert.version());
    writeSeverity(json, severities.apply(offset, alert));
    json.writeStringField("key", alert.key());
    json.writeNumberField("end", alert.endMs());
    json.writeNumberField("probability", alert.probability());
    json.writeNumberField("as_of", alert.asOfMs());
    json.writeNumberField("raised_at", alert.raisedAtMs());
    Json.writeNames(json, "unheard", alert.unheard());
    if (alert.action() != null) {
      ActionJson.write(json, alert.action());
    }
    Schema stream =
        Join.rowsNamed(alert.stream(), streams.get()).orElse(new Schema(alert.stream(), List.of()));
    json.writeArrayFieldStart("events");
    for (Command.Exhibit exhibit : alert.evidence()) {
      json.writeStartObject();
      json.writeStringField("site", exhibit.event().site());
      json.writeNumberField("seq", exhibit.seq());
      Json.writeEvent(json, stream, exhibit.event());
      json.writeEndObject();
    }
    json.writeEndArray();
    AlertSummary summary = alert.summary();
    if (summary != null) {
      json.writeArrayFieldStart("steps");
      for (int i = 0; i < alert.evidence().size(); i++) {
        json.writeString(i < summary.steps().size() ? summary.steps().get(i) : null);
      }
      json.writeEndArray();
      writeTotals(json, summary);
    }
  }

  static void writeSeverity(JsonGenerator json, Optional<Severity> severity) throws IOException {
    if (severity.isPresent()) {
      json.writeStringField("severity", severity.get().label());
    }
  }

  static void writeTotals(JsonGenerator json, AlertSummary summary) throws IOException {
    json.writeNumberField("event_count", summary.eventCount());
    json.writeArrayFieldStart("totals");
    for (AlertSummary.Total total : summary.totals()) {
      json.writeStartObject();
      json.writeStringField("of", total.of());
      writeFinite(json, "expected", total.expected());
      if (!total.comparison().isEmpty()) {
        json.writeStringField("comparison", total.comparison());
        writeFinite(json, "bound", total.bound());
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeBooleanField("complete", summary.complete());
    if (summary.countsFromMs() >= 0) {
      json.writeNumberField("counts_from", summary.countsFromMs());
    }
  }

  private static void writeFinite(JsonGenerator json, String name, double number)
      throws IOException {
    if (Double.isFinite(number)) {
      json.writeNumberField(name, number);
    } else {
      json.writeNullField(name);
    }
  }

  private static <T> Supplier<T> always(T value) {
    return () -> value;
  }
}
