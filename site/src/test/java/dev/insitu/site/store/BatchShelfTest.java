package dev.insitu.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A store whose heads have moved to the tape answers as one with room does. */
class BatchShelfTest {
  private static final List<Schema> STREAMS =
      Script.parse("CREATE STREAM a (t TEXT); CREATE STREAM b (t TEXT);").streams();

  private final SplittableRandom random = new SplittableRandom(1);
  private final EventStore roomy = newStore();
  private final EventStore cramped = newStore();

  private static EventStore newStore() {
    EventStore store =
        new EventStore("s0", new PagedLog(new HeapPages()), 0, Time.MIN_TIME, Map.of());
    store.adopt(STREAMS);
    return store;
  }

  @Test
  void throughLeapsAndExpiriesUntilTheShelfIsEmpty() {
    cramped.limitHeads(20_000);
    for (int ms = 1; ms <= 70_000; ms++) {
      save(ms);
      if (ms % 5_000 == 0) {
        for (EventStore store : List.of(roomy, cramped)) {
          store.discountLeap(ms == 30_000 ? 3_000 : 0, ms);
          store.expireBefore(ms - 40_000);
          store.adopt(STREAMS);
        }
        assertSame(ms);
        assertThat(cramped.heldBytes()).isLessThan(300_000);
        assertThat(cramped.heldBytes() + cramped.shelvedBytes()).isGreaterThan(roomy.heldBytes());
      }
    }
    roomy.expireBefore(69_990);
    cramped.expireBefore(69_990);
    assertSame(70_000);
    assertThat(cramped.shelvedBytes()).isZero();
    assertThat(cramped.heldBytes()).isEqualTo(roomy.heldBytes());
  }

  private void save(long ms) {
    Event event = new Event(ms - random.nextInt(9), "s0", List.of(new Value.Text("t" + ms)));
    Batch batch =
        new Batch(
            STREAMS.get(random.nextInt(2)),
            ms % 7 == 0 ? null : new Batch.Identity(ms, 0, ms),
            ms % 3,
            Collections.nCopies(random.nextInt(1, 4), event));
    byte[] bytes = BatchCodec.encode(batch);
    assertThat(cramped.add(bytes, ms)).isEqualTo(roomy.add(bytes, ms));
  }

  private void assertSame(long nowMs) {
    for (int i = 0; i < 300; i++) {
      long ms = i < 20 ? nowMs - i : random.nextLong(nowMs + 10);
      long seq = random.nextLong(roomy.firstSeq(), roomy.nextSeq());
      assertThat(answers(cramped, ms, seq)).isEqualTo(answers(roomy, ms, seq));
    }
  }

  private static List<Object> answers(EventStore store, long ms, long seq) {
    List<SavedEvent> scanned = new ArrayList<>();
    store.scan(STREAMS.get(0), seq, seq + 20, scanned::add);
    return List.of(
        store.firstSeq(),
        store.receiptFor(new Batch.Identity(ms, 0, ms)),
        store.receiptFor(new Batch.Identity(ms, 0, -1)),
        store.firstSavedAfter(ms),
        store.firstAgedFrom(ms),
        store.original(seq),
        store.batchHolding(seq),
        store.page("b", seq, 5),
        store.hasOnlyOrdinaryEvents(),
        store.keptFromMs(STREAMS.get(1)),
        scanned);
  }
}
