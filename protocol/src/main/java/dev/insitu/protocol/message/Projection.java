package dev.insitu.protocol.message;

import dev.insitu.rules.Event;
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
