package dev.insitu.rules;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A stream's name and declared columns. Every event also has a time and a site. */
public record Schema(String name, List<Column> columns) {
  /**
   * A declared column.
   *
   * @param fallback what an event gets if it gives no value: the DEFAULT, or {@link Value#ABSENT}
   *     for a column declared NULL. It is null if every event must give a value.
   */
  public record Column(String name, Type type, @Nullable Value fallback) {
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
      String typed = name + " " + type.name().replace('_', ' ');
      if (fallback instanceof Value.Text text) {
        return typed + " DEFAULT '" + text.text().replace("'", "''") + "'";
      } else if (fallback instanceof Value.Int number) {
        return typed + " DEFAULT " + number.number();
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
    UNCERTAIN_INT;

    public boolean isCertain() {
      return this == TEXT || this == INT;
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
