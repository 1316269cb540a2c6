package dev.insitu.protocol.bounds;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.clock.Time;
import java.util.Random;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

/** Holds each operation against what it means at every instant. */
class StepsTest {
  @Property
  void aChangeTouchesOnlyItsSpan(
      @ForAll long seed,
      @ForAll @LongRange(min = -12, max = 12) long fromMs,
      @ForAll @LongRange(min = -12, max = 12) long untilMs,
      @ForAll @IntRange(max = WeightLevel.UNLIMITED) int level) {
    Steps old = draw(new Random(seed));
    assertMeans(
        old.set(fromMs, untilMs, level), t -> t >= fromMs && t < untilMs ? level : old.at(t));
    Steps set = old.set(fromMs, untilMs, level);
    assertMeans(old.raise(fromMs, untilMs, level), t -> Math.max(old.at(t), set.at(t)));
    assertMeans(old.lower(fromMs, untilMs, level), t -> Math.min(old.at(t), set.at(t)));
  }

  @Property
  void maxAndMinHoldAtEveryInstant(@ForAll long seed) {
    Random random = new Random(seed);
    Steps one = draw(random);
    Steps other = draw(random);
    assertMeans(one.max(other), t -> Math.max(one.at(t), other.at(t)));
    assertMeans(one.min(other), t -> Math.min(one.at(t), other.at(t)));
    assertThat(one.max(other)).isEqualTo(other.max(one)).hasSameHashCodeAs(other.max(one));
  }

  @Property
  void highestIncludesBothEnds(
      @ForAll long seed,
      @ForAll @LongRange(min = -12, max = 12) long firstMs,
      @ForAll @IntRange(max = 12) int spanMs) {
    Steps steps = draw(new Random(seed));
    assertThat(steps.highest(firstMs, firstMs + spanMs))
        .isEqualTo(
            LongStream.rangeClosed(firstMs, firstMs + spanMs)
                .mapToInt(steps::at)
                .max()
                .orElseThrow());
  }

  @Property
  void forgettingKeepsTheFuture(
      @ForAll long seed, @ForAll @LongRange(min = -12, max = 12) long nowMs) {
    Steps steps = draw(new Random(seed));
    assertMeans(steps.forgetBefore(nowMs), t -> steps.at(Math.max(t, nowMs)));
  }

  @Test
  void equalNeighboursMerge() {
    assertThat(Steps.of(new int[] {0, 7, 7, 0}, new long[] {-5, 0, 5}))
        .isEqualTo(Steps.NONE.set(-5, 5, 7))
        .hasToString("0 |-5| 7 |5| 0");
    assertThat(Steps.NONE.set(-5, 5, 7).set(-5, 5, WeightLevel.NONE)).isSameAs(Steps.NONE);
  }

  private static void assertMeans(Steps steps, LongToIntFunction expected) {
    for (long timeMs = -14; timeMs <= 14; timeMs++) {
      assertThat(steps.at(timeMs)).isEqualTo(expected.applyAsInt(timeMs));
    }
    for (int step = 1; step < steps.size(); step++) {
      assertThat(steps.start(step)).isGreaterThan(steps.start(step - 1));
      assertThat(steps.level(step)).isNotEqualTo(steps.level(step - 1));
    }
  }

  private static Steps draw(Random random) {
    Steps steps = random.nextBoolean() ? Steps.NONE : Steps.UNLIMITED;
    for (int i = random.nextInt(6); i > 0; i--) {
      long fromMs = random.nextInt(5) == 0 ? Time.MIN_TIME : random.nextInt(-10, 10);
      long untilMs = random.nextInt(5) == 0 ? Time.MAX_TIME : random.nextInt(-10, 10);
      steps = steps.set(fromMs, untilMs, 21 * random.nextInt(4));
    }
    return steps;
  }
}
