package dev.insitu.casework.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.alertlog.list.TestUpload;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.casework.Casework;
import dev.insitu.casework.backup.RestorePlanner.ListStanding;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.ActionResults;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.list.ListVersions;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ActionOutcome;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ExpireListEntries;
import dev.insitu.protocol.proto.ListComparison;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.SavedList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Draws histories of slow uploads, edits, alerts on late and fresh calls, expiries, backups,
 * losses, interrupted restores and failovers. It holds every answer, and the list after each step,
 * against a {@link PlainList}.
 */
class OneOrderTest {
  private static final String LIST = "barred";
  private static final int KEYS = 5;
  private static final long STEP_MS = 1_000;
  private static final Map<String, Long> LIVES_MS = Map.of("brief", 6_500L, "longer", 20_500L);

  /** Of two alerts that ask for the same, either may give the reason. */
  private static final Comparator<ListEntry> SAME_BAR =
      Comparator.comparing(
          entry ->
              (entry.getRule().isEmpty() ? entry : entry.toBuilder().clearReason().setRule("any"))
                  .toString());

  @Property(tries = 500, shrinking = ShrinkingMode.OFF)
  void aListIsWhatItsConfirmedChangesGiveInOneOrder(@ForAll long seed) {
    new History(new SplittableRandom(seed), false).play();
  }

  @Property(tries = 100, shrinking = ShrinkingMode.OFF)
  void andSoIsATable(@ForAll long seed) {
    new History(new SplittableRandom(seed), true).play();
  }

  private record Backup(BackupHead head, ListVersion version, List<ListEntry> entries) {}

  private static final class Upload {
    final TestUpload commands;
    final PlainList.Put put;
    int steps;

    Upload(TestUpload commands, PlainList.Put put) {
      this.commands = commands;
      this.put = put;
    }
  }

  private static final class History {
    private final SplittableRandom random;
    private final boolean isTable;
    private final List<String> diary = new ArrayList<>();
    private final List<Backup> backups = new ArrayList<>();

    /** The unfinished ones, in the order in which they were asked for. */
    private final List<Upload> uploads = new ArrayList<>();

    private PlainList model;
    private InMemoryStore store;
    private TestLog log;
    private long nowMs = 1_000_000_000;
    private long lostMs;

    /** When a person last changed this log's list, or the date of the last restored backup. */
    private long editedMs;

    History(SplittableRandom random, boolean isTable) {
      this.random = random;
      this.isTable = isTable;
      startAnew();
    }

    private void startAnew() {
      store = new InMemoryStore();
      log = new TestLog(Casework::openLog, store, FeatureLevel.NEWEST);
      model = new PlainList();
      uploads.clear();
      editedMs = 0;
      for (String rule : List.of("brief", "longer", "lasting")) {
        String life =
            LIVES_MS.containsKey(rule) ? "FOR " + LIVES_MS.get(rule) + " MILLISECONDS" : "";
        log.apply(
            new Command.PutRule(
                "CREATE RULE %s ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 2 THEN ADD KEY TO LIST %s %s;"
                    .formatted(rule, LIST, life),
                1));
        log.apply(TestLog.activation(log.state, rule, 2));
      }
    }

    void play() {
      for (int step = 0; step < 80; step++) {
        nowMs += STEP_MS;
        sweep();
        switch (random.nextInt(24)) {
          case 0, 1, 2 -> edit();
          case 3, 4 -> put();
          case 5, 6, 7, 8, 9, 10 -> goOn();
          case 11 -> backUp();
          case 12 -> loseOrFailOver();
          case 13, 14, 15 -> restore();
          default -> alert();
        }
        sweep();
        assertThat(rows().page(rows().head(), "", 99))
            .as(this::told)
            .map(History::undated)
            .usingElementComparator(SAME_BAR)
            .containsExactlyElementsOf(model.entries().values());
        assertThat(rows().head().getSize()).as(this::told).isEqualTo(model.entries().size());
      }
    }

    private String told() {
      return String.join("\n", diary);
    }

    private void note(Object what) {
      diary.add((nowMs + ": " + what).replace('\n', ' '));
    }

    private void edit() {
      EditList.Builder edit = EditList.newBuilder().setList(LIST).setAtMs(nowMs);
      for (String text : someKeys()) {
        ListEntry entry =
            random.nextBoolean() ? drawEntry(text) : Change.of(text, false).toEdit().build();
        boolean wasListed = model.entries().containsKey(text);
        edit.addSeveral(entry);
        boolean wasFiled =
            uploads.stream()
                .flatMap(it -> it.put.file().stream())
                .anyMatch(it -> it.getText().equals(text));
        model.add(new PlainList.Edit(nowMs, entry, wasListed, wasFiled));
        editedMs = entry.getPresent() || wasListed ? nowMs : editedMs;
      }
      note(edit.getSeveralList());
      if (edit.getSeveralCount() == 1 && edit.getSeveral(0).getPresent()) {
        edit.setEntry(edit.getSeveral(0)).setRenews(true).clearSeveral();
      }
      if (edit.hasEntry() || edit.getSeveralCount() > 0) {
        log.apply(ListCommands.edit(edit));
      }
    }

    private List<String> someKeys() {
      return IntStream.range(0, KEYS)
          .filter(any -> random.nextInt(3) == 0)
          .mapToObj(key -> "+" + key)
          .toList();
    }

    private ListEntry drawEntry(String text) {
      ListEntry.Builder entry = Change.of(text, true).toEdit();
      if (isTable) {
        return entry.setValues(ByteString.copyFromUtf8("at " + nowMs)).build();
      } else if (random.nextInt(3) == 0) {
        entry.setExpiresMs(nowMs + random.nextLong(1, 40 * STEP_MS));
      }
      return entry.setReason(random.nextBoolean() ? "at " + nowMs : "").build();
    }

    private void alert() {
      if (isTable) {
        return;
      }
      String rule = List.of("brief", "brief", "longer", "lasting").get(random.nextInt(4));
      // Each window has an end of its own, after the last loss.
      long lateMs = random.nextBoolean() ? 0 : random.nextLong(30) * STEP_MS;
      long endMs = Math.max(lostMs + STEP_MS, nowMs - lateMs) - diary.size() % STEP_MS;
      String key = "+" + random.nextInt(KEYS);
      int version = log.state.ruleSet().lastVersion(rule);
      Command.Alert alert =
          new Command.Alert(
              false, rule, version, "calls", key, endMs, 1, endMs, nowMs, List.of(), List.of());
      ListEntry.Builder entry =
          Change.of(key, true).toEdit().setRule(rule).setReason("alert " + alert.id());
      if (LIVES_MS.containsKey(rule)) {
        entry.setExpiresMs(nowMs + LIVES_MS.get(rule));
      }
      PlainList.Bar bar = new PlainList.Bar(nowMs, endMs, entry.build());
      assertThat(log.apply(alert)).isTrue();
      ActionOutcome outcome =
          ((Command.Alert)
                  log.state.records().find(log.state.records().nextOffset() - 1).orElseThrow())
              .action();
      note(alert.id() + " " + outcome.getResult());
      assertThat(outcome.getResult()).as(this::told).isIn(model.resultsOf(bar));
      if (ActionResults.hasActed(outcome)) {
        model.add(bar);
        assertThat(outcome.getExpiresMs()).isEqualTo(model.entries().get(key).getExpiresMs());
      }
    }

    private void sweep() {
      model.entries().values().stream()
          .filter(entry -> PlainList.endOf(entry) <= nowMs)
          .forEach(entry -> uploads.forEach(it -> it.put.expired().add(entry.getText())));
      model.add(new PlainList.Sweep(nowMs));
      uploads.forEach(it -> it.put.shown().retainAll(model.entries().keySet()));
      // As a gateway does, it goes by the list's head.
      if (rows().head().hasNextExpiryMs() && rows().head().getNextExpiryMs() <= nowMs) {
        ExpireListEntries.Builder expire =
            ExpireListEntries.newBuilder().setList(LIST).setAtMs(nowMs);
        log.apply(
            new Command.Envelope(CommandBody.newBuilder().setExpireListEntries(expire).build()));
      }
    }

    private void put() {
      List<ListEntry> file = someKeys().stream().map(this::drawEntry).toList();
      // An empty file makes no first filling.
      if (!file.isEmpty() || rows().head().getVersion().getNumber() > 0) {
        note("a put is asked for: " + file);
        uploads.add(
            new Upload(
                new TestUpload(log, LIST, nowMs, file, nowMs),
                new PlainList.Put(
                    nowMs, file, new HashSet<>(), new HashSet<>(model.entries().keySet()))));
      }
    }

    /** Takes the next step of the first upload, or ends it by beginning a later one. */
    private void goOn() {
      if (uploads.size() > 1 && random.nextInt(4) == 0) {
        note("an upload is dropped");
        uploads.remove(0);
      }
      if (uploads.isEmpty()) {
        return;
      }
      Upload upload = uploads.get(0);
      note("step " + upload.steps + " of the upload as of " + upload.put.atMs());
      switch (upload.steps++) {
        case 0 -> upload.commands.begin();
        case 1 -> upload.commands.stage();
        default -> {
          upload.commands.commit(nowMs);
          model.add(uploads.remove(0).put);
          for (ListEntry filed : upload.put.file()) {
            if (PlainList.endOf(filed) <= nowMs) {
              uploads.forEach(later -> later.put.expired().add(filed.getText()));
            } else if (filed.equals(model.entries().get(filed.getText()))) {
              uploads.forEach(later -> later.put.expired().remove(filed.getText()));
            }
          }
          editedMs = Math.max(editedMs, upload.put.atMs());
        }
      }
    }

    private void backUp() {
      List<BackupPiece> pieces = TestBackups.backUp(store, nowMs);
      for (BackupPiece piece : pieces) {
        SavedList saved = piece.getList();
        if (saved.getVersion().getNumber() > 0) {
          Map<String, ListEntry> entries = new TreeMap<>();
          ChangeReader.all(saved.getChanges().toByteArray())
              .forEach(entry -> entries.put(entry.text(), entry.toEdit().build()));
          saved.getAnnotatedList().forEach(entry -> entries.put(entry.getText(), undated(entry)));
          assertThat(entries.values())
              .as(this::told)
              .usingElementComparator(SAME_BAR)
              .containsExactlyElementsOf(model.entries().values());
          backups.add(
              new Backup(
                  pieces.get(0).getHead(), saved.getVersion(), List.copyOf(entries.values())));
        }
      }
    }

    /** Either interrupts the upload that is under way. */
    private void loseOrFailOver() {
      if (backups.isEmpty() || random.nextBoolean()) {
        note("a failover");
        log.state.load();
        uploads.removeIf(upload -> upload.steps > 0);
      } else {
        note("the log is lost");
        lostMs = nowMs;
        startAnew();
      }
    }

    /** Begins one as {@code insitu restore} does, if the log's list is to give way. */
    private void restore() {
      List<Backup> earlier =
          backups.stream().filter(it -> it.head().getTakenMs() < lostMs).toList();
      if (earlier.isEmpty() || !uploads.isEmpty()) {
        return;
      }
      Backup backup = earlier.get(random.nextInt(earlier.size()));
      long savedMs = ListVersions.editedMs(backup.version());
      List<ListEntry> file =
          backup.entries().stream().filter(it -> PlainList.endOf(it) > nowMs).toList();
      ListStanding standing =
          new RestorePlanner(log.state, backup.head())
              .standingOf(
                  ListComparison.newBuilder()
                      .setName(LIST)
                      .setVersion(backup.version())
                      .setSize(file.size())
                      .setDigest(file.stream().map(Change::of).mapToLong(Change::digest).sum())
                      .setNotesDigest(
                          file.stream()
                              .filter(ListRows::isAnnotated)
                              .mapToLong(ListDigest::ofNote)
                              .sum())
                      .build());
      note("the backup of " + savedMs + " finds the list " + standing + ": " + file);
      if (standing == ListStanding.OLDER || standing == ListStanding.ACTED_ON) {
        uploads.add(
            new Upload(
                new TestUpload(log, LIST, nowMs, file, nowMs).bringingBack(savedMs),
                new PlainList.Put(savedMs, file, new HashSet<>(), new HashSet<>())));
      } else if (standing == ListStanding.CHANGED) {
        assertThat(editedMs).as(this::told).isGreaterThan(savedMs);
      } else {
        assertThat(rows().head().getVersion().getNumber()).as("it counts as filled").isPositive();
        assertThat(file)
            .as(this::told)
            .usingElementComparator(SAME_BAR)
            .containsExactlyElementsOf(model.entries().values());
      }
    }

    private static ListEntry undated(ListEntry entry) {
      return entry.toBuilder().clearVersion().build();
    }

    private ListRows rows() {
      return log.state.lists().rows(LIST);
    }
  }
}
