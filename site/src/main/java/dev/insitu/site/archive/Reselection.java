package dev.insitu.site.archive;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How far a new {@link Archive} has got with the events that the site's log no longer has. It takes
 * them from the archive that the same rule had while some lists were empty, and from that one's
 * {@link Candidates}, in equal steps at each beat.
 *
 * @param source the id of that archive
 * @param untilMs when it gives up, so that the lane's rules open within their hour
 */
record Reselection(long source, List<String> lists, long nextSeq, long untilMs) {
  static final int ROWS_PER_BEAT = 4096;

  /** Few of them are written again, as a rule. */
  private static final int CANDIDATES_PER_BEAT = 4 * ROWS_PER_BEAT;

  /** With the usual beats it gets through 14 million events, or 58 million candidates, by then. */
  static final long MOST_MS = 30 * 60_000;

  /** Shows the next step's rows to the taker, and returns what is left, if anything. */
  @Nullable Reselection step(Archive from, long untilSeq, BiConsumer<Long, byte[]> taker) {
    NavigableMap<Long, byte[]> rows = new TreeMap<>();
    long reachedSeq = read(from::scan, untilSeq, ROWS_PER_BEAT, rows);
    Candidates candidates = from.candidates();
    if (candidates != null) {
      reachedSeq = read(candidates::scan, reachedSeq, CANDIDATES_PER_BEAT, rows);
    }
    rows.headMap(reachedSeq).forEach(taker);
    return reachedSeq < untilSeq ? new Reselection(source, lists, reachedSeq, untilMs) : null;
  }

  private interface Rows {
    void scan(long fromSeq, long untilSeq, Archive.RowVisitor visitor);
  }

  /** Returns the number before which it has read all. */
  private long read(Rows from, long untilSeq, int most, Map<Long, byte[]> into) {
    int full = into.size() + most;
    long[] reachedSeq = {untilSeq};
    from.scan(
        nextSeq,
        untilSeq,
        (seq, row) -> {
          into.put(seq, row);
          reachedSeq[0] = into.size() < full ? untilSeq : seq + 1;
          return into.size() < full;
        });
    return reachedSeq[0];
  }

  /** It must come last in its row. Below feature level 13 it has only one list. */
  void write(ByteWriter out) {
    out.writeLong(source);
    out.writeString(lists.get(0));
    out.writeVarLong(nextSeq);
    out.writeSignedLong(untilMs);
    lists.stream().skip(1).forEach(out::writeString);
  }

  static Reselection read(ByteReader in) {
    long source = in.readLong();
    List<String> lists = new ArrayList<>(List.of(in.readString()));
    long nextSeq = in.readVarLong();
    long untilMs = in.readSignedLong();
    while (in.hasMore()) {
      lists.add(in.readString());
    }
    return new Reselection(source, lists, nextSeq, untilMs);
  }
}
