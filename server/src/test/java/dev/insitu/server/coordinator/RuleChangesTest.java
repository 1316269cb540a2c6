package dev.insitu.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.api.http.Problem;
import dev.insitu.casework.Casework;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client is told what became of its own change, whatever other changes crossed it. */
class RuleChangesTest {
  private static final List<Schema> STREAMS =
      List.of(Script.parseStream("CREATE STREAM s (k TEXT)"));

  private final AlertLogStateMachine log =
      Casework.openLog(new Topology(List.of(), List.of(), 500), new InMemoryStore());

  RuleChangesTest() {
    apply(new Command.Found("c0", 1, Plan.ADAPTIVE, STREAMS, List.of(), 0));
  }

  @Test
  void aChangeThatTheLogHadNoRoomForIsRefused() {
    for (int site = 1; site <= 17; site++) {
      apply(put(site));
      apply(new Command.ActivateRule("r", site, site));
    }

    assertThatExceptionOfType(Problem.class)
        .isThrownBy(() -> outcome(17))
        .withMessageContaining("at most 16 indexes")
        .satisfies(problem -> assertThat(problem.status()).isEqualTo(422));
  }

  @Test
  void aChangeThatWasOvertakenAtOnceIsNotTakenForTheLaterOne() {
    apply(put(1));
    apply(put(2));

    assertThatExceptionOfType(Problem.class)
        .isThrownBy(() -> outcome(1))
        .satisfies(problem -> assertThat(problem.status()).isEqualTo(409));
    assertThat(outcome(2)).isEqualTo(2);
  }

  @Test
  void aChangeThatWasRefusedAtOnceGetsItsVersion() {
    apply(put(1));
    apply(new Command.RefuseRule("r", 1, "too costly", 2));

    assertThat(outcome(1)).isOne();
  }

  @Test
  void aPutBeyondTheVersionsThatMayPrepareAtOnceMustBeSentAgain() {
    IntStream.range(0, 48).forEach(number -> assertThat(putNumbered(number, 1_000)).isOne());
    assertMustWait(48, 1_000);

    apply(new Command.ActivateRule("r0", 1, 2_000));
    assertThat(putNumbered(48, 2_000)).isOne();
  }

  @Test
  void fewerVersionsMayPrepareAtOnceWhileTheSitesAreSlow() {
    assertThat(putNumbered(0, 1_000)).isOne();
    IntStream.range(1, 20).forEach(number -> assertThat(putNumbered(number, 30_000)).isOne());
    assertMustWait(20, 30_000);

    apply(new Command.ActivateRule("r0", 1, 31_000));
    IntStream.range(20, 30).forEach(number -> assertThat(putNumbered(number, 31_000)).isOne());
  }

  private void assertMustWait(int number, long atMs) {
    assertThatExceptionOfType(Problem.class)
        .isThrownBy(() -> putNumbered(number, atMs))
        .satisfies(problem -> assertThat(problem.status()).isEqualTo(429));
    assertThat(log.ruleSet().named()).doesNotContainKey("r" + number);
  }

  private int putNumbered(int number, long atMs) {
    String text = rule(1).text().replace("RULE r ", "RULE r" + number + " ");
    Command.PutRule put = new Command.PutRule(text, atMs, atMs);
    apply(put);
    return RuleChanges.outcome(Script.parseRule(text, STREAMS), put, log.ruleSet());
  }

  private int outcome(int site) {
    return RuleChanges.outcome(rule(site), put(site).atMs(), log.ruleSet());
  }

  private void apply(Command command) {
    log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(command)));
  }

  private static Command.PutRule put(int site) {
    return new Command.PutRule(rule(site).text(), site);
  }

  private static Rule rule(int site) {
    return Script.parseRule(
        "CREATE RULE r ON s AT SITES (s%d) PARTITION BY k WITHIN 1 MINUTE HAVING COUNT(*) >= 3"
            .formatted(site),
        STREAMS);
  }

  @Test
  void aRequestThatWasHeldUpUndoesNoLaterChange() {
    apply(new Command.PutRule(rule(1).text(), 9_000, 9_000));

    assertThatExceptionOfType(Problem.class)
        .isThrownBy(() -> RuleChanges.askedMs(log.ruleSet(), "r", 20_000, 19_000))
        .satisfies(problem -> assertThat(problem.status()).isEqualTo(503));
    assertThat(RuleChanges.askedMs(log.ruleSet(), "r", 20_000, 5_000)).isEqualTo(15_000);
    assertThat(RuleChanges.askedMs(log.ruleSet(), "other", 20_000, 19_000)).isEqualTo(1_000);
  }

  @Test
  void aChangeThatWasHeldUpOnItsWayToTheLogUndoesNoLaterOne() {
    Command.DeleteRule oldDelete = new Command.DeleteRule("r", 3_000, 1_000);
    Command.PutRule oldPut = new Command.PutRule(rule(2).text(), 1_000, 1_000);
    apply(new Command.PutRule(rule(1).text(), 9_000, 9_000));
    apply(oldDelete);
    apply(oldPut);

    assertThat(outcome(1)).isOne();
    assertThatExceptionOfType(Problem.class)
        .isThrownBy(() -> RuleChanges.outcome(1, oldDelete, log.ruleSet()))
        .satisfies(problem -> assertThat(problem.status()).isEqualTo(409));

    apply(new Command.DeleteRule("r", 12_000, 10_000));
    log.load();
    apply(oldPut);
    assertThat(log.ruleSet().named()).isEmpty();
  }

  @Test
  void aChangeAtACoordinatorThatHasJustWokenIsNotUndoneByAnEarlierOne() {
    Command.DeleteRule afterAPause = new Command.DeleteRule("r", 11_000, 1_000, 9_000);
    apply(put(1));
    apply(afterAPause);
    assertThat(RuleChanges.outcome(1, afterAPause, log.ruleSet()).version()).isOne();

    apply(new Command.PutRule(rule(2).text(), 20_000, 7_000, 20_000));
    assertThat(log.ruleSet().named()).isEmpty();
  }

  @Test
  void aPutOfTheTextInForceIsNotUndoneByAnEarlierChange() {
    apply(new Command.PutRule(rule(1).text(), 1_000, 1_000));
    apply(new Command.PutRule(rule(1).text(), 9_000, 9_000));
    log.load();
    apply(new Command.PutRule(rule(2).text(), 20_000, 7_000, 20_000));

    assertThat(outcome(1)).isOne();
  }

  @Test
  void aDeletionIsAnsweredWithTheInstantThatTheLogChose() {
    apply(new Command.PutRule(rule(1).text(), 1_000));
    apply(new Command.ActivateRule("r", 1, 2_000));
    apply(new Command.Alert(false, "r", 1, "s", "k", 9_000, 1, 9_000, 9_100, List.of(), List.of()));
    Command.DeleteRule heldUp = new Command.DeleteRule("r", 7_000, 5_000);
    Command.DeleteRule crossing = new Command.DeleteRule("r", 7_100, 5_100);
    apply(heldUp);
    apply(crossing);

    assertThat(RuleChanges.outcome(1, heldUp, log.ruleSet()).fromMs()).isEqualTo(9_001);
    assertThat(RuleChanges.outcome(1, crossing, log.ruleSet()).fromMs()).isEqualTo(9_001);
  }

  @Test
  void aChangeThatWasDatedAheadBlocksNoOther() {
    apply(new Command.PutRule(rule(1).text(), 9_000_000, 9_000_000));
    apply(new Command.DeleteRule("r", 3_000, RuleChanges.askedMs(log.ruleSet(), "r", 1_000, 0)));

    assertThat(log.ruleSet().named()).isEmpty();
  }

  /** The first try of a deletion is sent at 2 s, and the network delivers it at 20 s. */
  @Test
  @ExpectedToFail(
      value = "Without Asked-At, a try is dated by its arrival.",
      withExceptions = AssertionError.class)
  void aTryWithoutAskedAtThatTheNetworkHeldUpUndoesNoLaterChange() {
    apply(put(1));
    deleteWithoutAskedAt(5_000);
    apply(new Command.PutRule(rule(2).text(), 9_000, 9_000));
    if (!log.ruleSet().named().containsKey("r")) {
      throw new IllegalStateException("the rule was not put again");
    }

    deleteWithoutAskedAt(20_000);

    assertThat(log.ruleSet().named()).containsKey("r");
  }

  /** The coordinators see just what they see above, so no server can pass both tests. */
  @Test
  void aRuleThatWasPutAgainCanBeDeletedAgainWithoutAskedAt() {
    apply(put(1));
    deleteWithoutAskedAt(5_000);
    apply(new Command.PutRule(rule(2).text(), 9_000, 9_000));
    assertThat(log.ruleSet().named()).containsKey("r");

    deleteWithoutAskedAt(20_000);

    assertThat(log.ruleSet().named()).isEmpty();
  }

  private void deleteWithoutAskedAt(long arrivalMs) {
    long askedMs = RuleChanges.askedMs(log.ruleSet(), "r", arrivalMs, 0);
    apply(new Command.DeleteRule("r", arrivalMs + 2_000, askedMs));
  }
}
