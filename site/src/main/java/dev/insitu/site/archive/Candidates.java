package dev.insitu.site.archive;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.site.archive.Archive.RowVisitor;
import dev.insitu.site.archive.RowKeys.Table;
import dev.insitu.site.archive.SortedStore.Write;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * The events that an {@link Archive} does not select, but may want once a list is first filled.
 * Only a {@link Reselection} reads them. Its archive writes their rows together with its own.
 */
final class Candidates {
  /**
   * An empty list may make candidates of all of a site's events, and must not fill its disk. A
   * reselection could hardly get through more.
   */
  static final long MOST = 50_000_000;

  private final SortedStore store;
  private final byte[] byNumber;
  private final List<Write> unwritten;

  /** It has none with a lower number. */
  long firstSeq;

  /** None from this instant on is missing. */
  long keptFromMs;

  long newestMs = Time.MIN_TIME;
  private long count;

  Candidates(
      SortedStore store, long archive, List<Write> unwritten, long firstSeq, long keptFromMs) {
    this.store = store;
    this.byNumber = RowKeys.of(Table.CANDIDATES, archive);
    this.unwritten = unwritten;
    this.firstSeq = firstSeq;
    this.keptFromMs = keptFromMs;
  }

  static Candidates read(ByteReader in, SortedStore store, long archive, List<Write> unwritten) {
    Candidates read =
        new Candidates(store, archive, unwritten, in.readSignedLong(), in.readSignedLong());
    read.newestMs = in.readSignedLong();
    read.count = in.readSignedLong();
    return read;
  }

  void write(ByteWriter out) {
    LongStream.of(firstSeq, keptFromMs, newestMs, count).forEach(out::writeSignedLong);
  }

  void put(long seq, byte[] row) {
    unwritten.add(Write.put(RowKeys.and(byNumber, seq), row));
    newestMs = Math.max(newestMs, ArchivedRows.timeMs(row));
    count++;
  }

  /** How many more there are than are kept. */
  long beyond(long most) {
    return count - most;
  }

  /**
   * Drops at most so many of the oldest, while they were saved at such an instant. All its rows
   * must have been written.
   */
  void dropOldest(long most, LongPredicate savedAt) {
    long least = count - most;
    scan(
        firstSeq,
        Long.MAX_VALUE,
        (seq, row) -> {
          long savedAtMs = ArchivedRows.savedAtMs(row);
          if (count <= least || !savedAt.test(savedAtMs)) {
            return false;
          }
          delete(seq);
          firstSeq = seq + 1;
          keptFromMs = Math.max(keptFromMs, savedAtMs + 2 * Time.EARLIEST_MS);
          return true;
        });
  }

  void forgetFrom(long fromSeq) {
    scan(fromSeq, Long.MAX_VALUE, (seq, row) -> delete(seq));
    firstSeq = Math.min(firstSeq, fromSeq);
  }

  private boolean delete(long seq) {
    count--;
    return unwritten.add(Write.delete(RowKeys.and(byNumber, seq)));
  }

  void scan(long fromSeq, long untilSeq, RowVisitor visitor) {
    RowKeys.scan(store, byNumber, fromSeq, untilSeq, visitor);
  }
}
