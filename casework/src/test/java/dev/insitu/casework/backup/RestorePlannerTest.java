package dev.insitu.casework.backup;

import static dev.insitu.alertlog.TestLog.DAY_MS;
import static dev.insitu.alertlog.TestLog.alert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.OlderPage;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.casework.Casework;
import dev.insitu.casework.cases.CaseHandler;
import dev.insitu.casework.cases.CaseRows;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.AuditRecord;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.EditCase;
import dev.insitu.protocol.proto.SavedCase;
import dev.insitu.protocol.proto.SavedCases;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Shadow;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Takes backups of one log, and merges them into others. */
class RestorePlannerTest {
  private static final int ALERTS = 9000;
  private static final long TAKEN_MS = ALERTS * 1000L;
  private static final long NOW_MS = TAKEN_MS + 60_000;

  private final InMemoryStore store = new InMemoryStore();
  private final TestLog original = new TestLog(Casework::openLog, store);
  private final InMemoryStore otherStore = new InMemoryStore();
  private final TestLog other = new TestLog(Casework::openLog, otherStore);
  private final List<BackupPiece> backup;

  RestorePlannerTest() {
    IntStream.range(0, ALERTS).forEach(i -> original.apply(numbered(i)));
    for (int i = 0; i < 30; i++) {
      edit(original, 1, CaseEdit.newBuilder().setComment("comment " + i));
    }
    edit(original, 2, CaseEdit.newBuilder().setStatus(CaseStatus.CASE_FRAUD));
    backup = backUp(store);
  }

  private static Command.Alert numbered(int i) {
    return alert("each", i % 3 == 0 ? "hot" : "+" + i % 2000, i * 1000L);
  }

  @Test
  void aLogThatHasLostNothingIsLeftAsItIs() {
    edit(original, 2, CaseEdit.newBuilder().setStatus(CaseStatus.CASE_OPEN));
    original.apply(alert("each", "later", TAKEN_MS), new Command.Trim(100));
    List<BackupPiece> before = backUp(store);

    assertThat(restore(original, backup))
        .containsOnlyKeys(RestorePlanner.Outcome.PRESENT, RestorePlanner.Outcome.EXPIRED);
    assertThat(backUp(store)).isEqualTo(before);
  }

  @Test
  void aClosedCaseKeepsItsAlertsWhereverThePiecesEnd() {
    IntStream.range(0, ALERTS).forEach(i -> other.apply(numbered(i)));
    edit(original, 1, CaseEdit.newBuilder().setStatus(CaseStatus.CASE_FRAUD));
    List<BackupPiece> split = new ArrayList<>();
    for (BackupPiece piece : backUp(store)) {
      if (!piece.hasCases()) {
        split.add(piece);
      }
      for (SavedCase part : piece.getCases().getCasesList()) {
        split.add(
            BackupPiece.newBuilder().setCases(SavedCases.newBuilder().addCases(part)).build());
      }
    }

    restore(other, split);

    assertThat(other.state.extension(CaseHandler.class).tallies())
        .isEqualTo(original.state.extension(CaseHandler.class).tallies());
  }

  @Test
  void anEmptiedLogGetsAllBackAtItsOffsetsAndBeforeTheGap() {
    other.apply(new Command.Restored(1, NOW_MS));
    restore(other, backup);

    List<AlertPage.Item> all = other.readAll(AlertFilter.ALL, 0, 500);
    assertThat(all.subList(0, ALERTS)).isEqualTo(original.readAll(AlertFilter.ALL, 0, 500));
    assertThat(all.subList(ALERTS, all.size()))
        .map(AlertPage.Item::offset)
        .containsExactly(NOW_MS * 1000);
    assertThat(backUp(otherStore))
        .filteredOn(BackupPiece::hasCases)
        .isEqualTo(backup.stream().filter(BackupPiece::hasCases).toList());
    assertThat(other.state.extension(CaseHandler.class).tallies())
        .isEqualTo(original.state.extension(CaseHandler.class).tallies());
    assertThat(other.apply(numbered(ALERTS - 1))).isFalse();
  }

  @Test
  void aMatchThatWasRaisedAgainStaysOneAlertInOneCase() {
    other.apply(new Command.Restored(1, NOW_MS));
    IntStream.range(ALERTS - 2000, ALERTS)
        .filter(i -> i % 7 > 0)
        .forEach(i -> other.apply(numbered(i)));
    restore(other, backup);

    assertThat(idsIn(other)).isEqualTo(idsIn(original));
    assertThat(other.state.extension(CaseHandler.class).tallies())
        .isEqualTo(original.state.extension(CaseHandler.class).tallies());
    assertEveryCaseNamesItsRecords(other, ALERTS);
  }

  @Test
  void soItDoesIfItsNewCaseWasWorkedOnButAnotherHitOfItsQuietSpanIsNoSubstitute() {
    original.apply(alert("monthly", "quiet", TAKEN_MS - 10));
    other.apply(new Command.Restored(1, NOW_MS), numbered(8001), numbered(8003), numbered(4001));
    other
        .state
        .extension(CaseHandler.class)
        .rows()
        .from(0, 9)
        .forEach(one -> edit(other, one.getId(), CaseEdit.newBuilder().setComment("seen")));
    other.apply(alert("monthly", "quiet", TAKEN_MS - 20));
    restore(other, backUp(store));

    assertThat(idsIn(other)).containsAll(idsIn(original));
    assertEveryCaseNamesItsRecords(other, ALERTS + 2);
  }

  @Test
  void soItDoesLongAfterTheIndexOfEndsHasForgottenIt() {
    other.apply(new Command.Restored(1, NOW_MS));
    IntStream.range(ALERTS - 2000, ALERTS).forEach(i -> other.apply(numbered(i)));
    for (long timeMs = NOW_MS; timeMs < DAY_MS; timeMs += 600_000) {
      other.apply(TestLog.settled(timeMs));
    }
    assertThat(other.state.alertedEnds("each", "hot").contains((ALERTS - 6) * 1000L)).isFalse();
    restore(other, backup);

    assertThat(idsIn(other)).isEqualTo(idsIn(original));
  }

  @Test
  void anotherClusterKeepsItsOwnAlertsAndCasesAndASecondRestoreAddsNothing() {
    IntStream.range(0, 1500).forEach(i -> other.apply(alert("each", "own" + i, TAKEN_MS + i)));
    while (other.state.records().writeNextColumns()) {}
    List<AlertPage.Item> own = other.readAll(AlertFilter.ALL, 0, 500);

    assertThat(restore(other, backup)).containsEntry(RestorePlanner.Outcome.MOVED, 1500L);
    List<AlertPage.Item> all = other.readAll(AlertFilter.ALL, 0, 500);
    assertThat(all.subList(0, 1500)).isEqualTo(own);
    assertThat(all)
        .hasSize(1500 + ALERTS + 1)
        .last()
        .matches(it -> it.record() instanceof Command.Gap);
    assertEveryCaseNamesItsRecords(other, 1500 + ALERTS);
    RecordLog reopened = Casework.openLog(TestLog.TOPOLOGY, otherStore).records();
    for (long sinceMs = 0; sinceMs < NOW_MS; sinceMs += 500_000) {
      for (String key : Arrays.asList(null, "hot")) {
        AlertFilter filter = new AlertFilter(null, key, sinceMs, sinceMs + 600_000);
        List<AlertPage.Item> expected =
            all.stream().filter(it -> filter.matches(it.record())).toList();
        assertThat(other.readAll(filter, 0, 500)).isEqualTo(expected);
        assertThat(reopened.newest(filter, Long.MAX_VALUE, 9999).items()).hasSameSizeAs(expected);
      }
    }

    List<BackupPiece> once = backUp(otherStore);
    assertThat(restore(other, backup)).containsOnlyKeys(RestorePlanner.Outcome.PRESENT);
    assertThat(backUp(otherStore)).isEqualTo(once);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 500, 1500})
  void aSearchFindsMovedAlertsInTheOrderInWhichTheyWereRaised(int pageSize) {
    IntStream.range(0, 1500).forEach(i -> other.apply(alert("each", "own" + i, TAKEN_MS + i)));
    restore(other, backup);

    List<AlertPage.Item> found = new ArrayList<>();
    for (OlderPage page = null; page == null || page.hasMore(); ) {
      long before = found.isEmpty() ? Long.MAX_VALUE : found.get(found.size() - 1).offset();
      page = other.state.records().newest(AlertFilter.ALL, before, pageSize);
      found.addAll(page.items());
    }

    assertThat(found)
        .map(it -> it.record().raisedAtMs())
        .isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(found.stream().map(AlertPage.Item::offset).sorted().toList())
        .isEqualTo(
            other.readAll(AlertFilter.ALL, 0, 500).stream().map(AlertPage.Item::offset).toList());
  }

  @Test
  void aRevisionIsMovedWithItsAlert() {
    InMemoryStore revised = new InMemoryStore();
    new TestLog(Casework::openLog, revised)
        .apply(
            alert("each", "ana", 5, "s1"),
            new Command.Alert(true, "each", 1, "calls", "ana", 5, 1, 9, 9, List.of(), List.of()));
    other.apply(alert("each", "own", TAKEN_MS));
    restore(other, backUp(revised));

    assertThat(other.readAll(new AlertFilter(null, "ana", 0, NOW_MS), 0, 9))
        .map(it -> ((Command.Alert) it.record()).revision())
        .containsExactly(false, true);
  }

  @Test
  void aLaterBackupsRevisionFollowsItsMovedAlert() {
    InMemoryStore revised = new InMemoryStore();
    TestLog log = new TestLog(Casework::openLog, revised);
    log.apply(alert("each", "ana", 5, "s1"));
    other.apply(alert("each", "own", TAKEN_MS));
    restore(other, backUp(revised));
    log.apply(new Command.Alert(true, "each", 1, "calls", "ana", 5, 1, 9, 9, List.of(), List.of()));
    restore(other, backUp(revised));

    assertThat(other.readAll(new AlertFilter(null, "ana", 0, NOW_MS), 0, 9))
        .map(it -> ((Command.Alert) it.record()).revision())
        .containsExactly(false, true);
  }

  @Test
  void aMovedAlertIsNotRestoredTwiceAfterTheLongestQuiet() {
    other.apply(alert("each", "own", TAKEN_MS), alert("each", "own", TAKEN_MS + 1));
    restore(other, backup);
    long laterMs = NOW_MS + Rule.LONGEST_QUIET.toMillis() + DAY_MS;
    for (long timeMs = NOW_MS; timeMs < laterMs; timeMs += 3_600_000) {
      other.apply(TestLog.settled(timeMs));
    }
    assertThat(other.state.alertedEnds("each", "+1").isEmpty()).isTrue();

    assertThat(TestBackups.restore(other, backup, laterMs))
        .containsOnlyKeys(RestorePlanner.Outcome.PRESENT);
  }

  @Test
  void anUntouchedCaseGetsItsIdBackThoughItsAlertWasRaisedAgain() {
    InMemoryStore lost = new InMemoryStore();
    new TestLog(Casework::openLog, lost).apply(alert("each", "ana", 5));
    other.apply(
        new Command.Restored(1, NOW_MS),
        new Command.Alert(
            false, "each", 1, "calls", "ana", 5, 1, NOW_MS, NOW_MS, List.of(), List.of()));
    assertThat(other.state.extension(CaseHandler.class).rows().find(1)).isEmpty();
    long raisedAgain =
        other.state.extension(CaseHandler.class).rows().casesOf("ana").get(0).getId();

    restore(other, backUp(lost));

    List<Case> cases = other.state.extension(CaseHandler.class).rows().from(0, 9);
    assertThat(cases).map(CaseRows::alertCount).containsExactly(1L);
    assertThat(cases).map(Case::getId).containsExactly(1L);
    assertThat(other.state.extension(CaseHandler.class).rows().resolve(raisedAgain))
        .contains(cases.get(0));
  }

  @Test
  void aVerdictComesBackBesideAnEarlierCaseThatWasReopened() {
    other.apply(alert("each", "ana", 1));
    edit(other, 1, CaseEdit.newBuilder().setStatus(CaseStatus.CASE_FALSE_ALARM));
    other.apply(alert("each", "ana", 2));
    edit(other, 2, CaseEdit.newBuilder().setAssignee("ivo"));
    TestLog copy = other.copyOfFirst((int) other.state.appliedIndex() + 1, new InMemoryStore());
    edit(other, 2, CaseEdit.newBuilder().setStatus(CaseStatus.CASE_FRAUD));
    edit(other, 1, CaseEdit.newBuilder().setStatus(CaseStatus.CASE_OPEN));
    restore(copy, backUp(otherStore));

    assertThat(copy.state.extension(CaseHandler.class).rows().from(0, 9))
        .map(one -> List.of(one.getId(), one.getStatus(), CaseRows.alertCount(one)).toString())
        .containsExactly("[1, CASE_OPEN, 1]", "[2, CASE_FRAUD, 1]");
  }

  @Test
  void retentionCountsRestoredRecordsAndRemovesNoYoungOneBeforeThem() {
    other.apply(alert("each", "old", 0), alert("each", "young", TAKEN_MS));
    long ownBytes = other.state.records().bytes();
    restore(other, backup);
    RecordLog records = other.state.records();
    long bytes = original.state.records().bytes();

    assertThat(records.bytes() - ownBytes - bytes).isBetween(1L, 100L);
    assertThat(records.firstToKeep(TAKEN_MS / 2, Long.MAX_VALUE)).isEqualTo(1);
    assertThat(records.firstToKeep(0, bytes / 2)).isEqualTo(1);
    other.apply(new Command.Trim(2));
    other.apply(new Command.Trim(records.firstToKeep(0, bytes / 2)));
    assertThat(records.bytes()).isBetween(bytes / 2 - 200, bytes / 2);
  }

  @Test
  void historyShadowsAndEvidenceSurviveAClusterWithOtherVersionsAndColumns() {
    String shadow = Shadow.nameOf("each");
    String each = TestLog.SCRIPT.rules().get(0).text();
    original.apply(
        new Command.PutStream(
            Script.parseStream("CREATE STREAM calls (caller TEXT, cell TEXT NULL)"), 1));
    other.apply(
        new Command.PutStream(
            Script.parseStream("CREATE STREAM calls (caller TEXT, plan TEXT NULL, cell TEXT NULL)"),
            1));
    put(original, "each", each.replace(">= 2", ">= 5"));
    put(original, "each", each.replace(">= 2", ">= 6"));
    put(original, shadow, Shadow.of(TestLog.SCRIPT.rules().get(0)).text());
    put(other, "each", each.replace(">= 2", ">= 5"));
    put(other, "each", each.replace(">= 2", ">= 9"));
    Event call =
        new Event(TAKEN_MS + 9, "s0", List.of(new Value.Text("+1"), new Value.Text("tower")));
    original.apply(
        alert(shadow, "+1", TAKEN_MS + 9),
        new Command.Alert(
            false,
            "each",
            3,
            "calls",
            "laid out",
            TAKEN_MS + 9,
            1,
            0,
            0,
            List.of(),
            List.of(new Command.Exhibit(0, call))));
    restore(other, backUp(store));

    AlertPage.Item item = other.readAll(new AlertFilter(null, "laid out", 0, NOW_MS), 0, 9).get(0);
    Command.Alert restored = (Command.Alert) item.record();
    assertThat(restored.evidence().get(0).event().values())
        .containsExactly(call.value(0), Value.ABSENT, call.value(1));
    assertThat(other.state.ruleOf(item.offset(), restored).orElseThrow().text()).contains(">= 6");
    assertThat(
            EventLayouts.asReadBy(
                    other.state.ruleOf(item.offset(), restored).orElseThrow(),
                    restored,
                    other.state.catalog().streams())
                .evidence()
                .get(0)
                .event())
        .isEqualTo(call);
    assertThat(other.state.rules().get(0).rule().text()).contains(">= 9");
    assertThat(other.state.ruleSet().history().versionsOf(shadow, 9, 9)).hasSize(1);
    assertThat(other.state.records().of(true).read(AlertFilter.ALL, 0, 9).items())
        .map(it -> it.record().rule())
        .containsExactly(shadow);
  }

  @Test
  void anAlertKeepsWhatItsRuleHadLookedUpThoughThatRuleIsNotPutAgain() {
    put(
        original,
        "listed",
        "CREATE RULE listed ON calls PARTITION BY caller WITHIN 1 MINUTE WHERE caller IN LIST hot HAVING COUNT(*) >= 1");
    put(
        other,
        "own",
        "CREATE RULE own ON calls PARTITION BY caller WITHIN 1 MINUTE WHERE caller IN LIST cold HAVING COUNT(*) >= 1");
    Event call = new Event(TAKEN_MS + 9, "s0", List.of(new Value.Text("+1"), new Value.Int(1)));
    original.apply(
        alert("listed", "ana", TAKEN_MS + 9).withEvidence(List.of(new Command.Exhibit(0, call))));

    restore(other, backUp(store));

    AlertPage.Item item = other.readAll(new AlertFilter(null, "ana", 0, NOW_MS), 0, 9).get(0);
    assertThat(((Command.Alert) item.record()).evidence().get(0).event().values())
        .containsExactly(call.value(0), Value.ABSENT, call.value(1));
  }

  private static void put(TestLog log, String name, String text) {
    log.apply(new Command.PutRule(text, TAKEN_MS));
    log.apply(TestLog.activation(log.state, name, TAKEN_MS));
  }

  private static void edit(TestLog log, long id, CaseEdit.Builder edit) {
    long call = log.state.appliedIndex();
    log.apply(
        new Command.Envelope(
            CommandBody.newBuilder()
                .setEditCase(
                    EditCase.newBuilder()
                        .setId(id)
                        .setEdit(edit.setAtMs(TAKEN_MS).setCall(call))
                        .setAudit(AuditRecord.newBuilder().setAtMs(TAKEN_MS).setSerial(call)))
                .build()));
  }

  private static List<BackupPiece> backUp(KeyValueStore store) {
    return TestBackups.backUp(store, TAKEN_MS);
  }

  private static Map<RestorePlanner.Outcome, Long> restore(TestLog into, List<BackupPiece> pieces) {
    return TestBackups.restore(into, pieces, NOW_MS);
  }

  private static List<String> idsIn(TestLog log) {
    return log.readAll(new AlertFilter(null, null, 0, NOW_MS), 0, 500).stream()
        .map(it -> ((Command.Alert) it.record()).id())
        .sorted()
        .toList();
  }

  private static void assertEveryCaseNamesItsRecords(TestLog log, int alerts) {
    CaseRows rows = log.state.extension(CaseHandler.class).rows();
    List<Case> cases = rows.from(0, Integer.MAX_VALUE);
    assertThat(cases.stream().mapToLong(CaseRows::alertCount).sum()).isEqualTo(alerts);
    for (Case one : cases) {
      assertThat(rows.alerts(one.getId(), Long.MAX_VALUE, Integer.MAX_VALUE))
          .hasSize((int) CaseRows.alertCount(one))
          .allMatch(
              filed ->
                  log.state
                      .records()
                      .find(filed.getOffset())
                      .orElseThrow()
                      .equals(alert(filed.getRule(), one.getKey(), filed.getEndMs())));
    }
  }
}
