package dev.insitu.lab.simulator;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.list.TableRows;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.reference.Lists;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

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
    ListRun base = stage(commands, list, upload, sorted.iterator());
    commands.add(ListCommands.commit(list, base, null, nowMs));
    return CommandCodec.encode(commands);
  }

  /** Begins an upload now, and ends it a while after the log has confirmed that. */
  static void putSlowly(
      World world,
      CoordinatorMachine machine,
      String list,
      long upload,
      List<Change> sorted,
      boolean withDifference,
      LongSupplier delayMs) {
    CommitListUpload.Builder commit = CommitListUpload.newBuilder().setList(list);
    long askedMs = machine.nowMs();
    Runnable end =
        () -> {
          ListHandler lists = machine.isReady() ? machine.coordinator().alertLog().lists() : null;
          if (lists == null || lists.head(list).getUpload() != upload) {
            return;
          }
          ListRows rows = lists.rows(list);
          List<Command> commands = new ArrayList<>();
          commit.setBase(stage(commands, list, upload, sorted.iterator()));
          if (withDifference) {
            Iterator<Change> before = rows.entriesAfter(rows.head(), new byte[0]);
            commit.setDifference(
                stage(commands, list, upload + 1, Changes.difference(before, sorted.iterator())));
          }
          if (lists.level().allows(FeatureLevel.V16)) {
            Iterator<Change> leftOut = rows.leftOutBy(rows.head(), sorted.iterator());
            commit.setLeftOut(stage(commands, list, ListCommands.leftOutRun(upload), leftOut));
            commit.setAskedMs(askedMs);
          }
          commands.add(ListCommands.commit(commit.setAtMs(machine.nowMs())));
          var unused = world.alertLog.append(machine, CommandCodec.encode(commands));
        };
    var unused =
        world
            .alertLog
            .append(machine, CommandCodec.encode(List.of(ListCommands.begin(list, upload))))
            .thenRun(() -> world.timeline.after(delayMs.getAsLong(), end));
  }

  static ListRun stage(List<Command> commands, String list, long run, Iterator<Change> sorted) {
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
