package dev.insitu.alertlog;

import static dev.insitu.alertlog.TestLog.DAY_MS;
import static dev.insitu.alertlog.TestLog.alert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A log of 1,500 records is restored, and then grows past the offsets that it has lost. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LostRecordsTest {
  private static final long RESTORED_MS = 20_000 * DAY_MS;
  private static final long GAP_OFFSET = 1000 * RESTORED_MS;

  private final TestLog log = new TestLog(new InMemoryStore());
  private final RecordLog records = log.state.records();

  @BeforeEach
  void restore() {
    raise(RESTORED_MS - DAY_MS);
    log.apply(new Command.Restored(1500, RESTORED_MS));
    raise(RESTORED_MS);
    log.state.load();
  }

  private void raise(long fromMs) {
    for (int i = 0; i < 1500; i++) {
      log.apply(alert("each", "+" + i % 3, fromMs + i));
    }
  }

  @Test
  void fromAnyLostOffsetEveryIndexGivesTheGapAndAllLaterAlerts() {
    List<AlertPage.Item> all = log.readAll(AlertFilter.ALL, 0, 100);
    assertThat(all).hasSize(3001);
    assertThat(records.count()).isEqualTo(3001);
    for (AlertFilter filter :
        List.of(
            AlertFilter.ALL,
            new AlertFilter("each", null, Time.MIN_TIME, Time.MAX_TIME, true),
            new AlertFilter(null, "+1", Time.MIN_TIME, Time.MAX_TIME, true),
            new AlertFilter(null, null, RESTORED_MS - DAY_MS + 1400, RESTORED_MS + 9, true))) {
      for (long from : List.of(0L, 1499L, 1500L, 2000L, GAP_OFFSET)) {
        assertThat(log.readAll(filter, from, 100))
            .isEqualTo(
                all.stream()
                    .filter(item -> item.offset() >= from && filter.matches(item.record()))
                    .toList())
            .contains(
                new AlertPage.Item(GAP_OFFSET, new Command.Gap("*", 0, RESTORED_MS, RESTORED_MS)));
      }
    }
  }

  @Test
  void eachRestoreLeavesOneGapHoweverManyVotersTellOfIt() {
    assertThat(log.apply(new Command.Restored(1500, RESTORED_MS + 1))).isFalse();
    assertThat(log.apply(new Command.Restored(1501, RESTORED_MS + 2))).isTrue();
    assertThat(log.state.lossFoundMs()).hasValue(RESTORED_MS + 2);
  }

  @Test
  void eachGenerationLeavesOneGapWhoeverTellsOfItFirst() {
    long end = log.state.appliedIndex();
    assertThat(log.apply(new Command.Restored(0, 1, RESTORED_MS + 1))).isTrue();
    assertThat(log.apply(new Command.Restored(end, 1, RESTORED_MS + 2))).isFalse();

    end = log.state.appliedIndex();
    assertThat(log.apply(new Command.Restored(end, 2, RESTORED_MS + 3))).isTrue();
    log.state.load();
    assertThat(log.apply(new Command.Restored(0, 2, RESTORED_MS + 4))).isFalse();
    assertThat(log.state.recordedGeneration()).isEqualTo(2);
  }

  @Test
  void retentionWorksAcrossTheJump() {
    assertThat(records.firstToKeep(RESTORED_MS + 5, Long.MAX_VALUE)).isEqualTo(GAP_OFFSET + 6);
    long bytes = records.bytes();
    log.apply(new Command.Trim(records.firstToKeep(RESTORED_MS, Long.MAX_VALUE)));

    assertThat(records.firstOffset()).isEqualTo(1500);
    assertThat(records.bytes()).isBetween(bytes / 3, 2 * bytes / 3);
    assertThat(records.isExpired(1500, RESTORED_MS + 1, Long.MAX_VALUE)).isTrue();
  }
}
