package dev.insitu.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.io.StringReader;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** Reads events that are JSON objects. */
final class JsonDecoder {
  private final EventBuilder events;

  /** Those of the last line, in its order. The next mostly has the same. */
  private final List<Field> fields = new ArrayList<>();

  private record Field(SerializedString name, int column) {}

  JsonDecoder(EventBuilder events) {
    this.events = events;
  }

  /** An item of an array has its number in place of a line. A malformed array has no good item. */
  void decodeArrayOrLines(String text) {
    if (!text.stripLeading().startsWith("[")) {
      decodeLines(text);
      return;
    }
    try (JsonParser json = JsonCells.FACTORY.createParser(text)) {
      json.nextToken();
      for (int item = 1; ; item++) {
        events.moveTo(item);
        if (json.nextToken() == JsonToken.END_ARRAY) {
          break;
        }
        decodeItem(json);
      }
      if (json.nextToken() != null) {
        throw events.bad("nothing may follow the array");
      }
    } catch (IOException malformed) {
      throw events.bad(JsonCells.explain(malformed));
    }
  }

  private void decodeItem(JsonParser json) throws IOException {
    try {
      if (json.currentToken() != JsonToken.START_OBJECT) {
        throw events.bad("each item of the array must be one JSON object");
      }
      readFields(json);
      events.endEvent();
    } catch (BadBatch | BadValue bad) {
      events.reject(bad);
      while (json.getParsingContext().getNestingDepth() > 1) {
        json.nextToken();
      }
    }
  }

  private void readFields(JsonParser json) throws IOException {
    for (int position = 0; nextField(json, position); position++) {
      readField(json, fields.get(position).column());
    }
  }

  /** Reads one object from each line that is not blank. An unknown field is an error. */
  void decodeLines(String text) {
    int line = 0;
    int next = 0;
    // A parser can't go on after a bad line, so another begins at the next.
    while (next < text.length()) {
      int origin = next;
      try (JsonParser json = parserAt(text, origin)) {
        while (next < text.length()) {
          int start = next;
          int end = text.indexOf('\n', start);
          end = end < 0 ? text.length() : end;
          next = end + 1;
          line++;
          if (!isBlank(text, start, end)) {
            events.moveTo(line);
            decodeLine(json, text, origin, end);
          }
        }
      } catch (IOException malformed) {
        events.reject(events.bad(JsonCells.explain(malformed)));
      } catch (BadBatch | BadValue bad) {
        events.reject(bad);
      }
    }
  }

  private static JsonParser parserAt(String text, int origin) throws IOException {
    StringReader rest = new StringReader(text);
    rest.skip(origin);
    return JsonCells.FACTORY.createParser(rest);
  }

  private void decodeLine(JsonParser json, String text, int origin, int end) throws IOException {
    if (json.nextToken() != JsonToken.START_OBJECT) {
      throw events.bad("each line must be one JSON object");
    }
    readFields(json);
    int after = origin + (int) json.currentLocation().getCharOffset();
    if (after > end) {
      throw events.bad("malformed JSON: the line ends before its object does");
    } else if (!isBlank(text, after, end)) {
      throw events.bad("each line must be one JSON object, with nothing after it");
    }
    events.endEvent();
  }

  /** Returns false at the end of the object. */
  private boolean nextField(JsonParser json, int position) throws IOException {
    if (position == fields.size()) {
      json.nextToken();
    } else if (json.nextFieldName(fields.get(position).name())) {
      return true;
    }
    if (json.currentToken() != JsonToken.FIELD_NAME) {
      return false;
    }
    String name = json.currentName();
    fields.subList(position, fields.size()).clear();
    fields.add(new Field(new SerializedString(name), events.column(name)));
    return true;
  }

  private static boolean isBlank(String text, int from, int until) {
    int at = from;
    while (at < until && " \t\r".indexOf(text.charAt(at)) >= 0) {
      at++;
    }
    return at == until;
  }

  /** Reads objects in any layout, and leaves out the fields that are no columns. */
  void decodeRecord(
      String text,
      List<RecordJson.Timestamp> timestamps,
      Consumer<Map<String, CharSequence>> leftOut) {
    try (JsonParser json = JsonCells.FACTORY.createParser(text)) {
      while (json.nextToken() != null) {
        events.moveTo(json.currentTokenLocation().getLineNr());
        if (json.currentToken() != JsonToken.START_OBJECT) {
          throw events.bad("each event must be one JSON object");
        }
        Map<String, CharSequence> extra = readKnownFields(json, text, timestamps);
        extra.keySet().forEach(events::checkIsExtra);
        events.checkThatNoneIsItsTime(extra, timestamps);
        events.endEvent();
        leftOut.accept(extra);
      }
    } catch (IOException malformed) {
      throw events.bad(JsonCells.explain(malformed));
    }
  }

  /** Returns the other fields. */
  private Map<String, CharSequence> readKnownFields(
      JsonParser json, String text, List<RecordJson.Timestamp> timestamps) throws IOException {
    Map<String, CharSequence> extra = new LinkedHashMap<>();
    while (json.nextToken() == JsonToken.FIELD_NAME) {
      String name = events.nameOf(json.currentName());
      int column = events.find(name);
      if (name.isEmpty()) {
        skipValue(json, text);
      } else if (column == EventBuilder.UNKNOWN) {
        extra.put(name, skipValue(json, text));
      } else if (column == EventBuilder.TIME) {
        List<String> path = List.of(json.currentName());
        JsonToken value = json.nextToken();
        if (value == JsonToken.VALUE_NUMBER_INT
            && timestamps.stream().anyMatch(it -> it.path().equals(path))) {
          events.setTime(json.getLongValue());
        } else if (value != JsonToken.VALUE_NULL) {
          readTime(json, RecordTimes::inMs);
        }
      } else {
        readField(json, column);
      }
    }
    return extra;
  }

  /** Passes over the next value of the text that is being parsed, and returns it as written. */
  static CharSequence skipValue(JsonParser json, String text) throws IOException {
    json.nextToken();
    int start = (int) json.currentTokenLocation().getCharOffset();
    json.skipChildren().finishToken();
    return CharBuffer.wrap(text, start, (int) json.currentLocation().getCharOffset());
  }

  private void readTime(JsonParser json, LongUnaryOperator numberToMs) throws IOException {
    if (events.namesTimes()
        || (json.currentToken() == JsonToken.VALUE_STRING
            && RecordTimes.looksLikeDate(Characters.of(json.getText())))) {
      events.setTime(json.getText());
    } else {
      events.setTime(numberToMs.applyAsLong(JsonCells.wholeNumber(json, "time")));
    }
  }

  private void readField(JsonParser json, int column) throws IOException {
    JsonToken value = json.nextToken();
    if (column >= 0) {
      events.row().setJson(column, json);
    } else if (column == EventBuilder.LEFT_OUT) {
      json.skipChildren().finishToken();
    } else if (value != JsonToken.VALUE_NULL) {
      if (column == EventBuilder.ID) {
        events.setId(json.getText());
      } else {
        readTime(json, LongUnaryOperator.identity());
      }
    }
  }
}
