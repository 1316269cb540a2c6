package dev.insitu.ingest;

import static dev.insitu.ingest.BadValue.quote;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.insitu.protocol.codec.PackedEvents;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the values of one event after another, from CSV cells or from JSON. Sites, connectors and
 * every command that reads a file use it, so they agree on what is valid and on what it means.
 * Anything else is a {@link BadValue}.
 */
public final class RowReader {
  static final int MAX_TEXT_BYTES = 1024;

  /** For one event's texts and outcomes, so that any message which holds it stays small. */
  private static final int MAX_EVENT_BYTES = 256 << 10;

  private static final int OUTCOME_BYTES = 16;

  /** So many digits never overflow. */
  private static final int SAFE_DIGITS = 18;

  /** How far from 1 the probabilities of a column's outcomes may sum. */
  private static final double SUM_TOLERANCE = 1e-9;

  private final List<Schema.Column> columns;
  private final JsonCells jsonCells = new JsonCells(this);
  private final CsvCells csvCells = new CsvCells(this, jsonCells);
  private final PackedEvents table;
  private final boolean[] given;
  private final boolean[] present;
  private final @Nullable Value[] texts;
  private long filledBytes;
  private long eventBytes;

  public RowReader(Schema stream) {
    this(stream, new PackedEvents("", stream.columns().size(), 1));
  }

  /** It fills the table's next row. */
  RowReader(Schema stream, PackedEvents table) {
    this.columns = stream.columns();
    this.table = table;
    this.texts = new Value[columns.size()];
    this.given = new boolean[columns.size()];
    this.present = new boolean[columns.size()];
  }

  /** Takes a CSV cell, which is null if the value is missing. */
  public void setCell(int column, @Nullable String cell) {
    if (cell != null && column(column).type() == Schema.Type.TEXT) {
      // Packed as a numeral, it would only have to be spelled out again.
      checkText(column, Characters.of(cell));
      texts[column] = new Value.Text(cell);
      table.setNumber(column, 0);
      markGiven(column, true);
    } else {
      readCell(column, cell == null ? null : Characters.of(cell));
    }
  }

  void readCell(int column, @Nullable Characters cell) {
    if (cell != null) {
      csvCells.read(column, cell);
    }
    markGiven(column, cell != null);
  }

  /** Takes the value that starts at the parser's current token. */
  void setJson(int column, JsonParser json) throws IOException {
    boolean isPresent = json.currentToken() != JsonToken.VALUE_NULL;
    if (isPresent) {
      jsonCells.read(json, column);
    }
    markGiven(column, isPresent);
  }

  private void markGiven(int column, boolean isPresent) {
    if (isGiven(column)) {
      throw bad(column, "is given twice");
    }
    given[column] = true;
    present[column] = isPresent;
  }

  boolean isGiven(int column) {
    return given[column];
  }

  /** The event's values, with the defaults of those that it lacks. */
  public List<Value> endRow() {
    complete();
    table.endRow(0);
    Value[] values = new Value[texts.length];
    for (int column = 0; column < values.length; column++) {
      Value text = texts[column];
      values[column] = text != null ? text : table.value(0, column);
      texts[column] = null;
    }
    table.clear();
    return List.of(values);
  }

  /** Fills in the defaults. The caller then ends the table's row. */
  void complete() {
    for (int column = 0; column < given.length; column++) {
      if (!present[column]) {
        if (columns.get(column).isRequired()) {
          throw bad(column, "is missing, and is not declared NULL or with a DEFAULT");
        }
        Value filler = columns.get(column).whenMissing();
        table.setValue(column, filler);
        filledBytes += filler instanceof Value.Text text ? 1 + text.text().length() : 1;
      }
      given[column] = false;
      present[column] = false;
    }
    if (eventBytes > MAX_EVENT_BYTES) {
      throw new BadValue(
          "the event is too large: its texts and outcomes may take 256 KiB together");
    }
    eventBytes = 0;
  }

  /** Forgets a row that has proved bad. */
  void abandon() {
    Arrays.fill(given, false);
    Arrays.fill(present, false);
    eventBytes = 0;
  }

  /** About the size of all defaults that it has filled in. */
  long filledBytes() {
    return filledBytes;
  }

  Schema.Column column(int column) {
    return columns.get(column);
  }

  void setNumber(int column, long number) {
    table.setNumber(column, number);
  }

  void setChance(int column, double probability) {
    table.setChance(column, probability);
  }

  void setText(int column, Characters text) {
    checkText(column, text);
    table.setText(column, text.array, text.offset, text.length());
  }

  void checkText(int column, Characters text) {
    int bytes = text.length();
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) >= 0x80) {
        int point = Character.codePointAt(text.array, text.offset + i, text.offset + text.length());
        if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
          throw bad(
              column,
              point == BatchFormat.NOT_UTF_8 ? "is not UTF-8" : "holds half of a surrogate pair");
        }
        bytes += point < 0x800 ? 1 : 2;
        i += Character.charCount(point) - 1;
      }
    }
    if (bytes > MAX_TEXT_BYTES) {
      throw bad(column, "is longer than " + MAX_TEXT_BYTES + " bytes");
    }
    eventBytes += bytes;
  }

  /** Reads ASCII digits after an optional minus, where Java would take those of any script. */
  public static long wholeNumber(String name, String text) {
    return wholeNumber(name, Characters.of(text));
  }

  static long wholeNumber(String name, Characters text) {
    int sign = !text.isEmpty() && text.charAt(0) == '-' ? 1 : 0;
    boolean plain = text.length() > sign;
    long number = 0;
    for (int i = sign; i < text.length(); i++) {
      int digit = text.charAt(i) - '0';
      plain &= digit >= 0 && digit <= 9;
      number = 10 * number + digit;
    }
    try {
      if (plain) {
        return text.length() > SAFE_DIGITS
            ? Long.parseLong(text.toString())
            : sign == 0 ? number : -number;
      }
    } catch (NumberFormatException tooLong) {
      // Reported below, like any other text that is no number.
    }
    throw new BadValue(
        name + " must be a whole number of at most 64 bits, not " + quote(text.toString()));
  }

  /** Reads a BOOLEAN or a DECIMAL. Nothing is rounded. */
  void setExact(int column, String text) {
    Schema.Column declared = columns.get(column);
    table.setValue(
        column,
        declared
            .parse(text)
            .orElseThrow(
                () -> bad(column, "must be " + declared.expected() + ", not " + quote(text))));
  }

  double probability(int column, double probability) {
    if (!(probability >= 0 && probability <= 1)) {
      throw bad(column, "needs a probability from 0 to 1, not " + probability);
    }
    return Math.abs(probability); // -0.0 passes the test above
  }

  void setChoice(int column, List<Value.Outcome> outcomes) {
    if (outcomes.stream().map(Value.Outcome::value).distinct().count() < outcomes.size()) {
      throw bad(column, "names an outcome twice");
    }
    double sum = outcomes.stream().mapToDouble(Value.Outcome::probability).sum();
    if (Math.abs(sum - 1) > SUM_TOLERANCE) {
      throw bad(column, "has probabilities that sum to " + sum + ", not 1");
    }
    eventBytes += (long) OUTCOME_BYTES * outcomes.size();
    table.setValue(column, new Value.Choice(List.copyOf(outcomes)));
  }

  BadValue bad(int column, String complaint) {
    return new BadValue(columns.get(column).name() + " " + complaint);
  }
}
