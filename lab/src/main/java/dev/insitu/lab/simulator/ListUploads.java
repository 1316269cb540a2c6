package dev.insitu.lab.simulator;

import java.util.ArrayList;
import com.google.protobuf.ByteString;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.codec.CommandCodec;
import java.util.Iterator;
import java.util.List;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.proto.ListRun;
import org.jspecify.annotations.Nullable;
import java.util.Set;
/** Puts whole lists into a simulated cluster, by the commands that a real coordinator logs. */
final class ListUploads {
  private ListUploads() {}

  /** One entry of the log. With {@code before}, which the list must hold, it also has the difference. */
  static byte[] entry(String list, long upload, Set<String> entries, @Nullable Set<String> before, long nowMs) {
    List<Command> commands = new ArrayList<>(List.of(ListCommands.begin(list, upload)));
    ListRun base = stage(commands, list, upload, sorted(entries));
    ListRun difference = before == null ? null : stage(commands, list, upload + 1, Changes.difference(sorted(before), sorted(entries)));
    commands.add(ListCommands.commit(list, base, difference, nowMs));
    return CommandCodec.encode(commands);
  }

  private static ListRun stage(List<Command> commands, String list, long run, Iterator<Change> sorted) {
    int pieces = 0;
    long changes = 0;
    do {
      ByteString piece = ChangeWriter.piece(sorted, ChangeWriter.PIECE_BYTES);
      changes += ChangeReader.all(piece.toByteArray()).size();
      commands.add(ListCommands.stage(list, run, pieces++, piece));
    } while (sorted.hasNext());
    return ListRun.newBuilder().setId(run).setPieces(pieces).setChanges(changes).build();
  }

  private static Iterator<Change> sorted(Set<String> entries) {
    return entries.stream().map(entry -> Change.of(entry, true)).sorted(Change.ORDER).iterator();
  }
}
