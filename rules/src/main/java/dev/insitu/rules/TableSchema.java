package dev.insitu.rules;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The declaration of a table, which is a list whose entries have values. It shares its names with
 * the lists, and can only gain columns.
 *
 * @param columns all are certain
 * @param key the one that holds a row's entry
 */
public record TableSchema(String name, List<Schema.Column> columns, Schema.Column key) {
  public static final int MOST_COLUMNS = 64;

  /** Every catalog carries the text. */
  public static final int MOST_CHARACTERS = 4_000;

  /** What the values of one row may take. */
  public static final int MOST_ROW_BYTES = 2_000;

  private static final String TEXT_PREFIX = "CREATE TABLE ";

  public static Optional<TableSchema> named(String name, Collection<TableSchema> tables) {
    return tables.stream().filter(table -> table.name.equals(name)).findFirst();
  }

  /** The entry that a key's value stands for, unless it is missing or no whole number. */
  public static @Nullable String entryOf(Value key) {
    if (key instanceof Value.Text text) {
      return text.text();
    }
    return key instanceof Value.Int whole ? Long.toString(whole.number()) : null;
  }

  /** Undoes {@link #entryOf}. It is missing if the key can't have this entry. */
  public Value keyOf(String entry) {
    if (key.type() == Schema.Type.TEXT) {
      return new Value.Text(entry);
    }
    try {
      return new Value.Int(Long.parseLong(entry));
    } catch (NumberFormatException noNumber) {
      return Value.ABSENT;
    }
  }

  /** Stands for a column in stored rows, so it must never change. */
  public static int tagOf(Schema.Column column) {
    return 31 * (31 * column.name().hashCode() + column.type().name().hashCode()) + column.scale();
  }

  public Optional<Schema.Column> column(String wanted) {
    return columns.stream().filter(column -> column.name().equals(wanted)).findFirst();
  }

  /** All that a lookup of this column needs to know. The column comes last. */
  public TableSchema narrowedTo(Schema.Column column) {
    return new TableSchema(name, Stream.of(key, column).distinct().toList(), key);
  }

  /** Why it can't become what is wanted, unless it can. */
  public Optional<String> refusal(TableSchema wanted) {
    if (!key.equals(wanted.key)) {
      return Optional.of("its key would no longer be '" + key.text() + "'");
    }
    return Stream.concat(
            columns.stream()
                .filter(column -> !wanted.columns.contains(column))
                .map(column -> "'" + column.text() + "' would be removed or changed"),
            wanted.columns.stream()
                .filter(column -> column.isRequired() && !columns.contains(column))
                .map(
                    it ->
                        "the new column "
                            + it.name()
                            + " needs NULL or a DEFAULT, since rows may lack it"))
        .findFirst();
  }

  /** With the other's further columns at its end, as far as there is room for them. */
  public TableSchema widened(TableSchema other) {
    TableSchema wider = this;
    for (Schema.Column added : other.columns) {
      TableSchema next =
          new TableSchema(
              name, wider.asStream().with(added.withFallback(added.whenMissing())).columns(), key);
      wider = column(added.name()).isEmpty() && next.flaw().isEmpty() ? next : wider;
    }
    return wider;
  }

  /** Why no cluster can hold it, if that is so. */
  public Optional<String> flaw() {
    if (columns.size() > MOST_COLUMNS || text().length() > MOST_CHARACTERS) {
      return Optional.of(
          "a table has at most %d columns, in a statement of %d characters"
              .formatted(MOST_COLUMNS, MOST_CHARACTERS));
    }
    return columns.stream().map(TableSchema::tagOf).distinct().count() < columns.size()
        ? Optional.of("the names of two columns have the same hash")
        : Optional.empty();
  }

  /** For what reads a row as it reads an event. */
  public Schema asStream() {
    return new Schema(name, columns);
  }

  /** The CREATE TABLE statement, on one line. */
  public String text() {
    return columns.stream()
        .map(column -> column.text() + (column.equals(key) ? " PRIMARY KEY" : ""))
        .collect(joining(", ", TEXT_PREFIX + name + " (", ");"));
  }

  /** Whether a stored statement is a {@link #text}. */
  public static boolean isText(String statement) {
    return statement.startsWith(TEXT_PREFIX);
  }

  /** The table of this name, among such texts. It parses no other. */
  public static Optional<TableSchema> find(String name, List<String> texts) {
    return texts.stream()
        .filter(text -> nameIn(text).equals(name))
        .findFirst()
        .map(Script::parseTable);
  }

  /** One for each name, in their order: the first, {@link #widened} by the others. */
  public static List<TableSchema> merged(Stream<TableSchema> tables) {
    Map<String, TableSchema> all = new TreeMap<>();
    tables.forEach(table -> all.merge(table.name, table, TableSchema::widened));
    return List.copyOf(all.values());
  }

  public static String nameIn(String text) {
    return text.substring(TEXT_PREFIX.length(), text.indexOf(" ("));
  }
}
