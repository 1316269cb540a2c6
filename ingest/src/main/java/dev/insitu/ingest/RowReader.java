package dev.insitu.ingest;

import static dev.insitu.ingest.BadValue.quote;

import com.fasterxml.jackson.core.JsonParser;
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
  private static final int MAX_TEXT_BYTES = 1024;

  /** For one event's texts and outcomes, so that any message which holds it stays small. */
  private static final int MAX_EVENT_BYTES = 256 << 10;

  private static final int OUTCOME_BYTES = 16;

  /** How far from 1 the probabilities of a column's outcomes may sum. */
  private static final double SUM_TOLERANCE = 1e-9;

  private final List<Schema.Column> columns;
  private final JsonCells jsonCells = new JsonCells(this);
  private final CsvCells csvCells = new CsvCells(this, jsonCells);
  private final Value[] values;
  private long filledBytes;
  private long eventBytes;

  public RowReader(Schema stream) {
    this.columns = stream.columns();
    this.values = new Value[columns.size()];
  }

  /** Takes a CSV cell, which is null if the value is missing. */
  public void setCell(int column, @Nullable String cell) {
    set(column, cell == null ? Value.ABSENT : csvCells.read(column, cell));
  }

  /** Takes the value that starts at the parser's current token. */
  void setJson(int column, JsonParser json) throws IOException {
    set(column, jsonCells.read(json, column));
  }

  private void set(int column, Value value) {
    if (isGiven(column)) {
      throw bad(column, "is given twice");
    }
    values[column] = value;
  }

  boolean isGiven(int column) {
    return values[column] != null;
  }

  /** The event's values, with the defaults of those that it lacks. */
  public List<Value> endRow() {
    for (int column = 0; column < values.length; column++) {
      if (values[column] == null || values[column] instanceof Value.Absent) {
        if (columns.get(column).isRequired()) {
          throw bad(column, "is missing, and is not declared NULL or with a DEFAULT");
        }
        values[column] = columns.get(column).whenMissing();
        filledBytes += values[column] instanceof Value.Text text ? 1 + text.text().length() : 1;
      }
    }
    if (eventBytes > MAX_EVENT_BYTES) {
      throw new BadValue(
          "the event is too large: its texts and outcomes may take 256 KiB together");
    }
    List<Value> row = List.of(values);
    Arrays.fill(values, null);
    eventBytes = 0;
    return row;
  }

  /** About the size of all defaults that it has filled in. */
  long filledBytes() {
    return filledBytes;
  }

  Schema.Column column(int column) {
    return columns.get(column);
  }

  Value number(int column, String text) {
    return new Value.Int(wholeNumber(columns.get(column).name(), text));
  }

  Value text(int column, String text) {
    int bytes = 0;
    for (int i = 0; i < text.length(); ) {
      int point = text.codePointAt(i);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        throw bad(column, "holds half of a surrogate pair");
      }
      bytes += point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
      i += Character.charCount(point);
    }
    if (bytes > MAX_TEXT_BYTES) {
      throw bad(column, "is longer than " + MAX_TEXT_BYTES + " bytes");
    }
    eventBytes += bytes;
    return new Value.Text(text);
  }

  /** Reads ASCII digits after an optional minus, where Java would take those of any script. */
  public static long wholeNumber(String name, String text) {
    boolean plain = true;
    for (int i = text.startsWith("-") ? 1 : 0; i < text.length(); i++) {
      plain &= text.charAt(i) >= '0' && text.charAt(i) <= '9';
    }
    try {
      if (plain) {
        return Long.parseLong(text);
      }
    } catch (NumberFormatException emptyOrTooLong) {
      // Reported below, like any other text that is no number.
    }
    throw new BadValue(name + " must be a whole number of at most 64 bits, not " + quote(text));
  }

  /** Reads a BOOLEAN or a DECIMAL. Nothing is rounded. */
  Value exact(int column, String text) {
    Schema.Column declared = columns.get(column);
    return declared
        .parse(text)
        .orElseThrow(() -> bad(column, "must be " + declared.expected() + ", not " + quote(text)));
  }

  double probability(int column, double probability) {
    if (!(probability >= 0 && probability <= 1)) {
      throw bad(column, "needs a probability from 0 to 1, not " + probability);
    }
    return Math.abs(probability); // -0.0 passes the test above
  }

  Value choice(int column, List<Value.Outcome> outcomes) {
    if (outcomes.stream().map(Value.Outcome::value).distinct().count() < outcomes.size()) {
      throw bad(column, "names an outcome twice");
    }
    double sum = outcomes.stream().mapToDouble(Value.Outcome::probability).sum();
    if (Math.abs(sum - 1) > SUM_TOLERANCE) {
      throw bad(column, "has probabilities that sum to " + sum + ", not 1");
    }
    eventBytes += (long) OUTCOME_BYTES * outcomes.size();
    return new Value.Choice(List.copyOf(outcomes));
  }

  BadValue bad(int column, String complaint) {
    return new BadValue(columns.get(column).name() + " " + complaint);
  }
}
