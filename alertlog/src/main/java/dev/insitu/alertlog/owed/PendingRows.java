package dev.insitu.alertlog.owed;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.PendingWindow.Cursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The windows that wait for unheard sites, by shard and then in the order in which they are listed.
 * The owner of a shard adds and removes them. Any thread may read.
 */
public final class PendingRows implements StateHandler {
  private static final byte[] PREFIX = Rows.of("pending/");

  /** A character below this takes one byte of a row's key, and any other takes three. */
  private static final int WIDE = 0x7F;

  private final KeyValueStore store;

  public PendingRows(KeyValueStore store) {
    this.store = store;
  }

  @Override
  public void register(CommandRouter router) {
    router.on(Command.Pending.class, this::add);
  }

  /** A shard's first windows after a cursor, and up to another if that is given. */
  public List<PendingWindow> read(int shard, Cursor after, @Nullable Cursor last, int limit) {
    List<PendingWindow> found = new ArrayList<>(0);
    if (last == null || after.compareTo(last) < 0) {
      store.scan(
          STATE,
          justAfter(shard, after),
          last == null ? Rows.of(PREFIX, shard + 1) : justAfter(shard, last),
          (row, value) -> found.add(decode(value)) && found.size() < limit);
    }
    return found;
  }

  /** Whether logging this window would change nothing. */
  public boolean has(PendingWindow window) {
    byte[] value = store.get(STATE, rowOf(Shards.of(window.key()), window.cursor()));
    return value == null ? window.waitingFor().isEmpty() : decode(value).equals(window);
  }

  public void add(Batch batch, Command.Pending pending) {
    for (PendingWindow window : pending.windows()) {
      byte[] row = rowOf(Shards.of(window.key()), window.cursor());
      if (window.waitingFor().isEmpty()) {
        batch.delete(STATE, row);
      } else {
        batch.put(STATE, row, CommandCodec.encode(List.of(new Command.Pending(List.of(window)))));
      }
    }
  }

  private static PendingWindow decode(byte[] value) {
    return ((Command.Pending) CommandCodec.decode(value).get(0)).windows().get(0);
  }

  private static byte[] justAfter(int shard, Cursor cursor) {
    byte[] row = rowOf(shard, cursor);
    return Arrays.copyOf(row, row.length + 1);
  }

  private static byte[] rowOf(int shard, Cursor cursor) {
    ByteWriter row = new ByteWriter();
    for (byte part : Rows.of(PREFIX, shard)) {
      row.writeByte(part);
    }
    writeSorted(row, cursor.rule());
    writeSorted(row, cursor.key());
    return Rows.of(row.toByteArray(), cursor.endMs());
  }

  /** The bytes sort as {@link String#compareTo} does, whatever follows them. */
  private static void writeSorted(ByteWriter row, String text) {
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      row.writeByte(Math.min(next, WIDE) + 1);
      if (next >= WIDE) {
        row.writeByte(next >> Byte.SIZE);
        row.writeByte(next & 0xFF);
      }
    }
    row.writeByte(0);
  }
}
