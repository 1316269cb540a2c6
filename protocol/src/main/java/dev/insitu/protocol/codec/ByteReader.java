package dev.insitu.protocol.codec;

import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** Reads what a {@link ByteWriter} wrote. Bad bytes cause nothing but a {@link WireException}. */
public sealed class ByteReader permits EntryReader {
  private final byte[] bytes;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0);
  }

  public ByteReader(byte[] bytes, int offset) {
    this.bytes = bytes;
    this.position = offset;
  }

  /** A number from 0 to 255. */
  public int readByte() {
    require(position < bytes.length, "the bytes end too soon");
    return bytes[position++] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new WireException("a number is too long");
  }

  /** Reads an int that {@link ByteWriter#writeVarLong} wrote. */
  public int readVarInt() {
    long value = readVarLong();
    require(value == (int) value, "a number is too large");
    return (int) value;
  }

  public long readSignedLong() {
    long zigzag = readVarLong();
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  public long readLong() {
    long value = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      value = value << Byte.SIZE | readByte();
    }
    return value;
  }

  public double readDouble() {
    long packed = readVarLong();
    int places = (int) packed & ByteWriter.RAW_DOUBLE;
    return places == ByteWriter.RAW_DOUBLE
        ? Double.longBitsToDouble(readLong())
        : new Decimal(packed >>> ByteWriter.PLACES_BITS, places).value();
  }

  /** Reads the varint size of a list whose items take at least a byte each. */
  public int readCount() {
    long count = readVarLong();
    require(count >= 0 && count <= bytes.length - position, "a count exceeds the bytes left");
    return (int) count;
  }

  public String readString() {
    char[] text = new char[readCount()];
    for (int i = 0; i < text.length; i++) {
      text[i] = (char) readVarLong();
    }
    return new String(text);
  }

  public String readKey() {
    return readText(readByte());
  }

  public byte[] readBytes() {
    return Arrays.copyOfRange(bytes, skipBytes(), position);
  }

  /** Passes over what {@link #readBytes} would give, and returns where that begins. */
  public int skipBytes() {
    int length = readCount();
    position += length;
    return position - length;
  }

  public <T> List<T> readList(Supplier<T> readItem) {
    int count = readCount();
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(readItem.get());
    }
    return Collections.unmodifiableList(items);
  }

  public Value readValue() {
    int tag = readByte();
    return switch (tag) {
      case ByteWriter.ABSENT -> Value.ABSENT;
      case ByteWriter.CHANCE -> new Value.Chance(readDouble());
      case ByteWriter.CHOICE -> new Value.Choice(readList(this::readOutcome));
      default -> readCertain(tag);
    };
  }

  /** Passes over what {@link #readValue} would give. */
  void skipValue() {
    int tag = readByte();
    switch (tag) {
      case ByteWriter.ABSENT -> {}
      case ByteWriter.CHANCE -> readDouble();
      case ByteWriter.CHOICE -> {
        for (int left = readCount(); left > 0; left--) {
          skipCertain(readByte());
          readDouble();
        }
      }
      default -> skipCertain(tag);
    }
  }

  private void skipCertain(int tag) {
    for (int left = tag == ByteWriter.TEXT ? readCount() : 1; left > 0; left--) {
      readVarLong();
    }
  }

  public int position() {
    return position;
  }

  public boolean hasMore() {
    return position < bytes.length;
  }

  /** Reads a byte that is a position among these constants. */
  <T> T readOneOf(T[] constants) {
    int index = readByte();
    require(index < constants.length, "unknown constant");
    return constants[index];
  }

  /** The compiler inlines no method of an exception class, and this one runs for every byte. */
  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new WireException(otherwise);
    }
  }

  private Value.Outcome readOutcome() {
    return new Value.Outcome(readCertain(readByte()), readDouble());
  }

  private Value readCertain(int tag) {
    return tag == ByteWriter.INT ? new Value.Int(readSignedLong()) : new Value.Text(readText(tag));
  }

  private String readText(int tag) {
    return tag == ByteWriter.TEXT
        ? readString()
        : new Numeral(tag - ByteWriter.NUMERAL, readVarLong()).text();
  }
}
