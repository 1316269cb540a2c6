package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SymbolModel;

/** Codes {@link Steps}, apart for each context. */
final class StepsModel {
  static final int LEVEL_BITS = 6;

  /** A step's start shares a long with its level. */
  private static final long FARTHEST_MS = Long.MAX_VALUE >> LEVEL_BITS;

  /** The first few steps each have odds of their own. */
  private static final int POSITIONS = 3;

  private final Coder coder;
  private final NumberModel changes;
  private final SymbolModel levels;
  private final TimeModel starts;

  StepsModel(Coder coder, int contexts) {
    this.coder = coder;
    this.changes = new NumberModel(coder, contexts);
    this.levels = new SymbolModel(coder, LEVEL_BITS, contexts * POSITIONS);
    this.starts = new TimeModel(coder, contexts * POSITIONS);
  }

  Steps code(int context, long nowMs, Steps given) {
    int count = coder.allocate(changes.code(context, given.size() - 1), 3 * Long.BYTES);
    long[] changesMs = new long[count];
    int[] coded = new int[count + 1];
    coded[0] = levels.code(context * POSITIONS, given.level(0));
    long lastMs = nowMs;
    for (int step = 1; step <= count; step++) {
      int givenStep = Math.min(step, given.size() - 1);
      int position = context * POSITIONS + Math.min(step, POSITIONS - 1);
      long startMs = starts.code(position, lastMs, given.start(givenStep));
      require(startMs >= -FARTHEST_MS && startMs <= FARTHEST_MS, "a step is out of range");
      require(step == 1 || startMs > lastMs, "steps are out of order");
      coded[step] = levels.code(position, given.level(givenStep));
      changesMs[step - 1] = startMs;
      lastMs = startMs;
    }
    return Steps.of(coded, changesMs);
  }
}
