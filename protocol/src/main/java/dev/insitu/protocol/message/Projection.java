package dev.insitu.protocol.message;

import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The columns that a pushed event carries. The event is <em>known</em> to each rule that reads no
 * others, and for the lane's other rules it is still at its site.
 *
 * @param columns positions in the stream, never the key's; not to be changed
 */
public record Projection(BitSet columns) {
  /** The columns that have a value. */
  public static Projection of(List<Value> values) {
    BitSet columns = new BitSet();
    for (int column = 0; column < values.size(); column++) {
      columns.set(column, !(values.get(column) instanceof Value.Absent));
    }
    return new Projection(columns);
  }

  public boolean covers(Projection other) {
    for (int column = other.columns.nextSetBit(0);
        column >= 0;
        column = other.columns.nextSetBit(column + 1)) {
      if (!columns.get(column)) {
        return false;
      }
    }
    return true;
  }

  public Projection and(Projection other) {
    if (covers(other)) {
      return this;
    }
    BitSet both = (BitSet) columns.clone();
    both.or(other.columns);
    return new Projection(both);
  }

  public Projection within(Projection other) {
    BitSet common = (BitSet) columns.clone();
    common.and(other.columns);
    return new Projection(common);
  }

  /** Without the columns that a stream gained after it had this many. */
  public Projection upTo(int width) {
    return new Projection(columns.get(0, width));
  }

  /** Of these columns of a row, those of its event, which is of this stream. */
  public Projection ofSource(Schema rows, Schema source) {
    Join join = rows.join();
    if (join == null) {
      return this;
    }
    BitSet own = new BitSet();
    for (int column = 0; column < source.columns().size(); column++) {
      own.set(column, columns.get(join.position(source.name(), column)));
    }
    return new Projection(own);
  }

  /** What these columns of a stream's event tell of its row. The other streams' are missing. */
  public Projection inRowOf(Schema rows, String stream) {
    Join join = rows.join();
    if (join == null) {
      return this;
    }
    BitSet known = new BitSet();
    known.set(0, rows.columns().size());
    int width = Schema.named(stream, join.sources()).orElseThrow().columns().size();
    for (int column = 0; column < width; column++) {
      known.set(join.position(stream, column), columns.get(column));
    }
    return new Projection(known);
  }

  /** The values as they cross a link. */
  public List<Value> apply(List<Value> values) {
    Value[] kept = new Value[values.size()];
    Arrays.setAll(kept, column -> columns.get(column) ? values.get(column) : Value.ABSENT);
    return List.of(kept);
  }

  /** Whether two events are the same in these columns. */
  public boolean matches(Event one, Event other) {
    return one.time() == other.time()
        && columns.stream()
            .allMatch(column -> one.values().get(column).equals(other.values().get(column)));
  }
}
