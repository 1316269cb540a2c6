package dev.insitu.protocol.wire.link;

import dev.insitu.protocol.Statement.Push;
import dev.insitu.protocol.wire.coding.Coder;
import dev.insitu.protocol.wire.coding.FlagModel;
import dev.insitu.protocol.wire.coding.NumberModel;
import dev.insitu.protocol.wire.coding.SteadyModel;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Codes a pushed event: first the beat that saved it, then its time within that beat. */
final class PushModel {
  /** Columns past this many share the last one's odds. */
  private static final int MAX_COLUMNS = 32;

  private static final int VALUE_BYTES = 32;

  // A push is coded against its report, or against the push of the same key before it.
  private static final int FIRST = 0;
  private static final int FOLLOWING = 1;

  private final Coder coder;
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
    List<Value> values = values(BatchModel.contextOf(lane), exhibit, given.values());
    return new Push(lane, key, timeMs, savedBeat, exhibit ? lastSeq : Push.NO_SEQ, values);
  }

  private List<Value> values(int laneContext, boolean exhibit, List<Value> given) {
    int width = coder.allocate(widths.code(laneContext, given.size()), VALUE_BYTES);
    List<Value> values = new ArrayList<>(width);
    for (int i = 0; i < width; i++) {
      Value value = i < given.size() ? given.get(i) : Value.ABSENT;
      values.add(column(i).code(2 * laneContext + (exhibit ? 1 : 0), value));
    }
    return Collections.unmodifiableList(values);
  }

  private ColumnModel column(int position) {
    int index = Math.min(position, MAX_COLUMNS - 1);
    if (index == columns.size()) {
      columns.add(new ColumnModel(coder, 2 * BatchModel.LANE_CONTEXTS));
    }
    return columns.get(index);
  }
}
