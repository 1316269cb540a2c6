package dev.insitu.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SenderClocksTest {
  private SenderClocks clocks = new SenderClocks(2, () -> false);

  /** A request that leaves at a cluster time, from a sender who needs this shift. */
  private OptionalLong send(long leftMs, long trueShiftMs, long delayMs) {
    return clocks.shiftMs("switch", leftMs - trueShiftMs, leftMs + delayMs, true);
  }

  @Test
  void delaysFromBeforeAStepDoNotKeepTheOldShiftAlive() {
    SenderClocks stepped = new SenderClocks(1, () -> false);
    stepped.shiftMs("switch", 0, 0, true);
    stepped.shiftMs("switch", 10, 160, true);
    stepped.shiftMs("switch", 20, 170, true);

    for (long nowMs = 200; nowMs < 10_000; nowMs += 100) {
      OptionalLong shiftMs = stepped.shiftMs("switch", nowMs - 3_000, nowMs, true);
      if (nowMs >= 5_200) {
        assertThat(shiftMs).hasValue(3_000);
      }
    }
  }

  @Test
  void oneDelayedRequestSpoilsNothing() {
    assertThat(send(0, 4000, 2)).hasValue(4002);
    assertThat(send(100, 4000, 3000)).hasValue(4002);
    assertThat(send(3200, 4000, 9)).hasValue(4002);
  }

  @Test
  void aDelayedFirstRequestIsCorrectedByTheNext() {
    send(0, 4000, 900);
    assertThat(send(1000, 4000, 1)).hasValue(4001);
  }

  @Test
  void afterASilenceADelayedRequestMustBeSentAgain() {
    send(0, 4000, 0);
    assertThat(send(60_000, 4000, 3000)).isEmpty();
    assertThat(send(64_000, 4000, 5)).hasValue(4000);
  }

  @Test
  void afterASilenceAStepIsBelievedOnTheRetry() {
    send(0, 4000, 0);
    assertThat(send(60_000, 7000, 0)).isEmpty();
    assertThat(send(61_000, 7000, 0)).hasValue(7000);
  }

  @Test
  void aRetryThatKeepsItsSentAtIsNotRefusedForever() {
    send(0, 4000, 0);
    assertThat(send(60_000, 7000, 0)).isEmpty();
    assertThat(send(60_000, 7000, 1000)).hasValue(7000);
  }

  @Test
  void aRequestDelayedAcrossAStepIsNotTakenForTheStep() {
    send(0, 0, 0);
    send(100, 0, 900);
    for (long leftMs = 1000; leftMs <= 4000; leftMs += 500) {
      send(leftMs, 3000, 0);
    }
    assertThat(send(4500, 3000, 0)).hasValue(3000);
  }

  @Test
  void aBurstOfHeldUpRequestsIsNoStep() {
    send(0, 4000, 0);
    for (long leftMs = 50; leftMs < 5900; leftMs += 50) {
      assertThat(send(leftMs, 4000, 6000 - leftMs)).isEmpty();
    }
    assertThat(send(6000, 4000, 3)).hasValue(4000);
  }

  @Test
  void requestsThatThisProcessKeptWaitingTeachNothing() {
    assertThat(clocks.shiftMs("switch", 0, 6000, false)).isEmpty();
    assertThat(send(7000, 0, 0)).hasValue(0);
    assertThat(clocks.shiftMs("switch", 7100, 8000, false)).hasValue(0);
    assertThat(clocks.shiftMs("switch", 8100, 14_000, false)).isEmpty();
    assertThat(clocks.shiftMs("switch", 9100, 15_000, false)).isEmpty();
  }

  /** The sender went on through a pause of 10 s, and the member needs 40 s to catch up with it. */
  @Test
  void aBacklogThatTakesLongToReadIsNoStep() {
    send(0, 4000, 0);
    SenderClocks.Pause pause = new SenderClocks.Pause(0, 10_000);
    for (long leftMs = 100; leftMs <= 50_000; leftMs += 100) {
      long arrivedMs = 10_000 + leftMs * 4 / 5;
      boolean prompt =
          !clocks.isInBacklog("switch", leftMs - 4000, arrivedMs, pause) && arrivedMs >= 14_000;
      assertThat(clocks.shiftMs("switch", leftMs - 4000, arrivedMs, prompt).orElse(4000))
          .as("sent at %d", leftMs)
          .isBetween(3750L, 4250L);
    }
    assertThat(send(50_100, 4000, 0)).hasValue(4000);
  }

  @Test
  void aMemberThatHasJustRestartedAsksAgainAndDoesNotGuess() {
    clocks = new SenderClocks(2, () -> true);
    assertThat(send(0, 4000, 350)).isEmpty();
    assertThat(send(10, 4000, 345)).as("a request of the same burst").isEmpty();
    assertThat(send(400, 4000, 600)).as("one that was held up longer").isEmpty();
    assertThat(send(1100, 4000, 3)).isEmpty();
    assertThat(send(1600, 4000, 5)).hasValue(4003);
    assertThat(clocks.shiftMs("other", 2000, 2350, true)).isEmpty();
    assertThat(clocks.shiftMs("later", 9000, 9001, true)).hasValue(1);
  }

  @Test
  void aRestartedMemberDoesNotRefuseAnUnchangedRetryForever() {
    clocks = new SenderClocks(2, () -> true);
    assertThat(send(0, 4000, 5)).isEmpty();
    assertThat(send(0, 4000, 1000)).hasValue(4005);
  }

  @Test
  void forgetsTheSourceThatWasSilentLongest() {
    clocks.shiftMs("a", 0, 0, true);
    clocks.shiftMs("b", 0, 0, true);
    clocks.shiftMs("a", 0, 0, true);
    clocks.shiftMs("c", 0, 0, true);
    assertThat(clocks.shiftMs("a", 0, 900, true)).hasValue(0);
    assertThat(clocks.shiftMs("b", 0, 900, true)).hasValue(900);
  }

  @Test
  void aRequestDelayedByAlmostAsMuchAsTheNextStepDoesNotProlongTheRefusals() {
    followsAStepWithinFiveSecondsAndIsSteadyOtherwise(-21, 494, 715);
  }

  @Test
  void twoRequestsDelayedAlikeAcrossAStepDoNotOutweighAllLaterOnes() {
    followsAStepWithinFiveSecondsAndIsSteadyOtherwise(-11062, 1452, 14);
  }

  /** Delays are up to 80 ms, and every seventh request is held for up to 2 s. */
  @Property(tries = 10_000)
  void followsAStepWithinFiveSecondsAndIsSteadyOtherwise(
      @ForAll long seed,
      @ForAll @IntRange(min = -10_000, max = 10_000) int stepMs,
      @ForAll @IntRange(min = 10, max = 1500) int gapMs) {
    clocks = new SenderClocks(1, () -> false); // all tries share one instance of this class
    Random random = new Random(seed);
    long steppedMs = 20_000;
    for (long arrivedMs = 0, count = 1; arrivedMs < 40_000; arrivedMs += gapMs, count++) {
      long delayMs = random.nextInt(count % 7 == 0 ? 2000 : 80);
      long leftMs = arrivedMs - delayMs;
      long trueShiftMs = leftMs < steppedMs ? 0 : stepMs;
      OptionalLong shiftMs = send(leftMs, trueShiftMs, delayMs);
      if (arrivedMs < steppedMs || arrivedMs >= steppedMs + 5000) {
        assertThat(shiftMs.orElseThrow() - trueShiftMs)
            .as("at %d", arrivedMs)
            .isBetween(-250L, 250L);
      }
    }
  }
}
