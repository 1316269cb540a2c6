package dev.insitu.ingest;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import java.util.HexFormat;

/** The id that a row brings along, as those of files do. A site saves each once for a stream. */
public record RowId(long high, long low) {
  /** The field or the CSV column that holds it. No declared column can have this name. */
  public static final String FIELD = "@id";

  public static final int BYTES = 2 * Long.BYTES;

  private static final int DIGITS = 2 * BYTES;

  static RowId parse(CharSequence text) {
    try {
      if (text.length() == DIGITS) {
        return new RowId(
            HexFormat.fromHexDigitsToLong(text, 0, DIGITS / 2),
            HexFormat.fromHexDigitsToLong(text, DIGITS / 2, DIGITS));
      }
    } catch (NumberFormatException notHex) {
      // Reported below, like a text of another length.
    }
    throw new BadValue(FIELD + " must be 32 hex digits, not " + BadValue.quote(text.toString()));
  }

  public static RowId read(ByteReader in) {
    return new RowId(in.readLong(), in.readLong());
  }

  public void write(ByteWriter out) {
    out.writeLong(high);
    out.writeLong(low);
  }
}
