package dev.insitu.protocol.codec;

import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.Arrays;
import java.util.List;

/**
 * How one batch's events are packed into rows of equal size, so that any one of them can be read
 * without the others. Each value is a kind and a number, and each of those is a {@link BitField}
 * that is just wide enough for this batch. Values that are no numbers follow the rows.
 */
public final class RowLayout {
  // A row's fields: these three, then a kind and a number for each column.
  private static final int TIME = 0;
  private static final int REST_OFFSET = 1;
  private static final int REST_LENGTH = 2;
  private static final int COLUMNS = 3;

  // Kinds. Those from NUMERAL up also hold the numeral's shape.
  private static final int IN_REST = 0;
  private static final int INT = 1;
  private static final int CHANCE = 2;
  private static final int NUMERAL = 3;

  private final int count;
  private final BitField[] fields;
  private final int rowBytes;

  /** The bytes that follow a layout. */
  public interface Body {
    byte[] read(int offset, int length);
  }

  private RowLayout(int count, BitField[] fields) {
    this.count = count;
    this.fields = fields;
    this.rowBytes = (fields[fields.length - 1].endBit() + 7) / Byte.SIZE;
  }

  /** Writes a layout for these events of one stream, and then its body as counted bytes. */
  public static void write(ByteWriter out, List<Event> events) {
    int columns = events.isEmpty() ? 0 : events.get(0).values().size();
    long[][] numbers = new long[COLUMNS + 2 * columns][events.size()];
    ByteWriter rest = new ByteWriter();
    for (int row = 0; row < events.size(); row++) {
      split(events.get(row), row, numbers, rest);
    }
    BitField[] fields = new BitField[numbers.length];
    out.writeVarLong(events.size());
    out.writeVarLong(columns);
    for (int i = 0; i < fields.length; i++) {
      fields[i] = BitField.fitting(numbers[i], i == 0 ? 0 : fields[i - 1].endBit());
      fields[i].write(out);
    }
    int rowBytes = new RowLayout(events.size(), fields).rowBytes;
    byte[] body = new byte[events.size() * rowBytes + rest.size()];
    for (int i = 0; i < fields.length; i++) {
      for (int row = 0; fields[i].bits() > 0 && row < events.size(); row++) {
        fields[i].put(body, row * rowBytes, numbers[i][row]);
      }
    }
    System.arraycopy(rest.toByteArray(), 0, body, body.length - rest.size(), rest.size());
    out.writeBytes(body);
  }

  /** Leaves the reader at the body. */
  public static RowLayout read(ByteReader in) {
    int count = in.readVarInt();
    BitField[] fields = new BitField[COLUMNS + 2 * in.readCount()];
    for (int i = 0; i < fields.length; i++) {
      fields[i] = BitField.read(in, i == 0 ? 0 : fields[i - 1].endBit());
    }
    return new RowLayout(count, fields);
  }

  /** The events in a range of rows. */
  public Event[] events(Body body, int fromRow, int untilRow, String site) {
    byte[] rows = body.read(fromRow * rowBytes, (untilRow - fromRow) * rowBytes);
    Event[] events = new Event[untilRow - fromRow];
    for (int i = 0; i < events.length; i++) {
      events[i] = event(body, rows, i * rowBytes, site);
    }
    return events;
  }

  public int columns() {
    return (fields.length - COLUMNS) / 2;
  }

  /** No event's values that are no numbers take more. */
  public int mostRestBytes() {
    return (int) fields[REST_LENGTH].most();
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
    return body.read(row * rowBytes, (fields[REST_LENGTH].endBit() + 7) / Byte.SIZE);
  }

  private static void split(Event event, int row, long[][] numbers, ByteWriter rest) {
    int restOffset = rest.size();
    int field = COLUMNS;
    for (Value value : event.values()) {
      Numeral numeral = value instanceof Value.Text text ? Numeral.parse(text.text()) : null;
      if (numeral != null) {
        numbers[field][row] = NUMERAL + numeral.shape();
        numbers[field + 1][row] = numeral.number();
      } else if (value instanceof Value.Int integer) {
        numbers[field][row] = INT;
        numbers[field + 1][row] = integer.number();
      } else if (value instanceof Value.Chance chance
          && Decimal.fits(chance.probability(), Decimal.MAX_PLACES)) {
        numbers[field][row] = CHANCE;
        numbers[field + 1][row] = Decimal.at(chance.probability(), Decimal.MAX_PLACES).digits();
      } else {
        numbers[field][row] = IN_REST;
        rest.writeValue(value);
      }
      field += 2;
    }
    numbers[TIME][row] = event.time();
    numbers[REST_OFFSET][row] = restOffset;
    numbers[REST_LENGTH][row] = rest.size() - restOffset;
  }

  private Event event(Body body, byte[] rows, int offset, String site) {
    ByteReader rest = null;
    Value[] values = new Value[columns()];
    for (int column = 0; column < values.length; column++) {
      int kind = (int) fields[COLUMNS + 2 * column].get(rows, offset);
      if (kind == IN_REST) {
        rest = rest == null ? restOf(body, rows, offset) : rest;
        values[column] = rest.readValue();
      } else {
        values[column] = value(kind, fields[COLUMNS + 2 * column + 1].get(rows, offset));
      }
    }
    return new Event(fields[TIME].get(rows, offset), site, Arrays.asList(values));
  }

  private ByteReader restOf(Body body, byte[] rows, int offset) {
    return new ByteReader(
        body.read(
            count * rowBytes + (int) fields[REST_OFFSET].get(rows, offset),
            (int) fields[REST_LENGTH].get(rows, offset)));
  }

  private static Value value(int kind, long number) {
    return switch (kind) {
      case INT -> new Value.Int(number);
      case CHANCE -> new Value.Chance(new Decimal(number, Decimal.MAX_PLACES).value());
      default -> new Value.Text(new Numeral(kind - NUMERAL, number).text());
    };
  }
}
