package dev.insitu.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * One number in each of many rows, stored as how many steps it lies above the least of them. A
 * number that is the same in every row takes no bits at all.
 *
 * @param firstBit where the field begins in a row
 */
record BitField(int firstBit, int bits, long least, long step) {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** A field of this width lies within one word, wherever in its first byte it begins. */
  private static final int WORD_BITS = Long.SIZE - 7;

  static BitField fitting(long[] numbers, int firstBit) {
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
    return new BitField(
        firstBit, Long.SIZE - Long.numberOfLeadingZeros((most - least) / step), least, step);
  }

  static BitField read(ByteReader in, int firstBit) {
    int bits = in.readByte();
    return new BitField(firstBit, bits, in.readSignedLong(), bits == 0 ? 1 : in.readVarLong());
  }

  void write(ByteWriter out) {
    out.writeByte(bits);
    out.writeSignedLong(least);
    if (bits > 0) {
      out.writeVarLong(step);
    }
  }

  /** No row has a higher number. It is meant for lengths, which are far from overflowing. */
  long most() {
    return least + step * ((1L << bits) - 1);
  }

  int endBit() {
    return firstBit + bits;
  }

  /** The row begins at this offset, and must be zero where the field lies. */
  void put(byte[] rows, int offset, long number) {
    long steps = step == 1 ? number - least : (number - least) / step;
    for (int bit = firstBit; bit < endBit(); bit = (bit | 7) + 1) {
      rows[offset + (bit >> 3)] |= (byte) (steps >>> bit - firstBit << (bit & 7));
    }
  }

  long get(byte[] rows, int offset) {
    int start = offset + (firstBit >> 3);
    if (bits <= WORD_BITS && start + Long.BYTES <= rows.length) {
      long word = (long) WORD.get(rows, start);
      return least + step * (word >>> (firstBit & 7) & ~(-1L << bits));
    }
    long steps = 0;
    for (int bit = firstBit; bit < endBit(); bit = (bit | 7) + 1) {
      steps |= (rows[offset + (bit >> 3)] & 0xFFL) >>> (bit & 7) << bit - firstBit;
    }
    return least + step * (bits == Long.SIZE ? steps : steps & ~(-1L << bits));
  }

  private static long commonDivisor(long one, long other) {
    return other == 0 ? one : commonDivisor(other, one % other);
  }
}
