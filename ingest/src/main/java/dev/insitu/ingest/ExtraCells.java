package dev.insitu.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The cells of a file's rows for which their sender knows no column. It may have an outdated
 * stream, so it passes them on, and the site fills the columns that it has. If the site's own
 * stream may be outdated too, it saves them as {@link KeptFields}.
 *
 * <p>A row has them as one JSON object of texts, in the CSV column {@link #FIELD}. An instance
 * gathers those of one batch.
 */
public final class ExtraCells {
  /** No declared column can have this name. */
  public static final String FIELD = "@extra";

  /** Of one row's object. An event's own texts may take no more either. */
  private static final int MOST_CHARACTERS = 256 << 10;

  /** The member that names the file's separator, if that bears on how numbers are read. */
  private static final String SEPARATOR = "";

  private final List<Schema.Column> columns;
  private final List<@Nullable String> rows = new ArrayList<>();

  /** Makes the object of one row. It leaves out the cells that no column could take. */
  public static final class Writer implements BiConsumer<String, String> {
    private final StringBuilder object = new StringBuilder(128);
    private final char separator;

    public Writer(char separator) {
      this.separator = separator;
    }

    @Override
    public void accept(String name, String cell) {
      boolean mayFit = cell.length() <= RowReader.MAX_TEXT_BYTES || cell.startsWith("{");
      if (mayFit && !name.equals(SEPARATOR) && isUnicode(name) && isUnicode(cell)) {
        if (object.isEmpty() && separator == ';') {
          append(SEPARATOR, ";");
        }
        append(name, cell);
      }
    }

    private void append(String name, String cell) {
      int before = object.length();
      JsonStringEncoder encoder = JsonStringEncoder.getInstance();
      encoder.quoteAsString(name, object.append(before == 0 ? "{\"" : ",\""));
      encoder.quoteAsString(cell, object.append("\":\""));
      if (object.append('"').length() >= MOST_CHARACTERS) {
        object.setLength(before);
      }
    }

    /** Null if there are no cells. */
    public @Nullable String finish() {
      return object.isEmpty() ? null : object.append('}').toString();
    }
  }

  public ExtraCells(Schema stream) {
    this.columns = stream.columns();
  }

  private static boolean isUnicode(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return UTF_8.newEncoder().canEncode(text);
      }
    }
    return true;
  }

  /** Gives the row the cells of those columns that it has not named itself. */
  void fill(RowReader row, String object) {
    if (object.length() > MOST_CHARACTERS || !isUnicode(object)) {
      throw new BadValue(FIELD + " must be UTF-8 of at most " + MOST_CHARACTERS + " characters");
    }
    Map<String, String> cells = cellsOf(object);
    for (int column = 0; column < columns.size(); column++) {
      if (!row.isGiven(column)) {
        String cell = cellFor(columns.get(column), cells);
        row.readCell(column, cell == null ? null : Characters.of(cell));
      }
    }
  }

  /** What a kept object gives these columns, unless a batch that gave it would be refused. */
  static List<Value> valuesOf(List<Schema.Column> columns, String object) {
    return columns.stream()
        .map(
            column -> {
              try {
                RowReader row = new RowReader(new Schema("", List.of(column)));
                row.setCell(0, cellFor(column, cellsOf(object)));
                return row.endRow().get(0);
              } catch (BadValue misfit) {
                return column.whenMissing();
              }
            })
        .toList();
  }

  private static Map<String, String> cellsOf(String object) {
    Map<String, String> cells = new LinkedHashMap<>();
    try (JsonParser json = JsonCells.FACTORY.createParser(object)) {
      boolean isObject = json.nextToken() == JsonToken.START_OBJECT;
      while (isObject && json.nextToken() == JsonToken.FIELD_NAME) {
        isObject = json.nextToken() == JsonToken.VALUE_STRING;
        cells.putIfAbsent(json.currentName(), json.getText());
      }
      if (isObject && json.nextToken() == null) {
        return cells;
      }
    } catch (IOException malformed) {
      // Reported below, like any other text that is no such object.
    }
    throw new BadValue(FIELD + " must be one JSON object whose values are texts");
  }

  /** The column's cell as a sender that knew the column would have sent it. */
  private static @Nullable String cellFor(Schema.Column column, Map<String, String> cells) {
    String cell = cells.get(column.name());
    for (Iterator<String> names = cells.keySet().iterator(); cell == null && names.hasNext(); ) {
      String name = names.next();
      if (!name.equals(SEPARATOR) && ColumnNames.isSameWords(name, column.name())) {
        cell = cells.get(name);
      }
    }
    if (cell == null
        || column.type() == Schema.Type.TEXT
        || column.type() == Schema.Type.UNCERTAIN_TEXT) {
      return cell;
    }
    return NumberCells.plain(column, cell, cells.containsKey(SEPARATOR) ? ';' : ',');
  }

  /** Call it for each event of the batch in turn. */
  void add(@Nullable String object) {
    rows.add(object);
  }

  public boolean isEmpty() {
    return rows.stream().allMatch(object -> object == null);
  }

  /** The batch's events with the columns of {@link KeptFields#addCellsTo}. */
  public List<Event> keepWith(List<Event> events) {
    return IntStream.range(0, events.size())
        .mapToObj(row -> KeptFields.with(events.get(row), rows.get(row)))
        .toList();
  }
}
