package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SteadyModel;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement.Push;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Codes a pushed event: first the beat that saved it, then its time within that beat. */
final class PushModel {
  /** Columns past this many share the last one's odds. */
  private static final int MAX_COLUMNS = 32;

  private static final int VALUE_BYTES = 32;

  // A push is coded against its report, or against the push of the same key before it.
  private static final int FIRST = 0;
  private static final int FOLLOWING = 1;

  /**
   * The context of the columns that a push replaces. Those before it are by lane and kind of push.
   */
  private static final int REPLACED = 2 * BatchModel.LANE_CONTEXTS;

  private final Coder coder;
  private final FlagModel isRepeat;
  private final FlagModel sameColumns;
  private final FlagModel carries;
  private final @Nullable Projection[] projections = new Projection[REPLACED + 1];
  private final int beatMs;
  private final NumberModel beats;
  private final NumberModel times;
  private final FlagModel isExhibit;
  private final NumberModel seqs;
  private final SteadyModel widths;
  private final List<ColumnModel> columns = new ArrayList<>();
  private long lastSeq;

  PushModel(Coder coder, int beatMs) {
    this.coder = coder;
    this.beatMs = beatMs;
    this.isRepeat = new FlagModel(coder, 2);
    this.sameColumns = new FlagModel(coder, REPLACED + 1);
    this.carries = new FlagModel(coder, MAX_COLUMNS);
    this.beats = new NumberModel(coder, 2);
    this.times = new NumberModel(coder, 2);
    this.isExhibit = new FlagModel(coder, 3);
    this.seqs = new NumberModel(coder, 2);
    this.widths = new SteadyModel(coder, BatchModel.LANE_CONTEXTS);
  }

  Push code(int lane, String key, long closedBeat, @Nullable Push before, Push given) {
    long savedBeat =
        before == null
            ? beats.near(FIRST, closedBeat, given.savedBeat())
            : beats.near(FOLLOWING, before.savedBeat(), given.savedBeat());
    long timeMs =
        before != null && before.savedBeat() == savedBeat
            ? times.near(FOLLOWING, before.timeMs(), given.timeMs())
            : times.near(FIRST, savedBeat * beatMs, given.timeMs());
    int exhibitContext = before == null ? 0 : before.seq() == Push.NO_SEQ ? 1 : 2;
    boolean exhibit = isExhibit.code(exhibitContext, given.seq() != Push.NO_SEQ);
    if (exhibit) {
      lastSeq = seqs.near(before == null ? FIRST : FOLLOWING, lastSeq, given.seq());
    }
    int laneContext = BatchModel.contextOf(lane);
    int width = coder.allocate(widths.code(laneContext, given.values().size()), VALUE_BYTES);
    Projection carried = projection(2 * laneContext + (exhibit ? 1 : 0), width, given.columns());
    Projection replaces =
        isRepeat.code(before != null && before.replaces() != null ? 1 : 0, given.replaces() != null)
            ? projection(REPLACED, width, Objects.requireNonNullElse(given.replaces(), carried))
            : null;
    List<Value> values = new ArrayList<>(width);
    for (int i = 0; i < width; i++) {
      Value value = i < given.values().size() ? given.values().get(i) : Value.ABSENT;
      values.add(carried.columns().get(i) ? column(i).code(value) : Value.ABSENT);
    }
    return new Push(
        lane,
        key,
        timeMs,
        savedBeat,
        exhibit ? lastSeq : Push.NO_SEQ,
        Collections.unmodifiableList(values),
        carried,
        replaces);
  }

  /** Returns the same object for as long as the columns stay the same, as coordinators keep it. */
  private Projection projection(int context, int width, Projection given) {
    Projection last = projections[context];
    if (last == null || !sameColumns.code(context, last.equals(given))) {
      BitSet columns = new BitSet();
      for (int i = 0; i < width; i++) {
        columns.set(i, carries.code(Math.min(i, MAX_COLUMNS - 1), given.columns().get(i)));
      }
      last = new Projection(columns);
      projections[context] = last;
    }
    return last;
  }

  private ColumnModel column(int position) {
    int index = Math.min(position, MAX_COLUMNS - 1);
    while (index >= columns.size()) {
      columns.add(new ColumnModel(coder));
    }
    return columns.get(index);
  }
}
