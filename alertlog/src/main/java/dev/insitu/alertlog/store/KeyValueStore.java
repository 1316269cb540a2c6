package dev.insitu.alertlog.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Tables of rows, sorted by their keys as unsigned bytes. One thread writes, and any thread may
 * read. The store need not survive a crash, because the replicated log can rebuild it.
 */
public interface KeyValueStore {
  enum Table {
    /** The records of the alert log, by offset. */
    RECORDS,
    /** The offsets of records, by rule and by key. */
    TERM_INDEX,
    /** The range of window ends in each block of records. */
    TIME_INDEX,
    /** The window ends that have an alert, by rule and key. */
    ALERTED_ENDS,
    /** The alerts that may yet be revised, by shard and by id. */
    UNREVISED,
    /** The history of the rules, and everything that is also kept on the heap. */
    STATE,
    /** The latest entries of the replicated log, from which mirrors catch up. */
    ENTRIES,
    /** What the sites have sent, by period and site. */
    MARKS
  }

  sealed interface Write {}

  record Put(Table table, byte[] key, byte[] value) implements Write {}

  record Delete(Table table, byte[] key) implements Write {}

  /** Deletes the rows from the first key up to, but not including, the second. */
  record DeleteRange(Table table, byte[] from, byte[] until) implements Write {}

  /** Writes that a snapshot holds either all or none of. They take effect in order. */
  final class Batch {
    private final List<Write> writes = new ArrayList<>();

    public void put(Table table, byte[] key, byte[] value) {
      writes.add(new Put(table, key, value));
    }

    public void delete(Table table, byte[] key) {
      writes.add(new Delete(table, key));
    }

    public void deleteRange(Table table, byte[] from, byte[] until) {
      writes.add(new DeleteRange(table, from, until));
    }

    public List<Write> writes() {
      return writes;
    }
  }

  byte @Nullable [] get(Table table, byte[] key);

  /** Shows the visitor each key and value in {@code [from, until)}, until it returns false. */
  void scan(Table table, byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor);

  void write(Batch batch);
}
