package dev.insitu.alertlog.sent;

import static dev.insitu.alertlog.TestLog.alert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One owner hears s0 and shows its events, while another still leaves s0 out. */
class RecentEvidenceTest {
  private static final long WITHIN_MS = 60_000;

  private final KeyValueStore store = new InMemoryStore();
  private final TestLog log = new TestLog(store, FeatureLevel.V8);

  @Test
  void anAlertIsRefusedIfItLeavesOutASiteThatTheLogShowsInItsWindow() {
    log.apply(showing(130_000, 100_000, 110_000, 120_000));

    assertThat(log.apply(alert("each", "+1", 100_000, "s0"))).isFalse();
    assertThat(log.apply(alert("each", "+1", 115_000, "s1", "s0"))).isFalse();
    assertThat(log.apply(alert("each", "+1", 119_999 + WITHIN_MS, "s0"))).isFalse();

    assertThat(log.apply(alert("each", "+1", 99_999, "s0"))).isTrue();
    assertThat(log.apply(alert("each", "+1", 120_000 + WITHIN_MS, "s0"))).isTrue();
    assertThat(log.apply(alert("each", "+1", 115_000, "s1"))).isTrue();
    assertThat(log.apply(alert("each", "+2", 115_000, "s0"))).isTrue();
  }

  @Test
  void itIsRefusedWithinOneEntryAndIsNotProposedAgain() {
    Command.Alert passing = alert("each", "+1", 101_000, "s0");
    log.apply(showing(100_000, 100_000), passing);
    assertThat(log.state.records().count()).isOne();
    assertThat(log.state.isDue(passing, 0)).isFalse();
  }

  @Test
  void aReplicaThatHasRestartedDecidesTheSame() {
    Command.Alert passing = alert("each", "+1", 101_000, "s0");
    log.apply(showing(100_000, 100_000));
    for (int other = 1; other < RecentEvidence.RECORDS; other++) {
      log.apply(alert("each", "other", other));
    }
    assertThat(log.state.isDue(passing, 0)).isFalse();
    assertThat(restarted().isDue(passing, 0)).isFalse();

    log.apply(alert("each", "other", 0));
    assertThat(log.state.isDue(passing, 0)).isTrue();
    assertThat(restarted().isDue(passing, 0)).isTrue();
  }

  private AlertLogStateMachine restarted() {
    return new AlertLogStateMachine(TestLog.TOPOLOGY, store);
  }

  private static Command.Alert showing(long endMs, long... timesMs) {
    List<Command.Exhibit> evidence =
        LongStream.of(timesMs)
            .mapToObj(timeMs -> new Event(timeMs, "s0", List.of(new Value.Text("+1"))))
            .map(event -> new Command.Exhibit(event.time(), event))
            .toList();
    return new Command.Alert(
        false, "each", 1, "calls", "+1", endMs, 1, endMs, endMs, List.of(), evidence);
  }
}
