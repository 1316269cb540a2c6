package dev.insitu.casework.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.casework.Casework;
import dev.insitu.casework.backup.RestorePlanner.ListStanding;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ListComparison;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.SavedList;
import dev.insitu.rules.KeyedHash;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Draws histories of a list's edits, backups, losses and restores. Users go on editing between any
 * two steps of a restore, and some restores are interrupted and run again. This is level 15, where
 * reasons and expiries follow the upload. {@link OneOrderTest} has the later ones.
 */
class RestoredListsTest {
  private static final String LIST = "barred";

  @Property(tries = 500, shrinking = ShrinkingMode.OFF)
  void aRestoreBringsAnOlderListUpToItsBackupAndUndoesNoEdit(@ForAll long seed) {
    new History(new SplittableRandom(seed)).play();
  }

  private record Backup(
      List<BackupPiece> pieces, SavedList list, Map<String, ListEntry> entries, long editedMs) {}

  private static final class History {
    private final SplittableRandom random;
    private final List<Backup> backups = new ArrayList<>();

    /** What the list must hold, and when a user made its last change. */
    private final Map<String, ListEntry> model = new TreeMap<>();

    private long editedMs;
    private InMemoryStore store = new InMemoryStore();
    private TestLog log = new TestLog(Casework::openLog, store, FeatureLevel.V15);
    private long nowMs = 1_000_000;

    History(SplittableRandom random) {
      this.random = random;
    }

    void play() {
      edit();
      backUp();
      for (int step = 0; step < 30; step++) {
        switch (random.nextInt(6)) {
          case 0, 1 -> edit();
          case 2 -> backUp();
          case 3 -> lose();
          default -> restore(backups.get(random.nextInt(backups.size())));
        }
        assertThat(rows().page(rows().head(), "", 99))
            .map(entry -> entry.toBuilder().clearVersion().build())
            .containsExactlyElementsOf(model.values());
        compareWithABackupWithoutNotes();
      }
    }

    private void edit() {
      editedMs = nowMs += 10_000;
      String text = "e" + random.nextInt(5);
      ListEntry.Builder entry = ListEntry.newBuilder().setText(text);
      if (model.size() < 2 || random.nextBoolean() || model.remove(text) == null) {
        entry.setPresent(true).setReason(random.nextBoolean() ? "at " + nowMs : "");
        if (random.nextBoolean()) {
          entry.setExpiresMs(nowMs + TestLog.DAY_MS);
        }
        model.put(text, entry.build());
      }
      log.apply(
          ListCommands.edit(
              EditList.newBuilder()
                  .setList(LIST)
                  .setEntry(entry)
                  .setAtMs(nowMs)
                  .setRenews(entry.getPresent())));
    }

    private void perhapsEdit() {
      if (random.nextInt(4) == 0) {
        edit();
      }
    }

    private void backUp() {
      List<BackupPiece> pieces = TestBackups.backUp(store, nowMs);
      pieces.stream()
          .filter(BackupPiece::hasList)
          .forEach(
              it -> backups.add(new Backup(pieces, it.getList(), Map.copyOf(model), editedMs)));
    }

    /** Such a backup is taken of a list that has come back from the sites. It must add nothing. */
    private void compareWithABackupWithoutNotes() {
      if (rows().head().getBaseVersion().getEditedMs() == editedMs && editedMs > 0) {
        backUp();
        Backup whole = backups.remove(backups.size() - 1);
        ListVersion other = whole.list().getVersion().toBuilder().setNumber(9_999).build();
        SavedList bare = whole.list().toBuilder().setVersion(other).clearAnnotated().build();
        assertThat(standingOf(new Backup(whole.pieces(), bare, whole.entries(), editedMs)))
            .isIn(ListStanding.SAME, ListStanding.ALIKE);
      }
    }

    private void lose() {
      store = new InMemoryStore();
      log = new TestLog(Casework::openLog, store, FeatureLevel.V15);
      model.clear();
      editedMs = 0;
    }

    /** Takes the steps that {@code insitu restore} does. */
    private void restore(Backup backup) {
      ListStanding standing = standingOf(backup);
      if (standing == ListStanding.SAME) {
        assertThat(model).isEqualTo(backup.entries());
        return;
      }
      SavedList.Builder notes = backup.list().toBuilder();
      if (standing == ListStanding.CHANGED) {
        assertThat(editedMs).isGreaterThan(backup.editedMs());
        notes.setOnlyLostReasons(true);
      } else if (standing == ListStanding.ALIKE) {
        assertThat(model).isEqualTo(backup.entries());
        notes.setOnlyLostReasons(true);
      } else {
        assertThat(editedMs).isLessThanOrEqualTo(backup.editedMs());
        upload(backup);
        notes.setRestoredAs(rows().head().getVersion().getNumber());
      }
      perhapsEdit();
      if (random.nextInt(4) == 0) {
        restore(backup);
        return;
      }
      BackupPiece piece = BackupPiece.newBuilder().setList(notes).build();
      for (Command command : TestBackups.plan(log, backup.pieces(), piece, nowMs).commands()) {
        perhapsEdit();
        log.apply(command);
      }
    }

    private ListStanding standingOf(Backup backup) {
      return new RestorePlanner(log.state, backup.pieces().get(0).getHead())
          .standingOf(
              ListComparison.newBuilder()
                  .setName(LIST)
                  .setVersion(backup.list().getVersion())
                  .setSize(backup.entries().size())
                  .setDigest(backup.entries().keySet().stream().mapToLong(KeyedHash::shared).sum())
                  .setNotesDigest(
                      backup.list().getAnnotatedList().stream().mapToLong(ListDigest::ofNote).sum())
                  .build());
    }

    private void upload(Backup backup) {
      long id = nowMs += 10_000;
      model.clear();
      model.putAll(backup.entries());
      editedMs = backup.editedMs();
      log.apply(ListCommands.begin(LIST, id));
      // A recovery from the sites, or another restore, may be logging its expiries just then.
      ListEntry.Builder other =
          ListEntry.newBuilder().setText("e" + random.nextInt(5)).setPresent(true);
      if (random.nextBoolean()) {
        log.apply(
            ListCommands.edit(
                EditList.newBuilder()
                    .setList(LIST)
                    .setEntry(other.setExpiresMs(nowMs + TestLog.DAY_MS))
                    .setAtMs(editedMs)
                    .setRestores(true)));
      }
      log.apply(
          ListCommands.stage(LIST, id, 0, backup.list().getChanges()),
          ListCommands.commit(
              CommitListUpload.newBuilder()
                  .setList(LIST)
                  .setBase(ListRun.newBuilder().setId(id).setPieces(1).setChanges(model.size()))
                  .setAtMs(editedMs + 1)
                  .setEditedMs(editedMs)));
    }

    private ListRows rows() {
      return log.state.lists().rows(LIST);
    }
  }
}
