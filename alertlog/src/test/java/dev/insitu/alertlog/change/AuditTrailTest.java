package dev.insitu.alertlog.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.AuditRecord;
import dev.insitu.protocol.proto.CommandBody;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AuditTrailTest {
  @Test
  void aPageOfLargeRecordsEndsEarly() {
    KeyValueStore store = new InMemoryStore();
    KeyValueStore.Batch batch = new KeyValueStore.Batch();
    String detail = "x".repeat(AuditTrail.PAGE_BYTES / 16);
    for (long atMs = 1; atMs <= 100; atMs++) {
      AuditTrail.add(batch, AuditRecord.newBuilder().setAtMs(atMs).setDetail(detail).build());
    }
    store.write(batch);

    AuditTrail.Page page =
        new AuditTrail(store)
            .search(new AuditTrail.Search(AuditTrail.Cursor.aheadOf(100), 0, record -> true, 1000));

    assertThat(page.records()).hasSize(16);
    assertThat(page.next()).contains(new AuditTrail.Cursor(85, 0));
  }

  @Test
  void pagesShowEachMatchOnceHoweverRareAndHoweverOftenItWasLogged() {
    KeyValueStore store = new InMemoryStore();
    AuditTrail trail = new AuditTrail(store);
    CommandRouter router = new CommandRouter();
    trail.register(router);
    KeyValueStore.Batch batch = new KeyValueStore.Batch();
    LongStream.concat(LongStream.range(0, AuditTrail.MOST_READ + 100), LongStream.range(0, 50))
        .forEach(
            serial ->
                router.apply(
                    batch,
                    new Command.Envelope(
                        CommandBody.newBuilder()
                            .setAudit(
                                AuditRecord.newBuilder().setAtMs(serial / 4).setSerial(serial))
                            .build())));
    store.write(batch);

    List<List<Long>> pages = new ArrayList<>();
    for (Optional<AuditTrail.Cursor> next = Optional.of(AuditTrail.Cursor.aheadOf(Time.MAX_TIME));
        next.isPresent(); ) {
      AuditTrail.Page page =
          trail.search(new AuditTrail.Search(next.get(), 1, record -> record.getSerial() < 10, 3));
      pages.add(page.records().stream().map(AuditRecord::getSerial).toList());
      next = page.next();
    }

    assertThat(pages).containsExactly(List.of(), List.of(9L, 8L, 7L), List.of(6L, 5L, 4L));
  }
}
