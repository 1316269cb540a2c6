package dev.insitu.alertlog.catalog;

import static dev.insitu.alertlog.TestLog.alert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.message.Command;
import java.util.List;
import org.junit.jupiter.api.Test;

/** However late a change reaches the log, no version has alerts beyond the span that it gets. */
class HeldUpChangeTest {
  private static final String TEXT = TestLog.SCRIPT.rules().get(0).text();

  private final TestLog log = new TestLog(new InMemoryStore());

  @Test
  void aDeletionTakesEffectAfterTheLastAlertOfItsRule() {
    log.apply(alert("each", "+1", 9_000), alert("each", "+2", 8_000));
    log.apply(alert("monthly", "+1", 9_500));
    log.state.load();
    log.apply(new Command.DeleteRule("each", 7_000));

    assertThat(firstVersionEndsMs()).isEqualTo(9_001);
  }

  @Test
  void soDoesAnActivation() {
    log.apply(put(3, 5_000), alert("each", "+1", 9_000));
    log.apply(new Command.ActivateRule("each", 2, 7_000));

    assertThat(firstVersionEndsMs()).isEqualTo(9_001);
    assertThat(log.state.rules().get(0).fromMs()).isEqualTo(9_001);
  }

  @Test
  void anAlertThatComesAfterADeletionIsTakenOnlyForAnEarlierWindow() {
    log.apply(new Command.DeleteRule("each", 7_000));

    assertThat(log.apply(alert("each", "+1", 7_000))).isFalse();
    assertThat(log.apply(alert("each", "+1", 6_999))).isTrue();
  }

  @Test
  void soIsOneThatComesAfterTwoActivations() {
    log.apply(put(3, 5_000), new Command.ActivateRule("each", 2, 7_000));
    log.apply(put(4, 8_000), new Command.ActivateRule("each", 3, 9_000));

    assertThat(log.apply(alert("each", "+1", 7_000))).isFalse();
    assertThat(log.apply(alert("each", "+1", 6_999))).isTrue();
  }

  @Test
  void aChangeOfFilterThatIsHeldUpEndsNoVersion() {
    log.apply(alert("each", "+1", 9_000), new Command.Refilter(0, 0, 0, 7_000));

    assertThat(log.apply(alert("each", "+1", 9_000))).isFalse();
    assertThat(log.apply(alert("each", "+2", 9_000))).isTrue();
  }

  @Test
  void anEventThatIsDatedAheadPutsNothingOff() {
    log.apply(
        new Command.Alert(
            false, "each", 1, "calls", "+1", 50_000, 1, 4_000, 4_100, List.of(), List.of()));
    log.apply(new Command.DeleteRule("each", 7_000));

    assertThat(firstVersionEndsMs()).isEqualTo(7_000);
  }

  @Test
  void norDoesAnAlertFromBeforeClusterTimeWasSetBack() {
    log.apply(alert("each", "+1", TestLog.DAY_MS), new Command.DeleteRule("each", 7_000));

    assertThat(firstVersionEndsMs()).isEqualTo(7_000);
  }

  private static Command put(int count, long atMs) {
    return new Command.PutRule(TEXT.replace(">= 2", ">= " + count), atMs);
  }

  private long firstVersionEndsMs() {
    return log.state.catalog().lanes().get(0).members().stream()
        .filter(member -> member.text().equals(TEXT))
        .mapToLong(LaneSpec.Member::untilMs)
        .max()
        .orElseThrow();
  }
}
