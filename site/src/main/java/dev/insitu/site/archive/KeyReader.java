package dev.insitu.site.archive;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the events of keys from an {@link Archive}. A filter asks about one key several times,
 * first for the numbers and then for each event, so both are kept for a while.
 */
final class KeyReader {
  /**
   * Enough for a dozen keys that are too large to weigh, whose events are counted in every beat.
   */
  private static final int MOST_SEQS = 1 << 19;

  /** What a key takes besides its numbers, in numbers. */
  private static final int SEQS_A_KEY = 128;

  private static final int FEWEST_KEPT_SEQS = 8192;
  private static final int MOST_ROW_BYTES = 2 << 20;
  private static final int BYTES_A_ROW = 48;

  /** The numbers of all of a key's events in a range, the highest first. */
  private static final class Known {
    final LongArrayList seqs = new LongArrayList();
    long fromSeq;
    long untilSeq;
  }

  private final Archive archive;
  private final Map<String, Known> known = new LinkedHashMap<>();
  private Long2ObjectMap<byte[]> rows = new Long2ObjectOpenHashMap<>();
  private long knownSeqs;
  private long rowBytes;

  KeyReader(Archive archive) {
    this.archive = archive;
  }

  /** The numbers of so many of the key's last events in a range, the highest first. */
  LongList before(String key, long fromSeq, long untilSeq, int most) {
    if (rowBytes > MOST_ROW_BYTES) {
      rows = new Long2ObjectOpenHashMap<>();
      rowBytes = 0;
    }
    if (untilSeq < archive.resumeSeq()) {
      return read(key, fromSeq, untilSeq, most);
    }
    Known own = takeUpToDate(key, most);
    if (fromSeq < own.fromSeq && own.seqs.size() < most) {
      own.seqs.addAll(read(key, fromSeq, own.fromSeq, most - own.seqs.size()));
      own.fromSeq = own.seqs.size() < most ? fromSeq : own.seqs.getLong(most - 1);
    }
    int found =
        LongArrays.binarySearch(
            own.seqs.elements(), 0, own.seqs.size(), fromSeq, LongComparators.OPPOSITE_COMPARATOR);
    keep(key, own);
    return new LongArrayList(
        own.seqs.elements(), 0, Math.min(most, found < 0 ? -found - 1 : found + 1));
  }

  /**
   * The numbers of all of them, whose rows are about to be read. Fetching each row by its number
   * would take ten times as long as reading the key again.
   */
  LongList all(String key, long fromSeq, long untilSeq) {
    LongList seqs = before(key, fromSeq, untilSeq, Integer.MAX_VALUE);
    return rows.keySet().containsAll(seqs) ? seqs : read(key, fromSeq, untilSeq, Integer.MAX_VALUE);
  }

  private Known takeUpToDate(String key, int most) {
    Known own = known.remove(key);
    if (own != null) {
      knownSeqs -= SEQS_A_KEY + own.seqs.size();
      LongList newer = read(key, own.untilSeq, archive.resumeSeq(), most);
      own.seqs.addAll(0, newer);
      own = newer.size() < most ? own : null;
    }
    if (own == null) {
      own = new Known();
      own.fromSeq = archive.resumeSeq();
    }
    own.untilSeq = archive.resumeSeq();
    return own;
  }

  private void keep(String key, Known own) {
    known.put(key, own);
    knownSeqs += SEQS_A_KEY + own.seqs.size();
    for (Iterator<Known> oldest = known.values().iterator();
        knownSeqs > MOST_SEQS;
        oldest.remove()) {
      knownSeqs -= SEQS_A_KEY + oldest.next().seqs.size();
    }
  }

  private LongList read(String key, long fromSeq, long untilSeq, int most) {
    LongList seqs = new LongArrayList();
    archive.scanKey(
        key,
        fromSeq,
        untilSeq,
        (seq, row) -> {
          seqs.add(seq);
          if (rowBytes < 3L * MOST_ROW_BYTES && rows.put(seq, row) == null) {
            rowBytes += BYTES_A_ROW + row.length;
          }
          return seqs.size() < most;
        });
    return seqs;
  }

  /** Forgets all but the numbers of large keys. */
  void endBeat() {
    rows = rows.isEmpty() ? rows : new Long2ObjectOpenHashMap<>();
    rowBytes = 0;
    if (known.values().removeIf(own -> own.seqs.size() < FEWEST_KEPT_SEQS)) {
      knownSeqs = known.values().stream().mapToLong(own -> SEQS_A_KEY + own.seqs.size()).sum();
    }
  }

  long heldBytes() {
    return Long.BYTES * knownSeqs + rowBytes;
  }

  byte @Nullable [] row(long seq) {
    byte[] row = rows.get(seq);
    return row != null ? row : archive.row(seq);
  }
}
