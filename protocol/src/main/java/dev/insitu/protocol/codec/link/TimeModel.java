package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.SteadyModel;
import dev.insitu.protocol.codec.coding.SymbolModel;

/** Codes the bounds of spans, in whole grains from a nearby instant where that is possible. */
final class TimeModel {
  private enum Form {
    GRAINS,
    COARSE_GRAINS,
    MILLISECONDS,
    MIN_TIME,
    MAX_TIME
  }

  private static final Form[] FORMS = Form.values();

  private final SymbolModel forms;
  private final SteadyModel grains;
  private final SteadyModel coarseGrains;
  private final boolean coarse;
  private final SteadyModel milliseconds;

  TimeModel(Coder coder, int contexts) {
    this(coder, contexts, false);
  }

  /**
   * @param coarse whether instants are often multiples of the coarse grain by more than chance
   */
  TimeModel(Coder coder, int contexts, boolean coarse) {
    this.coarse = coarse;
    this.coarseGrains = new SteadyModel(coder, contexts);
    this.forms = new SymbolModel(coder, 3, contexts);
    this.grains = new SteadyModel(coder, contexts);
    this.milliseconds = new SteadyModel(coder, contexts);
  }

  /** The instant itself, unless it is too far from all others to be a reference for them. */
  static long finiteOr(long timeMs, long otherwiseMs) {
    return timeMs == Time.MIN_TIME || timeMs == Time.MAX_TIME ? otherwiseMs : timeMs;
  }

  long code(int context, long nearMs, long timeMs) {
    long baseMs = Time.floor(nearMs);
    return switch (forms.code(context, formOf(timeMs), FORMS)) {
      case GRAINS ->
          baseMs + Time.GRAIN_MS * grains.code(context, (timeMs - baseMs) / Time.GRAIN_MS);
      case COARSE_GRAINS ->
          Time.COARSE_GRAIN_MS
              * coarseGrains.near(
                  context,
                  Math.floorDiv(nearMs, Time.COARSE_GRAIN_MS),
                  timeMs / Time.COARSE_GRAIN_MS);
      case MILLISECONDS -> milliseconds.near(context, nearMs, timeMs);
      case MIN_TIME -> Time.MIN_TIME;
      case MAX_TIME -> Time.MAX_TIME;
    };
  }

  private Form formOf(long timeMs) {
    if (timeMs == Time.MIN_TIME) {
      return Form.MIN_TIME;
    } else if (timeMs == Time.MAX_TIME) {
      return Form.MAX_TIME;
    }
    if (coarse && timeMs % Time.COARSE_GRAIN_MS == 0) {
      return Form.COARSE_GRAINS;
    }
    return Time.floor(timeMs) == timeMs ? Form.GRAINS : Form.MILLISECONDS;
  }
}
