package dev.insitu.coordinator.publish;

import static dev.insitu.alertlog.TestLog.DAY_MS;
import static dev.insitu.alertlog.TestLog.alert;
import static dev.insitu.alertlog.TestLog.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private final TestLog log = new TestLog(new InMemoryStore());
  private final RecordLog records = log.state.records();
  private final List<byte[]> proposed = new ArrayList<>();
  private final AlertProposer proposer =
      new AlertProposer(entry -> CompletableFuture.completedFuture(proposed.add(entry)));

  private void enforce(Retention retention) {
    retention.check();
    proposer.flush();
    for (byte[] entry : proposed) {
      log.apply(CommandCodec.decode(entry).get(0));
      proposer.onApplied(entry);
    }
    proposed.clear();
  }

  @Test
  void recordsGoOnceTheyAreOlderThanTheLimit() {
    Retention retention = new Retention(log.state, proposer, 7 * DAY_MS, Long.MAX_VALUE);
    for (int day = 0; day < 10; day++) {
      log.apply(alert("each", "+1", day * DAY_MS), settled(day * DAY_MS));
      enforce(retention);
      assertThat(records.firstOffset()).isEqualTo(Math.max(0, day - 7));
    }
    log.apply(settled(100 * DAY_MS));
    enforce(retention);

    assertThat(records.firstOffset()).isEqualTo(records.nextOffset()).isEqualTo(10);
  }

  @Test
  void aLeapOfTheTimeAgesNoRecordEvenAfterARestart() {
    Retention retention = Retention.byRunningTime(log.state, proposer, DAY_MS, Long.MAX_VALUE);
    log.apply(alert("each", "+1", 0), settled(0));
    for (int hour = 0; hour <= 25; hour++) {
      assertThat(records.firstOffset()).isEqualTo(hour < 25 ? 0 : 1);
      log.apply(settled(400 * DAY_MS + hour * DAY_MS / 24));
      log.state.load();
      enforce(retention);
    }
  }

  @Test
  void theLogStaysJustUnderItsSize() {
    Retention retention = new Retention(log.state, proposer, DAY_MS, 50_000);
    for (int i = 0; i < 3000; i++) {
      log.apply(alert("each", "+" + i, i));
      enforce(retention);
      assertThat(records.bytes()).isLessThanOrEqualTo(50_000);
    }

    assertThat(records.bytes()).isGreaterThan(45_000);
    assertThat(log.readAll(AlertFilter.ALL, 0, 100).get(0).offset())
        .isEqualTo(records.firstOffset());
  }

  @Test
  void anAlertStandsForItsWholeQuietAfterItsRecordIsGone() {
    log.apply(alert("monthly", "+1", 0), alert("each", "+1", 0), new Command.Trim(2));
    assertThat(log.apply(alert("each", "+1", 0))).isFalse();

    log.apply(settled(30 * DAY_MS));
    assertThat(log.apply(alert("monthly", "+1", 30 * DAY_MS - 1))).isFalse();
    assertThat(log.apply(alert("monthly", "+1", 30 * DAY_MS))).isTrue();
  }

  @Test
  void anAlertAwaitsItsRevisionForTheHourWhateverIsTrimmed() {
    log.apply(alert("each", "+1", 0, "s1"), alert("each", "+1", DAY_MS, "s1"), new Command.Trim(2));
    log.apply(settled(DAY_MS));

    assertThat(log.state.unrevised().read(Shards.of("+1"), 0, 10))
        .extracting(AlertPage.Item::offset)
        .containsExactly(1L);
  }

  @Test
  void endsAreForgottenInTheEndAndAVeryLateDuplicateIsStillRefused() {
    for (int i = 0; i < 5; i++) {
      log.apply(alert("each", "+1", i));
    }
    log.apply(settled(DAY_MS));
    assertThat(log.state.alertedEnds("each", "+1").higher(-1)).isEqualTo(4);
    assertThat(log.apply(alert("each", "+1", 3))).isFalse();

    log.apply(settled(366 * DAY_MS));
    assertThat(log.state.alertedEnds("each", "+1").isEmpty()).isTrue();
    assertThat(log.apply(alert("each", "+1", 4))).isFalse();
  }
}
