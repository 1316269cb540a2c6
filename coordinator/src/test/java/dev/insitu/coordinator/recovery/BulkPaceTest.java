package dev.insitu.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.recovery.BulkPace.Work;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One worker applies what comes, in order, and what is asked for comes 100 ms later. */
class BulkPaceTest {
  private static final int POLL_MS = 10;
  private static final int SPAN_MS = 20_000;

  private record Batch(long arrivedMs, double doneMs) {}

  private final BulkPace pace = new BulkPace(3);
  private final Queue<Batch> mailbox = new ArrayDeque<>();
  private final long[] underWay = new long[100 / POLL_MS];
  private final long[] asked = new long[Work.values().length];
  private double freeMs;
  private long longestDelayMs;
  private long[] answerDelaysMs = {};

  @ParameterizedTest
  @ValueSource(ints = {20, 2_000, 200_000})
  void anIdleOwnerOfAnySpeedIsKeptBusyWithShortQueues(int speed) {
    run(speed, 0, Work.SCANS);
    assertThat(shareOf(Work.SCANS, speed)).isBetween(0.7, 1.05);
    assertThat(longestDelayMs).isLessThan(300);
  }

  @Test
  void theBurstOfEachBeatLeavesTheRestOfItToBulkWork() {
    run(2_000, 0.5, Work.SCANS);
    assertThat(shareOf(Work.SCANS, 2_000)).isBetween(0.4, 0.55);
    assertThat(longestDelayMs).isLessThan(500);
  }

  @Test
  void anOwnerThatLiveWorkOverloadsStillLoads() {
    run(2_000, 1.1, Work.SCANS);
    assertThat(shareOf(Work.SCANS, 2_000)).isBetween(0.3, 0.5);
  }

  @Test
  void scansAndLookupsHaveEqualParts() {
    run(2_000, 0, Work.SCANS, Work.LOOKUPS);
    assertThat(shareOf(Work.SCANS, 2_000)).isBetween(0.35, 0.55);
    assertThat(shareOf(Work.LOOKUPS, 2_000)).isBetween(0.35, 0.55);
  }

  @Test
  void oneSlowSiteDoesNotHoldItBack() {
    answerDelaysMs = new long[] {0, 0, 0, 0, 5_000};
    run(2_000, 0, Work.SCANS);
    assertThat(shareOf(Work.SCANS, 2_000)).isGreaterThan(0.7);
  }

  @Test
  void aQueueThatOnlyHalfOfTheSitesPassThroughDoes() {
    answerDelaysMs = new long[] {0, 500};
    run(2_000, 0, Work.SCANS);
    assertThat(shareOf(Work.SCANS, 2_000)).isPositive().isLessThan(0.4);
  }

  private double shareOf(Work work, int speed) {
    return (double) asked[work.ordinal()] / speed / SPAN_MS;
  }

  private void run(int speed, double liveShare, Work... wanted) {
    for (long nowMs = 0; nowMs < SPAN_MS; nowMs += POLL_MS) {
      while (!mailbox.isEmpty() && mailbox.element().doneMs() <= nowMs) {
        mailbox.remove();
      }
      int turn = (int) (nowMs / POLL_MS % underWay.length);
      long bytes = underWay[turn] + (nowMs % 500 == 0 ? (long) (500 * speed * liveShare) : 0);
      long delayMs = mailbox.isEmpty() ? 0 : nowMs - mailbox.element().arrivedMs();
      longestDelayMs = Math.max(longestDelayMs, delayMs);
      for (long answerMs : answerDelaysMs) {
        pace.onAnswer(answerMs);
      }
      pace.onArrived(bytes);
      pace.poll(delayMs, nowMs);
      freeMs = Math.max(freeMs, (double) nowMs) + (double) bytes / speed;
      mailbox.add(new Batch(nowMs, freeMs));
      underWay[turn] = 0;
      for (Work work : wanted) {
        long credit = pace.credit(work);
        pace.pay(work, credit);
        underWay[turn] += credit;
        asked[work.ordinal()] += credit;
      }
    }
  }
}
