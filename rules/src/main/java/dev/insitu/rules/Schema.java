package dev.insitu.rules;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stream's name and columns. Every event also has a time and a site.
 *
 * <p>The catalog and the rules also have a hidden column for each {@link ListTest}. Senders and
 * readers see only the {@link #declared} ones.
 *
 * @param join what it is made of, if it is the row type of a rule on several streams
 * @param unique the columns that identify a record at its site, if any do
 * @param lateness that of a stream. The rows of several streams go by their {@link #sources}.
 */
public record Schema(
    String name,
    List<Column> columns,
    @Nullable Join join,
    List<String> unique,
    Lateness lateness) {
  /** The most columns that the alert log can hold of an event, the hidden ones included. */
  public static final int MOST_COLUMNS = 1 << 12;

  /** Every event that a site reads has a place for each, and a column is never dropped. */
  public static final int MOST_HIDDEN_COLUMNS = 200;

  public Schema(String name, List<Column> columns) {
    this(name, columns, null, List.of(), Lateness.USUAL);
  }

  /**
   * A declared column.
   *
   * @param fallback what an event gets if it gives no value: the DEFAULT, or {@link Value#ABSENT}
   *     for a column declared NULL. It is null if every event must give a value.
   * @param precision the most digits of a DECIMAL, and otherwise 0
   * @param scale how many of those follow the point
   * @param test what a hidden column answers. Its name is then the text of that test.
   */
  public record Column(
      String name,
      Type type,
      @Nullable Value fallback,
      int precision,
      int scale,
      @Nullable ListTest test) {
    /** So many digits fit in 64 bits. */
    public static final int MOST_DIGITS = 18;

    private static final Pattern DECIMAL =
        Pattern.compile("-?([0-9]{1,40}(\\.[0-9]{1,40})?|\\.[0-9]{1,40})([eE][+-]?[0-9]{1,2})?");

    public Column(String name, Type type, @Nullable Value fallback, int precision, int scale) {
      this(name, type, fallback, precision, scale, null);
    }

    public static Column hidden(String name, ListTest test) {
      if (test.table() != null && test.uncertain() == ListTest.CERTAIN) {
        Column field = test.field();
        return new Column(name, field.type, Value.ABSENT, field.precision, field.scale, test);
      }
      return new Column(
          name,
          test.uncertain() == ListTest.CERTAIN ? Type.BOOLEAN : Type.TEXT,
          Value.ABSENT,
          0,
          0,
          test);
    }

    /** Whether it only fills a place in a {@link Join}. */
    public boolean isVacant() {
      return equals(Join.VACANT);
    }

    public boolean isHidden() {
      return test != null;
    }

    public Column(String name, Type type, @Nullable Value fallback) {
      this(name, type, fallback, 0, 0);
    }

    public Column withFallback(@Nullable Value other) {
      return new Column(name, type, other, precision, scale, test);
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

    /** Whether UNIQUE may name it. */
    public boolean canIdentify() {
      return type.isCertain() && !Value.ABSENT.equals(fallback);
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

  /** Why no cluster may be given this stream, if that is so. */
  public Optional<String> refusal() {
    int most = MOST_COLUMNS - MOST_HIDDEN_COLUMNS;
    int count = declared().columns().size();
    return count <= most
        ? Optional.empty()
        : Optional.of(
            String.format(
                Locale.ROOT,
                "%s has %,d columns, and a stream may have at most %,d",
                name,
                count,
                most));
  }

  /** The streams whose events are its rows. */
  public List<Schema> sources() {
    return join == null ? List.of(this) : join.sources();
  }

  /** Whether the stream with this name is among its {@link #sources}. */
  public boolean reads(String stream) {
    return join == null ? name.equals(stream) : join.placeOf(stream) >= 0;
  }

  /** The names of its sources, with commas between. */
  public String label() {
    return join == null ? name : join.label();
  }

  /** An event of one of its sources, as a row. */
  public Event rowOf(String stream, Event event) {
    return join == null ? event : join.rowOf(stream, event, columns.size());
  }

  /** A stream can only gain columns, so their number tells the layouts of its events apart. */
  public int version() {
    return declared().columns.size();
  }

  /** The stream without its hidden columns. */
  public Schema declared() {
    return columns.stream().noneMatch(Column::isHidden)
        ? this
        : withColumns(columns.stream().filter(column -> !column.isHidden()).toList());
  }

  /** The stream with one more column. */
  public Schema with(Column column) {
    return withColumns(Stream.concat(columns.stream(), Stream.of(column)).toList());
  }

  public Schema withColumns(List<Column> others) {
    return new Schema(name, others, null, unique, lateness);
  }

  public Schema withUnique(List<String> names) {
    return new Schema(name, columns, join, names, lateness);
  }

  public Schema withLateness(Lateness other) {
    return new Schema(name, columns, join, unique, other);
  }

  /** The time of an event that expires with this one, in a stream with the usual lateness. */
  public long asUsualMs(long timeMs) {
    long untilMs = lateness.heldUntilMs(timeMs);
    for (Schema source : join == null ? List.<Schema>of() : join.sources()) {
      untilMs = Math.max(untilMs, source.lateness.heldUntilMs(timeMs));
    }
    return untilMs - Lateness.USUAL_MS;
  }

  /** The greatest lateness that its sources declare. */
  public long lateMs() {
    return sources().stream().mapToLong(it -> it.lateness.declaredMs()).max().orElseThrow();
  }

  /** The lists and tables that the columns at these positions depend on. */
  public SortedSet<String> listsOf(BitSet positions) {
    SortedSet<String> lists = new TreeSet<>();
    for (int position : positions.stream().toArray()) {
      ListTest test = columns.get(position).test();
      if (test != null) {
        lists.addAll(test.lists());
      }
    }
    return lists;
  }

  /**
   * The {@link #text}, a line for each hidden column, and one if its lateness has changed. {@link
   * Script#parseStoredStream} reads it.
   */
  public String storedText() {
    return text()
        + IntStream.range(0, columns.size())
            .filter(position -> columns.get(position).isHidden())
            .mapToObj(this::storedLines)
            .collect(joining())
        + lateness.storedLine();
  }

  /** A lookup's line follows what it needs to know of its table. */
  private String storedLines(int position) {
    Column column = columns.get(position);
    TableSchema table = Objects.requireNonNull(column.test()).table();
    return (table == null ? "" : "\n" + table.text()) + "\n" + position + " " + column.name();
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

  /** The CREATE STREAM statement, which parses to the {@link #declared} schema. */
  public String text() {
    return declared().columns.stream()
        .map(Column::text)
        .collect(
            joining(
                ", ",
                "CREATE STREAM " + name + " (",
                ")" + uniqueText() + lateness.clause() + ";"));
  }

  /** The clause after its columns, with a space before it, or nothing. */
  String uniqueText() {
    return unique.isEmpty() ? "" : " UNIQUE (" + String.join(", ", unique) + ")";
  }
}
