package dev.insitu.protocol.cluster;

import dev.insitu.protocol.codec.coding.NumberModel;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Some {@link Slots} of one shard, as the gaps between them in a Rice code: about one and a half
 * bytes each. A set is coded once, and the links to all sites only copy its bytes.
 *
 * @param bytes first the number of low bits in a gap. Then, for each gap, its low bits, and its
 *     high part as so many zeros and a one.
 */
public record SlotSet(ByteBuffer bytes) {
  private static final int WIDTH_BITS = 5;
  private static final int SLOTS = 1 << Slots.BITS_IN_SHARD;

  /** The slots must be different, and all of the same shard. */
  public static SlotSet of(int... slots) {
    int lowBits = Math.max(0, NumberModel.width(SLOTS / Math.max(1, slots.length)) - 1);
    BitSet bits = BitSet.valueOf(new long[] {lowBits});
    int position = WIDTH_BITS;
    int next = 0;
    for (int slot : IntStream.of(slots).map(one -> one % SLOTS).sorted().toArray()) {
      int gap = slot - next;
      for (int bit = 0; bit < lowBits; bit++) {
        bits.set(position++, (gap >> bit & 1) == 1);
      }
      position += gap >> lowBits;
      bits.set(position++);
      next = slot + 1;
    }
    return new SlotSet(ByteBuffer.wrap(bits.toByteArray()));
  }

  /** The slots in rising order. Any bytes give some slots of this shard. */
  public int[] slotsIn(int shard) {
    BitSet bits = BitSet.valueOf(bytes);
    long[] words = Arrays.copyOf(bits.toLongArray(), bits.length() / Long.SIZE + 2);
    int lowBits = read(words, 0, WIDTH_BITS);
    int[] slots = new int[Math.min(SLOTS, bits.length() / (lowBits + 1))];
    int count = 0;
    long slot = -1;
    for (int position = WIDTH_BITS, one; (one = bits.nextSetBit(position + lowBits)) >= 0; ) {
      slot += 1 + ((long) (one - position - lowBits) << lowBits | read(words, position, lowBits));
      if (slot >= SLOTS) {
        break;
      }
      slots[count++] = Slots.firstOf(shard) + (int) slot;
      position = one + 1;
    }
    return Arrays.copyOf(slots, count);
  }

  private static int read(long[] words, int position, int width) {
    int word = position / Long.SIZE;
    int offset = position % Long.SIZE;
    long bits = words[word] >>> offset | words[word + 1] << 1 << (Long.SIZE - 1 - offset);
    return (int) (bits & ((1L << width) - 1));
  }
}
