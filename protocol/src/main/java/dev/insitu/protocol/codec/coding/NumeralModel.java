package dev.insitu.protocol.codec.coding;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.codec.Numeral;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Learns a numbering plan. The first number seen of each block, such as an operator's range, is
 * kept as its anchor. Later ones are coded by their distance from the anchor or, in a sorted run,
 * from the number before them, which saves the bits that would have told their order.
 */
final class NumeralModel {
  /** The contexts for how dense a sorted run is. */
  static final int DENSITIES = 14;

  private static final int BLOCK_BITS = 5;
  private static final int NEW_BLOCK = (1 << BLOCK_BITS) - 1;
  private static final int SHAPE_BITS = 6;
  private static final long REACH = 1L << 26;

  private record Block(Numeral anchor, NumberModel distances) {}

  private final Coder coder;
  private final FlagModel follows;
  private final SymbolModel choices;
  private final NumberModel anchors;
  private final List<Block> blocks = new ArrayList<>(1);
  private int oldest;

  NumeralModel(Coder coder, int contexts) {
    this.coder = coder;
    this.follows = new FlagModel(coder, DENSITIES);
    this.choices = new SymbolModel(coder, BLOCK_BITS, contexts);
    this.anchors = new NumberModel(coder, 1);
  }

  /**
   * Codes a number by its block, and its distance from a known number of that block.
   *
   * @param before the number before this one in a sorted run
   * @param density about the width in bits of that run's length
   */
  Numeral code(int context, @Nullable Numeral before, int density, Numeral given) {
    int choice = blockOf(given);
    int blockBefore = before == null ? NEW_BLOCK : blockOf(before);
    if (before != null
        && blockBefore != NEW_BLOCK
        && follows.code(density, choice == blockBefore)) {
      return near(blocks.get(blockBefore), 1 + density, before, given);
    }
    choice = choices.code(context, choice);
    if (choice == NEW_BLOCK) {
      return anchor(given);
    }
    require(choice < blocks.size(), "unknown block of numbers");
    return near(blocks.get(choice), 0, blocks.get(choice).anchor(), given);
  }

  private static Numeral near(Block block, int context, Numeral known, Numeral given) {
    long number = block.distances().near(context, known.number(), given.number());
    return new Numeral(known.shape(), number);
  }

  private Numeral anchor(Numeral given) {
    int shape = (int) coder.raw(SHAPE_BITS, given.shape());
    Numeral anchor = new Numeral(shape, anchors.code(0, given.number()));
    Block block = new Block(anchor, new NumberModel(coder, 1 + DENSITIES));
    if (blocks.size() < NEW_BLOCK) {
      blocks.add(block);
    } else {
      blocks.set(oldest, block);
      oldest = (oldest + 1) % NEW_BLOCK;
    }
    return anchor;
  }

  private int blockOf(Numeral numeral) {
    for (int i = 0; i < blocks.size(); i++) {
      Numeral anchor = blocks.get(i).anchor();
      if (anchor.shape() == numeral.shape()
          && Math.abs(anchor.number() - numeral.number()) < REACH) {
        return i;
      }
    }
    return NEW_BLOCK;
  }
}
