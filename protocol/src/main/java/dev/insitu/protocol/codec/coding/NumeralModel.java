package dev.insitu.protocol.codec.coding;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.Numeral;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Learns a numbering plan. The first number seen of each block, such as an operator's range, is
 * kept as its anchor. Later ones are coded by their distance from the anchor or, in a sorted run,
 * from the number before them, which saves the bits that would have told their order.
 *
 * <p>A number that is far from all anchors, such as one from abroad, is coded by its length and its
 * leading bits, which are learned too. Its block gives way to the next unless it is used again.
 */
public final class NumeralModel {
  /** The contexts for how dense a sorted run is. */
  private static final int DENSITIES = 14;

  private static final int BLOCK_BITS = 5;
  private static final int NEW_BLOCK = (1 << BLOCK_BITS) - 1;
  private static final int SHAPE_BITS = 6;
  private static final long REACH = 1L << 26;

  /** About a country's calling code. */
  private static final int LEADING_BITS = 9;

  /** A block that was used again outlasts so many newer ones. */
  private static final int TENURE = 1024;

  private static final class Block {
    final Numeral anchor;
    @Nullable NumberModel distances;

    /** In blocks begun. The least is the next to go. */
    long keptUntil;

    Block(Numeral anchor, long keptUntil) {
      this.anchor = anchor;
      this.keptUntil = keptUntil;
    }
  }

  private final Coder coder;

  /** Before level 15, a new anchor is sent in full, and takes the place of the oldest. */
  private final boolean learnsStrangers;

  private final FlagModel follows;
  private final SymbolModel choices;
  private final NumberModel anchors;
  private final SymbolModel shapes;
  private @Nullable SymbolModel leadingBits;
  private final List<Block> blocks = new ArrayList<>(1);

  /** Those of the blocks' anchors, so that a search reads one small array. */
  private long[] anchorNumbers = new long[1];

  private @Nullable Block last;
  private long begun;

  public NumeralModel(Coder coder, int contexts) {
    this.coder = coder;
    this.learnsStrangers = coder.format() >= FeatureLevel.V15.linkFormat();
    this.follows = new FlagModel(coder, DENSITIES);
    this.choices = new SymbolModel(coder, BLOCK_BITS, contexts);
    this.anchors = new NumberModel(coder, 1);
    this.shapes = new SymbolModel(coder, SHAPE_BITS, 1);
  }

  /** About the width in bits of a run's length. */
  public static int densityOf(int runLength) {
    return Math.min(NumberModel.width(runLength - 1), DENSITIES - 1);
  }

  /**
   * Codes a number by its block, and its distance from a known number of that block.
   *
   * @param before the number before this one in a sorted run
   * @param density see {@link #densityOf}
   */
  public Numeral code(int context, @Nullable Numeral before, int density, Numeral given) {
    Block run = before == null ? null : runOf(before);
    if (before != null
        && run != null
        && follows.code(
            density,
            learnsStrangers ? areNear(before, given) : blockOf(before) == blockOf(given))) {
      return near(run, 1 + density, before, given);
    }
    int choice = choices.code(context, blockOf(given));
    if (choice == NEW_BLOCK) {
      return begin(learnsStrangers ? stranger(given) : inFull(given));
    }
    require(choice < blocks.size(), "unknown block of numbers");
    return near(blocks.get(choice), 0, blocks.get(choice).anchor, given);
  }

  /** The block whose odds a run goes on with. It may have left that block's reach. */
  private @Nullable Block runOf(Numeral before) {
    int own = blockOf(before);
    return own != NEW_BLOCK ? blocks.get(own) : learnsStrangers ? last : null;
  }

  private Numeral near(Block block, int context, Numeral known, Numeral given) {
    if (block.distances == null) {
      block.distances = new NumberModel(coder, 1 + DENSITIES);
    }
    block.keptUntil = learnsStrangers ? begun + TENURE : block.keptUntil;
    last = block;
    return new Numeral(
        known.shape(), block.distances.near(context, known.number(), given.number()));
  }

  private Numeral inFull(Numeral given) {
    int shape = (int) coder.raw(SHAPE_BITS, given.shape());
    return new Numeral(shape, anchors.code(0, given.number()));
  }

  private Numeral stranger(Numeral given) {
    int shape = shapes.code(0, given.shape());
    int noiseBits = Math.max(0, Numeral.bitsOf(shape) - LEADING_BITS);
    if (leadingBits == null) {
      leadingBits = new SymbolModel(coder, LEADING_BITS, 1 << SHAPE_BITS);
    }
    long leading = leadingBits.code(shape, (int) (given.number() >>> noiseBits));
    return new Numeral(shape, leading << noiseBits | coder.raw(noiseBits, given.number()));
  }

  private Numeral begin(Numeral anchor) {
    last = new Block(anchor, begun++);
    if (blocks.size() < NEW_BLOCK) {
      if (blocks.size() == anchorNumbers.length) {
        anchorNumbers = Arrays.copyOf(anchorNumbers, 2 * blocks.size());
      }
      anchorNumbers[blocks.size()] = anchor.number();
      blocks.add(last);
      return anchor;
    }
    int leaving = 0;
    for (int i = 1; i < blocks.size(); i++) {
      leaving = blocks.get(i).keptUntil < blocks.get(leaving).keptUntil ? i : leaving;
    }
    anchorNumbers[leaving] = anchor.number();
    blocks.set(leaving, last);
    return anchor;
  }

  private int blockOf(Numeral numeral) {
    for (int i = 0; i < blocks.size(); i++) {
      if (Math.abs(anchorNumbers[i] - numeral.number()) < REACH
          && blocks.get(i).anchor.shape() == numeral.shape()) {
        return i;
      }
    }
    return NEW_BLOCK;
  }

  private static boolean areNear(Numeral one, Numeral other) {
    return one.shape() == other.shape() && Math.abs(one.number() - other.number()) < REACH;
  }
}
