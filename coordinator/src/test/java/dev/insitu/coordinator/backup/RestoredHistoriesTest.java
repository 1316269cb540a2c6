package dev.insitu.coordinator.backup;

import static dev.insitu.protocol.proto.CaseStatus.CASE_OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.alerts.AlertFilter;
import dev.insitu.coordinator.alerts.AlertPage;
import dev.insitu.coordinator.backup.RestorePlanner.Outcome;
import dev.insitu.coordinator.cases.CaseRows;
import dev.insitu.coordinator.log.InMemoryStore;
import dev.insitu.coordinator.log.TestLog;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.AuditRecord;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.CaseTally;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.EditCase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Draws histories of alerts, edits of cases, backups, losses and restores. */
class RestoredHistoriesTest {
  @Property(tries = 600, shrinking = ShrinkingMode.OFF)
  void aRestoreAddsAllThatItsBackupHeldAndLosesNothing(@ForAll long seed) {
    new History(new SplittableRandom(seed)).play();
  }

  private record Backup(
      List<BackupPiece> pieces, List<Command.Published> records, List<Long> calls) {}

  private static final class History {
    private final SplittableRandom random;
    private final List<Command.Alert> raised = new ArrayList<>();
    private final List<Backup> backups = new ArrayList<>();

    /** The ends of the alerts that were in a case when somebody closed it. */
    private final Set<Long> judged = new HashSet<>();

    /**
     * The log's lengths between steps. A restore that a copy caught half done must be run again.
     */
    private final List<Integer> lengths = new ArrayList<>();

    private InMemoryStore store = new InMemoryStore();
    private TestLog log = new TestLog(store);
    private long nowMs = 1_000_000;

    History(SplittableRandom random) {
      this.random = random;
    }

    void play() {
      for (int step = 0; step < 60; step++) {
        nowMs += 10_000;
        lengths.add((int) log.state.appliedIndex() + 1);
        switch (random.nextInt(12)) {
          case 0, 1, 2, 3 -> raise();
          case 4, 5, 6 -> edit();
          case 7, 8 ->
              backups.add(new Backup(TestBackups.backUp(store, nowMs), records(), calls()));
          case 9 -> lose();
          default -> restore();
        }
      }
    }

    private void raise() {
      String key = "k" + random.nextInt(2);
      boolean isFirst = raised.stream().noneMatch(it -> it.key().equals(key));
      raised.add(TestLog.alert(isFirst ? "monthly" : "each", key, nowMs));
      log.apply(raised.get(raised.size() - 1));
    }

    /** Many comments make a backup hold the case in several parts. */
    private void edit() {
      if (cases().isEmpty()) {
        return;
      }
      long id = any(cases()).getId();
      switch (random.nextInt(5)) {
        case 0 -> apply(id, CaseEdit.newBuilder().setAssignee("user" + nowMs));
        case 1 ->
            random
                .ints(random.nextInt(1, 12))
                .forEach(word -> apply(id, CaseEdit.newBuilder().setComment("word" + word)));
        default ->
            apply(id, CaseEdit.newBuilder().setStatus(CaseStatus.forNumber(random.nextInt(3))));
      }
      if (rows().find(id).orElseThrow().getStatus() != CASE_OPEN) {
        alertsOf(id).forEach(alert -> judged.add(alert.getEndMs()));
      }
    }

    private void apply(long id, CaseEdit.Builder edit) {
      nowMs++;
      EditCase.Builder command =
          EditCase.newBuilder()
              .setId(id)
              .setOverrules(true)
              .setEdit(edit.setAtMs(nowMs).setCall(nowMs))
              .setAudit(AuditRecord.newBuilder().setAtMs(nowMs));
      log.apply(new Command.Envelope(CommandBody.newBuilder().setEditCase(command).build()));
    }

    /** Begins a new cluster, or goes back to an older copy and raises some alerts again. */
    private void lose() {
      store = new InMemoryStore();
      if (random.nextInt(3) == 0) {
        log = new TestLog(store);
        lengths.clear();
        return;
      }
      int kept = any(lengths);
      lengths.removeIf(length -> length > kept);
      log = log.copyOfFirst(kept, store);
      log.apply(new Command.Restored(nowMs, nowMs));
      raised.stream().filter(alert -> random.nextBoolean()).forEach(log::apply);
    }

    private void restore() {
      if (backups.isEmpty()) {
        return;
      }
      Backup backup = any(backups);
      List<AlertPage.Item> items = log.readAll(AlertFilter.ALL, 0, 500);
      Set<Long> calls = new HashSet<>(calls());
      calls.addAll(backup.calls());

      Map<Long, Long> decidedMs = decidedMs();

      TestBackups.restore(log, backup.pieces(), nowMs);

      decidedMs()
          .forEach(
              (end, atMs) ->
                  assertThat(atMs)
                      .as("an alert's verdict")
                      .isGreaterThanOrEqualTo(decidedMs.getOrDefault(end, 0L)));
      assertThat(log.readAll(AlertFilter.ALL, 0, 500).containsAll(items)).isTrue();
      assertThat(records()).doesNotHaveDuplicates();
      assertThat(backup.records()).isSubsetOf(records());
      assertThat(calls()).containsExactlyInAnyOrderElementsOf(calls);
      assertCasesAreSound();

      List<BackupPiece> once = TestBackups.backUp(store, nowMs);
      assertThat(TestBackups.restore(log, backup.pieces(), nowMs).keySet())
          .isSubsetOf(Outcome.PRESENT);
      assertThat(TestBackups.backUp(store, nowMs)).isEqualTo(once);
    }

    private void assertCasesAreSound() {
      assertThat(cases().stream().filter(it -> it.getStatus() == CASE_OPEN).map(Case::getKey))
          .doesNotHaveDuplicates();
      assertThat(
              cases().stream()
                  .flatMap(it -> alertsOf(it.getId()).stream())
                  .map(CaseAlert::getOffset))
          .containsExactlyInAnyOrderElementsOf(
              log.readAll(new AlertFilter(null, null, 0, nowMs), 0, 500).stream()
                  .map(AlertPage.Item::offset)
                  .toList());
      for (Case one : cases()) {
        List<CaseAlert> alerts = alertsOf(one.getId());
        assertThat(CaseRows.alertCount(one)).isEqualTo(alerts.size());
        if (one.getStatus() != CASE_OPEN) {
          assertThat(alerts).map(CaseAlert::getEndMs).as("closed alerts").isSubsetOf(judged);
        }
        editsOf(one)
            .filter(CaseEdit::hasStatus)
            .reduce((earlier, later) -> later)
            .ifPresent(last -> assertThat(one.getStatus()).isEqualTo(last.getStatus()));
        editsOf(one)
            .filter(CaseEdit::hasAssignee)
            .reduce((earlier, later) -> later)
            .ifPresent(last -> assertThat(one.getAssignee()).isEqualTo(last.getAssignee()));
      }
      log.state.cases().tallies().forEach(this::assertIsTrue);
    }

    /** By the end of each alert in a closed case, when that case was closed. */
    private Map<Long, Long> decidedMs() {
      Map<Long, Long> byEnd = new HashMap<>();
      for (Case one : cases()) {
        if (one.getStatus() != CASE_OPEN) {
          long atMs =
              editsOf(one).filter(CaseEdit::hasStatus).mapToLong(CaseEdit::getAtMs).max().orElse(0);
          alertsOf(one.getId()).forEach(alert -> byEnd.put(alert.getEndMs(), atMs));
        }
      }
      return byEnd;
    }

    private void assertIsTrue(CaseTally tally) {
      long[] counts = new long[3];
      cases().stream()
          .filter(
              one ->
                  tally.getRule().isEmpty()
                      || one.getRulesList().stream()
                          .anyMatch(it -> it.getName().equals(tally.getRule())))
          .forEach(one -> counts[one.getStatusValue()]++);
      assertThat(counts).containsExactly(tally.getOpen(), tally.getFraud(), tally.getFalseAlarm());
    }

    private List<Command.Published> records() {
      return log.readAll(AlertFilter.ALL, 0, 500).stream().map(AlertPage.Item::record).toList();
    }

    private List<Long> calls() {
      return cases().stream().flatMap(this::editsOf).map(CaseEdit::getCall).toList();
    }

    private Stream<CaseEdit> editsOf(Case one) {
      return rows().edits(one.getId(), 0, Integer.MAX_VALUE).stream();
    }

    private List<CaseAlert> alertsOf(long id) {
      return rows().alerts(id, Long.MAX_VALUE, Integer.MAX_VALUE);
    }

    private List<Case> cases() {
      return rows().from(0, Integer.MAX_VALUE);
    }

    private CaseRows rows() {
      return log.state.cases().rows();
    }

    private <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
