package dev.insitu.ingest;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What a site must remember of some rows besides their events, to know them again: whether each
 * gave a time, and the id that it brought. All rows take the same room, which is none if each has a
 * time and none an id. The site's log keeps these bytes.
 */
public final class RowMarks {
  private static final int UNTIMED = 1;
  private static final int HAS_ID = 2;

  public static final RowMarks NONE = new RowMarks(0, new byte[0]);

  private static final int WIDTH_WITH_IDS = 1 + RowId.BYTES;

  private final int width;
  private final byte[] bytes;

  /** Each row has a byte of flags, and then its id if the width has room for that. */
  public RowMarks(int width, byte[] bytes) {
    this.width = width;
    this.bytes = bytes;
  }

  /** The ids may end before the rows do. */
  public static RowMarks of(int rows, BitSet untimed, @Nullable RowId[] ids) {
    int width = ids.length > 0 ? WIDTH_WITH_IDS : untimed.isEmpty() ? 0 : 1;
    ByteWriter out = new ByteWriter(rows * width);
    RowId none = new RowId(0, 0);
    for (int row = 0; row < rows && width > 0; row++) {
      RowId id = row < ids.length ? ids[row] : null;
      out.writeByte((untimed.get(row) ? UNTIMED : 0) | (id == null ? 0 : HAS_ID));
      if (width == WIDTH_WITH_IDS) {
        (id == null ? none : id).write(out);
      }
    }
    return new RowMarks(width, out.toByteArray());
  }

  public static RowMarks read(ByteReader in) {
    return new RowMarks(in.readByte(), in.readBytes());
  }

  public void write(ByteWriter out) {
    out.writeByte(width);
    out.writeBytes(bytes);
  }

  public int width() {
    return width;
  }

  public byte[] bytes() {
    return bytes;
  }

  public boolean hasIds() {
    return width == WIDTH_WITH_IDS;
  }

  public boolean isTimed(int row) {
    return width == 0 || (bytes[row * width] & UNTIMED) == 0;
  }

  public @Nullable RowId id(int row) {
    return hasIds() && (bytes[row * width] & HAS_ID) != 0
        ? RowId.read(new ByteReader(bytes, row * width + 1))
        : null;
  }

  /** The marks of only these rows. */
  public RowMarks select(BitSet rows, boolean withIds) {
    boolean keepsIds = withIds && hasIds();
    int kept = keepsIds ? width : rows.stream().allMatch(this::isTimed) ? 0 : 1;
    byte[] chosen = new byte[kept * rows.cardinality()];
    if (keepsIds) {
      for (int row = rows.nextSetBit(0), at = 0; row >= 0; row = rows.nextSetBit(row + 1)) {
        System.arraycopy(bytes, row * width, chosen, width * at++, width);
      }
    } else if (kept > 0) {
      for (int row = rows.nextSetBit(0), at = 0; row >= 0; row = rows.nextSetBit(row + 1)) {
        chosen[at++] = (byte) (bytes[row * width] & UNTIMED);
      }
    }
    return new RowMarks(kept, chosen);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowMarks marks
        && width == marks.width
        && Arrays.equals(bytes, marks.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}
