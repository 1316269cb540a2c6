package dev.insitu.server.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.api.http.Problem;
import dev.insitu.site.log.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A batch is known by its size, which its receipt repeats as its count. */
class SaveQueueTest {
  private record Entry(List<Integer> sizes, CompletableFuture<List<Receipt>> outcome) {
    void commit() {
      outcome.complete(sizes.stream().map(SaveQueueTest::saved).toList());
    }

    void fail() {
      outcome.completeExceptionally(new IllegalStateException("the leader is gone"));
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private long nowMs;
  private final SaveQueue queue = new SaveQueue(this::append, () -> nowMs);

  private CompletableFuture<List<Receipt>> append(List<byte[]> batches) {
    List<Integer> sizes = batches.stream().map(batch -> batch.length).toList();
    entries.add(new Entry(sizes, new CompletableFuture<>()));
    return entries.get(entries.size() - 1).outcome;
  }

  private static Receipt saved(int size) {
    return new Receipt.Saved(0, size, 0, 0);
  }

  private static int status(CompletableFuture<Receipt> receipt) {
    return receipt
        .handle((saved, problem) -> problem == null ? 200 : ((Problem) problem).status())
        .getNow(0);
  }

  @Test
  void sendsAtOnceWhenIdleAndMergesOtherwise() {
    var first = queue.save(new byte[1], false);
    var second = queue.save(new byte[2], false);
    var third = queue.save(new byte[3], false);
    assertThat(first).isNotDone();
    entries.get(0).commit();
    assertThat(entries).extracting(Entry::sizes).containsExactly(List.of(1), List.of(2, 3));
    entries.get(1).commit();
    assertThat(second).isCompletedWithValue(saved(2));
    assertThat(third).isCompletedWithValue(saved(3));
    assertThat(queue.heldBytes()).isZero();
  }

  @Test
  void batchesThatADoubtedClockHasDatedAreNotSentAgain() {
    var refusedByTheLog = queue.save(new byte[1], true);
    var waiting = queue.save(new byte[2], true);
    queue.doubtDates();
    nowMs++;
    var later = queue.save(new byte[3], true);
    entries.get(0).outcome.complete(List.of(new Receipt.TryAgain()));
    queue.poll();
    entries.get(1).commit();

    assertThat(List.of(refusedByTheLog, waiting, later))
        .map(SaveQueueTest::status)
        .containsExactly(503, 503, 200);
    assertThat(queue.heldBytes()).isZero();
  }

  @Test
  void repeatsOnlyBatchesThatTheSiteWouldRecognize() {
    queue.save(new byte[1], false);
    var anonymous = queue.save(new byte[2], false);
    var named = queue.save(new byte[3], true);
    queue.poll();
    entries.get(1).fail();
    assertThat(status(anonymous)).isEqualTo(503);
    queue.poll();
    assertThat(entries.get(2).sizes).containsExactly(3);
    entries.get(2).commit();
    assertThat(named).isCompletedWithValue(saved(3));
  }

  @Test
  void repeatsAnyBatchThatIsKnownNotToBeSaved() {
    var anonymous = queue.save(new byte[1], false);
    entries.get(0).outcome.complete(List.of(new Receipt.TryAgain()));
    queue.poll();
    entries.get(1).commit();
    assertThat(anonymous).isCompletedWithValue(saved(1));
  }

  @Test
  void givesUpAfterAWhile() {
    var named = queue.save(new byte[1], true);
    nowMs += SaveQueue.TIMEOUT_MS + 1;
    entries.get(0).fail();
    queue.poll();
    assertThat(status(named)).isEqualTo(503);
    assertThat(queue.heldBytes()).isZero();
  }

  @Test
  void boundsEntriesAndBytesWhileTheLogIsStuck() {
    for (int held = 0; held < SaveQueue.MAX_HELD_BYTES; held += SaveQueue.ENTRY_BYTES) {
      assertThat(queue.save(new byte[SaveQueue.ENTRY_BYTES], true)).isNotDone();
      queue.poll();
    }
    assertThat(entries).hasSize(SaveQueue.MAX_ENTRIES_IN_FLIGHT);
    assertThat(status(queue.save(new byte[1], true))).isEqualTo(429);
    entries.get(0).commit();
    assertThat(queue.save(new byte[1], true)).isNotDone();
  }
}
