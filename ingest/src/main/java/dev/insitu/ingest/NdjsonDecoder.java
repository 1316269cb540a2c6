package dev.insitu.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.CharBuffer;

/** Reads one JSON object from each line. Blank lines are skipped. */
final class NdjsonDecoder {
  private final EventBuilder events;
  private final JsonCells cells;

  NdjsonDecoder(EventBuilder events) {
    this.events = events;
    this.cells = new JsonCells(events);
  }

  void decode(CharBuffer text) {
    char[] characters = text.array();
    int start = text.position();
    for (int line = 1; start < text.limit(); line++) {
      int end = start;
      while (end < text.limit() && characters[end] != '\n') {
        end++;
      }
      if (end > start) {
        events.moveTo(line);
        decodeLine(characters, start, end);
      }
      start = end + 1;
    }
  }

  private void decodeLine(char[] characters, int start, int end) {
    try (JsonParser json = JsonCells.FACTORY.createParser(characters, start, end - start)) {
      if (json.nextToken() == null) {
        return;
      }
      if (json.currentToken() != JsonToken.START_OBJECT) {
        throw events.bad("each line must be one JSON object");
      }
      while (json.nextToken() == JsonToken.FIELD_NAME) {
        int column = events.column(json.currentName());
        json.nextToken();
        if (column == EventBuilder.TIME) {
          events.setTime(cells.wholeNumber(json, column));
        } else {
          events.set(column, cells.read(json, column));
        }
      }
      if (json.nextToken() != null) {
        throw events.bad("each line must be one JSON object, with nothing after it");
      }
      events.endEvent();
    } catch (IOException malformed) {
      throw events.bad(JsonCells.explain(malformed));
    }
  }
}
