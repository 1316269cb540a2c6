package dev.insitu.alertlog.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordSearchTest {
  /** The first two have the same hash. */
  private static final List<String> KEYS = List.of("Aa", "BB", "", "+385", "ž");

  @Test
  void everyIndexFindsWhatAScanWouldAcrossSegmentsAndAfterATrim() {
    TestLog log = new TestLog(new InMemoryStore());
    Random random = new Random(1);
    List<AlertPage.Item> all = new ArrayList<>();
    int count = TermIndex.SEGMENT_RECORDS + 3 * RecordLog.BLOCK_RECORDS + 7;
    for (int i = 0; i < count; i++) {
      long endMs = 10L * i - (random.nextInt(3000) == 0 ? random.nextInt(500_000) : 0);
      String key = random.nextInt(300) == 0 ? KEYS.get(random.nextInt(KEYS.size())) : "k" + i;
      Command.Published record =
          random.nextInt(5000) == 0
              ? new Command.Gap("s" + i, endMs - 30_000, endMs, endMs)
              : TestLog.alert(random.nextInt(50) == 0 ? "monthly" : "each", key, endMs);
      if (log.apply(record)) {
        all.add(new AlertPage.Item(all.size(), record));
      }
    }
    for (long first : List.of(0L, 1500L, TermIndex.SEGMENT_RECORDS + 5L)) {
      log.apply(new Command.Trim(first));
      for (int trial = 0; trial < 30; trial++) {
        long sinceMs =
            random.nextBoolean()
                ? 10L * count - random.nextInt(60_000)
                : random.nextInt(10 * count);
        boolean timed = trial % 5 != 0;
        AlertFilter filter =
            new AlertFilter(
                random.nextBoolean() ? "monthly" : null,
                random.nextBoolean() ? KEYS.get(random.nextInt(KEYS.size())) : null,
                timed ? sinceMs : Time.MIN_TIME,
                timed ? sinceMs + random.nextInt(40_000) : Time.MAX_TIME,
                trial % 4 != 0);
        int from = (int) first + random.nextInt(2000);
        List<AlertPage.Item> expected =
            all.stream().skip(from).filter(item -> filter.matches(item.record())).toList();
        assertThat(log.readAll(filter, from, 1 + random.nextInt(100)))
            .as("%s", filter)
            .isEqualTo(expected);
      }
    }
  }
}
