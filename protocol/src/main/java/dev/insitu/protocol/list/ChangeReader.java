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
  private boolean readsRows;

  // Where the first row since the last mark has its bytes, and this change its values. -1 is none.
  private int modelAt = -1;
  private int valuesAt = -1;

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
    present = true;
    for (; bytes[position + 1] == 0; position += 2) {
      if (bytes[position] == ChangeWriter.REMOVAL) {
        present = false;
      } else {
        readsRows = bytes[position] == ChangeWriter.ROWS_BEGIN;
        modelAt = -1;
      }
    }
    int shared = bytes[position++] & 0xFF;
    int own = bytes[position++] & 0xFF;
    System.arraycopy(bytes, position, entry, shared, own);
    position += own;
    length = shared + own;
    valuesAt = -1;
    if (readsRows && present) {
      passValues();
    }
    return true;
  }

  private void passValues() {
    int head = numberAt(position);
    valuesAt = head % 2 == 0 ? position : position - head / 2;
    position = afterNumber(position);
    if (head % 2 == 0) {
      position = afterNumber(position);
      modelAt = modelAt < 0 ? position : modelAt;
      position += head / 2;
    }
  }

  private int numberAt(int at) {
    return bytes[at] >= 0 ? bytes[at] : (bytes[at] & 0x7F) << 8 | (bytes[at + 1] & 0xFF);
  }

  private int afterNumber(int at) {
    return at + (bytes[at] >= 0 ? 1 : 2);
  }

  private byte[] values() {
    if (valuesAt < 0) {
      return Change.NO_VALUES;
    }
    int own = numberAt(valuesAt) / 2;
    int sharedAt = afterNumber(valuesAt);
    int shared = numberAt(sharedAt);
    byte[] values = Arrays.copyOfRange(bytes, modelAt, modelAt + shared + own);
    System.arraycopy(bytes, afterNumber(sharedAt), values, shared, own);
    return values;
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
    return new Change(Arrays.copyOf(entry, length), present, values());
  }
}
