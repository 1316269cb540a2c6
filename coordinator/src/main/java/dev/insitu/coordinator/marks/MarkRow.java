package dev.insitu.coordinator.marks;

import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Command.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The value of a row of {@link SentMarks}: the beat in which they were noted, and each mark's
 * distance from the last and its length. More such parts may follow, each after a separator.
 *
 * @param beat the latest of all parts
 * @param marks as few as say the same, in time order
 */
record MarkRow(long beat, List<Mark> marks) {
  /** A zero that is written in two bytes, as no number ever is. */
  private static final byte[] SEPARATOR = {(byte) 0x80, 0};

  static MarkRow decode(byte[] value, long startMs, Relevance relevance, String key, String site) {
    ByteReader in = new ByteReader(value);
    List<Mark> marks = new ArrayList<>();
    long beat = Long.MIN_VALUE;
    int parts = 0;
    for (; in.hasMore(); parts++) {
      if (isSeparator(value, in.position())) {
        in.readVarLong();
      }
      beat = Math.max(beat, in.readSignedLong());
      for (long lastMs = startMs; in.hasMore() && !isSeparator(value, in.position()); ) {
        long firstMs = lastMs + in.readVarLong();
        lastMs = firstMs + in.readVarLong();
        marks.add(new Mark(relevance, key, site, firstMs, lastMs));
      }
    }
    return new MarkRow(beat, parts > 1 ? Mark.joined(marks) : marks);
  }

  private static boolean isSeparator(byte[] value, int at) {
    return value[at] == SEPARATOR[0] && value[at + 1] == SEPARATOR[1];
  }

  MarkRow with(MarkRow other) {
    return new MarkRow(
        Math.max(beat, other.beat),
        Mark.joined(Stream.concat(marks.stream(), other.marks.stream()).toList()));
  }

  /** As a whole value, or as a part to append to one, which needs data format 9. */
  byte[] encode(long startMs, boolean asPart) {
    ByteWriter value = new ByteWriter();
    value.writeRaw(SEPARATOR, 0, asPart ? SEPARATOR.length : 0);
    value.writeSignedLong(beat);
    long lastMs = startMs;
    for (Mark mark : marks) {
      value.writeVarLong(mark.firstMs() - lastMs);
      value.writeVarLong(mark.lastMs() - mark.firstMs());
      lastMs = mark.lastMs();
    }
    return value.toByteArray();
  }
}
