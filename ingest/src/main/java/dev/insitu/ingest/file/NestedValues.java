package dev.insitu.ingest.file;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * One spelling for a value that is a JSON object or array. It goes into ids, so it never changes.
 */
final class NestedValues {
  private static final JsonFactory JSON = new JsonFactory();

  private NestedValues() {}

  /** Without spaces, and with sorted keys. Any other value stays as it is, and so do numbers. */
  static String plain(String value) {
    if (!value.startsWith("{") && !value.startsWith("[")) {
      return value;
    }
    try (JsonParser json = JSON.createParser(value)) {
      json.nextToken();
      String plain = plain(json);
      return json.nextToken() == null ? plain : value;
    } catch (IOException noJson) {
      return value;
    }
  }

  private static String plain(JsonParser json) throws IOException {
    JsonToken start = json.currentToken();
    if (start == JsonToken.VALUE_STRING) {
      return quoted(json.getText());
    } else if (start == JsonToken.FIELD_NAME) {
      String name = quoted(json.currentName());
      json.nextToken();
      return name + ":" + plain(json);
    } else if (!start.isStructStart()) {
      return json.getText();
    }
    List<String> parts = new ArrayList<>();
    while (!json.nextToken().isStructEnd()) {
      parts.add(plain(json));
    }
    if (start == JsonToken.START_ARRAY) {
      return "[" + String.join(",", parts) + "]";
    }
    parts.sort(null);
    return "{" + String.join(",", parts) + "}";
  }

  private static String quoted(String text) {
    StringBuilder quoted = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, quoted);
    return quoted.append('"').toString();
  }
}
