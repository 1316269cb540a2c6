package dev.insitu.protocol.list;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import java.util.Iterator;

/**
 * Encodes changes. Each is the number of bytes that it shares with the one before, the number of
 * those that follow, and those bytes. A removal is preceded by two zeros. Every block of 64 can be
 * read by itself.
 */
public final class ChangeWriter {
  public static final int BLOCK_CHANGES = 64;

  /**
   * A piece ends with the change that brings it to this. It takes a slow line a fraction of a beat.
   */
  public static final int PIECE_BYTES = 8 << 10;

  private static final byte[] NOTHING = {};

  private byte[] out = NOTHING;
  private int size;
  private byte[] last = NOTHING;
  private int count;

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
    int differsAt = count++ % BLOCK_CHANGES == 0 ? 0 : Arrays.mismatch(last, entry);
    // At least one byte follows, so that two zeros mean nothing else.
    int shared = differsAt < 0 ? entry.length - 1 : Math.min(differsAt, entry.length - 1);
    out = ByteArrays.grow(out, size + 4 + entry.length);
    size += change.present() ? 0 : 2;
    out[size++] = (byte) shared;
    out[size++] = (byte) (entry.length - shared);
    System.arraycopy(entry, shared, out, size, entry.length - shared);
    size += entry.length - shared;
    last = entry;
  }

  public int size() {
    return size;
  }

  public ByteString toBytes() {
    return ByteString.copyFrom(out, 0, size);
  }
}
