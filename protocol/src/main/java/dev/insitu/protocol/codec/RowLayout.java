package dev.insitu.protocol.codec;

import dev.insitu.rules.Event;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * How one batch's events are packed into rows of equal size, so that any one of them can be read
 * without the others. Each value is a kind and a number, and each of those is a {@link BitField}
 * that is just wide enough for this batch. Values that are no numbers follow the rows.
 *
 * <p>A layout takes several times less room as bytes, so a reader keeps those, and loads them into
 * one object in turn.
 */
public final class RowLayout {
  // A row's fields: these three, then a kind and a number for each column.
  private static final int TIME = 0;
  private static final int REST_OFFSET = 1;
  private static final int REST_LENGTH = 2;
  private static final int COLUMNS = 3;

  private BitField[] fields = {};
  private int count;
  private int columns;
  private int rowBytes;

  /** Room for the rows that are being unpacked. */
  private byte[] rows = {};

  /** The bytes that follow a layout. */
  public interface Body {
    /** Fills the start of the target. */
    void read(int offset, byte[] target, int length);
  }

  /** Writes a layout for these events of one stream, and then its body as counted bytes. */
  public static void write(ByteWriter out, List<Event> events) {
    PackedEvents table = PackedEvents.of(events);
    ByteWriter rest = new ByteWriter(table.otherBytes());
    int[] restOffsets = new int[table.size() + 1];
    for (int row = 0; row < table.size(); row++) {
      for (int cell = row * table.width; cell < (row + 1) * table.width; cell++) {
        if (table.kinds[cell] == PackedEvents.OTHER) {
          rest.copyValue(table.others, (int) table.numbers[cell]);
        }
      }
      restOffsets[row + 1] = rest.size();
    }
    int start = out.size();
    out.writeVarLong(table.size());
    out.writeVarLong(table.width);
    long[] numbers = new long[table.size()];
    for (int field = 0; field < COLUMNS + 2 * table.width; field++) {
      gather(table, restOffsets, field, numbers);
      BitField.writeFitting(out, numbers);
    }
    RowLayout layout = new RowLayout().load(new ByteReader(out.toByteArray(), start));
    int bytes = table.size() * layout.rowBytes;
    byte[] rows = new byte[bytes + BitField.SLACK_BYTES];
    for (int field = 0; field < layout.fields.length; field++) {
      if (!layout.fields[field].isConstant()) {
        gather(table, restOffsets, field, numbers);
        layout.fields[field].putAll(rows, layout.rowBytes, numbers);
      }
    }
    out.writeVarLong((long) bytes + rest.size());
    out.writeRaw(rows, 0, bytes);
    out.writeRaw(rest.toByteArray(), 0, rest.size());
  }

  private static void gather(PackedEvents table, int[] restOffsets, int field, long[] numbers) {
    int cell = (field - COLUMNS) / 2;
    if (field == TIME) {
      System.arraycopy(table.times, 0, numbers, 0, numbers.length);
    } else if (field < COLUMNS) {
      for (int row = 0; row < numbers.length; row++) {
        numbers[row] =
            field == REST_OFFSET ? restOffsets[row] : restOffsets[row + 1] - restOffsets[row];
      }
    } else if ((field - COLUMNS) % 2 == 0) {
      for (int row = 0; row < numbers.length; row++, cell += table.width) {
        numbers[row] = table.kinds[cell];
      }
    } else {
      for (int row = 0; row < numbers.length; row++, cell += table.width) {
        numbers[row] = table.kinds[cell] == PackedEvents.OTHER ? 0 : table.numbers[cell];
      }
    }
  }

  /** Becomes the layout that comes next, and leaves the reader at the body. */
  public RowLayout load(ByteReader in) {
    count = in.readVarInt();
    columns = in.readCount();
    if (fields.length < COLUMNS + 2 * columns) {
      fields = new BitField[COLUMNS + 2 * columns];
      Arrays.setAll(fields, unused -> new BitField());
    }
    int bits = 0;
    for (int field = 0; field < COLUMNS + 2 * columns; field++) {
      bits = fields[field].load(in, bits);
    }
    rowBytes = (bits + 7) / Byte.SIZE;
    return this;
  }

  /** Adds a range of rows to a table of the same width, with the values of only these columns. */
  public void unpack(Body body, int fromRow, int untilRow, BitSet wanted, PackedEvents table) {
    int size = untilRow - fromRow;
    int bytes = size * rowBytes;
    if (bytes + BitField.SLACK_BYTES > rows.length) {
      rows = new byte[bytes + BitField.SLACK_BYTES];
    }
    body.read(fromRow * rowBytes, rows, bytes);
    int first = table.extend(size);
    fields[TIME].getAll(rows, rowBytes, size, table.times, first, 1);
    for (int column = wanted.nextSetBit(0);
        column >= 0 && column < columns;
        column = wanted.nextSetBit(column + 1)) {
      int cell = first * columns + column;
      fields[COLUMNS + 2 * column + 1].getAll(rows, rowBytes, size, table.numbers, cell, columns);
      fields[COLUMNS + 2 * column].getAll(rows, rowBytes, size, table.kinds, cell, columns);
    }
    if (size > 0 && mostRestBytes() > 0) {
      unpackRest(body, size, wanted, table);
    }
  }

  private void unpackRest(Body body, int size, BitSet wanted, PackedEvents table) {
    int last = (size - 1) * rowBytes;
    int from = (int) fields[REST_OFFSET].get(rows, 0);
    int until = (int) (fields[REST_OFFSET].get(rows, last) + fields[REST_LENGTH].get(rows, last));
    byte[] bytes = read(body, count * rowBytes + from, until - from);
    ByteReader rest = new ByteReader(bytes);
    for (int row = 0; row < size; row++) {
      for (int column = 0; column < columns; column++) {
        if (fields[COLUMNS + 2 * column].get(rows, row * rowBytes) == PackedEvents.OTHER) {
          int start = rest.position();
          rest.skipValue();
          if (wanted.get(column)) {
            int cell = (table.size() - size + row) * columns + column;
            table.setEncoded(cell, bytes, start, rest.position());
          }
        }
      }
    }
  }

  /** No event's values that are no numbers take more. */
  public int mostRestBytes() {
    return (int) fields[REST_LENGTH].most();
  }

  public int columns() {
    return columns;
  }

  public int rowBytes() {
    return rowBytes;
  }

  /** What one event's values that are no numbers take. */
  public int restBytes(Body body, int row) {
    return (int) fields[REST_LENGTH].get(headOf(body, row), 0);
  }

  public long timeMs(Body body, int row) {
    return fields[TIME].get(headOf(body, row), 0);
  }

  /** The fields of a row that come before its columns. */
  private byte[] headOf(Body body, int row) {
    return read(body, row * rowBytes, (fields[REST_LENGTH].endBit() + 7) / Byte.SIZE);
  }

  private static byte[] read(Body body, int offset, int length) {
    byte[] bytes = new byte[length + BitField.SLACK_BYTES];
    body.read(offset, bytes, length);
    return bytes;
  }
}
