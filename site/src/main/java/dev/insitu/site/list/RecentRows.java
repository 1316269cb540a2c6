package dev.insitu.site.list;

import dev.insitu.protocol.list.Change;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The short rows that were last found in long runs. A site sees the same few phones again and
 * again, and one of these waits for memory once, where a run takes three waits. A run never
 * changes, so none goes stale. Only the site's thread may use it.
 */
final class RecentRows {
  /** A slot has the run's serial number, the lengths of the entry and its values, and those two. */
  private static final int SLOT_BYTES = 64;

  private static final int LENGTHS = Integer.BYTES;
  private static final int HEAD_BYTES = LENGTHS + 2;

  private final int slots;

  /** It is empty until a row is kept. */
  private ByteBuffer all = ByteBuffer.allocate(0);

  /** The number of slots is a power of two. */
  RecentRows(int slots) {
    this.slots = slots;
  }

  long heldBytes() {
    return all.capacity();
  }

  /** The row of the first {@code length} bytes of a text, whose {@link EntryHash} is given. */
  @Nullable Change find(int run, byte[] text, int length, long hash) {
    int slot = slotOf(run, hash);
    byte[] bytes = all.array();
    if (bytes.length == 0 || all.getInt(slot) != run || bytes[slot + LENGTHS] != length) {
      return null;
    }
    int values = slot + HEAD_BYTES + length;
    return Arrays.equals(bytes, slot + HEAD_BYTES, values, text, 0, length)
        ? new Change(
            Arrays.copyOf(text, length),
            true,
            Arrays.copyOfRange(bytes, values, values + bytes[slot + LENGTHS + 1]))
        : null;
  }

  void keep(int run, Change row, long hash) {
    if (row.present() && HEAD_BYTES + row.entry().length + row.values().length <= SLOT_BYTES) {
      all = all.capacity() == 0 ? ByteBuffer.allocate(slots * SLOT_BYTES) : all;
      all.position(slotOf(run, hash))
          .putInt(run)
          .put((byte) row.entry().length)
          .put((byte) row.values().length)
          .put(row.entry())
          .put(row.values());
    }
  }

  private int slotOf(int run, long hash) {
    return (((int) hash + run) & (slots - 1)) * SLOT_BYTES;
  }
}
