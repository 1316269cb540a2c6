package dev.insitu.lab.simulator;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.list.TableRows;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.reference.Lists;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Puts whole lists into a simulated cluster, by the commands that a real coordinator logs. */
public final class ListUploads {
  private ListUploads() {}

  /** Fills lists as soon as the cluster is founded. */
  public static void fill(World world, Map<String, Set<String>> lists) {
    fill(world, new Lists(lists));
  }

  /** The same with tables. */
  public static void fill(World world, Lists lists) {
    world.timeline.after(
        100,
        () -> {
          CoordinatorMachine first = world.coordinators.get(0);
          if (first.isReady()) {
            Map<String, List<Change>> all = new TreeMap<>();
            lists.entries().forEach((list, entries) -> all.put(list, sorted(entries)));
            lists.tables().forEach((table, rows) -> all.put(table, sorted(rows)));
            all.forEach(
                (list, sorted) ->
                    world.alertLog.append(first, entry(list, 2, sorted, first.nowMs())));
          } else {
            fill(world, lists);
          }
        });
  }

  /** One entry of the log that uploads a whole list. The upload's id must be even. */
  public static byte[] entry(String list, long upload, Set<String> entries, long nowMs) {
    return entry(list, upload, sorted(entries), nowMs);
  }

  private static byte[] entry(String list, long upload, List<Change> sorted, long nowMs) {
    List<Command> commands = new ArrayList<>(List.of(ListCommands.begin(list, upload)));
    commands.addAll(afterBegin(list, upload, sorted, null, nowMs));
    return CommandCodec.encode(commands);
  }

  /** With what the list held once the upload had begun, they also have the difference. */
  static List<Command> afterBegin(
      String list,
      long upload,
      List<Change> sorted,
      @Nullable Iterator<Change> before,
      long nowMs) {
    List<Command> commands = new ArrayList<>();
    ListRun base = stage(commands, list, upload, sorted.iterator());
    ListRun difference =
        before == null
            ? null
            : stage(commands, list, upload + 1, Changes.difference(before, sorted.iterator()));
    commands.add(ListCommands.commit(list, base, difference, nowMs));
    return commands;
  }

  private static ListRun stage(
      List<Command> commands, String list, long run, Iterator<Change> sorted) {
    int pieces = 0;
    long changes = 0;
    do {
      ByteString piece = ChangeWriter.piece(sorted, ChangeWriter.PIECE_BYTES);
      changes += ChangeReader.all(piece.toByteArray()).size();
      commands.add(ListCommands.stage(list, run, pieces++, piece));
    } while (sorted.hasNext());
    return ListRun.newBuilder().setId(run).setPieces(pieces).setChanges(changes).build();
  }

  static List<Change> sorted(Set<String> entries) {
    return entries.stream().map(entry -> Change.of(entry, true)).sorted(Change.ORDER).toList();
  }

  static List<Change> sorted(Lists.Rows rows) {
    return rows.byKey().values().stream()
        .map(values -> TableRows.of(rows.table(), values))
        .sorted(Change.ORDER)
        .toList();
  }
}
