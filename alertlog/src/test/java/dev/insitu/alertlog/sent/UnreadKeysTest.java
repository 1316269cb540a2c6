package dev.insitu.alertlog.sent;

import static dev.insitu.alertlog.TestLog.alert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class UnreadKeysTest {
  private static final long STEP_MS = 60_000;

  private static final class CountingStore implements KeyValueStore {
    private final KeyValueStore rows = new InMemoryStore();
    long scannedRows;

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      return rows.get(table, key);
    }

    @Override
    public void scan(Table table, byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
      rows.scan(
          table,
          from,
          until,
          (key, value) -> {
            scannedRows += table == Table.MARKS ? 1 : 0;
            return visitor.test(key, value);
          });
    }

    @Override
    public void write(Batch batch) {
      rows.write(batch);
    }
  }

  private final CountingStore store = new CountingStore();
  private final TestLog log = new TestLog(store);

  @Test
  void aLogThatIsFarBehindReadsALeftOutSitesBlocksOnceAndNotForEachAlert() {
    int blocks = 200;
    for (int i = 0; i < blocks; i++) {
      log.apply(new Block(0, false, List.of(event("s0", "+" + i, 5)), List.of()));
    }
    for (int i = 0; i < blocks; i++) {
      log.apply(new Block(0, false, List.of(event("s0", "+" + i, 6)), List.of()));
      assertThat(log.apply(new Command.Fence(i), alert("each", "+9000" + i, 6, "s0"))).isTrue();
    }

    assertThat(store.scannedRows).isLessThan(2 * blocks);
  }

  @Test
  void theLogRefusesTheSameAlertsAsAReadOfAllBlocksAfterTheFence() {
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int step = 1; step <= 2000; step++) {
      long nowMs = step * STEP_MS;
      List<SentEvent> events =
          IntStream.range(0, 20)
              .mapToObj(i -> event(site(random), key(random), nowMs + random.nextLong(5 * STEP_MS)))
              .toList();
      Span span = new Span(nowMs, nowMs);
      log.apply(
          new Block(
              0,
              random.nextInt(10) == 0,
              events,
              step % 97 == 0 ? List.of(Keying.markOfAnyKey(site(random), span)) : List.of()));
      if (step % 700 == 0) {
        log.state.load();
      }
      long fence = Math.max(0, step - random.nextInt(8));
      Command.Alert alert = alert("each", key(random), nowMs, site(random));
      boolean isDue = log.state.isDue(alert, fence);

      assertThat(log.apply(new Command.Fence(fence), alert)).as("step %d", step).isEqualTo(isDue);
      refused += isDue ? 0 : 1;
    }
    assertThat(refused).isBetween(50, 1000);
  }

  private static String site(SplittableRandom random) {
    return "s" + random.nextInt(2);
  }

  /** A few come often, and the others are enough to end a watch. */
  private static String key(SplittableRandom random) {
    return "+" + random.nextInt(random.nextBoolean() ? 5 : 100_000);
  }

  private static SentEvent event(String site, String key, long timeMs) {
    List<Value> values = List.of(new Value.Text(key));
    return new SentEvent("calls", new Event(timeMs, site, values), Projection.of(values));
  }
}
