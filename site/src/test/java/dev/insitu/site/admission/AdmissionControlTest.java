package dev.insitu.site.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.testing.KnownBug;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Senders offer batches a hundred times a second, to a site that starts at 8,000 pushes a second.
 */
class AdmissionControlTest {
  private static final Topology TOPOLOGY =
      new Topology(
          Stream.of("s0", "s1")
              .map(site -> new Topology.Group(site, List.of(site + "-a")))
              .toList(),
          List.of(new Topology.Group("t0", List.of("c0"))),
          Topology.DEFAULT_BEAT_MS);
  private static final Load ONE_CALL = new Load(1_000, 1);
  private static final Load FLOOD = new Load(3_000_000, 3_000);

  private final AdmissionControl member = new AdmissionControl(TOPOLOGY);
  private final Map<String, Long> pushed = new HashMap<>();
  private final Map<String, Integer> refused = new HashMap<>();
  private long nowMs;
  private long filterLagMs;

  @Test
  void ordinaryLoadIsNeverRefused() {
    run(20, tick -> offer("switch", new Load(4_000 * 1_000, 60)));
    assertThat(refused).isEmpty();
  }

  @Test
  void aFloodWaitsAndALightSourceDoesNot() {
    run(
        1,
        tick -> {
          offer("flood", FLOOD);
          offer("light", ONE_CALL);
        });
    assertThat(pushed.get("flood")).isBetween(8_000L, 16_000L);
    assertThat(refused).containsOnlyKeys("flood");
  }

  @Test
  void aFloodGainsLittleByChangingItsName() {
    run(
        1,
        tick -> {
          pushed.merge("all", offer("flood" + tick, FLOOD) ? FLOOD.pushes() : 0, Long::sum);
          offer("light", ONE_CALL);
        });
    assertThat(pushed.get("all")).isLessThan(20_000);
    assertThat(refused).doesNotContainKey("light");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFloodOfEverNewNamesHoldsUpNoOtherToken(boolean memoryIsShort) {
    floodUnderNewNames(memoryIsShort, "light@other");

    assertThat(refused).doesNotContainKey("light@other");
  }

  @Test
  @ExpectedToFail(value = "only a token tells senders apart", withExceptions = KnownBug.class)
  void aFloodOfEverNewNamesHoldsUpNoSourceOfItsOwnToken() {
    floodUnderNewNames(true, "light@shared");

    KnownBug.breaks(() -> assertThat(refused).doesNotContainKey("light@shared"));
  }

  private void floodUnderNewNames(boolean memoryIsShort, String light) {
    Load load = memoryIsShort ? ONE_CALL : new Load(1_000, 10);
    run(
        60,
        tick -> {
          member.receive(
              memoryIsShort ? Message.Backpressure.MEMORY_SHORT : new Message.Backpressure(500));
          for (int name = 0; name < 20; name++) {
            member.admit(tick + "-" + name + "@shared", load);
          }
          if (tick % 50 == 0) {
            offer(light, load);
          }
        });
  }

  @Test
  void aFloodGainsNothingByTurningToAnotherMember() {
    AdmissionControl other = new AdmissionControl(TOPOLOGY);
    while (other.admit("flood", FLOOD) == AdmissionControl.Verdict.ADMITTED) {
      member.learn(other.takeCharges(), nowMs);
    }
    assertThat(offer("flood", FLOOD)).isFalse();
  }

  @Test
  void twoFloodsShareEquallyWhateverTheirBatches() {
    run(
        30,
        tick -> {
          member.receive(new Message.Backpressure(8_000));
          offer("small", new Load(0, 200));
          offer("large", new Load(0, 10_000));
        });
    assertThat((double) pushed.get("small") / pushed.get("large")).isBetween(0.7, 1.4);
  }

  @Test
  void theRateFindsTheCapacityAndReturnsWhenTheFloodEnds() {
    long[] waiting = {0, 0};
    for (int capacity : new int[] {30_000, 2_000}) {
      run(30, tick -> serve(capacity, waiting));
      pushed.clear();
      waiting[1] = 0;
      run(30, tick -> serve(capacity, waiting));
      assertThat(pushed.get("flood") / 30.0).isBetween(0.6 * capacity, 1.05 * capacity);
      assertThat(waiting[1]).isLessThan(capacity);
    }
    run(10, tick -> {});
    assertThat(member.pushLimit()).isEqualTo(8_000);
  }

  @Test
  void whileMemoryIsShortTheSourceThatFilledItGetsNothing() {
    run(5, tick -> offer("flood", FLOOD));
    pushed.clear();
    run(3_600, this::offerWhileMemoryIsShort);
    assertThat(pushed).containsOnlyKeys("light");
    assertThat(refused).containsOnlyKeys("flood");

    run(11, tick -> {});
    assertThat(offer("flood", FLOOD)).isTrue();
  }

  @Test
  void aSourceThatHasEndedItsFloodIsAdmittedWhileMemoryIsStillShort() {
    run(5, tick -> offer("flood", FLOOD));
    run(600, this::offerWhileMemoryIsShort);
    run(61, tick -> member.receive(Message.Backpressure.MEMORY_SHORT));

    assertThat(offer("flood", ONE_CALL)).isTrue();
  }

  @Test
  void aFloodThatBeginsWhileMemoryIsShortIsStopped() {
    run(120, this::offerWhileMemoryIsShort);
    pushed.clear();
    run(600, this::offerWhileMemoryIsShort);
    assertThat(pushed).containsOnlyKeys("light");
    assertThat(refused).containsOnlyKeys("flood");
  }

  @Test
  void aSourceThatIsSlowedDownCannotRetryUntilItsSampleHasNoPush() {
    SplittableRandom samples = new SplittableRandom(1);
    int[] admitted = {0};
    IntConsumer sendBatchesOfFourPushes =
        tick -> {
          member.receive(new Message.Backpressure(40));
          admitted[0] += offer("switch", new Load(0, samples.nextBoolean() ? 8 : 0)) ? 1 : 0;
        };
    run(30, sendBatchesOfFourPushes);
    admitted[0] = 0;

    run(100, sendBatchesOfFourPushes);

    assertThat(4 * admitted[0] / 100).isBetween(30, 50);
  }

  @Test
  void silenceRaisesNoLimit() {
    run(20, tick -> offer("flood", FLOOD));
    assertThat(member.pushLimit()).isEqualTo(8_000);
  }

  @Test
  void aLateFilterSlowsOnlyTheCostlySource() {
    filterLagMs = 2_000;
    run(
        10,
        tick -> {
          offer("costly", new Load(100_000_000, 0));
          offer("ordinary", new Load(100 * 1_000, 1));
        });
    assertThat(refused).containsOnlyKeys("costly");
    assertThat(refused.get("costly")).isGreaterThan(970);
  }

  @Test
  void aBusyFilterThatKeepsUpIsNotSlowed() {
    run(
        20,
        tick -> {
          // Each report is filed 400 ms after its beat.
          filterLagMs = 400 + (nowMs + 100) % TOPOLOGY.beatMs();
          offer("switch", new Load(4_000 * 1_000, 1));
        });
    assertThat(refused).isEmpty();
  }

  @Test
  void cheapEventsAreRefusedOnlyWhenTheirAlertsWouldBeLate() {
    filterLagMs = 1_400;
    run(10, tick -> offer("switch", new Load(2_000 * 1_000, 1)));
    assertThat(refused).isEmpty();
    filterLagMs = 1_600;
    run(10, tick -> offer("switch", new Load(2_000 * 1_000, 1)));
    assertThat(refused).containsKey("switch");
  }

  /** A coordinator that complains above 200 ms of work. It notes what waits, and the most ever. */
  private void serve(int capacity, long[] waiting) {
    waiting[0] =
        Math.max(0, waiting[0] - capacity / 100) + (offer("flood", new Load(0, 200)) ? 200 : 0);
    waiting[0] += offer("flood", new Load(0, 200)) ? 200 : 0;
    waiting[1] = Math.max(waiting[1], waiting[0]);
    if (waiting[0] > capacity / 5) {
      member.receive(new Message.Backpressure(100));
    } else {
      member.receive(Message.Backpressure.NONE);
    }
  }

  private void offerWhileMemoryIsShort(int tick) {
    member.receive(Message.Backpressure.MEMORY_SHORT);
    offer("flood", ONE_CALL);
    if (tick % 20 == 0) {
      offer("light", ONE_CALL);
    }
  }

  private boolean offer(String source, Load load) {
    boolean admitted = member.admit(source, load) == AdmissionControl.Verdict.ADMITTED;
    if (admitted) {
      pushed.merge(source, load.pushes(), Long::sum);
    } else {
      refused.merge(source, 1, Integer::sum);
    }
    return admitted;
  }

  private void run(int seconds, IntConsumer senders) {
    for (int tick = 0; tick < 100 * seconds; tick++) {
      nowMs += 10;
      member.poll(nowMs, nowMs - filterLagMs);
      senders.accept(tick);
    }
  }
}
