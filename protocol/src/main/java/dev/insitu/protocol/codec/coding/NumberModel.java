package dev.insitu.protocol.codec.coding;

import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Learns the distribution of a number, apart for each context: whether it is zero, its sign, its
 * width in bits, and its leading bits. The other bits are taken for noise. Any long can be coded.
 */
public final class NumberModel {
  private static final int WIDTH_BITS = 6;
  private static final int LEADING_BITS = 3;

  private final Coder coder;
  private final FlagModel zero;
  private final FlagModel negative;

  /** By context and sign: a tree for the width, then one for each width up to the widest seen. */
  private final int[][] odds;

  public NumberModel(Coder coder, int contexts) {
    this.coder = coder;
    this.zero = new FlagModel(coder, contexts);
    this.negative = new FlagModel(coder, contexts);
    this.odds = new int[2 * contexts][];
  }

  public static int width(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }

  public long code(int context, long number) {
    if (zero.code(context, number == 0)) {
      return 0;
    }
    return negative.code(context, number < 0)
        ? -magnitude(2 * context + 1, -number)
        : magnitude(2 * context, number);
  }

  /** Codes the difference from a number that both ends know. */
  public long near(int context, long known, long number) {
    return known + code(context, number - known);
  }

  /** Codes a list's size, then its items. */
  public <T> List<T> list(int context, List<T> given, T blank, UnaryOperator<T> codeItem) {
    return coder.items(code(context, given.size()), given, blank, codeItem);
  }

  private long magnitude(int row, long magnitude) {
    int lowBits = coder.tree(odds(row, 0), 0, Coder.EAGER, WIDTH_BITS, width(magnitude) - 1);
    int leadingBits = Math.min(lowBits, LEADING_BITS);
    int noiseBits = lowBits - leadingBits;
    long leading =
        coder.tree(
            odds(row, lowBits + 1),
            treeAt(lowBits),
            Coder.WARY,
            leadingBits,
            (int) (magnitude >>> noiseBits));
    return 1L << lowBits | leading << noiseBits | coder.raw(noiseBits, magnitude);
  }

  private int[] odds(int row, int widths) {
    if (odds[row] == null) {
      odds[row] = new int[treeAt(widths)];
    } else if (odds[row].length < treeAt(widths)) {
      odds[row] = Arrays.copyOf(odds[row], treeAt(widths));
    }
    return odds[row];
  }

  private static int treeAt(int lowBits) {
    return (1 << WIDTH_BITS) + (lowBits << LEADING_BITS);
  }
}
