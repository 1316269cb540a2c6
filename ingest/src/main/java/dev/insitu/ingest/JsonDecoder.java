package dev.insitu.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads events that are JSON objects. */
final class JsonDecoder {
  private final EventBuilder events;

  JsonDecoder(EventBuilder events) {
    this.events = events;
  }

  /** Reads one object from each line that is not blank. An unknown field is an error. */
  void decodeLines(CharBuffer text) {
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
        readField(json, events.column(json.currentName()));
      }
      if (json.nextToken() != null) {
        throw events.bad("each line must be one JSON object, with nothing after it");
      }
      events.endEvent();
    } catch (IOException malformed) {
      throw events.bad(JsonCells.explain(malformed));
    }
  }

  /** Reads objects in any layout, and leaves out the fields that are no misspelt columns. */
  void decodeRecord(CharBuffer text, Consumer<String> leftOut) {
    try (JsonParser json =
        JsonCells.FACTORY.createParser(text.array(), text.position(), text.remaining())) {
      while (json.nextToken() != null) {
        events.moveTo(json.currentTokenLocation().getLineNr());
        if (json.currentToken() != JsonToken.START_OBJECT) {
          throw events.bad("each event must be one JSON object");
        }
        List<String> extra = readKnownFields(json);
        extra.forEach(events::checkIsExtra);
        events.endEvent();
        extra.forEach(leftOut);
      }
    } catch (IOException malformed) {
      throw events.bad(JsonCells.explain(malformed));
    }
  }

  /** Returns the names of the other fields. */
  private List<String> readKnownFields(JsonParser json) throws IOException {
    List<String> extra = new ArrayList<>();
    while (json.nextToken() == JsonToken.FIELD_NAME) {
      int column = events.find(json.currentName());
      if (column == EventBuilder.UNKNOWN) {
        extra.add(json.currentName());
        json.nextToken();
        json.skipChildren();
      } else {
        readField(json, column);
      }
    }
    return extra;
  }

  private void readField(JsonParser json, int column) throws IOException {
    JsonToken value = json.nextToken();
    if (column != EventBuilder.TIME) {
      events.row().setJson(column, json);
    } else if (value != JsonToken.VALUE_NULL) {
      events.setTime(JsonCells.wholeNumber(json, "time"));
    }
  }
}
