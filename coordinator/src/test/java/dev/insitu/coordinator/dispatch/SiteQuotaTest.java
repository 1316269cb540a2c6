package dev.insitu.coordinator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.state.InMemoryKeyDisk;
import dev.insitu.coordinator.state.PageStore;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Credits;
import dev.insitu.protocol.message.Message;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites send all that they may, and the shards make no room. */
class SiteQuotaTest {
  private static final long NOW_MS = 60_000;
  private static final long REPORT_BYTES = 100_000;
  private static final long FIXED_BYTES = 48 << 20;
  private static final Message.Stretch REPORT =
      new Message.Reports(Shards.ALL, false, 0, 1, 0, 0, 1, false, List.of());
  private static final SiteIds SITES =
      new SiteIds(
          new Topology(
              IntStream.range(0, 6)
                  .mapToObj(n -> new Topology.Group("s" + n, List.of("s" + n + "a")))
                  .toList(),
              List.of(new Topology.Group("here", List.of("c0"))),
              500));

  private final SiteStreams streams = new SiteStreams(SITES);
  private final SiteStream first = streams.all().get(0);
  private final MemoryBudget memory = new MemoryBudget(64 << 20);
  private SiteQuota quota = new SiteQuota(memory, SITES);

  @ParameterizedTest
  @ValueSource(ints = {96, 104, 112, 144})
  void oneSiteLeavesASmallHeapItsFixedPart(int heapMb) {
    long heapBytes = (long) heapMb << 20;
    quota =
        new SiteQuota(
            MemoryBudget.forHeap(heapBytes, new InMemoryKeyDisk(), PageStore.SIMULATED), SITES);

    assertThat(flood(first)).isBetween(heapBytes / 3, heapBytes - FIXED_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void severalBacklogsTakeLittleMoreThanOne(boolean heard) {
    long bytes = 0;
    for (SiteStream stream : streams.all().subList(0, 5)) {
      streams.setHeard(stream, heard, NOW_MS);
      bytes += fill(stream);
    }

    assertThat(bytes).isBetween(memory.bytes() * 31 / 16, memory.bytes() * 17 / 8);
    assertThat(fill(streams.all().get(5))).as("a healthy site").isGreaterThan(memory.bytes() / 2);
  }

  @Test
  void whatTheShardsHaveAppliedAndNotKeptMakesRoomWithoutATick() {
    long bytes = fill(first);
    quota.startRound((site, message) -> {});
    assertThat(fill(first)).isZero();

    quota.release(first.site, bytes);

    assertThat(fill(first)).isEqualTo(bytes);
  }

  @Test
  void aSiteThatKeepsTheHeapFullDoesNotKeepALightOneFromReturning() {
    SiteStream returning = streams.all().get(1);
    streams.setHeard(returning, false, 0);
    quota.charge(returning.site, memory.bytes() / 3);
    fill(first);

    assertThat(quota.restatableBytes(returning, 1, NOW_MS)).isPositive();
    assertThat(fill(returning)).isPositive();
  }

  @Test
  void aSiteIsAskedToRestateNothingWhileThereIsNoRoom() {
    assertThat(quota.restatableBytes(first, 1, NOW_MS)).isPositive();
    fill(first);

    assertThat(quota.restatableBytes(first, 1, NOW_MS)).isZero();
  }

  @Test
  void aSiteThatIgnoresItsCreditGetsLittleMore() {
    fill(first);

    assertThat(flood(first)).isBetween(1L, memory.bytes() / 4);
    assertThat(flood(first)).isZero();
  }

  /** The site spends all the credit that it is granted, and none of its reports may be dropped. */
  private long fill(SiteStream stream) {
    long bytes = 0;
    long grantBytes = quota.creditWindow(1) * Credits.HEAP_BYTES;
    for (; quota.hasRoomFor(stream, NOW_MS); bytes += grantBytes) {
      assertThat(quota.admits(stream, REPORT, grantBytes, NOW_MS)).isTrue();
      quota.charge(stream.site, grantBytes);
    }
    return bytes;
  }

  private long flood(SiteStream stream) {
    long bytes = 0;
    for (; quota.admits(stream, REPORT, REPORT_BYTES, NOW_MS); bytes += REPORT_BYTES) {
      quota.charge(stream.site, REPORT_BYTES);
    }
    return bytes;
  }
}
