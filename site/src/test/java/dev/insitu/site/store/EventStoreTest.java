package dev.insitu.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A site that rebooted while it was cut off saves events that are dated after their saving. */
class EventStoreTest {
  private static final long HOUR_MS = 3_600_000;
  private static final Schema CALLS =
      Script.parse("CREATE STREAM calls (caller TEXT);").streams().get(0);

  private final EventStore store =
      new EventStore("s0", new PagedLog(new HeapPages()), 0, Time.MIN_TIME, Map.of());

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

  @Test
  void aStoreThatBeginsLaterAgreesOnWhatHasExpiredThroughLeaps() {
    save(5 * HOUR_MS);
    store.discountLeap(HOUR_MS, 2 * HOUR_MS);
    EventStore later = new EventStore("s0", new PagedLog(new HeapPages()), 1, 0, store.lastSaved());
    for (EventStore each : List.of(store, later)) {
      each.discountLeap(HOUR_MS, 3 * HOUR_MS);
      each.expireBefore(3 * HOUR_MS);
    }

    assertThat(later.keptFromMs(CALLS))
        .isGreaterThan(2 * HOUR_MS)
        .isEqualTo(store.keptFromMs(CALLS));
  }

  @Test
  void anEventThatIsYetToBeSavedCannotBeRead() {
    save(0);

    assertThatThrownBy(() -> store.timeOf(1)).isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(() -> store.get(CALLS, 1)).isInstanceOf(IndexOutOfBoundsException.class);
  }

  private void saveAndExpire(long timeMs) {
    save(timeMs);
    store.expireBefore(1);
  }

  private void save(long timeMs) {
    Event event = new Event(timeMs, "s0", List.of(new Value.Text("+1")));
    store.add(BatchCodec.encode(new Batch(CALLS, null, 0, List.of(event))), 0);
  }
}
