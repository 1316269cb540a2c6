package dev.insitu.rules;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A stream's name and declared columns. Every event also has a time and a site. */
public record Schema(String name, List<Column> columns) {
  /**
   * A declared column.
   *
   * @param fallback what an event gets if it gives no value: the DEFAULT, or {@link Value#ABSENT}
   *     for a column declared NULL. It is null if every event must give a value.
   * @param precision the most digits of a DECIMAL, and otherwise 0
   * @param scale how many of those follow the point
   */
  public record Column(String name, Type type, @Nullable Value fallback, int precision, int scale) {
    /** So many digits fit in 64 bits. */
    public static final int MOST_DIGITS = 18;

    private static final Pattern DECIMAL =
        Pattern.compile("-?([0-9]{1,40}(\\.[0-9]{1,40})?|\\.[0-9]{1,40})([eE][+-]?[0-9]{1,2})?");

    public Column(String name, Type type, @Nullable Value fallback) {
      this(name, type, fallback, 0, 0);
    }

    public Column withFallback(@Nullable Value other) {
      return new Column(name, type, other, precision, scale);
    }

    /** Reads a BOOLEAN or a DECIMAL, unless the text is not exactly one of this column's values. */
    public Optional<Value.Int> parse(String text) {
      if (type == Type.BOOLEAN) {
        return text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")
            ? Optional.of(new Value.Int(Boolean.parseBoolean(text) ? 1 : 0))
            : Optional.empty();
      }
      return Optional.of(text)
          .filter(DECIMAL.asMatchPredicate())
          .map(plain -> new BigDecimal(plain).movePointRight(scale).stripTrailingZeros())
          .filter(digits -> digits.scale() <= 0 && digits.precision() - digits.scale() <= precision)
          .map(digits -> new Value.Int(digits.longValueExact()));
    }

    /** What {@link #parse} accepts, in words. */
    public String expected() {
      return type == Type.BOOLEAN
          ? "true or false"
          : "a number with at most %d digits before the point and %d after it"
              .formatted(precision - scale, scale);
    }

    /** A whole number, a BOOLEAN or a DECIMAL as JSON and SQL write it. */
    public String format(Value.Int held) {
      return type == Type.BOOLEAN
          ? Boolean.toString(held.number() != 0)
          : BigDecimal.valueOf(held.number(), scale).toPlainString();
    }

    public Column(String name, Type type) {
      this(name, type, null);
    }

    public boolean isRequired() {
      return fallback == null;
    }

    /** The value for an event that has none, such as one saved before the column was added. */
    public Value whenMissing() {
      return fallback == null ? Value.ABSENT : fallback;
    }

    /** The column as CREATE STREAM declares it. */
    public String text() {
      String digits = type == Type.DECIMAL ? "(" + precision + ", " + scale + ")" : "";
      String typed = name + " " + type.name().replace('_', ' ') + digits;
      if (fallback instanceof Value.Text text) {
        return typed + " DEFAULT '" + text.text().replace("'", "''") + "'";
      } else if (fallback instanceof Value.Int number) {
        return typed + " DEFAULT " + format(number);
      } else if (fallback instanceof Value.Chance chance) {
        return typed + " DEFAULT " + chance.probability();
      }
      return isRequired() ? typed : typed + " NULL";
    }
  }

  public enum Type {
    TEXT,
    INT,
    UNCERTAIN_BOOLEAN,
    UNCERTAIN_TEXT,
    UNCERTAIN_INT,
    BOOLEAN,
    DECIMAL;

    public boolean isCertain() {
      return this == TEXT || this == INT || this == BOOLEAN || this == DECIMAL;
    }
  }

  public static Optional<Schema> named(String name, List<Schema> streams) {
    return streams.stream().filter(stream -> stream.name().equals(name)).findFirst();
  }

  /** A stream can only gain columns, so their number tells its versions apart. */
  public int version() {
    return columns.size();
  }

  /** The position of the named column, or -1. */
  public int indexOf(String column) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).name().equals(column)) {
        return i;
      }
    }
    return -1;
  }

  /** The CREATE STREAM statement, which parses to an equal schema. */
  public String text() {
    return columns.stream()
        .map(Column::text)
        .collect(joining(", ", "CREATE STREAM " + name + " (", ");"));
  }
}
