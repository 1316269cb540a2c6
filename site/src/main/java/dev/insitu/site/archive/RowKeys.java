package dev.insitu.site.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys of the {@link SortedStore}. Each begins with its table, and then its archive or lane.
 */
public final class RowKeys {
  /** Their order is stored. */
  public enum Table {
    /** One row: how far the store has followed the log. */
    HEAD,
    /** One row for each {@link Archive}. */
    ARCHIVES,
    /** Events by number. */
    EVENTS,
    /** The same by key, and then with the highest number first. */
    EVENTS_BY_KEY,
    /** For a few numbers, the instant before which all earlier events are dated. */
    DATES,
    /** What a lane has said of each key, by slot. */
    HISTORIES,
    /** The events that it has pushed, by slot, key and number. */
    PUSHES,
    /** An archive's {@link Candidates}, by number. */
    CANDIDATES,
    /** One row for each stream that has been late: how far its ids have been taken. */
    OLD_ID_HEADS,
    /** Its ids and idempotency keys that have left the log, by generation. */
    OLD_IDS,
    /** The filters of the full generations, in pieces. */
    OLD_ID_FILTERS,
    /** One row: which {@link OldEvents} there are. */
    OLD_EVENTS_HEAD,
    /** Their pieces, by stream and public number. */
    OLD_EVENTS,
    /** One row: how old the events were that have left the log. */
    EXPIRED_AGES
  }

  private static final int PREFIX_BYTES = 1 + Long.BYTES;

  private RowKeys() {}

  public static byte[] of(Table table, long owner) {
    return ByteBuffer.allocate(PREFIX_BYTES).put((byte) table.ordinal()).putLong(owner).array();
  }

  public static byte[] of(Table table) {
    return new byte[] {(byte) table.ordinal()};
  }

  public static byte[] and(byte[] prefix, long number) {
    return ByteBuffer.allocate(prefix.length + Long.BYTES).put(prefix).putLong(number).array();
  }

  /** No key's bytes begin with those of another, since UTF-8 never has the last one. */
  public static byte[] and(byte[] prefix, String key) {
    byte[] text = key.getBytes(UTF_8);
    return ByteBuffer.allocate(prefix.length + text.length + 1)
        .put(prefix)
        .put(text)
        .put((byte) 0xFE)
        .array();
  }

  /** The lowest row key that comes after all which begin with this one. */
  public static byte[] after(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] next = Arrays.copyOf(prefix, length);
    next[length - 1]++;
    return next;
  }

  /** Visits the rows whose keys are this prefix and a number in a range. */
  static void scan(
      SortedStore store, byte[] prefix, long fromSeq, long untilSeq, Archive.RowVisitor visitor) {
    if (fromSeq < untilSeq) {
      store.scan(
          and(prefix, fromSeq),
          and(prefix, untilSeq),
          (key, row) -> visitor.visit(numberOf(key), row));
    }
  }

  static long ownerOf(byte[] row) {
    return ByteBuffer.wrap(row).getLong(1);
  }

  /** The number at the end. */
  public static long numberOf(byte[] row) {
    return ByteBuffer.wrap(row).getLong(row.length - Long.BYTES);
  }
}
