package dev.insitu.ingest;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The pieces of JSON that several answers share. */
public final class Json {
  private static final JsonFactory FACTORY = new JsonFactory();

  private static final int PAGE_BYTES = 1 << 20;

  private Json() {}

  /** Loaded on first use, as most nodes never need it. */
  private static final class Mapper {
    static final ObjectMapper SNAKE_CASE =
        new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
  }

  /** Writes the fields of an object that is already open. */
  public interface Fields {
    void write(JsonGenerator json) throws IOException;
  }

  /** One object on one line, in UTF-8. */
  public static byte[] object(Fields fields) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(256);
    try (JsonGenerator json = FACTORY.createGenerator(bytes)) {
      json.writeStartObject();
      fields.write(json);
      json.writeEndObject();
    } catch (IOException impossibleInMemory) {
      throw new UncheckedIOException(impossibleInMemory);
    }
    return bytes.toByteArray();
  }

  /** For what is too long to be held at once. */
  public static JsonGenerator generator(ByteArrayOutputStream bytes) {
    try {
      return FACTORY.createGenerator(bytes);
    } catch (IOException impossibleInMemory) {
      throw new UncheckedIOException(impossibleInMemory);
    }
  }

  public static byte[] of(Record value) {
    try {
      return Mapper.SNAKE_CASE.writeValueAsBytes(value);
    } catch (IOException impossibleInMemory) {
      throw new UncheckedIOException(impossibleInMemory);
    }
  }

  /**
   * Writes an array of objects into an {@link #object}. It ends with the one that takes that past a
   * page's size, which the stored sizes don't tell, since each value comes with its column's name.
   *
   * @return how many were written
   */
  public static <T> int writePage(
      JsonGenerator json, String field, List<T> items, Function<T, Fields> fieldsOf)
      throws IOException {
    ByteArrayOutputStream written = (ByteArrayOutputStream) json.getOutputTarget();
    int count = 0;
    json.writeArrayFieldStart(field);
    while (count < items.size()
        && (count == 0 || written.size() + json.getOutputBuffered() < PAGE_BYTES)) {
      json.writeStartObject();
      fieldsOf.apply(items.get(count++)).write(json);
      json.writeEndObject();
    }
    json.writeEndArray();
    return count;
  }

  public static void writeNames(JsonGenerator json, String field, List<String> names)
      throws IOException {
    json.writeArrayFieldStart(field);
    for (String name : names) {
      json.writeString(name);
    }
    json.writeEndArray();
  }

  /** Writes the event's time and columns as fields, in the form in which they are sent. */
  public static void writeEvent(JsonGenerator json, Schema stream, Event event) throws IOException {
    Join join = stream.join();
    Schema source = join == null ? null : join.sourceOf(event).orElse(null);
    if (join != null && source != null) {
      // A column of that name is the user's, and wins.
      if (source.indexOf("stream") < 0) {
        json.writeStringField("stream", source.name());
      }
      writeEvent(json, source, join.eventOf(source, event));
      return;
    }
    json.writeNumberField("time", event.time());
    for (int column = 0;
        column < Math.min(stream.columns().size(), event.values().size());
        column++) {
      // A column that can't be missing has not been kept, or not been sent.
      boolean isLeftOut =
          event.values().get(column) instanceof Value.Absent
              && !Value.ABSENT.equals(stream.columns().get(column).fallback());
      if (stream.columns().get(column).isHidden()) {
        writeLookup(json, stream.columns().get(column), event.values().get(column));
      } else if (!isLeftOut) {
        json.writeFieldName(stream.columns().get(column).name());
        writeValue(json, stream.columns().get(column), event.values().get(column));
      }
    }
  }

  /** Under its own text, if it has a value. For an uncertain key, it has one for each outcome. */
  private static void writeLookup(JsonGenerator json, Schema.Column hidden, Value answer)
      throws IOException {
    ListTest test = hidden.test();
    if (test == null || test.table() == null || answer instanceof Value.Absent) {
      return;
    }
    json.writeFieldName(hidden.name());
    if (test.uncertain() != ListTest.CERTAIN && answer instanceof Value.Text packed) {
      json.writeStartObject();
      for (Map.Entry<String, Value> found : ListTest.unpack(packed.text()).entrySet()) {
        json.writeFieldName(found.getKey());
        writeValue(json, test.field(), found.getValue());
      }
      json.writeEndObject();
    } else {
      writeValue(json, hidden, answer);
    }
  }

  /** Writes a table's row as fields, in the form in which it is put. */
  public static void writeRow(JsonGenerator json, TableSchema table, List<Value> values)
      throws IOException {
    for (int column = 0; column < values.size(); column++) {
      json.writeFieldName(table.columns().get(column).name());
      writeValue(json, table.columns().get(column), values.get(column));
    }
  }

  public static void writeValue(JsonGenerator json, Schema.Column column, Value value)
      throws IOException {
    if (value instanceof Value.Text text) {
      json.writeString(text.text());
    } else if (value instanceof Value.Int number) {
      json.writeRawValue(column.format(number));
    } else if (value instanceof Value.Chance chance) {
      json.writeNumber(chance.probability());
    } else if (value instanceof Value.Choice choice) {
      json.writeStartObject();
      for (Value.Outcome outcome : choice.outcomes()) {
        json.writeNumberField(nameOf(outcome.value()), outcome.probability());
      }
      json.writeEndObject();
    } else {
      json.writeNull();
    }
  }

  private static String nameOf(Value outcome) {
    return outcome instanceof Value.Int number
        ? Long.toString(number.number())
        : ((Value.Text) outcome).text();
  }
}
