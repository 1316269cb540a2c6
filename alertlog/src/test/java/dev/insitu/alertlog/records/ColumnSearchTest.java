package dev.insitu.alertlog.records;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ColumnSearchTest {
  private static final long JUMP = 1_800_000_000_000_123L;

  private final KeyValueStore store = new InMemoryStore();
  private final RecordLog log = new RecordLog(store);
  private final List<AlertPage.Item> all = new ArrayList<>();
  private final Random random = new Random(5);

  @Test
  void searchesFindWhatAScanWouldWithAndWithoutColumnsAcrossAJumpAndAfterATrim() {
    append(3 * RecordLog.BLOCK_RECORDS + 7);
    write(batch -> log.skipTo(batch, JUMP));
    append(2 * RecordLog.BLOCK_RECORDS + 100);
    checkSomeFilters();

    int blocks = 0;
    while (log.writeNextColumns()) {
      blocks++;
    }
    assertThat(blocks).isEqualTo(6);
    checkSomeFilters();

    write(batch -> log.trimBefore(batch, 1500));
    all.removeIf(item -> item.offset() < 1500);
    checkSomeFilters();
  }

  @Test
  void anEmptyLogHasNothingToFind() {
    assertThat(log.newest(AlertFilter.ALL, Long.MAX_VALUE, 5))
        .isEqualTo(new OlderPage(List.of(), false));
    assertThat(log.count(AlertFilter.ALL).byRule()).isEmpty();
  }

  private void checkSomeFilters() {
    for (int trial = 0; trial < 24; trial++) {
      long sinceMs = trial % 3 == 0 ? Time.MIN_TIME : random.nextInt(5_000_000);
      AlertFilter filter =
          new AlertFilter(
                  random.nextBoolean() ? "rare" : null,
                  trial % 4 == 1 ? "k3" : null,
                  sinceMs,
                  trial % 3 == 1 ? sinceMs + random.nextInt(900_000) : Time.MAX_TIME,
                  trial % 5 != 0)
              .withSpellings(trial % 8 == 1 ? new Spellings(Map.of("rare", "k4")) : Spellings.NONE)
              .withProbabilities(random.nextInt(10) / 10.0, trial % 2 == 0 ? 1 : 0.95);
      List<AlertPage.Item> expected =
          new ArrayList<>(all.stream().filter(item -> filter.matches(item.record())).toList());
      assertThat(readOn(filter)).as("%s", filter).isEqualTo(expected);
      checkCounts(filter, expected);
      Collections.reverse(expected);
      assertThat(readBack(filter, 50 + random.nextInt(500))).as("%s", filter).isEqualTo(expected);
    }
  }

  private void checkCounts(AlertFilter filter, List<AlertPage.Item> matching) {
    AlertCounts counts = log.count(filter);
    Map<String, Long> found = new HashMap<>();
    counts
        .byRule()
        .forEach(
            (rule, periods) -> {
              assertThat(periods.length).isLessThanOrEqualTo(AlertCounts.MOST_PERIODS);
              for (int i = 0; i < periods.length; i++) {
                found.put(rule + i, periods[i]);
              }
            });
    found.values().removeIf(count -> count == 0);
    assertThat(found)
        .isEqualTo(
            matching.stream()
                .map(AlertPage.Item::record)
                .filter(Command.Alert.class::isInstance)
                .map(Command.Alert.class::cast)
                .collect(
                    groupingBy(
                        it -> it.rule() + (it.endMs() - counts.sinceMs()) / counts.periodMs(),
                        counting())));
  }

  private List<AlertPage.Item> readOn(AlertFilter filter) {
    List<AlertPage.Item> items = new ArrayList<>();
    for (long offset = 0; offset < log.nextOffset(); ) {
      AlertPage page = log.read(filter, offset, 300);
      items.addAll(page.items());
      offset = page.next();
    }
    return items;
  }

  private List<AlertPage.Item> readBack(AlertFilter filter, int limit) {
    OlderPage page = log.newest(filter, Long.MAX_VALUE, limit);
    List<AlertPage.Item> items = new ArrayList<>(page.items());
    while (page.hasMore()) {
      assertThat(page.items()).hasSize(limit);
      page = log.newest(filter, items.get(items.size() - 1).offset(), limit);
      assertThat(page.items()).isNotEmpty();
      items.addAll(page.items());
    }
    return items;
  }

  private void append(int count) {
    for (int i = 0; i < count; i++) {
      long endMs = 1000L * all.size() - (random.nextInt(500) == 0 ? random.nextInt(3_600_000) : 0);
      Command.Published record =
          random.nextInt(400) == 0
              ? new Command.Gap("s1", endMs - 30_000, endMs, endMs)
              : TestLog.alert(random.nextInt(9) == 0 ? "rare" : "usual", "k" + i % 17, endMs)
                  .withProbability(random.nextInt(101) / 100.0);
      all.add(new AlertPage.Item(log.nextOffset(), record));
      write(batch -> log.append(batch, record));
    }
  }

  private void write(Consumer<KeyValueStore.Batch> change) {
    KeyValueStore.Batch batch = new KeyValueStore.Batch();
    change.accept(batch);
    store.write(batch);
    log.publish();
  }
}
