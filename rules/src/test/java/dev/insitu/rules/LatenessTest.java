package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LatenessTest {
  private static final long HOUR_MS = 3_600_000;
  private static final String STREAM = "CREATE STREAM s (late INT, up INT, to TEXT) UNIQUE (to)";

  @Test
  void aStreamSaysHowLateItsEventsMayBe() {
    Schema stream = Script.parseStream(STREAM + " late up to 360 minutes");

    assertThat(stream.lateMs()).isEqualTo(6 * HOUR_MS);
    assertThat(stream.text()).isEqualTo(STREAM + " LATE UP TO 6 HOURS;");
    assertThat(Script.parseStream(STREAM + " LATE UP TO 1 HOUR"))
        .isEqualTo(Script.parseStream(STREAM));
    assertThatThrownBy(() -> Script.parseStream(STREAM + " LATE UP TO 59 MINUTES"))
        .hasMessageContaining("use at least 1 HOUR");
    assertThatThrownBy(() -> Script.parseStream(STREAM + " LATE UP TO 49 HOURS"))
        .hasMessageContaining("use at most 2 DAYS");
  }

  @Test
  void aNewRuleMaySettleForTheLatenessAndAStoredOneKeepsThat() {
    String rule = "CREATE RULE r ON s WITHIN 1 MINUTE HAVING COUNT(*) = 1 SETTLE %d HOURS;";
    String late = STREAM + " LATE UP TO 6 HOURS;";

    assertThat(Script.parse(late + rule.formatted(6)).rules()).hasSize(1);
    assertThatThrownBy(() -> Script.parse(late + rule.formatted(7)))
        .hasMessageContaining("use at most 6 HOURS");
    assertThat(Script.parseRule(rule.formatted(6), List.of(Script.parseStream(STREAM))).settleMs())
        .isEqualTo(6 * HOUR_MS);
  }

  @Test
  void aRaiseTakesEffectAsTimePasses() {
    Lateness raised = Lateness.USUAL.changed(6 * HOUR_MS, 99 * HOUR_MS, 100 * HOUR_MS);

    assertThat(raised.acceptedFromMs(100 * HOUR_MS)).isEqualTo(99 * HOUR_MS);
    assertThat(raised.acceptedFromMs(103 * HOUR_MS)).isEqualTo(99 * HOUR_MS);
    assertThat(raised.acceptedFromMs(107 * HOUR_MS)).isEqualTo(101 * HOUR_MS);
  }

  @Test
  void aLoweredOneHoldsForNewEventsAndWhatWasPromisedRunsOut() {
    Lateness lowered = Lateness.of(6 * HOUR_MS).changed(HOUR_MS, 94 * HOUR_MS, 100 * HOUR_MS);

    assertThat(lowered.acceptedFromMs(100 * HOUR_MS)).isEqualTo(99 * HOUR_MS);
    assertThat(lowered.heldFromMs(105 * HOUR_MS)).isEqualTo(99 * HOUR_MS);
    assertThat(lowered.heldFromMs(107 * HOUR_MS)).isEqualTo(106 * HOUR_MS);
  }

  @Property(tries = 300)
  void noChangeBringsBackWhatHasExpiredOrBreaksAPromise(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Schema stream = Script.parseStream(STREAM);
    long nowMs = 1000 * HOUR_MS;
    for (int change = 0; change < 7; change++) {
      Lateness before = stream.lateness();
      long heldMs = before.heldFromMs(nowMs);
      long lateMs = HOUR_MS * random.nextInt(1, 49);
      Lateness after = before.changed(lateMs, random.nextBoolean() ? heldMs : nowMs, nowMs);
      long timeMs = random.nextLong(heldMs, nowMs);
      long laterMs = nowMs + random.nextLong(60 * HOUR_MS);
      stream = stream.withLateness(after);

      assertThat(after.heldFromMs(nowMs)).isEqualTo(heldMs);
      assertThat(after.heldFromMs(laterMs)).isBetween(heldMs, laterMs - HOUR_MS);
      assertThat(after.at(timeMs)).isGreaterThanOrEqualTo(before.at(timeMs));
      assertThat(after.heldFromMs(timeMs + after.at(timeMs))).isLessThanOrEqualTo(timeMs);
      assertThat(Script.parseStoredStream(stream.storedText())).isEqualTo(stream);
      nowMs = laterMs;
    }
  }

  @Property(tries = 500)
  void allWhoAskHowLongAnEventIsKeptAgree(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Lateness> versions = new ArrayList<>(List.of(Lateness.of(HOUR_MS * random.nextInt(1, 9))));
    long firstMs = 1000 * HOUR_MS;
    long changedMs = firstMs;
    for (int change = 0; change < 5; change++) {
      long lateMs = HOUR_MS * random.nextInt(1, 9);
      versions.add(versions.get(change).changed(lateMs, changedMs, changedMs + 60_000).lingering());
      changedMs += random.nextLong(60_000, 4 * HOUR_MS);
    }
    Lateness last = versions.get(5);
    List<Schema> streams = List.of(Script.parseStream(STREAM).withLateness(last));
    assertThat(Script.parseStoredStream(streams.get(0).storedText())).isEqualTo(streams.get(0));

    for (int probe = 0; probe < 50; probe++) {
      long timeMs = random.nextLong(firstMs - HOUR_MS, changedMs + HOUR_MS);
      long untilMs = streams.get(0).asUsualMs(timeMs) + HOUR_MS;
      assertThat(last.heldFromMs(untilMs)).isLessThanOrEqualTo(timeMs);
      assertThat(last.heldFromMs(untilMs + 1)).isGreaterThan(timeMs);

      // What is kept a few minutes beyond the promise is kept for those minutes.
      long spareMs = random.nextLong(Lateness.LINGER_MS);
      long nowMs = untilMs + spareMs;
      assertThat(nowMs - HOUR_MS - spareMs - Lateness.extraMs(streams, nowMs))
          .isLessThanOrEqualTo(timeMs);

      long saidMs = versions.get(random.nextInt(versions.size())).heldUntilMs(timeMs);
      assertThat(last.heldAtLeastUntilMs(saidMs, firstMs - 1)).isLessThanOrEqualTo(untilMs);

      long askedMs = random.nextLong(timeMs, untilMs + HOUR_MS);
      if (timeMs >= last.acceptedFromMs(askedMs)) {
        assertThat(last.remembers(timeMs, askedMs)).isTrue();
      }
      assertThat(last.remembers(timeMs, Math.max(askedMs, untilMs + 1))).isFalse();
    }
  }
}
