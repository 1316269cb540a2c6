package dev.insitu.coordinator.backup;

import dev.insitu.coordinator.log.KeyValueStore;
import dev.insitu.coordinator.log.TestLog;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.BackupPiece;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Takes backups of a store, and restores them into a log. */
final class TestBackups {
  private TestBackups() {}

  static List<BackupPiece> backUp(KeyValueStore store, long takenMs) {
    BackupPieces pieces = new BackupPieces(store, "test", takenMs);
    return Stream.iterate(pieces.next(), piece -> !piece.hasEnd(), piece -> pieces.next()).toList();
  }

  /** Each command is logged twice, and out of turn. */
  static Map<RestorePlanner.Outcome, Long> restore(
      TestLog into, List<BackupPiece> pieces, long nowMs) {
    Map<RestorePlanner.Outcome, Long> outcomes = new HashMap<>();
    for (BackupPiece piece : pieces) {
      RestorePlanner planner = new RestorePlanner(into.state, pieces.get(0).getHead());
      planner.plan(piece, nowMs);
      planner.outcomes().forEach((outcome, count) -> outcomes.merge(outcome, count, Long::sum));
      List<Command> commands = new ArrayList<>(planner.commands());
      commands.addAll(planner.commands());
      Collections.shuffle(commands, new Random(1));
      commands.forEach(into::apply);
    }
    return outcomes;
  }
}
