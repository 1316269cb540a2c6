package dev.insitu.site.archive;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;

/**
 * How far a new {@link Archive} has got with the events that the site's log no longer has. It takes
 * them from the archive that the same rule had while a list was empty, in equal steps at each beat.
 *
 * @param source the id of that archive
 * @param beatsLeft after so many it gives up, so that the lane's rules open within their hour
 */
record Reselection(long source, String list, long nextSeq, int beatsLeft) {
  static final int ROWS_PER_BEAT = 4096;

  /** Half an hour of the usual beats, in which it gets through 14 million events. */
  static final int MOST_BEATS = 3600;

  Reselection resumingAt(long seq) {
    return new Reselection(source, list, seq, beatsLeft - 1);
  }

  void write(ByteWriter out) {
    out.writeLong(source);
    out.writeString(list);
    out.writeVarLong(nextSeq);
    out.writeVarLong(beatsLeft);
  }

  static Reselection read(ByteReader in) {
    return new Reselection(in.readLong(), in.readString(), in.readVarLong(), in.readVarInt());
  }
}
