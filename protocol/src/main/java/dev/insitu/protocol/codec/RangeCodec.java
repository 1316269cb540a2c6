package dev.insitu.protocol.codec;

import dev.insitu.rules.ColumnRange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stored form of sites' ranges, which came with level 10. */
public final class RangeCodec {
  /** Added to the number of a filter, it says that ranges follow. */
  private static final long WITH_RANGES = 1L << Integer.SIZE;

  record Filtering(int filter, Map<String, List<ColumnRange>> ranges) {}

  private RangeCodec() {}

  /** Without ranges it is only the number, as at the levels before. */
  static void writeFiltering(ByteWriter out, int filter, Map<String, List<ColumnRange>> ranges) {
    out.writeVarLong(ranges.isEmpty() ? filter : filter + WITH_RANGES);
    if (!ranges.isEmpty()) {
      out.writeBytes(encode(ranges));
    }
  }

  static Filtering readFiltering(ByteReader in) {
    long head = in.readVarLong();
    long filter = head > Integer.MAX_VALUE ? head - WITH_RANGES : head;
    WireException.require(filter == (int) filter, "unknown filter");
    return new Filtering((int) filter, head == filter ? Map.of() : decode(in.readBytes()));
  }

  /** No ranges take no bytes. */
  public static byte[] encode(Map<String, List<ColumnRange>> bySite) {
    ByteWriter out = new ByteWriter();
    new TreeMap<>(bySite)
        .forEach(
            (site, ranges) -> {
              out.writeString(site);
              write(out, ranges);
            });
    return out.toByteArray();
  }

  public static Map<String, List<ColumnRange>> decode(byte[] bytes) {
    Map<String, List<ColumnRange>> bySite = new TreeMap<>();
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      bySite.put(in.readString(), read(in));
    }
    return bySite;
  }

  static void write(ByteWriter out, List<ColumnRange> ranges) {
    out.writeList(
        ranges,
        range -> {
          out.writeVarLong(range.column());
          out.writeSignedLong(range.low());
          out.writeSignedLong(range.high());
        });
  }

  static List<ColumnRange> read(ByteReader in) {
    return in.readList(
        () -> new ColumnRange(in.readVarInt(), in.readSignedLong(), in.readSignedLong()));
  }
}
