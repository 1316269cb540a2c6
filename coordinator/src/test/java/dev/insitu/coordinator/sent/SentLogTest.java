package dev.insitu.coordinator.sent;

import static dev.insitu.alertlog.TestLog.alert;
import static dev.insitu.alertlog.TestLog.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.sent.Keying;
import dev.insitu.alertlog.sent.PushedSlots;
import dev.insitu.alertlog.sent.SentIndex;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.Mark;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class SentLogTest {
  private static final long WITHIN_MS = 60_000;
  private static final Rule RULE = TestLog.SCRIPT.rules().get(0);
  private static final Keying KEYING = new Keying(RULE.stream(), RULE.key());
  private static final Set<SiteId> AWAY = Set.of(new SiteId(0, "s0"));

  private final KeyValueStore store = new InMemoryStore();
  private final TestLog log = new TestLog(store);

  @Test
  void anAlertIsRefusedIfItLeavesOutASiteWithAnEventThatItsOwnerHadNotRead() {
    log.apply(block("s0", "+1", 100_000));

    assertThat(log.apply(alert("each", "+1", 100_000, "s0"))).isFalse();
    assertThat(log.apply(alert("each", "+1", 99_999 + WITHIN_MS, "s1", "s0"))).isFalse();
    assertThat(log.apply(new Command.Fence(0), alert("monthly", "+1", 100_000, "s0"))).isFalse();
    assertThat(log.apply(alert("each", "+1", 99_999, "s0"))).isTrue();
    assertThat(log.apply(alert("each", "+1", 100_000 + WITHIN_MS, "s0"))).isTrue();
    assertThat(log.apply(alert("each", "+1", 100_001, "s1"))).isTrue();
    assertThat(log.apply(alert("each", "+2", 100_001, "s0"))).isTrue();
    assertThat(log.apply(alert("each", "+1", 100_002))).isTrue();
  }

  @Test
  void anOwnerThatHasReadTheEventIsTrustedForItsOwnEntryOnly() {
    log.apply(block("s0", "+1", 100_000));

    assertThat(log.apply(new Command.Fence(1), alert("each", "+1", 100_000, "s0"))).isTrue();
    assertThat(log.apply(alert("each", "+1", 100_001, "s0"))).isFalse();
  }

  /** The events come in any order, and span several periods. */
  @Test
  void afterARestartJustTheWindowsThatHoldAnEventAreRefused() {
    long[] timesMs = new SplittableRandom(1).longs(60, -500_000, 4_000_000).toArray();
    LongStream.of(timesMs).forEach(timeMs -> log.apply(block("s0", "+1", timeMs)));

    AlertLogStateMachine restarted = new AlertLogStateMachine(TestLog.TOPOLOGY, store);
    for (long timeMs : timesMs) {
      for (long endMs : List.of(timeMs - 1, timeMs, timeMs + WITHIN_MS - 1, timeMs + WITHIN_MS)) {
        assertThat(restarted.isDue(alert("each", "+1", endMs, "s0"), 0))
            .isEqualTo(
                LongStream.of(timesMs).noneMatch(it -> it <= endMs && endMs < it + WITHIN_MS));
      }
    }
  }

  @Test
  void aBlockIsARowForEachEightEventsOfASiteUntilItsWindowsHaveExpired() {
    Block all = Block.growing(0, false);
    for (int key = 0; key < 300; key++) {
      all.events().addAll(block("s" + key % 2, "+" + key, 1_000_000).events());
    }
    log.apply(all);
    assertThat(rows()).isEqualTo(2 * 19);

    log.apply(settled(1_000_000 + Time.KEPT_MS));
    assertThat(log.state.isDue(alert("each", "+2", 1_000_000, "s0"), 0)).isFalse();
    log.apply(settled(1_200_000 + Time.KEPT_MS));
    assertThat(rows()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aViewHasJustTheKeysOfItsSitesAndFollowsTheLog(boolean inFormat8) {
    List<String> keys =
        IntStream.range(0, 20_000).mapToObj(i -> "+" + i).filter(it -> Shards.of(it) == 0).toList();
    IndexView view = new IndexView(0, KEYING, log.state.sent());
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      String site = i % 3 == 0 ? "s0" : "s1";
      long timeMs = 10_000L * i;
      Mark mark = new Mark(Relevance.of(RULE), keys.get(i), site, timeMs, timeMs);
      log.apply(inFormat8 ? new Command.Sent(0, List.of(mark)) : block(site, keys.get(i), timeMs));
      if (site.equals("s0")) {
        expected.add(keys.get(i));
      }
      if (i > keys.size() / 2) {
        assertThat(view.follow(AWAY, 0)).isTrue();
        assertThat(keys.stream().filter(key -> !chunksWith(view, key).isEmpty()))
            .containsExactlyElementsOf(expected);
      }
    }
  }

  @Test
  void theIndexOfASiteIsDroppedOnceNobodyAsksAndAfterASnapshot() {
    log.apply(block("s0", "+1", 5));
    IndexView view = new IndexView(Shards.of("+1"), KEYING, log.state.sent());
    for (int round = 1; round < 10; round++) {
      assertThat(view.follow(AWAY, 0)).isTrue();
      view.keep(AWAY);
      log.apply(settled(1_000 * round));
    }
    IntStream.range(10, 13).forEach(round -> log.apply(settled(1_000 * round)));
    assertThat(view.follow(AWAY, 0)).isFalse();

    IndexView next = new IndexView(Shards.of("+1"), KEYING, log.state.sent());
    assertThat(next.follow(AWAY, 0)).isTrue();
    assertThat(chunksWith(next, "+1")).hasSize(1);
    log.state.load();
    assertThat(next.follow(AWAY, 0)).isFalse();
  }

  @Test
  void aSiteThatComesAndGoesLeavesTheViewOfTheOthersAsItIs() {
    log.apply(block("s0", "+1", 5), block("s1", "+1", 5));
    IndexView view = new IndexView(Shards.of("+1"), KEYING, log.state.sent());
    Set<SiteId> both = Set.of(AWAY.iterator().next(), new SiteId(1, "s1"));
    view.follow(AWAY, 0);
    List<IndexView.Followed> first = chunksWith(view, "+1");
    view.follow(both, 0);
    assertThat(chunksWith(view, "+1")).hasSize(2);

    for (int round = 1; round < 10; round++) {
      view.follow(AWAY, 0);
      assertThat(chunksWith(view, "+1")).isEqualTo(first);
      view.keep(AWAY);
      log.apply(settled(1_000 * round), block("s1", "+1", 1_000 * round));
    }

    view.follow(both, 0);
    assertThat(chunksWith(view, "+1")).extracting(one -> one.entries).containsExactly(1, 10);
  }

  @Test
  void aViewOfManySitesReadsOnAtEachAndBackToALateEvent() {
    long hourMs = 3_600_000;
    Set<SiteId> slow = new HashSet<>();
    for (int seat = 0; seat < 100; seat++) {
      slow.add(new SiteId(seat, "s" + seat));
    }
    log.apply(block("s1", "+1", 5), block("s2", "+1", hourMs));
    IndexView view = new IndexView(Shards.of("+1"), KEYING, log.state.sent());
    view.follow(slow, hourMs);
    assertThat(chunksWith(view, "+1"))
        .extracting(it -> it.chunk.shelf.site())
        .containsExactly("s2");

    view.follow(slow, 5);
    log.apply(block("s0", "+1", hourMs));
    view.follow(slow, hourMs);

    assertThat(chunksWith(view, "+1"))
        .extracting(it -> it.chunk.shelf.site())
        .containsExactlyInAnyOrder("s0", "s1", "s2");
  }

  @Test
  void aPushedKeysSlotIsKnownForAWindowOrTwo() {
    log.apply(settled(10_000_000), block("s0", "+1", 10_000_000), settled(10_000_000 + WITHIN_MS));
    assertThat(log.state.sent().pushedSlots().contains(Slots.of("+1"))).isTrue();
    assertThat(log.state.sent().pushedSlots().contains(Slots.of("+2"))).isFalse();

    log.apply(settled(10_000_000 + 2 * WITHIN_MS));
    assertThat(log.state.sent().pushedSlots().contains(Slots.of("+1"))).isFalse();
  }

  @Test
  void aSlotsPushesAreCountedAndFade() {
    PushedSlots slots = log.state.sent().pushedSlots();
    int busy = Slots.of("+1");
    String neighbour =
        IntStream.range(2, 10_000)
            .mapToObj(i -> "+" + i)
            .filter(key -> Slots.shardOf(Slots.of(key)) == Slots.shardOf(busy))
            .findFirst()
            .orElseThrow();
    log.apply(settled(10_000_000), block("s0", neighbour, 10_000_000));
    for (int event = 0; event < 2 * PushedSlots.MOST_PUSHES; event++) {
      log.apply(block("s0", "+1", 10_000_000 + event));
    }

    assertThat(slots.pushes(busy)).isEqualTo(PushedSlots.MOST_PUSHES);
    assertThat(slots.busiest(Slots.shardOf(busy), 3).toIntArray())
        .containsExactly(busy, Slots.of(neighbour));
    assertThat(slots.busiest(Slots.shardOf(busy), 1).toIntArray()).containsExactly(busy);
    log.apply(settled(10_000_000 + WITHIN_MS));
    assertThat(slots.pushes(busy)).isEqualTo(PushedSlots.MOST_PUSHES / 2);
    log.apply(settled(10_000_000 + 2 * WITHIN_MS));
    assertThat(slots.pushes(busy)).isZero();
  }

  private static List<IndexView.Followed> chunksWith(IndexView view, String key) {
    return view.chunksWith(SentIndex.tagOf(Shards.hash(key)));
  }

  private int rows() {
    List<byte[]> rows = new ArrayList<>();
    store.scan(KeyValueStore.Table.MARKS, new byte[0], Rows.END, (row, value) -> rows.add(row));
    return rows.size();
  }

  public static Block block(String site, String key, long... timesMs) {
    List<Value> values = List.of(new Value.Text(key));
    List<SentEvent> events =
        LongStream.of(timesMs)
            .mapToObj(timeMs -> new Event(timeMs, site, values))
            .map(event -> new SentEvent("calls", event, Projection.of(values)))
            .toList();
    return new Block(4, false, events, List.of());
  }
}
