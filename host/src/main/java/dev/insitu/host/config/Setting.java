package dev.insitu.host.config;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A JSON value that remembers where it was written, so that a complaint can point at it. */
final class Setting {
  private static final JsonFactory JSON =
      JsonFactory.builder().enable(JsonReadFeature.ALLOW_JAVA_COMMENTS).build();

  private final Path file;
  private final String label;
  private final JsonLocation place;
  private final JsonToken kind;
  private final String text;
  private final Map<String, Setting> fields = new LinkedHashMap<>();
  private final List<Setting> items = new ArrayList<>();

  static Setting read(Path file) throws IOException {
    return read(file, Files.readAllBytes(file));
  }

  /** The path only names the text. */
  static Setting read(Path file, byte[] text) throws IOException {
    try (JsonParser parser = JSON.createParser(text)) {
      if (parser.nextToken() == null) {
        throw new ConfigException(file, 1, 1, "the file is empty", "write a JSON object");
      }
      Setting root = new Setting(file, "the file", parser.currentTokenLocation(), parser);
      if (parser.nextToken() != null) {
        throw mistake(file, parser.currentTokenLocation(), "text after the end", "remove it");
      }
      return root;
    } catch (JsonProcessingException malformed) {
      // What follows quotes the text, which may be a secret that has lost its quotation marks.
      String reason = malformed.getOriginalMessage().replaceAll("(?s)(: | \\(| ').*", "");
      JsonLocation place = Optional.ofNullable(malformed.getLocation()).orElse(JsonLocation.NA);
      throw mistake(file, place, "not JSON: " + reason, "check the quotes, commas and brackets");
    }
  }

  private Setting(Path file, String label, JsonLocation place, JsonParser parser)
      throws IOException {
    this.file = file;
    this.label = label;
    this.place = place;
    this.kind = parser.currentToken();
    this.text = parser.getText();
    while (kind == JsonToken.START_OBJECT && parser.nextToken() != JsonToken.END_OBJECT) {
      String name = parser.currentName();
      JsonLocation namePlace = parser.currentTokenLocation();
      parser.nextToken();
      Setting field = new Setting(file, "'" + name + "'", namePlace, parser);
      if (fields.put(name, field) != null) {
        throw field.mistake(field.label + " is given twice", "remove one of them");
      }
    }
    while (kind == JsonToken.START_ARRAY && parser.nextToken() != JsonToken.END_ARRAY) {
      items.add(new Setting(file, "an item of " + label, parser.currentTokenLocation(), parser));
    }
  }

  private Setting(String name, Setting only) {
    this.file = only.file;
    this.label = only.label;
    this.place = only.place;
    this.kind = JsonToken.START_OBJECT;
    this.text = "";
    fields.put(name, only);
  }

  /** An object that has just this value, for a short form of a setting. */
  Setting asField(String name) {
    return new Setting(name, this);
  }

  Map<String, Setting> fields() {
    expect(JsonToken.START_OBJECT, "an object", "write it as {\"name\": value, ...}");
    return fields;
  }

  /** Refuses every other field, since a misspelt one would silently have no effect. */
  Setting allow(String... names) {
    fields()
        .forEach(
            (name, field) -> {
              if (!List.of(names).contains(name)) {
                throw field.mistake(
                    "unknown setting " + field.label, "choose from " + String.join(", ", names));
              }
            });
    return this;
  }

  Optional<Setting> find(String name) {
    return Optional.ofNullable(fields().get(name));
  }

  Setting get(String name) {
    return find(name)
        .orElseThrow(() -> mistake(label + " lacks '" + name + "'", "add \"" + name + "\": ..."));
  }

  /** Without comments and places. */
  JsonNode tree() {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    if (kind == JsonToken.START_OBJECT) {
      ObjectNode object = nodes.objectNode();
      new TreeMap<>(fields).forEach((name, field) -> object.set(name, field.tree()));
      return object;
    } else if (isList()) {
      return nodes.arrayNode().addAll(items.stream().map(Setting::tree).toList());
    }
    return kind == JsonToken.VALUE_STRING
        ? nodes.textNode(text)
        : nodes.rawValueNode(new RawValue(text));
  }

  boolean isList() {
    return kind == JsonToken.START_ARRAY;
  }

  List<Setting> items() {
    expect(JsonToken.START_ARRAY, "a list", "write it as [first, second, ...]");
    if (items.isEmpty()) {
      throw mistake(label + " is empty", "list at least one");
    }
    return items;
  }

  String textOrEmpty() {
    expect(JsonToken.VALUE_STRING, "text", "put it in double quotes");
    return text;
  }

  String text() {
    if (textOrEmpty().isBlank()) {
      throw mistake(label + " is empty", "give it a value");
    }
    return text;
  }

  int integer(int least, int most) {
    String hint = "choose one from %d to %d".formatted(least, most);
    expect(JsonToken.VALUE_NUMBER_INT, "a whole number", hint);
    double value = Double.parseDouble(text);
    if (value < least || value > most) {
      throw mistake(label + " is out of range", hint);
    }
    return (int) value;
  }

  Address address() {
    try {
      return Address.parse(text());
    } catch (IllegalArgumentException malformed) {
      throw mistake("'" + text + "' is not an address", "write host:port, such as 10.0.0.7:7401");
    }
  }

  Instant instant() {
    try {
      return Instant.parse(text());
    } catch (DateTimeParseException malformed) {
      throw mistake("'" + text + "' is not an instant", "write it as 2027-01-31T12:00:00Z");
    }
  }

  Path path() {
    return file.toAbsolutePath().resolveSibling(text()).normalize();
  }

  Path readableFile() {
    if (!Files.isRegularFile(path()) || !Files.isReadable(path())) {
      throw mistake("can't read " + path(), "a relative path starts at this file's folder");
    }
    return path();
  }

  ConfigException mistake(String reason, String hint) {
    return mistake(file, place, reason, hint);
  }

  private static ConfigException mistake(Path file, JsonLocation at, String reason, String hint) {
    return new ConfigException(file, at.getLineNr(), at.getColumnNr(), reason, hint);
  }

  private void expect(JsonToken wanted, String description, String hint) {
    if (kind != wanted) {
      throw mistake(label + " must be " + description, hint);
    }
  }
}
