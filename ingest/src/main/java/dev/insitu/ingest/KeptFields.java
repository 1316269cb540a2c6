package dev.insitu.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a record that may be columns of which its site has not heard yet. They are saved as
 * one JSON object in a last column, which no reader sees. A column that the stream gains later
 * takes its value from there. The {@link ExtraCells} of a file's row are kept likewise.
 */
public final class KeptFields {
  /** A longer value fits a column only if it fits {@link #WIDEST}. */
  private static final int SHORT_CHARACTERS = 1024;

  private static final String NONE = "{}";

  private static final Schema.Column WIDEST = new Schema.Column("?", Schema.Type.UNCERTAIN_TEXT);

  /** No declared column can have this name. */
  private static final Schema.Column COLUMN = new Schema.Column("?", Schema.Type.TEXT);

  /** Stands in its place if the object holds cells, which have no types. */
  private static final Schema.Column CELLS = new Schema.Column("?cells", Schema.Type.TEXT);

  private KeptFields() {}

  /** The columns of the events that {@link #keep} returns. */
  public static Schema addTo(Schema stream) {
    return stream.with(COLUMN);
  }

  /** The same for {@link ExtraCells#keepWith}. It needs feature level 17. */
  public static Schema addCellsTo(Schema stream) {
    return stream.with(CELLS);
  }

  /** The columns of a saved batch that readers see. */
  public static Schema removeFrom(Schema saved) {
    return endsWith(saved, COLUMN) || endsWith(saved, CELLS)
        ? new Schema(saved.name(), saved.columns().subList(0, saved.columns().size() - 1))
        : saved;
  }

  private static boolean endsWith(Schema saved, Schema.Column column) {
    int last = saved.columns().size() - 1;
    return last >= 0 && saved.columns().get(last).equals(column);
  }

  /**
   * The event with these fields, each of which is JSON.
   *
   * @param dropped gets the names of those that are too long for any column
   */
  public static Event keep(
      Event event, Map<String, CharSequence> fields, Consumer<String> dropped) {
    StringJoiner object = new StringJoiner(",", "{", "}");
    for (Map.Entry<String, CharSequence> field : fields.entrySet()) {
      CharSequence value = field.getValue();
      if (value.length() <= SHORT_CHARACTERS || valueOf(WIDEST, value).isPresent()) {
        StringBuilder member = new StringBuilder("\"");
        JsonStringEncoder.getInstance().quoteAsString(field.getKey(), member);
        object.add(member.append("\":").append(value));
      } else {
        dropped.accept(field.getKey());
      }
    }
    return with(event, object.toString());
  }

  static Event with(Event event, @Nullable String object) {
    List<Value> values = new ArrayList<>(event.values());
    values.add(new Value.Text(Objects.requireNonNullElse(object, NONE)));
    return new Event(event.time(), event.site(), values);
  }

  /**
   * Reads the events of a batch that has kept fields.
   *
   * @param wider the batch's own columns, and then those that the stream has gained
   */
  public static UnaryOperator<Event> reading(Schema saved, Schema wider) {
    int own = saved.columns().size() - 1;
    List<Schema.Column> gained = wider.columns().subList(own, wider.columns().size());
    boolean areCells = endsWith(saved, CELLS);
    return event -> {
      List<Value> values = new ArrayList<>(event.values().subList(0, own));
      if (!gained.isEmpty()) {
        String object = event.value(own) instanceof Value.Text kept ? kept.text() : NONE;
        values.addAll(areCells ? ExtraCells.valuesOf(gained, object) : valuesOf(gained, object));
      }
      return new Event(event.time(), event.site(), values);
    };
  }

  private static List<Value> valuesOf(List<Schema.Column> columns, String object) {
    Map<String, CharSequence> fields = fieldsOf(object);
    return columns.stream()
        .map(
            column ->
                Optional.ofNullable(fields.get(column.name()))
                    .flatMap(json -> valueOf(column, json))
                    .orElse(column.whenMissing()))
        .toList();
  }

  /** What this JSON means in the column, unless a batch that gave it would be refused. */
  public static Optional<Value> valueOf(Schema.Column column, CharSequence field) {
    RowReader row = new RowReader(new Schema("", List.of(column)));
    try (JsonParser json = JsonCells.FACTORY.createParser(field.toString())) {
      json.nextToken();
      row.setJson(0, json);
      return Optional.of(row.endRow().get(0));
    } catch (IOException | BadValue misfit) {
      return Optional.empty();
    }
  }

  private static Map<String, CharSequence> fieldsOf(String object) {
    Map<String, CharSequence> fields = new HashMap<>();
    try (JsonParser json = JsonCells.FACTORY.createParser(object)) {
      json.nextToken();
      while (json.nextToken() == JsonToken.FIELD_NAME) {
        fields.put(json.currentName(), JsonDecoder.skipValue(json, object));
      }
      return fields;
    } catch (IOException malformed) {
      // Only a member that lies can have logged this, and it must not stop the others.
      return Map.of();
    }
  }
}
