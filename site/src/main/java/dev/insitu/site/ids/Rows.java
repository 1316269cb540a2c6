package dev.insitu.site.ids;

import dev.insitu.ingest.RowId;
import dev.insitu.ingest.RowMarks;
import dev.insitu.protocol.codec.PackedEvents;
import dev.insitu.rules.Event;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.Schema;
import dev.insitu.site.log.EncodedEvents;
import java.util.BitSet;
import java.util.List;

/**
 * The rows of an encoded batch, as far as their ids go.
 *
 * @param stream the columns that the batch has
 * @param unique the columns that the catalog names for it
 */
record Rows(EncodedEvents events, Schema stream, List<String> unique, RowMarks marks) {
  private static final int ROWS_PER_READ = 256;

  int size() {
    return events.size();
  }

  boolean isUnique() {
    return !unique.isEmpty();
  }

  boolean haveIds() {
    return isUnique() || marks.hasIds();
  }

  boolean lackUniqueColumn() {
    return unique.stream().anyMatch(name -> stream.indexOf(name) < 0);
  }

  Event get(int row) {
    return events.get(row);
  }

  static long hashOf(RowId id) {
    return KeyedHash.forTable(KeyedHash.forTable(id.high()) ^ id.low());
  }

  /**
   * The hash of each row's own id: its UNIQUE columns if the stream has them, and otherwise what it
   * has brought. A row without either has 0.
   */
  long[] hashes() {
    long[] hashes = new long[size()];
    if (!isUnique()) {
      for (int row = 0; row < hashes.length; row++) {
        RowId id = marks.id(row);
        hashes[row] = id == null ? 0 : hashOf(id);
      }
      return hashes;
    }
    int[] columns = unique.stream().mapToInt(stream::indexOf).toArray();
    BitSet wanted = new BitSet();
    for (int column : columns) {
      wanted.set(column);
    }
    PackedEvents some = new PackedEvents("", stream.columns().size(), 0);
    for (int from = 0; from < hashes.length; from += ROWS_PER_READ) {
      some.clear();
      events.unpack(from, Math.min(hashes.length, from + ROWS_PER_READ), wanted, some);
      for (int column : columns) {
        for (int row = 0; row < some.size(); row++) {
          hashes[from + row] = some.hash(hashes[from + row], row, column);
        }
      }
    }
    return hashes;
  }

  boolean hasId(int row) {
    return isUnique() || marks.id(row) != null;
  }

  /** Whether this event of the stream has the same values in the UNIQUE columns. */
  boolean sharesId(Event event, Schema otherStream, Event other) {
    for (String name : unique) {
      int column = otherStream.indexOf(name);
      if (column < 0 || !other.value(column).equals(event.value(stream.indexOf(name)))) {
        return false;
      }
    }
    return true;
  }
}
