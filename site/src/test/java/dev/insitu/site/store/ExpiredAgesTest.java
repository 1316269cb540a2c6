package dev.insitu.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Lateness;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ExpiredAgesTest {
  private static final long MINUTE = 60_000;
  private static final EventStore.Dating DATING =
      (stream, timeMs) -> stream.equals("late") ? timeMs + 300 * MINUTE : timeMs;

  private final ExpiredAges ages = new ExpiredAges(100 * MINUTE);

  @Test
  void anExpiredEventIsNoOlderThanItWas() {
    ages.add("late", 101 * MINUTE, 90 * MINUTE);
    ages.add("usual", 105 * MINUTE, 104 * MINUTE);

    assertThat(ages.oldestSavedIn(100 * MINUTE, 102 * MINUTE, DATING)).isEqualTo(390 * MINUTE);
    assertThat(ages.oldestSavedIn(100 * MINUTE, Time.MAX_TIME, DATING)).isEqualTo(104 * MINUTE);
    assertThat(ages.oldestSavedIn(106 * MINUTE, Time.MAX_TIME, DATING)).isEqualTo(Time.MAX_TIME);
  }

  @Test
  void aLaterProcessRecallsThemUnlessBatchesLieBetween() {
    ages.add("late", 101 * MINUTE, 90 * MINUTE);
    ages.add("late", 105 * MINUTE + 7, 104 * MINUTE);
    ExpiredAges next = new ExpiredAges(105 * MINUTE + 7);
    ExpiredAges afterAHole = new ExpiredAges(106 * MINUTE);

    next.recall(Objects.requireNonNull(ages.encode()));
    afterAHole.recall(Objects.requireNonNull(ages.encode()));

    assertThat(next.oldestSavedIn(100 * MINUTE, Time.MAX_TIME, DATING)).isEqualTo(390 * MINUTE);
    assertThat(next.encode()).isEqualTo(ages.encode());
    assertThat(afterAHole.oldestSavedIn(100 * MINUTE, Time.MAX_TIME, DATING))
        .isEqualTo(100 * MINUTE - Time.EVALUATED_MS);
  }

  @Test
  void whatIsUnknownOrForgottenMayBeOfAnyAge() {
    assertThat(ages.oldestSavedIn(99 * MINUTE, Time.MAX_TIME, DATING))
        .isEqualTo(99 * MINUTE - Time.EVALUATED_MS);

    ages.add("late", 101 * MINUTE, 101 * MINUTE);
    ages.add("late", 102 * MINUTE + Lateness.LONGEST_MS, Lateness.LONGEST_MS);

    assertThat(ages.oldestSavedIn(101 * MINUTE, Time.MAX_TIME, DATING))
        .isEqualTo(101 * MINUTE - Time.EVALUATED_MS);
  }
}
