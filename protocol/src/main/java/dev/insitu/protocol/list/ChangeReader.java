package dev.insitu.protocol.list;

import dev.insitu.rules.ListEntries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Steps through what a {@link ChangeWriter} wrote, without making an object for each change. */
public final class ChangeReader {
  private final byte[] bytes;
  private final byte[] entry = new byte[ListEntries.MOST_BYTES];
  private int position;
  private int length;
  private boolean present;

  public ChangeReader(byte[] bytes) {
    this.bytes = bytes;
  }

  public static List<Change> all(byte[] bytes) {
    List<Change> changes = new ArrayList<>();
    for (ChangeReader reader = new ChangeReader(bytes); reader.advance(); ) {
      changes.add(reader.change());
    }
    return changes;
  }

  /** Moves to the next change, and tells whether there is one. */
  public boolean advance() {
    if (position == bytes.length) {
      return false;
    }
    present = bytes[position + 1] != 0;
    position += present ? 0 : 2;
    int shared = bytes[position++] & 0xFF;
    int own = bytes[position++] & 0xFF;
    System.arraycopy(bytes, position, entry, shared, own);
    position += own;
    length = shared + own;
    return true;
  }

  /**
   * In sorted changes, moves to that of the first {@code length} bytes of a text, and tells whether
   * there is one.
   */
  public boolean seek(byte[] text, int length) {
    int order = -1;
    while (order < 0 && advance()) {
      order = Arrays.compareUnsigned(entry, 0, this.length, text, 0, length);
    }
    return order == 0;
  }

  /** Where the next change begins. */
  public int position() {
    return position;
  }

  /** Its first {@link #length} bytes are the entry, until the next move. */
  public byte[] buffer() {
    return entry;
  }

  public int length() {
    return length;
  }

  public boolean isPresent() {
    return present;
  }

  public Change change() {
    return new Change(Arrays.copyOf(entry, length), present);
  }
}
