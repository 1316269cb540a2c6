package dev.insitu.coordinator.state;

import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The windows of one rule that wait for their beat in a {@link SpillArea}. They take no heap.
 *
 * <p>A key has one row with its windows, and an index row that is named by its beat. Either may be
 * left behind by a write that fails. So an index row counts only if the key's row has its beat, and
 * no row counts whose beat has been passed.
 */
public final class SpilledDueWindows {
  private static final byte BY_KEY = 0;
  private static final byte BY_BEAT = 1;
  private static final int HEAD_BYTES = Long.BYTES + 1;
  private static final int ROWS_PER_PAGE = 256;

  /** They are charged to no site. */
  private static final int NO_SEAT = -1;

  private static final long NO_BEAT = Long.MAX_VALUE;

  private final SpillArea area;
  private final long table;

  /** No row that counts has an earlier one. */
  private long firstBeat = NO_BEAT;

  private long heapBytes;
  private boolean isWritten;

  public SpilledDueWindows(SpillArea area) {
    this.area = area;
    this.table = area.newTable();
  }

  public boolean isEmpty() {
    return firstBeat == NO_BEAT;
  }

  /** None falls due before this beat. Only if there are any. */
  public long firstBeat() {
    return firstBeat;
  }

  public @Nullable WaitingWindows get(String key) {
    byte[] row = isEmpty() ? null : area.disk.get(keyRow(key));
    WaitingWindows found = row == null ? null : decode(key, row);
    return found != null && found.beat() >= firstBeat ? found : null;
  }

  /** Joins them to those that the key has here, and returns whether the disk took them. */
  public boolean add(WaitingWindows more) {
    WaitingWindows before = get(more.key());
    WaitingWindows all = more.and(before);
    if (all.equals(before)) {
      return true;
    }
    isWritten = true;
    boolean moves = before == null || before.beat() != all.beat();
    if ((moves && !area.disk.put(beatRow(all.beat(), all.key()), new byte[0]))
        || !area.disk.put(keyRow(all.key()), encode(all))) {
      return false;
    }
    firstBeat = Math.min(firstBeat, all.beat());
    if (before == null) {
      count(all.heapBytes());
    } else if (moves) {
      area.disk.delete(beatRow(before.beat(), before.key()));
    }
    return true;
  }

  /** Takes out those that are due by a beat, in their order. The taker must add none. */
  public void takeDue(long beat, Consumer<WaitingWindows> taker) {
    byte[] from = beatRow(firstBeat, "");
    while (firstBeat <= beat) {
      List<byte[]> page = new ArrayList<>();
      area.disk.scan(
          from,
          head(table + 1, BY_KEY, 0).array(),
          (name, none) -> page.add(name) && page.size() < ROWS_PER_PAGE && beatOf(name) <= beat);
      long nextBeat = NO_BEAT;
      if (!page.isEmpty()
          && (page.size() == ROWS_PER_PAGE || beatOf(page.get(page.size() - 1)) > beat)) {
        from = page.remove(page.size() - 1);
        nextBeat = beatOf(from);
      }
      page.forEach(name -> take(name, taker));
      firstBeat = nextBeat;
    }
  }

  private void take(byte[] name, Consumer<WaitingWindows> taker) {
    WaitingWindows due = get(new ByteReader(name, HEAD_BYTES + Long.BYTES).readString());
    area.disk.delete(name);
    if (due != null && due.beat() == beatOf(name)) {
      area.disk.delete(keyRow(due.key()));
      count(-due.heapBytes());
      taker.accept(due);
    }
  }

  /** The first end of any, or {@link Time#MAX_TIME}. It reads them all. */
  public long firstEndMs() {
    long[] firstMs = {Time.MAX_TIME};
    if (!isEmpty()) {
      area.disk.scan(
          head(table, BY_KEY, 0).array(),
          head(table, BY_BEAT, 0).array(),
          (name, row) -> {
            WaitingWindows one = decode("", row);
            firstMs[0] =
                one.beat() < firstBeat ? firstMs[0] : Math.min(firstMs[0], one.ends().firstMs());
            return true;
          });
    }
    return firstMs[0];
  }

  /** Frees its part of the disk. Nothing may be added afterwards. */
  public void discard() {
    if (isWritten) {
      area.disk.discard(head(table, BY_KEY, 0).array(), head(table + 1, BY_KEY, 0).array());
    }
    count(-heapBytes);
    firstBeat = NO_BEAT;
    isWritten = false;
  }

  private void count(long bytes) {
    heapBytes += bytes;
    area.count(NO_SEAT, bytes);
  }

  private byte[] keyRow(String key) {
    byte[] text = bytesOf(key);
    return head(table, BY_KEY, text.length).put(text).array();
  }

  /** The flipped sign puts negative beats first. */
  private byte[] beatRow(long beat, String key) {
    byte[] text = bytesOf(key);
    return head(table, BY_BEAT, Long.BYTES + text.length)
        .putLong(beat ^ Long.MIN_VALUE)
        .put(text)
        .array();
  }

  private static byte[] bytesOf(String key) {
    ByteWriter text = new ByteWriter();
    text.writeString(key);
    return text.toByteArray();
  }

  private static long beatOf(byte[] name) {
    return ByteBuffer.wrap(name).getLong(HEAD_BYTES) ^ Long.MIN_VALUE;
  }

  private static ByteBuffer head(long table, byte kind, int furtherBytes) {
    return ByteBuffer.allocate(HEAD_BYTES + furtherBytes).putLong(table).put(kind);
  }

  private static byte[] encode(WaitingWindows windows) {
    return ByteBuffer.allocate(4 * Long.BYTES)
        .putLong(windows.ends().firstMs())
        .putLong(windows.ends().lastMs())
        .putLong(windows.beat())
        .putLong(windows.sinceBeat())
        .array();
  }

  private static WaitingWindows decode(String key, byte[] row) {
    ByteBuffer in = ByteBuffer.wrap(row);
    return new WaitingWindows(
        key, new Span(in.getLong(), in.getLong()), in.getLong(), in.getLong());
  }
}
