package dev.insitu.protocol.list;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;

/**
 * Encodes changes. Each is the number of bytes that it shares with the one before, the number of
 * those that follow, and those bytes. A removal is preceded by two zeros. Every block of 64, or of
 * 32 rows, can be read by itself.
 *
 * <p>From a one and a zero on, and until a two and a zero, each entry is followed by its row's
 * values. An odd number there tells how far back the block has the same values. An even one tells
 * how many bytes follow, after the number of those that are shared with the first row since that
 * mark. Each number takes two bytes if it is over 127.
 */
public final class ChangeWriter {
  public static final int BLOCK_CHANGES = 64;

  /** Rows are longer, and a lookup reads a whole block. */
  static final int BLOCK_ROWS = BLOCK_CHANGES / 2;

  /**
   * A piece ends with the change that brings it to this. It takes a slow line a fraction of a beat.
   */
  public static final int PIECE_BYTES = 8 << 10;

  // Each of these marks is followed by a zero.
  static final int REMOVAL = 0;
  static final int ROWS_BEGIN = 1;
  static final int ROWS_END = 2;

  private static final int MOST_NUMBER = (1 << 15) - 1;
  private static final byte[] NOTHING = {};

  private byte[] out = NOTHING;
  private int size;
  private byte[] last = NOTHING;
  private int count;

  private boolean writesRows;

  /** The values of the first row since the last mark. */
  private byte[] model = NOTHING;

  /** Where each different row's values begin, since the last mark. */
  private final Map<ByteBuffer, Integer> written = new HashMap<>();

  /** The next piece of some changes. It is empty if there are none. */
  public static ByteString piece(Iterator<Change> changes, int bytes) {
    ChangeWriter writer = new ChangeWriter();
    while (writer.size() < bytes && changes.hasNext()) {
      writer.add(changes.next());
    }
    return writer.toBytes();
  }

  public void add(Change change) {
    byte[] entry = change.entry();
    boolean isRow = change.present() ? change.values().length > 0 : writesRows;
    boolean beginsBlock = count++ % (isRow ? BLOCK_ROWS : BLOCK_CHANGES) == 0;
    int differsAt = beginsBlock ? 0 : Arrays.mismatch(last, entry);
    // At least one byte follows, so that two zeros mean nothing else.
    int shared = differsAt < 0 ? entry.length - 1 : Math.min(differsAt, entry.length - 1);
    out = ByteArrays.grow(out, size + 10 + entry.length + change.values().length);
    if (isRow != writesRows || (isRow && beginsBlock)) {
      mark(isRow ? ROWS_BEGIN : ROWS_END);
      writesRows = isRow;
      model = NOTHING;
      written.clear();
    }
    if (!change.present()) {
      mark(REMOVAL);
    }
    out[size++] = (byte) shared;
    out[size++] = (byte) (entry.length - shared);
    System.arraycopy(entry, shared, out, size, entry.length - shared);
    size += entry.length - shared;
    last = entry;
    if (isRow && change.present()) {
      addValues(change.values());
    }
  }

  private void mark(int kind) {
    out[size] = (byte) kind;
    size += 2;
  }

  private void addValues(byte[] values) {
    Integer earlier = written.get(ByteBuffer.wrap(values));
    if (earlier != null && 2 * (size - earlier) < MOST_NUMBER) {
      addNumber(2 * (size - earlier) + 1);
      return;
    }
    written.put(ByteBuffer.wrap(values), size);
    int differsAt = Arrays.mismatch(model, values);
    int shared = differsAt < 0 ? values.length : differsAt;
    addNumber(2 * (values.length - shared));
    addNumber(shared);
    System.arraycopy(values, shared, out, size, values.length - shared);
    size += values.length - shared;
    model = model.length == 0 ? values : model;
  }

  private void addNumber(int number) {
    if (number > MOST_NUMBER) {
      throw new IllegalArgumentException("a row is too long");
    } else if (number > Byte.MAX_VALUE) {
      out[size++] = (byte) (number >>> 8 | 0x80);
    }
    out[size++] = (byte) number;
  }

  public int size() {
    return size;
  }

  public ByteString toBytes() {
    return ByteString.copyFrom(out, 0, size);
  }
}
