package dev.insitu.ingest;

import com.fasterxml.jackson.core.JsonStreamContext;
import java.util.ArrayList;
import java.util.List;

/**
 * A record's value as JSON, with what only its schema shows.
 *
 * @param timestamps the numbers in it that are instants by their type
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public record RecordJson(byte[] json, List<Timestamp> timestamps) {
  /**
   * @param path the names of the fields that lead to it, as the record has them
   */
  public record Timestamp(List<String> path, long ms) {}

  /** The names of the fields that lead to the value in hand. */
  public static List<String> pathOf(JsonStreamContext place) {
    List<String> path = new ArrayList<>();
    for (JsonStreamContext level = place; level != null; level = level.getParent()) {
      if (level.hasCurrentName()) {
        path.add(0, level.getCurrentName());
      }
    }
    return path;
  }

  public static RecordJson withoutSchema(byte[] json) {
    return new RecordJson(json, List.of());
  }
}
