package dev.insitu.alertlog.list;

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
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ActionOutcome.Result;
import dev.insitu.protocol.proto.ActionTally;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ExpireListEntries;
import dev.insitu.protocol.proto.FirstFilling;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.rules.Shadow;
import dev.insitu.testing.KnownBug;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ActionsTest {
  private static final String LIST = "barred";
  private static final long HOUR_MS = 3_600_000;
  private static final long T = 1_000 * HOUR_MS;

  private final InMemoryStore store = new InMemoryStore();
  private final TestLog log = new TestLog(store);

  ActionsTest() {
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
    log.apply(
        ListCommands.begin(LIST, id),
        ListCommands.stage(
            LIST, id, 0, ChangeWriter.piece(List.of(Change.of(only, true)).iterator(), 99)),
        ListCommands.commit(
            LIST, ListRun.newBuilder().setId(id).setPieces(1).setChanges(1).build(), null, atMs));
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

  @Test
  void aRemovalOutlastsLaterActionsExpiriesAndUploads() {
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

  @Test
  void aPutRemovesOnlyWhatItLeavesOut() {
    act("lasting", "gone", T);
    act("lasting", "kept", T);
    upload(2, "kept", T + 100);

    assertThat(act("brief", "gone", T + 50, T + 200)).isEqualTo(REMOVED);
    assertThat(act("brief", "kept", T + 50, T + 200)).isEqualTo(PRESENT);
    assertThat(act("brief", "new", T + 50, T + 200)).isEqualTo(ADDED);
  }

  @Test
  void aPutRemovesWhatAPersonOrAnEarlierPutHadAdded() {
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

  @Test
  void aLaterPutDoesNotRemoveAnEntryAgain() {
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
  @ExpectedToFail(
      value = "The log does not know which put has dropped it.",
      withExceptions = KnownBug.class)
  void norDoesOneAfterAnEmptyPut() {
    act("lasting", "gone", T);
    log.apply(
        ListCommands.begin(LIST, 2),
        ListCommands.commit(LIST, ListRun.newBuilder().setId(2).build(), null, T + 100));
    upload(4, "second", T + 200);

    var result = act("lasting", "gone", T + 150, T + 300);
    KnownBug.breaks(() -> assertThat(result).isEqualTo(ADDED));
  }

  @Test
  void aWindowFromBeforeTheLastTwoPutsAddsNothing() {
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
