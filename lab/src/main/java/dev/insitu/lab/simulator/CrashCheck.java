package dev.insitu.lab.simulator;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.casework.Casework;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shows that nothing on the heap decides a command. It replays the committed log twice. One replica
 * runs through, and the other keeps losing its heap between two writes, as one does that starts
 * from a snapshot. Both must end with the same rows.
 *
 * <p>The heap is lost wherever two kinds of command meet for the 1st, 2nd, 4th, 8th time and so on.
 * A refused command counts as another kind. So a rare pair always gets a crash, and a long log gets
 * few.
 */
final class CrashCheck {
  /** Fails the write of a command, so the store is as the command before has left it. */
  private static final class CrashingStore implements KeyValueStore {
    private final KeyValueStore rows = new InMemoryStore();
    private int writesLeft = -1;

    /** For each write, whether it had more than the log's position. */
    private final List<Boolean> effects = new ArrayList<>();

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      return rows.get(table, key);
    }

    @Override
    public void scan(Table table, byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
      rows.scan(table, from, until, visitor);
    }

    @Override
    public void write(Batch batch) {
      if (writesLeft-- == 0) {
        throw new UncheckedIOException(new IOException("a crash"));
      }
      effects.add(batch.writes().size() > 1);
      rows.write(batch);
    }
  }

  private final Topology topology;
  private final CrashingStore store = new CrashingStore();
  private final Map<List<Object>, Integer> meetings = new HashMap<>();
  private AlertLogStateMachine replica;
  private Object lastKind = "";

  private CrashCheck(Topology topology) {
    this.topology = topology;
    replica = Casework.openLog(topology, store);
  }

  static void run(Topology topology, List<byte[]> entries, Consumer<String> breaches) {
    CrashingStore unbroken = new CrashingStore();
    AlertLogStateMachine steady = Casework.openLog(topology, unbroken);
    CrashCheck check = new CrashCheck(topology);
    for (int index = 0; index < entries.size(); index++) {
      unbroken.effects.clear();
      steady.apply(index, entries.get(index));
      check.applyWithCrashes(index, entries.get(index), unbroken.effects);
    }
    for (KeyValueStore.Table table : KeyValueStore.Table.values()) {
      firstDifference(table, unbroken, check.store)
          .map(key -> "a replica that crashed has another row " + key + " in " + table)
          .ifPresent(breaches);
    }
  }

  private void applyWithCrashes(long index, byte[] entry, List<Boolean> effects) {
    List<Command> commands = CommandCodec.decode(entry);
    int written = 0;
    for (int next = 0; next < commands.size(); next++) {
      Object kind = List.of(CommandRouter.kindOf(commands.get(next)), effects.get(next));
      if (Integer.bitCount(meetings.merge(List.of(lastKind, kind), 1, Integer::sum)) == 1) {
        store.writesLeft = next - written;
        written = next;
        try {
          replica.apply(index, entry);
        } catch (UncheckedIOException crash) {
          replica = Casework.openLog(topology, store);
        }
      }
      lastKind = kind;
    }
    replica.apply(index, entry);
  }

  private static Optional<String> firstDifference(
      KeyValueStore.Table table, KeyValueStore one, KeyValueStore other) {
    List<byte[]> differing = new ArrayList<>();
    for (KeyValueStore store : List.of(one, other)) {
      store.scan(
          table,
          new byte[0],
          Rows.END,
          (key, row) -> {
            if (!Arrays.equals(one.get(table, key), other.get(table, key))) {
              differing.add(key);
            }
            return differing.isEmpty();
          });
    }
    return differing.stream().findFirst().map(HexFormat.of()::formatHex);
  }
}
