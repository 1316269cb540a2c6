package dev.insitu.alertlog.list;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static dev.insitu.protocol.proto.ActionOutcome.Result.ADDED;
import static dev.insitu.protocol.proto.ActionOutcome.Result.EXTENDED;
import static dev.insitu.protocol.proto.ActionOutcome.Result.INVALID_KEY;
import static dev.insitu.protocol.proto.ActionOutcome.Result.LIMIT;
import static dev.insitu.protocol.proto.ActionOutcome.Result.LIST_UNAVAILABLE;
import static dev.insitu.protocol.proto.ActionOutcome.Result.PRESENT;
import static dev.insitu.protocol.proto.ActionOutcome.Result.REMOVED;
import static dev.insitu.protocol.proto.ActionOutcome.Result.RESTORED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.change.AuditTrail;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.ActionResults;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ActionOutcome.Result;
import dev.insitu.protocol.proto.ActionTally;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ExpireListEntries;
import dev.insitu.protocol.proto.FirstFilling;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.RaiseLevel;
import dev.insitu.rules.Shadow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ActionsTest {
  private static final String LIST = "barred";
  private static final long HOUR_MS = 3_600_000;
  private static final long T = 1_000 * HOUR_MS;

  private InMemoryStore store;
  private TestLog log;

  ActionsTest() {
    startAt(FeatureLevel.NEWEST);
  }

  private void startAt(FeatureLevel level) {
    store = new InMemoryStore();
    log = new TestLog(store, level);
    put("brief", "FOR 1 MINUTE AT MOST 3 PER HOUR");
    put("lasting", "");
  }

  private void put(String name, String rest) {
    log.apply(
        new Command.PutRule(
            "CREATE RULE %s ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 2 THEN ADD KEY TO LIST barred %s;"
                .formatted(name, rest),
            1));
    log.apply(TestLog.activation(log.state, name, 2));
  }

  private Command.Alert raise(
      String rule, String key, long endMs, long raisedMs, String... unheard) {
    int version = log.state.ruleSet().lastVersion(rule);
    assertThat(
            log.apply(
                new Command.Alert(
                    false,
                    rule,
                    version,
                    "calls",
                    key,
                    endMs,
                    1,
                    endMs,
                    raisedMs,
                    List.of(unheard),
                    List.of())))
        .isTrue();
    return last();
  }

  private Command.Alert last() {
    return (Command.Alert)
        log.state.records().find(log.state.records().nextOffset() - 1).orElseThrow();
  }

  private Result act(String rule, String key, long endMs, long raisedMs) {
    return raise(rule, key, endMs, raisedMs).action().getResult();
  }

  private Result act(String rule, String key, long atMs) {
    return act(rule, key, atMs, atMs);
  }

  private Optional<ListEntry> entry(String text) {
    return log.state.lists().rows(LIST).find(log.state.lists().head(LIST), text);
  }

  private void remove(String text, long atMs) {
    log.apply(ListCommands.edit(LIST, ListEntry.newBuilder().setText(text).build(), atMs));
  }

  private void expire(long atMs) {
    ExpireListEntries.Builder expire = ExpireListEntries.newBuilder().setList(LIST).setAtMs(atMs);
    log.apply(new Command.Envelope(CommandBody.newBuilder().setExpireListEntries(expire).build()));
  }

  private void upload(long id, String only, long atMs) {
    ask(id, atMs, only).begin().stage().commit(atMs);
  }

  private TestUpload ask(long id, long atMs, String... file) {
    return new TestUpload(log, LIST, id, TestUpload.lasting(file), atMs);
  }

  private void raiseLevel() {
    RaiseLevel.Builder raise = RaiseLevel.newBuilder().setLevel(FeatureLevel.V16.number());
    log.apply(new Command.Envelope(CommandBody.newBuilder().setRaiseLevel(raise).build()));
  }

  @Test
  void anEntryComesWithItsAlertAndIsNoFirstFilling() {
    Command.Alert alert = raise("brief", "+1", T, T + 5);

    assertThat(entry("+1").orElseThrow().getReason()).isEqualTo("alert " + alert.id());
    assertThat(entry("+1").orElseThrow().getExpiresMs()).isEqualTo(T + 60_005);
    assertThat(alert.action().getListVersion()).isEqualTo(2);
    FirstFilling first = log.state.lists().head(LIST).getFirst();
    assertThat(first.toBuilder().clearVersion().build())
        .isEqualTo(FirstFilling.getDefaultInstance());
    assertThat(first.getVersion().getNumber()).isOne();
    AuditTrail.Search all =
        new AuditTrail.Search(AuditTrail.Cursor.aheadOf(2 * T), 0, any -> true, 9);
    assertThat(log.state.audit().search(all).records())
        .map(it -> it.getUser() + " " + it.getName() + " " + it.getDetail())
        .containsExactly("rule:brief barred +1");
  }

  @Test
  void itNeverShortensAnEntry() {
    assertThat(act("brief", "+1", T)).isEqualTo(ADDED);
    assertThat(act("brief", "+1", T + 10)).isEqualTo(EXTENDED);
    assertThat(act("brief", "+1", T + 11, T + 9)).isEqualTo(PRESENT);
    assertThat(entry("+1").orElseThrow().getExpiresMs()).isEqualTo(T + 60_010);
    assertThat(act("lasting", "+1", T + 20)).isEqualTo(EXTENDED);
    assertThat(act("brief", "+1", T + 30)).isEqualTo(PRESENT);
    assertThat(entry("+1").orElseThrow().hasExpiresMs()).isFalse();
  }

  @Test
  void theLimitCountsNewEntriesInAnySixtyMinutesOfAllVersions() {
    assertThat(
            List.of(
                act("brief", "a", T), act("brief", "b", T + 1_000), act("brief", "c", T + 2_000)))
        .containsOnly(ADDED);
    put("brief", "FOR 2 MINUTES AT MOST 3 PER HOUR");
    log.state.load();

    assertThat(act("brief", "a", T + 3_000)).isEqualTo(EXTENDED);
    assertThat(act("lasting", "e", T + 3_000)).isEqualTo(ADDED);
    assertThat(act("brief", "b", T + 600_000)).as("one that has expired is new").isEqualTo(LIMIT);
    assertThat(act("brief", "d", T + HOUR_MS - 1)).isEqualTo(LIMIT);
    assertThat(entry("d")).isEmpty();
    assertThat(act("brief", "d", T + HOUR_MS)).isEqualTo(ADDED);
    assertThat(act("brief", "f", T + HOUR_MS + 999)).isEqualTo(LIMIT);
    ActionTally tally = log.state.actionTallies().of("brief");
    assertThat(tally.getNotActed()).isEqualTo(3);
    assertThat(log.state.actionTallies().addedInLastHour(tally, T + HOUR_MS + 1_500)).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"V15", "V16"})
  void aRemovalOutlastsLaterActionsExpiriesAndUploads(FeatureLevel level) {
    startAt(level);
    act("brief", "+1", T);
    remove("+1", T + 100);
    assertThat(act("lasting", "+1", T + 99, T + 200)).isEqualTo(REMOVED);
    assertThat(act("brief", "+1", T + 100, T + 200)).isEqualTo(ADDED);
    expire(T + 90_000);
    upload(2, "other", T + 91_000);

    assertThat(act("lasting", "+1", T + 98, T + 92_000)).isEqualTo(REMOVED);
    assertThat(entry("+1")).isEmpty();
    assertThat(act("lasting", "+1", T + 101, T + 92_000))
        .as("an expiry is no removal")
        .isEqualTo(ADDED);
  }

  @ParameterizedTest
  @EnumSource(names = {"V15", "V16"})
  void aPutRemovesOnlyWhatItLeavesOut(FeatureLevel level) {
    startAt(level);
    act("lasting", "gone", T);
    act("lasting", "kept", T);
    upload(2, "kept", T + 100);

    assertThat(act("brief", "gone", T + 50, T + 200)).isEqualTo(REMOVED);
    assertThat(act("brief", "kept", T + 50, T + 200)).isEqualTo(PRESENT);
    assertThat(act("brief", "new", T + 50, T + 200)).isEqualTo(ADDED);
  }

  @ParameterizedTest
  @EnumSource(names = {"V15", "V16"})
  void aPutRemovesWhatAPersonOrAnEarlierPutHadAdded(FeatureLevel level) {
    startAt(level);
    upload(2, "uploaded", T);
    log.apply(
        ListCommands.edit(
            EditList.newBuilder()
                .setList(LIST)
                .setAtMs(T + 10)
                .setEntry(ListEntry.newBuilder().setText("added").setPresent(true))));
    upload(4, "other", T + 100);

    assertThat(act("brief", "uploaded", T + 99, T + 200)).isEqualTo(REMOVED);
    assertThat(act("brief", "added", T + 99, T + 200)).isEqualTo(REMOVED);
    assertThat(act("brief", "new", T + 99, T + 200)).isEqualTo(ADDED);
    assertThat(act("brief", "added", T + 100, T + 200)).isEqualTo(ADDED);
    ListRows rows = log.state.lists().rows(LIST);
    assertThat(rows.page(rows.head(), "", 9))
        .map(ListEntry::getText)
        .containsExactly("added", "new", "other");
  }

  @ParameterizedTest
  @EnumSource(names = {"V15", "V16"})
  void aLaterPutDoesNotRemoveAnEntryAgain(FeatureLevel level) {
    startAt(level);
    act("lasting", "gone", T);
    act("lasting", "first", T);
    upload(2, "first", T + 100);
    act("lasting", "between", T + 110);
    upload(4, "second", T + 200);

    assertThat(act("lasting", "gone", T + 99, T + 300)).isEqualTo(REMOVED);
    assertThat(act("lasting", "first", T + 150, T + 300)).isEqualTo(REMOVED);
    assertThat(act("lasting", "between", T + 150, T + 300)).isEqualTo(REMOVED);
    assertThat(act("lasting", "gone", T + 150, T + 300)).isEqualTo(ADDED);
  }

  @Test
  void norDoesOneAfterAnEmptyPut() {
    act("lasting", "gone", T);
    ask(2, T + 100).begin().stage().commit(T + 100);
    upload(4, "second", T + 200);

    assertThat(act("lasting", "gone", T + 99, T + 300)).isEqualTo(REMOVED);
    assertThat(act("lasting", "gone", T + 150, T + 300)).isEqualTo(ADDED);
  }

  @Test
  void whatAPutHasRemovedIsKeptUntilNoAlertCanComeForAnEarlierWindow() {
    upload(2, "first", T);
    upload(4, "second", T + 100);
    upload(6, "third", T + 200);
    log.apply(TestLog.settled(T + HOUR_MS));

    assertThat(act("lasting", "first", T + 99, T + HOUR_MS)).isEqualTo(REMOVED);
    assertThat(act("lasting", "never listed", T + 99, T + HOUR_MS)).isEqualTo(ADDED);
    int pieces = rowsOf("list piece/");
    log.apply(TestLog.settled(T + 2 * HOUR_MS));
    assertThat(rowsOf("list piece/")).isEqualTo(pieces - 2);
    assertThat(rowsOf("list left out/")).isZero();
  }

  private int rowsOf(String prefix) {
    List<byte[]> keys = new ArrayList<>();
    store.scan(STATE, Rows.of(prefix), Rows.of(prefix + "~"), (key, row) -> keys.add(key));
    return keys.size();
  }

  @Test
  void anUploadThatSpansTheUpgradeKeepsTheChangesAndRemovalsOfBothLevels() {
    startAt(FeatureLevel.V15);
    upload(2, "dropped", T);
    upload(4, "other", T + 100);
    act("lasting", "earlier", T + 110);
    TestUpload slow = ask(6, T + 200, "filed", "lifted").begin().stage();
    act("brief", "filed", T + 210);
    act("brief", "meanwhile", T + 210);
    act("brief", "lifted", T + 210);
    remove("lifted", T + 220);
    raiseLevel();
    assertThat(act("brief", "dropped", T + 99, T + 230)).isEqualTo(REMOVED);
    slow.commit(T + 300);

    ListRows rows = log.state.lists().rows(LIST);
    assertThat(rows.page(rows.head(), "", 9))
        .map(it -> it.getText() + " " + it.hasExpiresMs())
        .containsExactly("filed false", "meanwhile true");
    assertThat(act("brief", "dropped", T + 98, T + 400)).isEqualTo(REMOVED);
    assertThat(act("brief", "earlier", T + 199, T + 400)).isEqualTo(REMOVED);
  }

  @Test
  void atLevel15AWindowFromBeforeTheLastTwoPutsAddsNothing() {
    startAt(FeatureLevel.V15);
    upload(2, "first", T);
    upload(4, "second", T + 100);
    upload(6, "third", T + 200);

    assertThat(act("lasting", "first", T + 99, T + 300)).isEqualTo(REMOVED);
    assertThat(act("lasting", "unknown", T + 99, T + 300)).isEqualTo(REMOVED);
    assertThat(act("lasting", "second", T + 199, T + 300)).isEqualTo(REMOVED);
    assertThat(act("lasting", "first", T + 100, T + 300)).isEqualTo(ADDED);
    assertThatThrownBy(() -> log.state.lists().rows(LIST).piece(4, 0))
        .as("a reader of the list must not go on in the upload that is kept")
        .isInstanceOf(ListRows.Replaced.class);
  }

  @Test
  void aBurstOfBarsDoesNotDateTheListAhead() {
    put("lasting", "AT MOST 9000 PER HOUR");
    for (int key = 0; key < 2_000; key++) {
      assertThat(act("lasting", "+" + key, T)).isEqualTo(ADDED);
    }

    ListVersion version = log.state.lists().head(LIST).getVersion();
    assertThat(version.getNumber()).isEqualTo(2_001);
    assertThat(version.getChangedMs()).isLessThanOrEqualTo(T + Time.CLOCK_TOLERANCE_MS);
  }

  @Test
  void theLateAlertsOfADeletedRuleBarNobody() {
    log.apply(new Command.DeleteRule("lasting", T, T));

    assertThat(act("lasting", "+1", T - 1, T + 9)).isEqualTo(Result.WITHDRAWN);
    assertThat(ActionResults.word(Result.WITHDRAWN)).isEqualTo("removed");
    assertThat(entry("+1")).isEmpty();
  }

  @Test
  void aRestoredLogActsOnlyForLaterWindowsOnceASiteHasAnswered() {
    log.apply(new Command.Restored(log.entries.size(), 1, T));

    assertThat(act("lasting", "a", T - 1, T + 20_000)).isEqualTo(RESTORED);
    assertThat(act("lasting", "b", T + 1)).isEqualTo(LIST_UNAVAILABLE);
    assertThat(act("lasting", "c", T + 20_000)).isEqualTo(ADDED);
  }

  @Test
  void invalidKeysRevisionsAndShadowsChangeNoList() {
    for (String key : List.of("", " +1", "a\tb", "x".repeat(256))) {
      assertThat(act("lasting", key, T)).isEqualTo(INVALID_KEY);
    }
    String shadow = Shadow.nameOf("lasting");
    log.apply(new Command.PutRule(Shadow.of(log.state.ruleOf(last()).orElseThrow()).text(), 1));
    log.apply(TestLog.activation(log.state, shadow, 2));
    log.apply(TestLog.alert(shadow, "+2", T));
    assertThat(log.state.records().of(true).count()).isOne();
    assertThat(log.state.lists().heads()).isEmpty();

    Command.Alert alert = raise("lasting", "+1", T, T, "s1");
    remove("+1", T - 1);
    assertThat(
            log.apply(
                new Command.Alert(
                    true,
                    "lasting",
                    alert.version(),
                    "calls",
                    "+1",
                    T,
                    1,
                    T + 9,
                    T + 9,
                    List.of(),
                    List.of())))
        .isTrue();
    assertThat(last().action()).isNull();
    assertThat(entry("+1")).isEmpty();
  }
}
