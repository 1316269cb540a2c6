package dev.insitu.protocol.codec.coding;

import static dev.insitu.protocol.codec.WireException.require;

/** The reading end of the range coder. */
public final class RangeDecoder extends Coder {
  private static final byte[] EMPTY = {};

  private byte[] bytes = EMPTY;
  private int position;

  /** How far into the range the message's number lies. */
  private long offset;

  public RangeDecoder(int format) {
    super(format);
  }

  public void begin(byte[] message) {
    require(message.length > 0, "the message is empty");
    beginMessage(message.length);
    bytes = message;
    position = 0;
    offset = 0;
    while (position < RANGE_BYTES) {
      shift();
    }
  }

  public void finish() {
    require(
        bytes.length <= Math.max(bytesShifted() + 1, leastLength()), "bytes follow the message");
    endMessage(bytes.length);
    bytes = EMPTY;
  }

  @Override
  int split(long bound, int ignored) {
    // A mask of all ones if the offset is at or above the bound, and else of none.
    long ifZero = bound - 1 - offset >> Long.SIZE - 1;
    offset -= bound & ifZero;
    range = bound + (range - 2 * bound & ifZero);
    widen();
    return (int) ifZero + 1;
  }

  @Override
  int slice(int bits, int ignored) {
    range >>>= bits;
    long slice = offset / range;
    require(slice < 1 << bits, "the message is garbled");
    offset -= slice * range;
    widen();
    return (int) slice;
  }

  @Override
  int bytesShifted() {
    return position - RANGE_BYTES;
  }

  private void widen() {
    while (range < MIN_RANGE) {
      require(bytesShifted() < bytes.length, "the message ends too soon");
      shift();
      range <<= Byte.SIZE;
    }
  }

  private void shift() {
    offset = offset << Byte.SIZE | (position < bytes.length ? bytes[position] & 0xFF : 0);
    position++;
  }
}
