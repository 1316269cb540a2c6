package dev.insitu.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * One number in each of many rows, stored as how many steps it lies above the least of them. A
 * number that is the same in every row takes no bits at all.
 */
final class BitField {
  /** Fields are read and written in words, so an array of rows needs so many bytes after them. */
  static final int SLACK_BYTES = Long.BYTES;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Where the field begins in a row. */
  private int firstBit;

  private int bits;
  private long mask;
  private long least;
  private long step;

  /** Writes the narrowest field that holds these numbers. */
  static void writeFitting(ByteWriter out, long[] numbers) {
    long least = numbers.length == 0 ? 0 : numbers[0];
    long most = least;
    for (long number : numbers) {
      least = Math.min(least, number);
      most = Math.max(most, number);
    }
    boolean overflows = most - least < 0;
    long step = overflows || most == least ? 1 : most - least;
    for (int row = 0; step != 1 && row < numbers.length; row++) {
      step = commonDivisor(numbers[row] - least, step);
    }
    out.writeByte(Long.SIZE - Long.numberOfLeadingZeros((most - least) / step));
    out.writeSignedLong(least);
    if (most != least) {
      out.writeVarLong(step);
    }
  }

  /** Becomes the field that comes next, which begins at this bit, and returns its end. */
  int load(ByteReader in, int atBit) {
    firstBit = atBit;
    bits = in.readByte();
    mask = bits == 0 ? 0 : -1L >>> -bits;
    least = in.readSignedLong();
    step = bits == 0 ? 1 : in.readVarLong();
    return endBit();
  }

  boolean isConstant() {
    return bits == 0;
  }

  /** No row has a higher number. It is meant for lengths, which are far from overflowing. */
  long most() {
    return least + step * mask;
  }

  int endBit() {
    return firstBit + bits;
  }

  /** The rows must be zero where the field lies. */
  void putAll(byte[] rows, int rowBytes, long[] numbers) {
    int shift = firstBit & 7;
    int start = firstBit >> 3;
    for (long number : numbers) {
      long steps = step == 1 ? number - least : (number - least) / step;
      WORD.set(rows, start, (long) WORD.get(rows, start) | steps << shift);
      if (shift + bits > Long.SIZE) {
        rows[start + Long.BYTES] |= (byte) (steps >>> -shift);
      }
      start += rowBytes;
    }
  }

  /** The number in the row that begins at this offset. */
  long get(byte[] rows, int offset) {
    int shift = firstBit & 7;
    int start = offset + (firstBit >> 3);
    long steps = (long) WORD.get(rows, start) >>> shift;
    if (shift + bits > Long.SIZE) {
      steps |= (long) rows[start + Long.BYTES] << -shift;
    }
    return least + step * (steps & mask);
  }

  /** Puts the numbers of so many rows at every {@code stride}th place from {@code first} on. */
  void getAll(byte[] rows, int rowBytes, int count, long[] target, int first, int stride) {
    for (int row = 0; row < count; row++) {
      target[first + row * stride] = bits == 0 ? least : get(rows, row * rowBytes);
    }
  }

  void getAll(byte[] rows, int rowBytes, int count, byte[] target, int first, int stride) {
    for (int row = 0; row < count; row++) {
      target[first + row * stride] = (byte) (bits == 0 ? least : get(rows, row * rowBytes));
    }
  }

  private static long commonDivisor(long one, long other) {
    return other == 0 ? one : commonDivisor(other, one % other);
  }
}
