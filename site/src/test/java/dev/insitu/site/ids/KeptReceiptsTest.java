package dev.insitu.site.ids;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.ingest.Rejections;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.HeapPages;
import dev.insitu.site.store.PagedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeptReceiptsTest {
  private static final int KEPT = 50_000;

  private final PagedLog pages = new PagedLog(new HeapPages());
  private final KeptReceipts receipts = new KeptReceipts(pages);

  /** A replay can't refuse them, so they must not fill the heap. */
  @Test
  void takeLittleOfTheHeapAndAreFoundUntilTheyExpire() {
    List<Long> expired = new ArrayList<>();
    for (int ms = 1; ms <= 2 * KEPT; ms++) {
      receipts.add(new KeptReceipts.Origin("s", keyOf(ms), ms), receiptOf(ms), ms / 1_000);
      if (ms % 10_000 == 0) {
        long needed =
            receipts.expireBefore(
                ms - KEPT, (origin, receipt, agedMs) -> expired.add(origin.seq()));
        pages.discardBefore(needed);
        for (int asked = 1; asked < ms + 500; asked += 97) {
          assertThat(receipts.receiptFor(keyOf(asked)))
              .isEqualTo(
                  asked >= ms - KEPT && asked <= ms
                      ? Optional.of(receiptOf(asked))
                      : Optional.empty());
        }
      }
    }

    assertThat(receipts.heldBytes()).isLessThan(8L * KEPT);
    assertThat(receipts.receiptFor(new Batch.Identity(KEPT, 0, -1)))
        .contains(new Receipt.KeyReused(1));
    assertThat(receipts.oldestEpoch()).isEqualTo(KEPT / 1_000);
    assertThat(expired).isEqualTo(LongStream.range(1, KEPT).boxed().toList());
  }

  private static Batch.Identity keyOf(int ms) {
    return new Batch.Identity(ms, 0, ms);
  }

  private static Receipt.Saved receiptOf(int ms) {
    return new Receipt.Saved(ms, 1, ms, 0, new Receipt.Skipped(ms, Rejections.NONE));
  }
}
