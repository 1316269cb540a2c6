package dev.insitu.protocol.list;

import dev.insitu.rules.ListEntries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Steps through what a {@link ChangeWriter} wrote, without making an object for each change. */
public final class ChangeReader {
  private static final byte[] NOTHING = {};

  private final byte[] bytes;
  private final byte[] entry;
  private int position;
  private int length;
  private boolean present;
  private boolean readsRows;

  // Where the first row since the last mark has its bytes, and this change its values. -1 is none.
  private int modelAt = -1;
  private int valuesAt = -1;

  public ChangeReader(byte[] bytes) {
    this(bytes, new byte[ListEntries.MOST_BYTES]);
  }

  private ChangeReader(byte[] bytes, byte[] entry) {
    this.entry = entry;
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
    int at = pass();
    int shared = bytes[at] & 0xFF;
    length = shared + (bytes[at + 1] & 0xFF);
    System.arraycopy(bytes, at + 2, entry, shared, length - shared);
    return true;
  }

  /** Moves past the next change, and returns where its entry is written. */
  private int pass() {
    present = true;
    for (; bytes[position + 1] == 0; position += 2) {
      if (bytes[position] == ChangeWriter.REMOVAL) {
        present = false;
      } else {
        readsRows = bytes[position] == ChangeWriter.ROWS_BEGIN;
        modelAt = -1;
      }
    }
    int at = position;
    position += 2 + (bytes[at + 1] & 0xFF);
    valuesAt = -1;
    if (readsRows && present) {
      passValues();
    }
    return at;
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

  /**
   * In one block of sorted changes, the change of the first {@code length} bytes of a text. It
   * spells no entry out: one that shares more with the last than the text does is still too low.
   */
  public static @Nullable Change find(byte[] block, byte[] text, int length) {
    ChangeReader reader = new ChangeReader(block, NOTHING);
    for (int matched = 0; reader.position < block.length; ) {
      int at = reader.pass();
      int shared = block[at] & 0xFF;
      if (shared <= matched) {
        int end = shared + (block[at + 1] & 0xFF);
        int own = at + 2 - shared;
        matched = shared;
        while (matched < Math.min(end, length) && block[own + matched] == text[matched]) {
          matched++;
        }
        if (matched == length) {
          return end > length
              ? null
              : new Change(Arrays.copyOf(text, length), reader.present, reader.values());
        } else if (matched < end && (block[own + matched] & 0xFF) > (text[matched] & 0xFF)) {
          return null;
        }
      }
    }
    return null;
  }

  /** Whether nothing follows so many changes of a piece, or what does can be read by itself. */
  public boolean endsBlock(int read) {
    return position == bytes.length
        || read % ChangeWriter.BLOCK_CHANGES == 0
        || (read % ChangeWriter.BLOCK_ROWS == 0
            && bytes[position] == ChangeWriter.ROWS_BEGIN
            && bytes[position + 1] == 0
            && bytes[position + 2] == 0);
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
