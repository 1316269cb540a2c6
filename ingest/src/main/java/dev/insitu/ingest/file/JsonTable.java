package dev.insitu.ingest.file;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.insitu.ingest.BadValue;
import dev.insitu.ingest.TimeColumn;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A file with one JSON object on each line. Any row may have any of the expected columns. */
final class JsonTable implements Table {
  private static final JsonFactory JSON = new JsonFactory();
  private static final CsvLayout PLAIN = new CsvLayout(',', 1, false);
  private static final int MOST_NAMES_NOTED = 100;

  /** A value in a column that is not expected. */
  private record Other(JsonToken kind, String text) {}

  private final Lines lines;
  private final FileForm form;
  private final List<String> expected;
  private final Consumer<String> notes;
  private final @Nullable String[] cells;
  private final @Nullable JsonToken[] kinds;
  private final Map<String, Other> others = new LinkedHashMap<>();
  private final Set<String> noted = new HashSet<>();

  /** The row's values but its time, under the names that the file has. */
  private final List<Map.Entry<String, String>> fields = new ArrayList<>();

  private boolean hasOtherColumns;
  private String written = "";

  JsonTable(Lines lines, FileForm form, List<String> expected, Consumer<String> notes) {
    this.lines = lines;
    this.form = form;
    this.expected = expected;
    this.notes = notes;
    this.cells = new String[expected.size()];
    this.kinds = new JsonToken[expected.size()];
  }

  @Override
  public boolean advance() {
    for (Lines.Line line; (line = lines.next()) != null; ) {
      written = line.text();
      if (line.flaw() != null) {
        throw mistake(line.flaw());
      } else if (!line.text().isBlank()) {
        read(line.text());
        others.forEach((name, other) -> leaveOut(name, other.text()));
        return true;
      }
    }
    return false;
  }

  @Override
  public void forEachValue(BiConsumer<String, String> action) {
    fields.stream()
        .map(field -> Map.entry(Table.labelOf(field.getKey()), field.getValue()))
        .sorted(Map.Entry.comparingByKey())
        .forEach(field -> action.accept(field.getKey(), field.getValue()));
  }

  @Override
  public long headerLine() {
    return 0;
  }

  @Override
  public boolean hasOtherColumns() {
    return hasOtherColumns;
  }

  @Override
  public void forEachOther(BiConsumer<String, String> action) {
    others.forEach(
        (name, other) -> {
          if (other.kind() != JsonToken.VALUE_NULL && other.kind() != JsonToken.START_ARRAY) {
            action.accept(name, other.text());
          }
        });
  }

  private void read(String text) {
    Arrays.fill(cells, null);
    Arrays.fill(kinds, null);
    others.clear();
    fields.clear();
    try (JsonParser json = JSON.createParser(text)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw mistake("each line must be one JSON object");
      }
      while (json.nextToken() == JsonToken.FIELD_NAME) {
        readField(json, text);
      }
      if (json.nextToken() != null) {
        throw mistake("each line must be one JSON object, with nothing after it");
      }
    } catch (IOException malformed) {
      String complaint = String.valueOf(malformed.getMessage()).split(": | \\(|\n", 2)[0];
      throw mistake("each line must be one JSON object, but this is malformed: " + complaint);
    }
  }

  private void readField(JsonParser json, String text) throws IOException {
    String given = json.currentName();
    String name = form.nameOf(given);
    JsonToken kind = json.nextToken();
    String value = json.getText();
    if (kind.isStructStart()) {
      int start = (int) json.currentTokenLocation().getCharOffset();
      value = text.substring(start, (int) json.skipChildren().currentLocation().getCharOffset());
    }
    if (kind != JsonToken.VALUE_NULL && !form.timeColumns().contains(name)) {
      fields.add(Map.entry(given, value));
    }
    int position = expected.indexOf(name);
    if (position < 0) {
      others.put(name, new Other(kind, value));
      hasOtherColumns = true;
    } else if (kinds[position] != null) {
      throw mistake(name + " is given twice");
    } else if (kind == JsonToken.START_ARRAY) {
      throw mistake(name + " must be one value, not " + BadValue.quote(value));
    } else {
      kinds[position] = kind;
      cells[position] = kind == JsonToken.VALUE_NULL ? null : value;
    }
  }

  private void leaveOut(String name, String value) {
    boolean isNew = noted.size() < MOST_NAMES_NOTED && !noted.contains(name);
    for (int position = 0; position < kinds.length; position++) {
      String column = expected.get(position);
      if (kinds[position] != null) {
        continue;
      } else if (EventFile.isMeantFor(name, column)
          || (form.timeColumns().contains(column) && TimeColumn.seemsTime(name, value))) {
        throw mistake("the row has " + EventFile.misnamed(name, column));
      } else if (isNew) {
        EventFile.lookalike(name, column).ifPresent(notes);
      }
    }
    if (isNew) {
      noted.add(name);
      notes.accept(
          "left out, as the %s has no such column: %s"
              .formatted(form.holder(), BadValue.quote(name)));
    }
  }

  private TraceException mistake(String reason) {
    return new TraceException.BadRow(lines.source(), line(), reason);
  }

  @Override
  public CsvLayout layout() {
    return PLAIN;
  }

  @Override
  public List<String> header() {
    return expected;
  }

  @Override
  public @Nullable String cell(int position) {
    return position < 0 ? null : cells[position];
  }

  @Override
  public String text(int position, boolean uncertain) {
    String cell = field(position);
    if (kinds[position] == JsonToken.VALUE_STRING) {
      return uncertain && cell.startsWith("{")
          ? JsonNodeFactory.instance.objectNode().put(cell, 1).toString()
          : cell;
    } else if (uncertain && kinds[position] == JsonToken.START_OBJECT) {
      return cell;
    }
    throw mistake(expected.get(position) + " must be text in quotes, not " + BadValue.quote(cell));
  }

  @Override
  public long line() {
    return lines.place().lines();
  }

  @Override
  public String written() {
    return written;
  }
}
