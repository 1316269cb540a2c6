package dev.insitu.site;

import static dev.insitu.site.WideSite.event;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever grows, what a member counts for it is within a quarter of what its heap has gained. */
class CountedHeapTest {
  private static final String STREAM = "CREATE STREAM s (k TEXT, premium UNCERTAIN BOOLEAN)";
  private static final String RULE =
      "CREATE RULE r%d ON s PARTITION BY k WITHIN 10 MINUTES WHERE premium HAVING COUNT(*) >= %d"
          + " WITH PROBABILITY >= 0.9;";
  private static final int EVENTS_A_BEAT = 2_000;

  enum Growth {
    EVENTS_OF_FEW_KEYS(rules(1, 1_000_000), 300, 500, n -> call("k" + n % 50_000, 1e-6)),
    KEYS_WITH_CLAIMS(rules(1, 3), 30, 500, n -> call("+38591" + n, 0.2)),
    KEYS_WITH_PUSHES(rules(1, 1), 15, 500, n -> call("+38591" + n, 1)),
    LONG_KEYS(rules(1, 3), 5, 500, n -> call(n + "\u010d".repeat(500), 0.2)),
    PUSHES_OF_FEW_KEYS(rules(1, 1), 50, 500, n -> call("k" + n % 8_000, 1)),
    RULES(rules(20, 3), 5, 500, n -> call("+38591" + n, 0.2)),
    BATCHES(";", 30, 1, n -> call("k", 0)),
    BATCHES_OF_REPEATS(" UNIQUE (k);", 30, 1, n -> call("k", 0)),
    IDS(" UNIQUE (k);", 300, 500, n -> call("" + n, 0));

    final String script;
    final int beats;
    final int batchSize;

    @SuppressWarnings("ImmutableEnumChecker") // It has no state.
    final IntFunction<Event> events;

    Growth(String rest, int beats, int batchSize, IntFunction<Event> events) {
      this.script = STREAM + rest;
      this.beats = beats;
      this.batchSize = batchSize;
      this.events = events;
    }
  }

  private int saved;

  @ParameterizedTest
  @EnumSource
  void whenItGrowsTenfold(Growth growth) {
    WideSite site = new WideSite(growth.script);
    grow(site, growth, Math.max(1, growth.beats / 10));
    long countedBefore = counted(site.harness.site);
    long liveBefore = liveBytes();

    grow(site, growth, growth.beats);
    long live = liveBytes() - liveBefore;
    long counted = counted(site.harness.site) - countedBefore;
    assertThat(live).isGreaterThan(2 << 20);
    // A report and a history may share a key, which each of them counts.
    assertThat((double) counted / live).isBetween(0.75, growth == Growth.LONG_KEYS ? 1.6 : 1.25);
  }

  @Test
  void theLatestReportsKeepToTheirBudget() {
    WideSite site = new WideSite(Growth.KEYS_WITH_CLAIMS.script);
    site.harness.site.limitIndexes(16 << 20);
    grow(site, Growth.KEYS_WITH_CLAIMS, 80);
    assertThat(site.harness.site.reportBytes()).isBetween(7L << 20, 9L << 20);
  }

  private void grow(WideSite site, Growth growth, int beats) {
    SiteTest.Harness member = site.harness;
    for (int beat = 0; beat < beats; beat++) {
      List<byte[]> batches = new ArrayList<>();
      for (int left = EVENTS_A_BEAT; left > 0; left -= growth.batchSize) {
        List<Event> events =
            IntStream.range(saved, saved + growth.batchSize).mapToObj(growth.events).toList();
        saved += growth.batchSize;
        Batch.Identity key = new Batch.Identity(saved, 0, 0);
        batches.add(BatchCodec.encode(new Batch(site.batch(0, events).stream(), key, 0, events)));
      }
      member.append(member.site.entryFor(batches, member.nowMs));
      member.pass(500);
      Collections.fill(member.log, new byte[0]);
      member.said.clear();
      member.sent.clear();
    }
  }

  private static String rules(int count, int leastCalls) {
    return ";"
        + IntStream.range(0, count)
            .mapToObj(i -> RULE.formatted(i, leastCalls + i))
            .collect(joining());
  }

  private static Event call(String key, double premium) {
    return event(5_000, new Value.Text(key), new Value.Chance(premium));
  }

  private static long counted(Site site) {
    return site.heldBytes() + site.reportBytes();
  }

  /** A collector may leave some garbage in place, but not four times on end. */
  private static long liveBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    long least = Long.MAX_VALUE;
    for (int i = 0; i < 4; i++) {
      memory.gc();
      least = Math.min(least, memory.getHeapMemoryUsage().getUsed());
    }
    return least;
  }
}
