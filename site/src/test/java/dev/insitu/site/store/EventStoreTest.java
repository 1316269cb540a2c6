package dev.insitu.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A site that rebooted while it was cut off saves events that are dated after their saving. */
class EventStoreTest {
  private static final long HOUR_MS = 3_600_000;
  private static final Schema CALLS =
      Script.parse("CREATE STREAM calls (caller TEXT);").streams().get(0);

  private final EventStore store =
      new EventStore("s0", new PagedLog(new HeapPages()), 0, Time.MIN_TIME, List.of(CALLS));

  @Test
  void anEventThatWasSavedAfterALongOutageIsKnownToHaveExpired() {
    saveAndExpire(2 * HOUR_MS);
    store.discountLeap(2 * HOUR_MS, 5 * HOUR_MS);

    assertThat(store.keptFromMs(CALLS)).isGreaterThan(2 * HOUR_MS);
  }

  @Test
  void anEventThatAFastGuessHasDatedStandsInTheWayOfNoRule() {
    saveAndExpire(1_000 * HOUR_MS);

    assertThat(store.keptFromMs(CALLS)).isLessThan(HOUR_MS);
  }

  @Test
  void aLeapDoesNotMakeEventsThatExpiredBeforeItYounger() {
    saveAndExpire(0);
    store.discountLeap(2 * HOUR_MS, 5 * HOUR_MS);

    assertThat(store.keptFromMs(CALLS)).isLessThan(HOUR_MS);
  }

  private void saveAndExpire(long timeMs) {
    Event event = new Event(timeMs, "s0", List.of(new Value.Text("+1")));
    store.add(BatchCodec.encode(new Batch(CALLS, null, 0, List.of(event))), 0);
    store.expireBefore(1);
  }
}
