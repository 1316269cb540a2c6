package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.SteadyModel;
import dev.insitu.protocol.codec.coding.SymbolModel;
import dev.insitu.protocol.message.Request.Pull;

/**
 * Codes a pull by the last of its kind: of the same rule, and likewise for all events or for a
 * level. Its span has mostly moved on by a grain or none.
 */
final class PullModel {
  /** Further rules share their kinds with these. */
  private static final int RULES = 32;

  private static final int LEVEL_CONTEXTS = 4;

  private final SymbolModel levels;
  private final TimeModel starts;
  private final TimeModel ends;
  private final SteadyModel quotas;
  private final long[] startsMs = new long[2 * RULES];
  private final long[] lengthsMs = new long[startsMs.length];
  private long lastStartMs;

  PullModel(Coder coder) {
    this.levels = new SymbolModel(coder, StepsModel.LEVEL_BITS, LEVEL_CONTEXTS);
    this.starts = new TimeModel(coder, 2, true);
    this.ends = new TimeModel(coder, 2, true);
    this.quotas = new SteadyModel(coder, 1);
  }

  Pull code(int lane, String key, int rule, Pull given) {
    int place = Math.floorMod(rule + 7 * lane, RULES);
    int level = levels.code(place % LEVEL_CONTEXTS, given.level());
    int context = level == WeightLevel.NONE ? 0 : 1;
    int kind = 2 * place + context;
    long nearMs = startsMs[kind] == 0 ? lastStartMs : startsMs[kind];
    long fromMs = starts.code(context, nearMs, given.fromMs());
    lastStartMs = TimeModel.finiteOr(fromMs, nearMs);
    startsMs[kind] = lastStartMs;
    long untilMs = ends.code(context, lastStartMs + lengthsMs[kind], given.untilMs());
    lengthsMs[kind] = TimeModel.finiteOr(untilMs, lastStartMs + lengthsMs[kind]) - lastStartMs;
    return new Pull(lane, key, rule, fromMs, untilMs, level, (int) quotas.code(0, given.quota()));
  }
}
