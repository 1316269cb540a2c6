package dev.insitu.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.dispatch.ScanCursor;
import dev.insitu.coordinator.dispatch.SiteStream;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.message.Message.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two sites have yet to send their snapshots, and a shard may have two slots in flight. */
class LookupQueueTest {
  private static final int IN_SHARD_1 = Slots.firstOf(1);

  private final SiteStream one = new SiteStream(new SiteId(0, "s0"));
  private final SiteStream other = new SiteStream(new SiteId(1, "s1"));
  private final LookupQueue queue = new LookupQueue(25, 2);
  private long nowMs;

  LookupQueueTest() {
    one.snapshot.add(Shards.ALL, Scan.Scope.SNAPSHOT, 0);
    other.snapshot.add(Shards.ALL, Scan.Scope.SNAPSHOT, 0);
  }

  @Test
  void aRoundEndsWhenEveryHeardSiteHasAnswered() {
    begin(3);
    answer(one);
    assertThat(ended()).isEmpty();
    answer(other);
    assertThat(ended()).containsExactly(3);
  }

  @Test
  void eachShardHasItsOwnWindowAndItsOldestSlotsGoFirst() {
    begin(9, 8, 7, IN_SHARD_1);
    begin();
    answer(one, other);
    assertThat(ended()).containsExactlyInAnyOrder(9, 8, IN_SHARD_1);

    begin();
    answer(one, other);
    assertThat(ended()).containsExactly(7);
  }

  @Test
  void theFirstKeysOfABurstDoNotWaitForTheLast() {
    Shards.forEach(
        Shards.ALL,
        shard -> IntStream.range(0, 50).forEach(i -> queue.add(Slots.firstOf(shard) + i)));
    queue.beginRounds(List.of(one, other), 50, nowMs);
    Stream.of(one, other).forEach(site -> queue.cursorsOf(site).limit(1).forEach(this::answer));
    assertThat(ended()).hasSizeBetween(50, 500);
    answer(one, other);
    assertThat(ended()).hasSizeBetween(64 * 50 - 500, 63 * 50);
  }

  @Test
  void anUnheardSiteIsNotWaitedFor() {
    begin(3);
    answer(one);
    other.heard = false;
    assertThat(ended()).containsExactly(3);
  }

  @Test
  void aSiteThatReturnsDuringARoundMustAnswerIt() {
    other.heard = false;
    begin(3);
    other.heard = true;
    answer(one);
    assertThat(ended()).isEmpty();
    answer(other);
    assertThat(ended()).containsExactly(3);
  }

  @Test
  void aSlotThatIsWantedAgainDuringItsRoundIsAskedForOnce() {
    begin(3);
    begin(3);
    assertThat(queue.cursorsOf(one)).hasSize(1);
    answer(one, other);
    assertThat(ended()).containsExactly(3);

    begin(3);
    queue.retain(~Shards.only(0));
    begin(3);
    answer(one, other);
    assertThat(ended()).containsExactly(3);
  }

  @Test
  void aFinishedSnapshotIsAsGoodAsAnAnswer() {
    begin(3);
    answer(one);
    other.snapshot.retain(~Shards.only(0));
    assertThat(ended()).containsExactly(3);
  }

  @Test
  void aReleasedShardIsForgottenAndComesBackWithAnEmptyWindow() {
    begin(1, 2, 3, IN_SHARD_1);
    queue.retain(~Shards.only(0));
    begin(4, 5);
    answer(one, other);
    assertThat(ended()).containsExactlyInAnyOrder(IN_SHARD_1, 4, 5);
  }

  private void begin(int... slots) {
    IntStream.of(slots).forEach(queue::add);
    nowMs += 1000;
    queue.beginRounds(List.of(one, other), 2, nowMs);
  }

  private void answer(SiteStream... sites) {
    Stream.of(sites).flatMap(queue::cursorsOf).forEach(this::answer);
  }

  private void answer(ScanCursor cursor) {
    cursor.receive(new Scan.Page(1, Shards.ALL, 0, Slots.END, true, 0, Time.MAX_TIME), true, nowMs);
  }

  private List<Integer> ended() {
    List<Integer> slots = new ArrayList<>();
    queue.endRounds(slots::add);
    return slots;
  }
}
