package dev.insitu.rules;

import java.util.List;

/** A stream's name and declared columns. Every event also has a time and a site. */
public record Schema(String name, List<Column> columns) {
  public record Column(String name, Type type) {}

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

  /** The position of the named column, or -1. */
  public int indexOf(String column) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).name().equals(column)) {
        return i;
      }
    }
    return -1;
  }
}
