package dev.insitu.site.archive;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;

/**
 * How far a new {@link Archive} has got with the events that the site's log no longer has. It takes
 * them from the archive that the same rule had while a list was empty, in equal steps at each beat.
 *
 * @param source the id of that archive
 * @param untilMs when it gives up, so that the lane's rules open within their hour
 */
record Reselection(long source, String list, long nextSeq, long untilMs) {
  static final int ROWS_PER_BEAT = 4096;

  /** With the usual beats it gets through 14 million events in that time. */
  static final long MOST_MS = 30 * 60_000;

  Reselection resumingAt(long seq) {
    return new Reselection(source, list, seq, untilMs);
  }

  void write(ByteWriter out) {
    out.writeLong(source);
    out.writeString(list);
    out.writeVarLong(nextSeq);
    out.writeSignedLong(untilMs);
  }

  static Reselection read(ByteReader in) {
    return new Reselection(in.readLong(), in.readString(), in.readVarLong(), in.readSignedLong());
  }
}
