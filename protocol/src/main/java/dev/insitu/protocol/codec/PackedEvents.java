package dev.insitu.protocol.codec;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.Value;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * Events of one stream and site, in arrays. Each value is a kind and a number, as in a {@link
 * RowLayout}, and one that is no number is held as bytes. So a batch can go from its text to its
 * rows, and from those to the index, without any {@link Event} being made, and a value takes nine
 * bytes more than its encoding at most.
 *
 * <p>The setters fill the row after the last, which {@link #endRow} then adds. A value that was
 * never set is missing.
 */
public final class PackedEvents extends AbstractList<Event> implements RandomAccess {
  // Kinds. Those from NUMERAL up also hold the numeral's shape.
  static final int OTHER = 0;
  private static final int INT = 1;
  private static final int CHANCE = 2;
  private static final int NUMERAL = 3;

  final int width;
  long[] times;

  // By row, and then by column.
  byte[] kinds;
  long[] numbers;

  /** The number of a value of the kind OTHER is its offset in here. At 0 is the missing value. */
  final ByteWriter others = new ByteWriter();

  private final String site;
  private int size;

  public PackedEvents(String site, int columns, int expectedRows) {
    this.site = site;
    this.width = columns;
    this.times = new long[Math.max(1, expectedRows)];
    this.kinds = new byte[times.length * width];
    this.numbers = new long[kinds.length];
    others.writeValue(Value.ABSENT);
  }

  /** The events themselves, if they are in a table already. */
  public static PackedEvents of(List<Event> events) {
    if (events instanceof PackedEvents table) {
      return table;
    }
    PackedEvents table =
        events.isEmpty()
            ? new PackedEvents("", 0, 0)
            : new PackedEvents(events.get(0).site(), events.get(0).values().size(), events.size());
    for (Event event : events) {
      for (int column = 0; column < table.width; column++) {
        table.setValue(column, event.values().get(column));
      }
      table.endRow(event.time());
    }
    return table;
  }

  public void setValue(int column, Value value) {
    if (value instanceof Value.Int whole) {
      setNumber(column, whole.number());
    } else if (value instanceof Value.Chance chance) {
      setChance(column, chance.probability());
    } else if (!(value instanceof Value.Text text
        && setNumeral(column, Numeral.codeOf(text.text())))) {
      setOther(cell(column), value);
    }
  }

  public void setText(int column, char[] text, int offset, int length) {
    if (!setNumeral(column, Numeral.codeOf(text, offset, length))) {
      setOther(cell(column), new Value.Text(new String(text, offset, length)));
    }
  }

  private boolean setNumeral(int column, long code) {
    if (code != Numeral.NO_CODE) {
      int shape = Numeral.shapeOf(code);
      put(cell(column), NUMERAL + shape, Numeral.numberOf(code, shape));
    }
    return code != Numeral.NO_CODE;
  }

  public void setNumber(int column, long number) {
    put(cell(column), INT, number);
  }

  public void setChance(int column, double probability) {
    if (Decimal.fits(probability, Decimal.MAX_PLACES)) {
      put(cell(column), CHANCE, Decimal.digitsAt(probability, Decimal.MAX_PLACES));
    } else {
      setOther(cell(column), new Value.Chance(probability));
    }
  }

  public void endRow(long timeMs) {
    reserve(1);
    times[size++] = timeMs;
  }

  /** The rows are used again as they are, so the next ones must set the same columns. */
  @Override
  public void clear() {
    size = 0;
    others.truncate(1);
  }

  @Override
  public int size() {
    return size;
  }

  /** The values that are no numbers take at least so much in a {@link RowLayout}. */
  public int otherBytes() {
    return others.size() - 1;
  }

  public int columns() {
    return width;
  }

  @Override
  public Event get(int row) {
    Objects.checkIndex(row, size);
    Value[] values = new Value[width];
    for (int column = 0; column < width; column++) {
      values[column] = value(row, column);
    }
    return new Event(times[row], site, Arrays.asList(values));
  }

  public long timeMs(int row) {
    return times[row];
  }

  public Value value(int row, int column) {
    int cell = row * width + column;
    return switch (kinds[cell]) {
      case OTHER -> other(cell).readValue();
      case INT -> new Value.Int(numbers[cell]);
      case CHANCE -> new Value.Chance(chance(row, column));
      default -> new Value.Text(new Numeral(kinds[cell] - NUMERAL, numbers[cell]).text());
    };
  }

  /** NaN unless the value is a {@link Value.Chance}. */
  public double chance(int row, int column) {
    int cell = row * width + column;
    return kinds[cell] == CHANCE
        ? Decimal.value(numbers[cell], Decimal.MAX_PLACES)
        : value(row, column) instanceof Value.Chance chance ? chance.probability() : Double.NaN;
  }

  public boolean hasNumber(int row, int column) {
    return kinds[row * width + column] == INT;
  }

  public long number(int row, int column) {
    return numbers[row * width + column];
  }

  /** {@link Numeral#codeOf} a text or a whole number, as it is spelled. */
  public long code(int row, int column) {
    int cell = row * width + column;
    return kinds[cell] >= NUMERAL
        ? Numeral.codeOf(kinds[cell] - NUMERAL, numbers[cell])
        : kinds[cell] == INT ? Numeral.codeOf(numbers[cell]) : Numeral.NO_CODE;
  }

  /** Mixes a value into a {@link KeyedHash}, without making an object of it. */
  public long hash(long before, int row, int column) {
    int cell = row * width + column;
    long content = numbers[cell];
    if (kinds[cell] == OTHER) {
      ByteWriter value = new ByteWriter();
      value.copyValue(others, (int) content);
      content = value.keyedHash();
    }
    return KeyedHash.forTable(KeyedHash.forTable(before + kinds[cell]) ^ content);
  }

  /** Whether no value of the row is a choice or a long text, which cost more to test. */
  public boolean isOrdinary(int row) {
    for (int cell = row * width; otherBytes() > 0 && cell < (row + 1) * width; cell++) {
      if (kinds[cell] == OTHER && isCostly(other(cell))) {
        return false;
      }
    }
    return true;
  }

  private static boolean isCostly(ByteReader value) {
    int tag = value.readByte();
    return tag == ByteWriter.CHOICE
        || (tag == ByteWriter.TEXT && value.readCount() >= Expressions.PRICED_CHARACTERS);
  }

  private ByteReader other(int cell) {
    return others.readerAt((int) numbers[cell]);
  }

  /** Adds rows that the caller will fill, and returns the first. */
  int extend(int rows) {
    reserve(rows);
    size += rows;
    return size - rows;
  }

  /** Takes a range of bytes that {@link ByteWriter#writeValue} wrote. */
  void setEncoded(int cell, byte[] bytes, int from, int until) {
    put(cell, OTHER, others.size());
    others.writeRaw(bytes, from, until);
  }

  private void setOther(int cell, Value value) {
    put(cell, OTHER, others.size());
    others.writeValue(value);
  }

  private void put(int cell, int kind, long number) {
    kinds[cell] = (byte) kind;
    numbers[cell] = number;
  }

  private int cell(int column) {
    reserve(1);
    return size * width + column;
  }

  private void reserve(int rows) {
    if (size + rows > times.length) {
      grow(Math.max(size + rows, size + size / 2));
    }
  }

  private void grow(int rows) {
    times = Arrays.copyOf(times, rows);
    kinds = Arrays.copyOf(kinds, rows * width);
    numbers = Arrays.copyOf(numbers, rows * width);
  }
}
