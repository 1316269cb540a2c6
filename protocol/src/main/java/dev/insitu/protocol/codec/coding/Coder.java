package dev.insitu.protocol.codec.coding;

import static dev.insitu.protocol.codec.WireException.require;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/**
 * One end of an adaptive binary range coder. A message is a number; each bit narrows the range that
 * holds it, in proportion to that bit's odds.
 *
 * <p>The odds of one yes-or-no question are an int: above, how far the chance of a one is from a
 * half; below, how often the question was asked. So a new array of them knows nothing.
 */
public abstract sealed class Coder permits RangeEncoder, RangeDecoder {
  /** The most that one message may hold, at 32 bytes for a list's item and 2 for a spelled char. */
  public static final int MAX_DECODED_BYTES = 64 << 20;

  /**
   * A message may hold this much for each of its bytes, and is padded if it would be denser. So a
   * peer can cause memory and work only in proportion to what it sends.
   */
  private static final int DECODED_BYTES_PER_BYTE = 256;

  /** What earlier messages have not used of that is saved for later ones, up to this. */
  private static final int MOST_SAVED_BYTES = 1 << 20;

  /** Twice what an event's text may have. */
  private static final int FREELY_SHARED_CHARS = 2048;

  public static final int MAX_TEXT_CHARS = 1 << 20;

  static final int RANGE_BYTES = 6;
  static final long FULL_RANGE = 1L << RANGE_BYTES * Byte.SIZE;
  static final long MIN_RANGE = FULL_RANGE >>> Byte.SIZE;

  /** Odds that mostly follow the first answer, for questions whose answer seldom changes. */
  static final int EAGER = 0;

  /** Odds that stay near a half for a while, for questions that are probably coin tosses. */
  static final int WARY = 24;

  private static final int CHANCE_BITS = 22;
  private static final int HALF = 1 << CHANCE_BITS - 1;
  private static final int COUNT_BITS = 8;
  private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;
  private static final int RATE_BITS = 16;
  private static final int MAX_RAW_BITS = 16;

  /** No answer is ever thought rarer than one in 4,096, which bounds the work that a byte buys. */
  private static final int MIN_CHANCE = 1 << CHANCE_BITS - 12;

  /** What a list's item is reckoned to take in memory. */
  private static final int ITEM_BYTES = 32;

  /** The n-th answer moves the odds by about 1/n of the way: they are the mean of all answers. */
  private static final int[] RATES = new int[MAX_COUNT + WARY + 1];

  static {
    for (int count = 0; count < RATES.length; count++) {
      RATES[count] = (int) ((1 << RATE_BITS) / (count + 1.4));
    }
  }

  private final int format;
  long range;
  private long budgetBytes;
  private long allocatedBytes;

  /** How much may have been charged by the end of a message that has no bytes. */
  private long paidBytes;

  Coder(int format) {
    this.format = format;
  }

  /** The link format that both ends have agreed on. A model codes only the fields that it has. */
  public final int format() {
    return format;
  }

  /** Codes a bit by the odds at this index, and updates them. */
  final int bit(int[] odds, int index, int temper, int bit) {
    int lean = odds[index] >> COUNT_BITS;
    int count = odds[index] & MAX_COUNT;
    int coded = split((range >>> CHANCE_BITS) * (HALF + lean), bit);
    long target = (2 * coded - 1) * (HALF - MIN_CHANCE);
    lean += (int) ((target - lean) * RATES[count + temper] >> RATE_BITS);
    odds[index] = lean << COUNT_BITS | Math.min(count + 1, MAX_COUNT);
    return coded;
  }

  /** Codes a value's lowest bits, highest first, each by the odds that those before it select. */
  final int tree(int[] odds, int offset, int temper, int bits, int value) {
    int node = 1;
    for (int shift = bits - 1; shift >= 0; shift--) {
      node = node << 1 | bit(odds, offset + node, temper, value >>> shift & 1);
    }
    return node - (1 << bits);
  }

  /** Codes a value's lowest bits at even odds. */
  public final long raw(int bits, long value) {
    long coded = 0;
    for (int left = bits; left > 0; ) {
      int width = Math.min(left, MAX_RAW_BITS);
      left -= width;
      coded = coded << width | slice(width, (int) (value >>> left) & (1 << width) - 1);
    }
    return coded;
  }

  /** Codes bytes at even odds, once their number is coded. */
  public final byte[] bytes(long size, byte[] given) {
    byte[] coded = Arrays.copyOf(given, allocate(size, 1));
    ByteBuffer words = ByteBuffer.wrap(coded);
    int at = 0;
    for (; at + Long.BYTES <= coded.length; at += Long.BYTES) {
      words.putLong(at, raw(Long.SIZE, words.getLong(at)));
    }
    for (; at < coded.length; at++) {
      coded[at] = (byte) raw(Byte.SIZE, coded[at]);
    }
    return coded;
  }

  /** Codes the items of a list whose size is already coded. */
  public final <G, T> List<T> items(long size, List<G> given, G blank, Function<G, T> codeItem) {
    List<T> coded = new ArrayList<>(allocateItems(size));
    for (int i = 0; i < size; i++) {
      coded.add(codeItem.apply(i < given.size() ? given.get(i) : blank));
    }
    return Collections.unmodifiableList(coded);
  }

  /** Charges for the items of a list, and returns their number. */
  public final int allocateItems(long size) {
    return allocate(size, ITEM_BYTES);
  }

  /** Charges memory to the message. Both ends do, so what can be encoded can be decoded. */
  public final int allocate(long count, int bytesEach) {
    require(count >= 0 && count <= budgetBytes / bytesEach, "the message is too large");
    budgetBytes -= count * bytesEach;
    allocatedBytes += count * bytesEach;
    return (int) count;
  }

  /** Charges for a text that is used again. It takes no more memory, but is read for each use. */
  public final void share(String text) {
    allocate(Math.max(0, text.length() - FREELY_SHARED_CHARS), 1);
  }

  /** All that has been charged so far, which is the same at both ends. */
  public final long allocatedBytes() {
    return allocatedBytes;
  }

  final void beginMessage(int mostLength) {
    range = FULL_RANGE;
    budgetBytes = Math.min(unusedBytes(mostLength), MAX_DECODED_BYTES);
  }

  final void endMessage(int length) {
    paidBytes = allocatedBytes + Math.min(unusedBytes(length), MOST_SAVED_BYTES);
  }

  private long unusedBytes(int length) {
    return paidBytes + (long) length * DECODED_BYTES_PER_BYTE - allocatedBytes;
  }

  /** The length to which the message must be padded. */
  final int leastLength() {
    return (int) -Math.floorDiv(unusedBytes(0), DECODED_BYTES_PER_BYTE);
  }

  /** How much of the message is coded so far. */
  public final double positionBits() {
    return (bytesShifted() + RANGE_BYTES) * 8.0 - Math.log(range) / Math.log(2);
  }

  /** Narrows the range to its part below the bound for a one, and to the rest for a zero. */
  abstract int split(long bound, int bit);

  /** Narrows the range to one of 2^bits equal slices. */
  abstract int slice(int bits, int slice);

  abstract int bytesShifted();
}
