package dev.insitu.node.connect;

import dev.insitu.node.ingest.Intake;
import dev.insitu.site.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** One partition's bookmark, and the records after it that have been read and not yet saved. */
final class PartitionBacklog {
  private final String name;
  private final List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();

  /** By offset, why those were refused that have gone to the dead letters. They stay refused. */
  private final NavigableMap<Long, String> reported = new TreeMap<>();

  private long bookmark;
  private int mostRecords = Integer.MAX_VALUE;

  /** Why the site can't take the first record even by itself, if it can't. */
  private @Nullable String refusal;

  PartitionBacklog(String name, long bookmark) {
    this.name = name;
    this.bookmark = bookmark;
  }

  void add(ConsumerRecord<byte[], byte[]> record) {
    records.add(record);
  }

  boolean isEmpty() {
    return records.isEmpty();
  }

  PartitionBatch next(Intake intake) {
    return refusal != null
        ? PartitionBatch.refusing(records.get(0), refusal)
        : PartitionBatch.of(
            records.subList(0, Math.min(mostRecords, records.size())), intake, reported);
  }

  /** The batch's dead letters, but for those that an earlier try has sent. */
  List<PartitionBatch.DeadLetter> takeDeadLetters(PartitionBatch batch) {
    return batch.deadLetters().stream()
        .filter(it -> reported.putIfAbsent(it.record().offset(), it.reason()) == null)
        .toList();
  }

  Batch.Bookmark move(PartitionBatch batch) {
    return new Batch.Bookmark(name, bookmark, batch.nextOffset());
  }

  void onSaved(PartitionBatch batch) {
    records.subList(0, batch.records()).clear();
    bookmark = batch.nextOffset();
    reported.headMap(bookmark).clear();
    refusal = null;
    // Batches grow back, since it may have been only a few records that were costly.
    mostRecords = (int) Math.min(Integer.MAX_VALUE, mostRecords + mostRecords / 4L + 1);
  }

  /** The site will never take this batch whole. */
  void onTooMuch(PartitionBatch batch, String reason) {
    mostRecords = Math.max(1, batch.records() / 2);
    refusal = batch.records() == 1 ? reason : null;
  }
}
