package dev.insitu.casework.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.casework.Casework;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.ChangeRule;
import dev.insitu.protocol.proto.ChangeSetId;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.SavedRule;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore puts no version in force that a user's later change, or a refusal, has ruled out. */
class RestoredRulesTest {
  private static final long PUT_MS = 1_000_000;
  private static final long TAKEN_MS = PUT_MS + 1_000;
  private static final long NOW_MS = TAKEN_MS + 600_000;

  private final InMemoryStore store = new InMemoryStore();
  private final TestLog log = new TestLog(Casework::openLog, store);
  private final TestLog copy = new TestLog(Casework::openLog, new InMemoryStore());

  @Test
  void aVersionThatWasPreparingComesBackOnlyToALogThatDoesNotKnowOfItsRefusal() {
    log.apply(command(put(5, PUT_MS)));
    List<BackupPiece> backup = TestBackups.backUp(store, TAKEN_MS);
    assertThat(TestBackups.restore(log, backup, TAKEN_MS))
        .doesNotContainKey(RestorePlanner.Outcome.ABANDONED);

    log.apply(new Command.RefuseRule("each", 2, "too costly", TAKEN_MS + 1));

    assertThat(TestBackups.restore(log, backup, NOW_MS))
        .containsEntry(RestorePlanner.Outcome.ABANDONED, 1L);
    assertThat(TestBackups.restore(copy, backup, NOW_MS))
        .doesNotContainKey(RestorePlanner.Outcome.ABANDONED);
  }

  @Test
  void theRestoreOfAnOlderBackupTellsNothingOfIt() {
    Set<RestorePlanner.Outcome> outcomes = restoreAfterAnOlderBackup();

    assertThat(outcomes).doesNotContain(RestorePlanner.Outcome.ABANDONED);
  }

  @Test
  void norDoesItMakeTheLogForgetTheRefusal() {
    copy.apply(command(put(5, PUT_MS)));
    copy.apply(new Command.RefuseRule("each", 2, "too costly", TAKEN_MS + 1));

    assertThat(restoreAfterAnOlderBackup()).contains(RestorePlanner.Outcome.ABANDONED);
  }

  @Test
  void norDoesAChangeThatCameJustBeforeItsPut() {
    putInForce(log, put(4, PUT_MS - 5_000));
    putInForce(copy, put(4, PUT_MS - 5_000));

    assertThat(restoreAfterAnOlderBackup()).doesNotContain(RestorePlanner.Outcome.ABANDONED);
  }

  @Test
  void aVersionThatWasRefusedInOneRestoreIsNotPutByTheNext() {
    log.apply(command(put(5, PUT_MS)));
    copy.apply(command(put(5, NOW_MS - 9_000).setRestoresMs(TAKEN_MS)));
    copy.apply(new Command.RefuseRule("each", 2, "too costly", NOW_MS - 8_000));
    putInForce(copy, put(4, NOW_MS).setRestoresMs(PUT_MS - 600_000));

    assertThat(TestBackups.restore(copy, TestBackups.backUp(store, TAKEN_MS), NOW_MS + 9_000))
        .containsKey(RestorePlanner.Outcome.ABANDONED);
  }

  private Set<RestorePlanner.Outcome> restoreAfterAnOlderBackup() {
    log.apply(command(put(5, PUT_MS)));
    putInForce(copy, put(4, NOW_MS).setRestoresMs(PUT_MS - 600_000));
    return TestBackups.restore(copy, TestBackups.backUp(store, TAKEN_MS), NOW_MS + 9_000).keySet();
  }

  @Test
  void aBackupWantsNoMemberOfASetThatLacksAnother() {
    log.apply(command(put(5, PUT_MS).setSet(ChangeSetId.newBuilder().setId("a").setSize(2))));

    assertThat(TestBackups.backUp(store, TAKEN_MS))
        .map(BackupPiece::getRule)
        .filteredOn(rule -> rule.getWanted() && rule.getName().equals("each"))
        .map(SavedRule::getVersion)
        .containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterChangeThatOnlyASiteKnowsOfReplacesARestoredVersion(boolean isLive) {
    putInForce(log, put(5, PUT_MS));
    putInForce(log, put(6, TAKEN_MS + 5_000));
    copy.apply(command(put(5, NOW_MS).setRestoresMs(PUT_MS)));
    if (isLive) {
      copy.apply(TestLog.activation(copy.state, "each", NOW_MS));
    }

    copy.apply(new Command.Recover(log.state.catalog(), 0, NOW_MS + 1_000));

    assertThat(runningIn(copy)).containsExactly(text(6));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotOneThatAUserHasPutAgainSince(boolean isLive) {
    putInForce(log, put(6, TAKEN_MS + 5_000));
    copy.apply(command(put(5, NOW_MS).setRestoresMs(PUT_MS)));
    if (isLive) {
      copy.apply(TestLog.activation(copy.state, "each", NOW_MS));
    }
    copy.apply(command(put(5, NOW_MS + 500)));

    copy.apply(new Command.Recover(log.state.catalog(), 0, NOW_MS + 1_000));

    assertThat(runningIn(copy)).last().isEqualTo(text(5));
  }

  @Test
  void aPutOfTheTextThatACopyStillHasOutdoesALostChangeFromThenOn() {
    putInForce(log, put(6, PUT_MS));
    SiteList sites = new SiteList(List.of(new Topology.Group("s0", List.of("s0a"))), List.of("s0"));
    copy.apply(new Command.ListSites(sites, 10), new Command.Restored(5, 1, NOW_MS - 20_000));
    copy.apply(command(put(2, NOW_MS)));

    copy.apply(new Command.Recover(log.state.catalog(), 0, NOW_MS + 1_000));

    assertThat(runningIn(copy)).containsExactly(text(2));
    assertThat(copy.state.catalog().lanes())
        .flatMap(LaneSpec::members)
        .filteredOn(it -> it.text().contains(" each "))
        .extracting(LaneSpec.Member::fromMs)
        .containsExactlyInAnyOrder(Time.MIN_TIME, PUT_MS, NOW_MS);
  }

  @Test
  void aDeletionThatARestoreHasUndoneDoesNotComeBackFromASite() {
    putInForce(log, put(5, PUT_MS));
    log.apply(new Command.DeleteRule("each", TAKEN_MS + 5_000, TAKEN_MS + 5_000));
    Message.Catalog atSite = log.state.catalog();
    copy.apply(new Command.Recover(atSite, 0, NOW_MS - 1_000));
    putInForce(copy, put(5, NOW_MS).setRestoresMs(PUT_MS));
    log.apply(new Command.DeleteRule("monthly", TAKEN_MS + 9_000, TAKEN_MS + 9_000));

    copy.apply(new Command.Recover(log.state.catalog(), 0, NOW_MS + 1_000));

    assertThat(runningIn(copy)).containsExactly(text(5));
  }

  @ParameterizedTest
  @CsvSource({"false, 1000000", "true, 1601000"})
  void aRuleThatIsPutAgainOnACopyGetsItsInstantBackUnlessItWasDeletedThere(
      boolean deleted, long countsFromMs) {
    String text = text(5).replace("1 MINUTE", "7 DAYS FROM NOW");
    putInForce(log, put(5, PUT_MS).setText(text));
    if (deleted) {
      copy.apply(new Command.DeleteRule("each", NOW_MS - 9_000, NOW_MS - 9_000));
    }
    putInForce(copy, put(5, NOW_MS).setText(text));

    copy.apply(new Command.Recover(log.state.catalog(), 0, NOW_MS + 1_000));

    assertThat(copy.state.catalog().lanes())
        .filteredOn(
            lane ->
                lane.members().stream()
                    .anyMatch(it -> it.text().equals(text) && it.untilMs() == Time.MAX_TIME))
        .extracting(LaneSpec::countsFromMs)
        .containsExactly(countsFromMs);
  }

  private static List<String> runningIn(TestLog log) {
    List<RuleVersion> running = log.state.ruleSet().rule("each").running();
    return running.stream().map(it -> it.rule().text()).toList();
  }

  private static void putInForce(TestLog log, ChangeRule.Builder put) {
    log.apply(command(put));
    log.apply(TestLog.activation(log.state, "each", put.getAtMs()));
  }

  private static ChangeRule.Builder put(int count, long atMs) {
    return ChangeRule.newBuilder()
        .setName("each")
        .setText(text(count))
        .setAtMs(atMs)
        .setAskedMs(atMs)
        .setSeenMs(atMs);
  }

  private static String text(int count) {
    return TestLog.SCRIPT.rules().get(0).text().replace(">= 2", ">= " + count);
  }

  private static Command command(ChangeRule.Builder change) {
    return new Command.Envelope(CommandBody.newBuilder().setChangeRule(change).build());
  }
}
