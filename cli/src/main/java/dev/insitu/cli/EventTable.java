package dev.insitu.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Lays events out as the API gives them, one a row. */
public final class EventTable {
  private static final List<String> LEADING = List.of("time", "site", "seq");

  private EventTable() {}

  /** The names of the events' fields, with those first that every event has. */
  public static List<String> fieldsOf(List<JsonNode> events) {
    Set<String> fields = new LinkedHashSet<>(LEADING);
    events.forEach(event -> event.fieldNames().forEachRemaining(fields::add));
    fields.remove("saved_at");
    return List.copyOf(fields);
  }

  /** The first row is the heading. */
  public static List<List<String>> rows(List<JsonNode> events) {
    List<String> fields = fieldsOf(events);
    List<List<String>> rows = new ArrayList<>(List.of(fields));
    for (JsonNode event : events) {
      Stream<String> time = Stream.of(Output.preciseTime(event.get("time").asLong()));
      rows.add(
          Stream.concat(time, fields.stream().skip(1).map(it -> text(event.path(it)))).toList());
    }
    return rows;
  }

  /** A missing value is empty, and the outcomes of an uncertain one stay JSON. */
  public static String text(JsonNode value) {
    return value.isObject() ? value.toString() : value.asText("");
  }
}
