package dev.insitu.coordinator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.recovery.BulkScans;
import dev.insitu.coordinator.recovery.ScanIds;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanCursorTest {
  private final SiteStream stream = new SiteStream(new SiteId(0, "s0"));

  @Test
  void aReplayThatKeepsStartingAgainDoesNotStarveTheSnapshot() {
    stream.snapshot.add(Shards.ALL, Scan.Scope.SNAPSHOT, 0);
    List<Scan.Scope> served = new ArrayList<>();
    for (long nowMs = 100; nowMs <= 600; nowMs += 100) {
      stream.replay.add(Shards.ALL, Scan.Scope.MENTIONS, 0);
      ScanCursor cursor =
          BulkScans.next(stream, true, new BulkScans.Needs(false, false, false, false));
      Scan scan = cursor.request(() -> 1, 0, 0, 1_000, nowMs);
      int from = scan.fromSlot();
      cursor.receive(
          new Scan.Page(1, Shards.ALL, from, from + 10, true, 0, Time.MAX_TIME), true, nowMs);
      served.add(scan.scope());
    }

    assertThat(served)
        .startsWith(Scan.Scope.MENTIONS)
        .filteredOn(Scan.Scope.SNAPSHOT::equals)
        .hasSize(3);
  }

  @Test
  void shardsThatAreReplayedAgainWaitForThoseThatTheRunningPassHasYetToReach() {
    Map<Integer, Long> beats = new TreeMap<>();
    Shards.forEach(Shards.ALL, shard -> beats.put(shard, 100L));
    ScanCursor cursor = stream.replay;
    cursor.queue(beats);
    answer(cursor, Slots.firstOf(40));

    cursor.queue(beats);

    assertThat(answer(cursor, Slots.END).shards()).isEqualTo(Shards.ALL << 40);
    assertThat(cursor.sinceBeat(39)).isEqualTo(100);
    assertThat(cursor.sinceBeat(40)).isEqualTo(Long.MAX_VALUE);
    assertThat(answer(cursor, Slots.END).shards()).isEqualTo(~(Shards.ALL << 40));
    assertThat(cursor.isDone()).isTrue();
  }

  @Test
  void aShardThatIsFarBehindGoesFirstAndSetsNoOtherBack() {
    ScanCursor cursor = stream.replay;
    cursor.queue(Map.of(0, 100L, 1, 900L, 2, 890L));

    assertThat(answer(cursor, Slots.END))
        .extracting(Scan::shards, Scan::sinceBeat)
        .containsExactly(0b001L, 100L);
    assertThat(answer(cursor, Slots.END))
        .extracting(Scan::shards, Scan::sinceBeat)
        .containsExactly(0b110L, 890L);
  }

  @ParameterizedTest
  @CsvSource({"50, 0", "1000, 48000"})
  void aSiteOwesOnlyTheTimeByWhichItsPartsAreSlow(long answerMs, long owedMs) {
    ScanCursor cursor = stream.snapshot;
    cursor.add(Shards.ALL, Scan.Scope.SNAPSHOT, 0);
    long nowMs = 0;
    for (int part = 0; part < 60; part++) {
      Scan scan = cursor.request(() -> 1, 0, 0, 32, nowMs);
      nowMs += answerMs;
      cursor.receive(
          new Scan.Page(1, scan.shards(), part, part + 1, true, 0, Time.MAX_TIME), true, nowMs);
    }

    assertThat(nowMs - cursor.owedSinceMs()).isEqualTo(owedMs);
  }

  private static Scan answer(ScanCursor cursor, int nextSlot) {
    Scan scan = cursor.request(() -> 1, cursor.sinceBeat(), 0, 1_000, 0);
    cursor.receive(
        new Scan.Page(1, scan.shards(), scan.fromSlot(), nextSlot, true, 0, Time.MAX_TIME),
        true,
        0);
    return scan;
  }

  @Test
  void aSlotThatComesInPartsIsAskedForAgainIfOneIsLost() {
    ScanCursor cursor = stream.snapshot;
    cursor.add(Shards.ALL, Scan.Scope.SNAPSHOT, 0);
    cursor.request(() -> 1, 0, 0, 1_000, 0);

    assertThat(cursor.receive(partOfSlotSeven(0, 0), true, 10)).isTrue();
    assertThat(cursor.receive(partOfSlotSeven(7, 1), true, 20)).isTrue();
    assertThat(cursor.receive(partOfSlotSeven(7, 3), true, 30)).isFalse();

    assertThat(cursor.isAsked()).isFalse();
    assertThat(cursor.request(() -> 2, 0, 0, 1_000, 40).fromSlot()).isEqualTo(7);
  }

  private static Scan.Page partOfSlotSeven(int firstSlot, int part) {
    return new Scan.Page(1, Shards.ALL, firstSlot, 7, false, 0, Time.MAX_TIME, part, part + 1);
  }

  @Test
  void twoCoordinatorsNeverGiveTheSameIdWhicheverMembersTheyStartedWith() {
    Topology first =
        new Topology(
            List.of(),
            List.of(
                new Topology.Group("east", List.of("a", "b", "c")),
                new Topology.Group("west", List.of("d")),
                new Topology.Group("south", List.of("e"))),
            Topology.DEFAULT_BEAT_MS);
    Topology later = first.removing("b").adding("f", "east").adding("g", "east");
    List<Long> given = new ArrayList<>();
    for (String node : later.coordinators()) {
      ScanIds ids = new ScanIds(node, first.coordinators().contains(node) ? first : later);
      given.addAll(List.of(ids.next(7), ids.next(7)));
    }

    assertThat(given).doesNotHaveDuplicates();
  }

  @Test
  void theSecondAnswerToARepeatedRequestIsNotTakenForOneToTheNext() {
    ScanCursor cursor = stream.snapshot;
    cursor.add(Shards.ALL, Scan.Scope.SNAPSHOT, 0);
    cursor.request(() -> 1, 0, 0, 1_000, 0);
    cursor.request(() -> 1, 0, 0, 1_000, 100);
    Scan.Page answer = new Scan.Page(1, Shards.ALL, 0, 10, true, 0, Time.MAX_TIME);
    cursor.receive(answer, true, 140);

    Scan next = cursor.request(() -> 2, 0, 0, 1_000, 235);

    assertThat(next.fromSlot()).isEqualTo(10);
    assertThat(cursor.isFor(answer)).isFalse();
  }

  @Test
  void aRequestIsNotRepeatedWhileEarlierOnesAreBeingAnswered() {
    ScanCursor earlier = askedAt(0);
    ScanCursor later = askedAt(50);
    later.onPageOf(earlier, 900);
    earlier.onPageOf(later, 900);
    assertThat(later.needsRepeat(true, 1_000)).isFalse();
    assertThat(earlier.needsRepeat(true, 1_000)).isTrue();
  }

  private ScanCursor askedAt(long nowMs) {
    ScanCursor cursor = new ScanCursor(stream, Scan.Scope.MENTIONS, Map.of());
    cursor.add(Shards.ALL, Scan.Scope.MENTIONS, 0);
    cursor.request(() -> 1 + nowMs, 0, 0, Scan.URGENT, nowMs);
    return cursor;
  }

  @Test
  void theAnswerToARepeatedRequestIsNotTimed() {
    ScanCursor cursor = stream.snapshot;
    cursor.add(Shards.ALL, Scan.Scope.SNAPSHOT, 0);

    cursor.request(() -> 1, 0, 0, 1_000, 0);
    assertThat(cursor.timesNextPage()).isTrue();

    cursor.request(() -> 1, 0, 0, 1_000, 400);
    assertThat(cursor.timesNextPage()).isFalse();
  }
}
