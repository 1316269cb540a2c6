package dev.insitu.protocol.codec.coding;

import java.util.Arrays;

/** The writing end of the range coder. */
public final class RangeEncoder extends Coder {
  private static final byte[] EMPTY = {};

  private byte[] bytes = EMPTY;
  private int size;

  /** The start of the range, less the bytes already written. It may overflow into them. */
  private long low;

  public RangeEncoder(int format) {
    super(format);
  }

  public void begin() {
    beginMessage(Integer.MAX_VALUE);
    size = 0;
    low = 0;
  }

  /** Ends on the roundest number in the range, as the decoder reads zeros past the end. */
  public byte[] finish() {
    long whole = low + FULL_RANGE - 1 & -FULL_RANGE;
    if (size > 0 && whole < low + range) {
      low = whole;
      carry();
    } else {
      low = low + MIN_RANGE - 1 & -MIN_RANGE;
      shift();
    }
    byte[] message = Arrays.copyOf(bytes, Math.max(size, leastLength()));
    endMessage(message.length);
    bytes = EMPTY;
    return message;
  }

  @Override
  int split(long bound, int bit) {
    // A mask of all ones, or none: these bits are too random for a branch to be predicted.
    long ifZero = bit - 1L;
    low += bound & ifZero;
    range = bound + (range - 2 * bound & ifZero);
    widen();
    return bit;
  }

  @Override
  int slice(int bits, int slice) {
    range >>>= bits;
    low += slice * range;
    widen();
    return slice;
  }

  @Override
  int bytesShifted() {
    return size;
  }

  private void widen() {
    while (range < MIN_RANGE) {
      shift();
      range <<= Byte.SIZE;
    }
  }

  private void shift() {
    carry();
    if (size == bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * size + 16);
    }
    bytes[size++] = (byte) (low / MIN_RANGE);
    low = (low & MIN_RANGE - 1) << Byte.SIZE;
  }

  private void carry() {
    if (low >= FULL_RANGE) {
      low -= FULL_RANGE;
      int index = size - 1;
      while (++bytes[index] == 0) {
        index--;
      }
    }
  }
}
