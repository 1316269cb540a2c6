package dev.insitu.alertlog.sent;

import static dev.insitu.alertlog.TestLog.alert;
import static dev.insitu.alertlog.TestLog.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.SentCommands.Mark;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class Format8RowsTest {
  private static final long WITHIN_MS = 60_000;
  private static final Relevance EACH = Relevance.of(TestLog.SCRIPT.rules().get(0));

  private final KeyValueStore store = new InMemoryStore();
  private final TestLog log = new TestLog(store, FeatureLevel.V8);

  @Test
  void anAlertIsRefusedIfItLeavesOutASiteThatIsMarkedInItsWindow() {
    log.apply(sent(0, "+1", 100_000));

    assertThat(log.apply(alert("each", "+1", 100_000, "s0"))).isFalse();
    assertThat(log.apply(alert("each", "+1", 99_999 + WITHIN_MS, "s1", "s0"))).isFalse();
    assertThat(log.apply(alert("monthly", "+1", 100_000, "s0"))).isFalse();

    assertThat(log.apply(alert("each", "+1", 99_999, "s0"))).isTrue();
    assertThat(log.apply(alert("each", "+1", 100_000 + WITHIN_MS, "s0"))).isTrue();
    assertThat(log.apply(alert("each", "+1", 100_001, "s1"))).isTrue();
    assertThat(log.apply(alert("each", "+2", 100_001, "s0"))).isTrue();
    assertThat(log.apply(alert("each", "+1", 100_002))).isTrue();
  }

  /** The events come in any order, and span several periods. */
  @Test
  void afterARestartJustTheWindowsThatHoldAnEventAreRefused() {
    long[] timesMs = new SplittableRandom(1).longs(60, 0, 4_000_000).toArray();
    LongStream.of(timesMs).forEach(timeMs -> log.apply(sent(0, "+1", timeMs, timeMs + WITHIN_MS)));
    AlertLogStateMachine restarted = new AlertLogStateMachine(TestLog.TOPOLOGY, store);

    for (long timeMs : timesMs) {
      for (long endMs :
          List.of(timeMs - 1, timeMs, timeMs + 2 * WITHIN_MS - 1, timeMs + 2 * WITHIN_MS)) {
        assertThat(restarted.isDue(alert("each", "+1", endMs, "s0"), 0))
            .isEqualTo(
                LongStream.of(timesMs).noneMatch(it -> it <= endMs && endMs < it + 2 * WITHIN_MS));
      }
    }
  }

  @Test
  void aBusyKeyTakesAFewBytesUntilItsWindowsHaveExpired() {
    LongStream.range(0, 2_000).forEach(beat -> log.apply(sent(beat, "+1", 500 * beat)));
    assertThat(storedBytes()).isBetween(1L, 64L);

    log.apply(settled(1_000_000 + Time.KEPT_MS));
    assertThat(log.state.isDue(alert("each", "+1", 1_000_000, "s0"), 0)).isFalse();

    log.apply(settled(1_200_000 + Time.KEPT_MS));
    assertThat(storedBytes()).isZero();
  }

  @Test
  void rulesShareMarksOnlyIfTheyReadTheSameEvents() {
    Relevance first = relevanceOf("a WITHIN 5 MINUTES WHERE p AND n > 1 HAVING COUNT(*) >= 2");

    assertThat(relevanceOf("a WITHIN 2 HOURS WHERE n > 1 AND p HAVING SUM(n) >= 9"))
        .isEqualTo(first);
    assertThat(
            List.of(
                first,
                relevanceOf("b WITHIN 5 MINUTES WHERE p AND n > 1 HAVING COUNT(*) >= 2"),
                relevanceOf("a WITHIN 5 SECONDS WHERE p AND n > 1 HAVING COUNT(*) >= 2"),
                relevanceOf("a WITHIN 5 MINUTES WHERE p AND n > 2 HAVING COUNT(*) >= 2"),
                relevanceOf("a WITHIN 5 MINUTES WHERE p OR n > 1 HAVING COUNT(*) >= 2"),
                relevanceOf("a WITHIN 5 MINUTES WHERE p AND b IN ('x') HAVING COUNT(*) >= 2"),
                relevanceOf("a WITHIN 5 MINUTES WHERE p AND b IN ('y') HAVING COUNT(*) >= 2"),
                relevanceOf("a WITHIN 5 MINUTES PATTERN (x y) DEFINE x AS p, y AS n > 1")))
        .doesNotHaveDuplicates();
  }

  private static Relevance relevanceOf(String middle) {
    String script =
        "CREATE STREAM s (a TEXT, b TEXT, n INT, p UNCERTAIN BOOLEAN);"
            + " CREATE RULE r ON s PARTITION BY %s WITH PROBABILITY >= 0.5;";
    return Relevance.of(Script.parse(script.formatted(middle)).rules().get(0));
  }

  private long storedBytes() {
    long[] bytes = {0};
    store.scan(
        KeyValueStore.Table.MARKS,
        new byte[0],
        Rows.END,
        (row, value) -> (bytes[0] += row.length + value.length) > 0);
    return bytes[0];
  }

  private static Command.Sent sent(long beat, String key, long... timesMs) {
    List<Mark> marks =
        LongStream.of(timesMs)
            .mapToObj(timeMs -> new Mark(EACH, key, "s0", timeMs, timeMs))
            .toList();
    return new Command.Sent(beat, Mark.joined(marks));
  }
}
