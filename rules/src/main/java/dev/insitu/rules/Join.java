package dev.insitu.rules;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Several streams as one row type, so that evaluators, filters and links see a single {@link
 * Schema}. A row has the number of its stream, the columns of the key, and then the other columns
 * of all streams in turns. So no position moves when a stream gains a column. The columns of the
 * other streams are missing in a row.
 *
 * @param sources sorted by name
 * @param keyColumns the names of the columns that the key reads, sorted. Every source has them.
 */
public record Join(List<Schema> sources, List<String> keyColumns) {
  public static final int MOST_STREAMS = 8;

  /** The position of the column that gives a row's place among the sources. */
  private static final int TAG = 0;

  /** Stands where a stream has no column, or one that lies among the key's. */
  static final Schema.Column VACANT = new Schema.Column("", Schema.Type.INT, Value.ABSENT);

  public Join {
    sources = sources.stream().sorted(Comparator.comparing(Schema::name)).toList();
    keyColumns = keyColumns.stream().sorted().toList();
  }

  /** The stream with this name, or the row type that a join of these streams has under it. */
  public static Optional<Schema> rowsNamed(String name, List<Schema> streams) {
    String[] parts = name.split("/", -1);
    if (!parts[0].contains(",")) {
      return Schema.named(name, streams);
    }
    List<String> names = List.of(parts[0].split(",", -1));
    List<Schema> sources = streams.stream().filter(it -> names.contains(it.name())).toList();
    List<String> key = List.of(parts).subList(1, parts.length);
    return sources.size() == names.size()
            && sources.stream()
                .allMatch(it -> key.stream().allMatch(column -> it.indexOf(column) >= 0))
        ? Optional.of(new Join(sources, key).rows())
        : Optional.empty();
  }

  /** The row type. Its name is as in {@code payments,swaps/account}. */
  public Schema rows() {
    List<Schema.Column> columns = new ArrayList<>();
    columns.add(new Schema.Column("stream", Schema.Type.INT));
    Schema first = sources.get(0);
    keyColumns.forEach(
        name -> columns.add(first.columns().get(first.indexOf(name)).withFallback(Value.ABSENT)));
    int widest = sources.stream().mapToInt(it -> it.columns().size()).max().orElseThrow();
    for (int column = 0; column < widest; column++) {
      for (Schema source : sources) {
        columns.add(qualified(source, column));
      }
    }
    String name =
        Stream.concat(Stream.of(label()), keyColumns.stream()).collect(Collectors.joining("/"));
    return new Schema(name, List.copyOf(columns), this, List.of(), Lateness.USUAL);
  }

  private Schema.Column qualified(Schema source, int column) {
    Schema.Column own = column < source.columns().size() ? source.columns().get(column) : null;
    return own == null || keyColumns.contains(own.name())
        ? VACANT
        : new Schema.Column(
            source.name() + "." + own.name(),
            own.type(),
            Value.ABSENT,
            own.precision(),
            own.scale(),
            own.test());
  }

  String label() {
    return sources.stream().map(Schema::name).collect(Collectors.joining(","));
  }

  /** The same join, with another version of one of its streams. */
  public Join with(Schema source) {
    return new Join(
        sources.stream().map(old -> old.name().equals(source.name()) ? source : old).toList(),
        keyColumns);
  }

  /** The test that a row is of this stream. */
  public Predicate isOf(String stream) {
    return new Predicate.Compare(
        new Predicate.ColumnRef(TAG),
        Predicate.Operator.EQUAL,
        new Predicate.Literal(new Value.Int(placeOf(stream))));
  }

  /** Where a column of one of the streams lies in a row. */
  public int position(String stream, int column) {
    int place = placeOf(stream);
    int inKey = keyColumns.indexOf(sources.get(place).columns().get(column).name());
    return 1 + (inKey >= 0 ? inKey : keyColumns.size() + column * sources.size() + place);
  }

  /** False where a row of this stream always has a missing value. */
  public boolean mayHold(String stream, int position) {
    int rest = position - 1 - keyColumns.size();
    return rest < 0 || rest % sources.size() == placeOf(stream);
  }

  /** The place of a stream among the sources, or -1. */
  int placeOf(String stream) {
    for (int place = 0; place < sources.size(); place++) {
      if (sources.get(place).name().equals(stream)) {
        return place;
      }
    }
    return -1;
  }

  /** The stream of a row, unless that has come without its columns. */
  public Optional<Schema> sourceOf(Event row) {
    return !row.values().isEmpty()
            && row.value(TAG) instanceof Value.Int tag
            && tag.number() >= 0
            && tag.number() < sources.size()
        ? Optional.of(sources.get((int) tag.number()))
        : Optional.empty();
  }

  /** The event that a row of this stream stands for. A row that is cut short gives one that is. */
  public Event eventOf(Schema source, Event row) {
    return new Event(
        row.time(),
        row.site(),
        IntStream.range(0, source.columns().size())
            .map(column -> position(source.name(), column))
            .takeWhile(position -> position < row.values().size())
            .mapToObj(row.values()::get)
            .toList());
  }

  /** The same for a whole row. It copies nothing, so a site tests no list for it. */
  public Event viewOf(Schema source, Event row) {
    List<Value> values =
        new AbstractList<>() {
          @Override
          public Value get(int column) {
            return row.value(position(source.name(), column));
          }

          @Override
          public int size() {
            return source.columns().size();
          }
        };
    return new Event(row.time(), row.site(), values);
  }

  /**
   * The row without the empty places after its own stream's last column. A row that is stored must
   * lack them, or it would seem to have the columns that its stream gains later.
   */
  public Event trimmed(Event row) {
    List<Value> values = row.values();
    int width = Math.min(values.size(), widthOf(row));
    return values.stream().skip(width).allMatch(Value.Absent.class::isInstance)
        ? new Event(row.time(), row.site(), List.copyOf(values.subList(0, width)))
        : row;
  }

  /** Undoes {@link #trimmed}. A row that lacks columns of its own stream stays cut short. */
  public Event padded(Event row) {
    if (row.values().size() < widthOf(row)) {
      return row;
    }
    Schema source = sourceOf(row).orElseThrow();
    return rows().rowOf(source.name(), eventOf(source, row));
  }

  private int widthOf(Event row) {
    return sourceOf(row)
        .map(source -> 1 + keyColumns.size() + source.columns().size() * sources.size())
        .orElse(Integer.MAX_VALUE);
  }

  Event rowOf(String stream, Event event, int width) {
    return new Event(
        event.time(), event.site(), new Values(this, placeOf(stream), event.values(), width));
  }

  /** It copies nothing, so a site still tests no list whose answer is not read. */
  private static final class Values extends AbstractList<Value> implements RandomAccess {
    private final Join join;
    private final int place;
    private final List<Value> own;
    private final int width;

    Values(Join join, int place, List<Value> own, int width) {
      this.join = join;
      this.place = place;
      this.own = own;
      this.width = width;
    }

    @Override
    public Value get(int position) {
      int rest = Objects.checkIndex(position, width) - 1 - join.keyColumns.size();
      if (position == TAG) {
        return new Value.Int(place);
      } else if (rest < 0) {
        return own.get(join.sources.get(place).indexOf(join.keyColumns.get(position - 1)));
      }
      int column = rest / join.sources.size();
      return rest % join.sources.size() == place && column < own.size()
          ? own.get(column)
          : Value.ABSENT;
    }

    @Override
    public int size() {
      return width;
    }
  }
}
