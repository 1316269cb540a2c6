package dev.insitu.casework.backup;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.BackupPiece;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.random.RandomGenerator;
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
    for (BackupPiece piece : inPasses(pieces)) {
      RestorePlanner planner = plan(into, pieces, piece, nowMs);
      planner.outcomes().forEach((outcome, count) -> outcomes.merge(outcome, count, Long::sum));
      List<Command> commands = new ArrayList<>(planner.commands());
      commands.addAll(planner.commands());
      Collections.shuffle(commands, new Random(1));
      commands.forEach(into::apply);
    }
    return outcomes;
  }

  private static List<BackupPiece> inPasses(List<BackupPiece> backup) {
    SplitCases split = new SplitCases();
    backup.forEach(split::note);
    return Stream.of(RestorePass.values())
        .flatMap(pass -> backup.stream().flatMap(piece -> pass.partOf(piece, split).stream()))
        .toList();
  }

  static RestorePlanner plan(
      TestLog into, List<BackupPiece> backup, BackupPiece piece, long nowMs) {
    RestorePlanner planner = new RestorePlanner(into.state, backup.get(0).getHead());
    planner.plan(piece, nowMs);
    return planner;
  }

  /** The restores take turns by chance, after each plan and each command. */
  static void restoreAtOnce(
      TestLog into, List<List<BackupPiece>> backups, long nowMs, RandomGenerator random) {
    List<Restore> running =
        new ArrayList<>(
            backups.stream().map(it -> new Restore(into, inPasses(it), nowMs)).toList());
    while (!running.isEmpty()) {
      Restore chosen = running.get(random.nextInt(running.size()));
      if (!chosen.step()) {
        running.remove(chosen);
      }
    }
  }

  private static final class Restore {
    private final TestLog into;
    private final List<BackupPiece> backup;
    private final long nowMs;
    private RestorePlanner planner;
    private int piece;
    private int applied;

    Restore(TestLog into, List<BackupPiece> backup, long nowMs) {
      this.into = into;
      this.backup = backup;
      this.nowMs = nowMs;
      planner = plan(into, backup, backup.get(0), nowMs);
    }

    /** Returns false at the end. */
    boolean step() {
      if (applied < planner.commands().size()) {
        into.apply(planner.commands().get(applied++));
      } else if (planner.wasOvertaken() || ++piece < backup.size()) {
        planner = plan(into, backup, backup.get(piece), nowMs);
        applied = 0;
      }
      return piece < backup.size();
    }
  }
}
