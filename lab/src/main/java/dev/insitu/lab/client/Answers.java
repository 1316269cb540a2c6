package dev.insitu.lab.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.lab.traffic.Mediation;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.store.SavedEvent;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads a cluster's JSON answers about the stream of calls. */
public final class Answers {
  private Answers() {}

  public static List<Rule> rules(JsonNode answer) {
    return each(
        answer.path("rules"),
        rule -> Script.parseRule(rule.path("text").asText(), List.of(Traffic.CALLS)));
  }

  public static List<SavedEvent> events(String site, JsonNode page) {
    return each(
        page.path("events"),
        it ->
            new SavedEvent(it.path("seq").asLong(), it.path("saved_at").asLong(), call(site, it)));
  }

  static Command.Published record(JsonNode record) {
    String type = record.path("type").asText();
    long raisedAtMs = record.path("raised_at").asLong();
    if (type.equals("gap")) {
      return new Command.Gap(
          record.path("site").asText(),
          record.path("from").asLong(),
          record.path("until").asLong(),
          raisedAtMs,
          record.path("rule").asText(""));
    }
    return new Command.Alert(
        type.equals("revision"),
        record.path("rule").asText(),
        record.path("version").asInt(),
        Traffic.CALLS.name(),
        record.path("key").asText(),
        record.path("end").asLong(),
        record.path("probability").asDouble(),
        record.path("as_of").asLong(),
        raisedAtMs,
        names(record.path("unheard")),
        each(
            record.path("events"),
            it ->
                new Command.Exhibit(it.path("seq").asLong(), call(it.path("site").asText(), it))));
  }

  public static KeyStatus keyStatus(JsonNode answer) {
    return new KeyStatus(
        KeyStatus.Verdict.valueOf(answer.path("status").asText().toUpperCase(Locale.ROOT)),
        answer.path("end").asLong(),
        answer.path("probability").asDouble(),
        names(answer.path("unheard")));
  }

  public static List<String> names(JsonNode array) {
    return each(array, JsonNode::asText);
  }

  private static Event call(String site, JsonNode event) {
    List<Value> values =
        Stream.concat(
                Traffic.CALLS.columns().stream().map(it -> value(it.type(), event.path(it.name()))),
                Stream.ofNullable(event.get(Mediation.ID_COLUMN))
                    .map(id -> value(Schema.Type.INT, id)))
            .toList();
    return new Event(event.path("time").asLong(), site, values);
  }

  private static Value value(Schema.Type type, JsonNode value) {
    return switch (type) {
      case INT -> new Value.Int(value.asLong());
      case UNCERTAIN_BOOLEAN -> new Value.Chance(value.asDouble());
      default -> new Value.Text(value.asText());
    };
  }

  private static <T> List<T> each(JsonNode array, Function<JsonNode, T> read) {
    return array.valueStream().map(read).toList();
  }
}
