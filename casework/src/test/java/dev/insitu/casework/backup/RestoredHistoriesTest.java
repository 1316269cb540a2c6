package dev.insitu.casework.backup;

import static dev.insitu.protocol.proto.CaseStatus.CASE_OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.casework.Casework;
import dev.insitu.casework.backup.RestorePlanner.Outcome;
import dev.insitu.casework.cases.CaseHandler;
import dev.insitu.casework.cases.CaseRows;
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
import dev.insitu.protocol.proto.JoinedCase;
import dev.insitu.protocol.proto.SavedCase;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SchemaEvolution;
import dev.insitu.rules.Script;
import dev.insitu.rules.Severity;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Draws histories of alerts, revisions, edits of cases, changes of rules, new columns, backups,
 * losses and restores. {@link RestoredListsTest} has those of lists.
 */
class RestoredHistoriesTest {
  @Property(tries = 600, shrinking = ShrinkingMode.OFF)
  void aRestoreAddsAllThatItsBackupHeldAndLosesNothing(@ForAll long seed) {
    new History(new SplittableRandom(seed)).play();
  }

  @ParameterizedTest
  @ValueSource(longs = {-102_493, 6_353, 9_108, 12_708, 17_585, 19_043})
  void aRepeatAddsNothingAfterTwoBackupsThatDisagreeOnACase(long seed) {
    new History(new SplittableRandom(seed)).play();
  }

  private record Backup(List<BackupPiece> pieces, List<Shown> records, List<Long> calls) {}

  /** A record as its readers see it, whatever places its columns have. */
  private record Shown(
      Command.Published record,
      Map<String, Value> evidence,
      String rule,
      Optional<Severity> severity) {}

  private static final class History {
    private final SplittableRandom random;
    private final List<Command.Alert> raised = new ArrayList<>();
    private final Map<Long, Shown> asRaised = new HashMap<>();
    private final Set<Long> revised = new HashSet<>();
    private final List<Backup> backups = new ArrayList<>();

    /** The ends of the alerts that were in a case when somebody closed it. */
    private final Set<Long> judged = new HashSet<>();

    /**
     * The log's lengths between steps. A restore that a copy caught half done must be run again.
     */
    private final List<Integer> lengths = new ArrayList<>();

    private final Map<Long, String> keysOfCases = new HashMap<>();
    private InMemoryStore store = new InMemoryStore();
    private TestLog log = new TestLog(Casework::openLog, store);
    private long nowMs = 1_000_000;

    History(SplittableRandom random) {
      this.random = random;
    }

    void play() {
      for (int step = 0; step < 60; step++) {
        nowMs += 10_000;
        lengths.add((int) log.state.appliedIndex() + 1);
        switch (random.nextInt(16)) {
          case 0, 1, 2, 3 -> raise();
          case 4, 5, 6 -> edit();
          case 7, 8 ->
              backups.add(new Backup(TestBackups.backUp(store, nowMs), records(), calls()));
          case 9 -> lose();
          case 10 -> revise();
          case 11 -> changeRule();
          case 12 ->
              addColumns(
                  Script.parseStream(
                      "CREATE STREAM calls (caller TEXT, c" + random.nextInt(3) + " TEXT NULL)"));
          default -> restore();
        }
        for (Case one : cases()) {
          assertThat(keysOfCases.computeIfAbsent(one.getId(), id -> one.getKey()))
              .as("an id's key")
              .isEqualTo(one.getKey());
        }
      }
    }

    private void raise() {
      String rule = random.nextInt(4) == 0 ? "monthly" : "each";
      List<Value> values =
          stream().columns().stream()
              .<Value>map(column -> new Value.Text(column.name() + nowMs))
              .toList();
      raised.add(
          new Command.Alert(
              false,
              rule,
              current(rule).version(),
              "calls",
              "k" + random.nextInt(2),
              nowMs,
              0.9,
              nowMs,
              nowMs,
              random.nextBoolean() ? List.of("s1") : List.of(),
              List.of(new Command.Exhibit(0, new Event(nowMs, "s0", values)))));
      log.apply(raised.get(raised.size() - 1));
      asRaised.put(nowMs, shown(new AlertPage.Item(Long.MAX_VALUE, raised.get(raised.size() - 1))));
    }

    /** Whether this log has the rule and the columns under which the alert was first raised. */
    private boolean canRaise(Command.Alert alert) {
      return current(alert.rule()).version() == alert.version()
          && stream().columns().size() == alert.evidence().get(0).event().values().size()
          && shown(new AlertPage.Item(Long.MAX_VALUE, alert)).equals(asRaised.get(alert.endMs()));
    }

    private void revise() {
      for (Command.Alert alert : raised) {
        if (canRaise(alert) && random.nextBoolean() && revised.add(alert.endMs())) {
          log.apply(
              new Command.Alert(
                  true,
                  alert.rule(),
                  alert.version(),
                  "calls",
                  alert.key(),
                  alert.endMs(),
                  1,
                  nowMs,
                  nowMs,
                  List.of(),
                  alert.evidence()));
        }
      }
    }

    private void changeRule() {
      String text =
          TestLog.SCRIPT
              .rules()
              .get(0)
              .text()
              .replace(">= 2", ">= " + random.nextInt(3, 60))
              .replace(";", "");
      log.apply(new Command.PutRule(text + " SEVERITY " + any(List.of(Severity.values())), nowMs));
      log.apply(TestLog.activation(log.state, "each", nowMs));
    }

    private void addColumns(Schema wanted) {
      log.apply(new Command.PutStream(SchemaEvolution.widen(stream(), wanted), nowMs));
    }

    private Schema stream() {
      return log.state.catalog().streams().get(0);
    }

    private RuleVersion current(String rule) {
      return Objects.requireNonNull(log.state.ruleSet().rule(rule).current());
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
      keysOfCases.clear();
      store = new InMemoryStore();
      if (random.nextInt(3) == 0) {
        log = new TestLog(Casework::openLog, store);
        lengths.clear();
        return;
      }
      int kept = any(lengths);
      lengths.removeIf(length -> length > kept);
      log = log.copyOfFirst(kept, store);
      log.apply(new Command.Restored(nowMs, nowMs));
      // One that is raised again after its revision has a later date, and needs no revision.
      raised.stream()
          .filter(alert -> !revised.contains(alert.endMs()))
          .filter(alert -> canRaise(alert) && random.nextBoolean())
          .forEach(log::apply);
    }

    private void restore() {
      if (backups.isEmpty()) {
        return;
      }
      List<Backup> chosen =
          Stream.generate(() -> any(backups)).limit(random.nextInt(1, 3)).toList();
      List<AlertPage.Item> items = log.readAll(AlertFilter.ALL, 0, 500);
      Set<Long> calls = new HashSet<>(calls());
      chosen.forEach(backup -> calls.addAll(backup.calls()));

      Map<Long, Long> decidedMs = decidedMs();
      List<Case> before = cases();

      chosen.forEach(
          it -> EventLayouts.streamsOf(it.pieces().get(0).getHead()).forEach(this::addColumns));
      if (chosen.size() == 1) {
        TestBackups.restore(log, chosen.get(0).pieces(), nowMs);
      } else {
        TestBackups.restoreAtOnce(log, chosen.stream().map(Backup::pieces).toList(), nowMs, random);
      }

      decidedMs()
          .forEach(
              (end, atMs) ->
                  assertThat(atMs)
                      .as("an alert's verdict")
                      .isGreaterThanOrEqualTo(decidedMs.getOrDefault(end, 0L)));
      assertThat(log.readAll(AlertFilter.ALL, 0, 500).containsAll(items)).isTrue();
      assertThat(records()).doesNotHaveDuplicates();
      chosen.forEach(backup -> assertThat(backup.records()).isSubsetOf(records()));
      assertRevisionsFollowTheirAlerts();
      assertThat(calls()).containsExactlyInAnyOrderElementsOf(calls);
      assertCasesAreSound();
      for (Case old : before) {
        assertThat(rows().resolve(old.getId()).map(Case::getKey)).contains(old.getKey());
      }
      chosen.forEach(this::assertIdsAreBack);

      List<BackupPiece> once = TestBackups.backUp(store, nowMs);
      for (Backup backup : chosen) {
        Set<Outcome> outcomes = TestBackups.restore(log, backup.pieces(), nowMs).keySet();
        assertThat(outcomes).isSubsetOf(Outcome.PRESENT, Outcome.CLASHING);
      }
      assertThat(TestBackups.backUp(store, nowMs)).isEqualTo(once);
    }

    /** Each of its cases stands by itself, or is a part of one that its id names. */
    private void assertIdsAreBack(Backup backup) {
      backup.pieces().stream()
          .flatMap(piece -> piece.getCases().getCasesList().stream())
          .map(SavedCase::getHead)
          .forEach(
              saved ->
                  assertThat(rows().casesOf(saved.getKey()))
                      .anyMatch(
                          own ->
                              own.getOpenedMs() == saved.getOpenedMs()
                                  || own.getJoinedList().stream()
                                      .anyMatch(it -> it.getOpenedMs() == saved.getOpenedMs())));
      for (Case one : cases()) {
        for (JoinedCase part : one.getJoinedList()) {
          assertThat(part.getId() == 0 || rows().resolve(part.getId()).orElseThrow().equals(one))
              .isTrue();
        }
      }
    }

    private void assertRevisionsFollowTheirAlerts() {
      Set<String> ids = new HashSet<>();
      for (AlertPage.Item item : log.readAll(AlertFilter.ALL, 0, 500)) {
        if (item.record() instanceof Command.Alert alert) {
          assertThat(ids.add(alert.id())).as("the first of its id").isEqualTo(!alert.revision());
        }
      }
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
                  .collect(
                      Collectors.toMap(
                          item -> ((Command.Alert) item.record()).id(),
                          AlertPage.Item::offset,
                          Math::max))
                  .values());
      for (Case one : cases()) {
        List<CaseAlert> alerts = alertsOf(one.getId());
        assertThat(CaseRows.alertCount(one)).isEqualTo(alerts.size());
        assertFiguresAreThoseOf(alerts, one);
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
      log.state.extension(CaseHandler.class).tallies().forEach(this::assertIsTrue);
    }

    private void assertFiguresAreThoseOf(List<CaseAlert> alerts, Case one) {
      assertThat(one.getProbability())
          .isEqualTo(alerts.stream().mapToDouble(CaseAlert::getProbability).max().orElse(0));
      assertThat(one.getLastEndMs())
          .isEqualTo(alerts.stream().mapToLong(CaseAlert::getEndMs).max().orElse(0));
      int severity =
          alerts.stream()
              .mapToInt(
                  it ->
                      Objects.requireNonNull(asRaised.get(it.getEndMs()))
                          .severity()
                          .map(Severity::rank)
                          .orElse(0))
              .max()
              .orElse(0);
      assertThat(one.getSeverity()).isEqualTo(severity);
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

    private List<Shown> records() {
      return log.readAll(AlertFilter.ALL, 0, 500).stream().map(this::shown).toList();
    }

    private Shown shown(AlertPage.Item item) {
      if (!(item.record() instanceof Command.Alert alert)) {
        return new Shown(item.record(), Map.of(), "", Optional.empty());
      }
      Map<String, Value> evidence = new HashMap<>();
      List<Value> values = alert.evidence().get(0).event().values();
      for (int i = 0; i < values.size(); i++) {
        evidence.put(stream().columns().get(i).name(), values.get(i));
      }
      evidence.values().removeIf(Value.ABSENT::equals);
      return new Shown(
          alert.withoutEvidence(),
          evidence,
          log.state.ruleOf(item.offset(), alert).orElseThrow().text(),
          log.state.severityOf(item.offset(), alert));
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
      return log.state.extension(CaseHandler.class).rows();
    }

    private <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
