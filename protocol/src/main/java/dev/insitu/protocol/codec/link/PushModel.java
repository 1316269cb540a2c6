package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.Numeral;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SteadyModel;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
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

  /**
   * On a link that has carried so many, it pays to learn a number apart for each kind of push, and
   * each size of the number before it.
   */
  private static final int MANY_PUSHES = 1_000;

  private static final int KINDS = 4;
  private static final int MOST_PARTS = 16;
  private static final int MOST_KEY_CHARS = 256;

  // A push is coded against its report, or against the push of the same key before it.
  private static final int FIRST = 0;
  private static final int FOLLOWING = 1;

  /**
   * The context of the columns that a push replaces. Those before it are by lane and kind of push.
   */
  private static final int REPLACED = 2 * BatchModel.LANE_CONTEXTS;

  // What tells whether a number is near its key's last: the event's age, or the number before.
  private static final int FRESH = 0;
  private static final int OLD = 1;
  private static final int ALIKE = 2;
  private static final int UNLIKE = 3;

  private static final int NOWHERE = -1;

  private final Coder coder;
  private final FlagModel isRepeat;
  private final FlagModel sameColumns;
  private final FlagModel carries;
  private final @Nullable Projection[] projections = new Projection[REPLACED + 1];
  private final int beatMs;
  private final NumberModel beats;
  private final NumberModel times;
  private final FlagModel isExhibit;
  private final SeqModel seqs;
  private final SteadyModel widths;
  private final List<ColumnModel> columns = new ArrayList<>();
  private final @Nullable PushedKeys keys;
  private final List<NearNumberModel> nearNumbers = new ArrayList<>();
  private final NumberModel textSources;
  private final NumberModel numerals;
  private long pushes;

  PushModel(Coder coder, int beatMs, @Nullable PushedKeys keys) {
    this.keys = keys;
    this.coder = coder;
    this.beatMs = beatMs;
    this.textSources = new NumberModel(coder, MAX_COLUMNS);
    this.numerals = new NumberModel(coder, 1);
    this.isRepeat = new FlagModel(coder, 2);
    this.sameColumns = new FlagModel(coder, REPLACED + 1);
    this.carries = new FlagModel(coder, MAX_COLUMNS);
    this.beats = new NumberModel(coder, 2);
    this.times = new NumberModel(coder, 2);
    this.isExhibit = new FlagModel(coder, 3);
    this.seqs = new SeqModel(coder);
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
    int exhibitContext = before == null ? 0 : before.isExhibit() ? 2 : 1;
    boolean exhibit = isExhibit.code(exhibitContext, given.isExhibit());
    long latestMs =
        coder.format() >= FeatureLevel.V17.linkFormat() ? savedBeat * beatMs : Long.MAX_VALUE;
    long savedMs = Math.min(Math.max(timeMs, (savedBeat - 1) * beatMs), latestMs);
    long seq = seqs.code("", savedMs, given.seq());
    require(!exhibit || seq != Push.NO_SEQ, "an exhibit has no number");
    int laneContext = BatchModel.contextOf(lane);
    int width = coder.allocate(widths.code(laneContext, given.values().size()), VALUE_BYTES);
    Projection carried = projection(2 * laneContext + (exhibit ? 1 : 0), width, given.columns());
    Projection replaces =
        isRepeat.code(before != null && before.replaces() != null ? 1 : 0, given.replaces() != null)
            ? projection(REPLACED, width, Objects.requireNonNullElse(given.replaces(), carried))
            : null;
    List<Value> values = new ArrayList<>(width);
    int kind =
        before == null || exhibit ? carried.columns().cardinality() % (KINDS - 1) : KINDS - 1;
    boolean isBusy = ++pushes > MANY_PUSHES;
    // The events that follow a key's first are seldom like it.
    int place = keys == null || before != null ? NOWHERE : keys.placeOf(key);
    long trail = keys != null && isBusy ? keys.trailAt(place) : 0;
    int likeness = savedBeat == closedBeat ? FRESH : OLD;
    for (int i = 0, size = 0; i < width; i++) {
      Value value = Value.ABSENT;
      if (carried.columns().get(i)) {
        value = i < given.values().size() ? given.values().get(i) : Value.ABSENT;
        Value known = knownText(i, key, before, value);
        int last = NearNumberModel.lastOf(trail, i);
        if (known == null && last != 0) {
          known = nearNumbers(i).code(likeness, last, value);
          likeness = known == null ? UNLIKE : ALIKE;
        }
        value =
            known != null
                ? known
                : column(i).code(isBusy ? kind * RowModel.SIZES + size : 0, value);
        size = isBusy ? RowModel.sizeOf(value) : 0;
      }
      values.add(value);
    }

    if (keys != null && before == null) {
      keys.remember(key, place, NearNumberModel.trailAfter(keys.trailAt(place), values));
    }
    return new Push(
        lane,
        key,
        timeMs,
        savedBeat,
        seq,
        exhibit,
        Collections.unmodifiableList(values),
        carried,
        replaces,
        Statement.ALL_RULES);
  }

  /**
   * Null unless the value is a text in a key of several parts, or a number near the one in the
   * key's last push.
   */
  private @Nullable Value knownText(int column, String key, @Nullable Push before, Value given) {
    long last =
        before != null
                && column < before.values().size()
                && before.values().get(column) instanceof Value.Text text
            ? Numeral.codeOf(text.text())
            : Numeral.NO_CODE;
    List<String> parts =
        key.startsWith("[") && key.length() <= MOST_KEY_CHARS
            ? List.of(key.split("\"", MOST_PARTS))
            : List.of();
    if (last == Numeral.NO_CODE && parts.isEmpty()) {
      return null;
    }
    String text = given instanceof Value.Text it ? it.text() : "";
    long code = Numeral.codeOf(text);
    int part = given instanceof Value.Text ? parts.indexOf(text) + 1 : 0;
    long source =
        textSources.code(
            Math.min(column, MAX_COLUMNS - 1),
            part == 0 && RowModel.areNear(last, code) ? -1 : part);
    require(source <= parts.size(), "a key has no such part");
    if (source < 0) {
      return RowModel.textOf(numerals.near(0, last, code));
    }
    if (source == 0) {
      return null;
    }
    coder.allocate(parts.get((int) source - 1).length(), 1);
    return new Value.Text(parts.get((int) source - 1));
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

  private NearNumberModel nearNumbers(int position) {
    int index = Math.min(position, MAX_COLUMNS - 1);
    while (index >= nearNumbers.size()) {
      nearNumbers.add(new NearNumberModel(coder, UNLIKE + 1));
    }
    return nearNumbers.get(index);
  }

  private ColumnModel column(int position) {
    int index = Math.min(position, MAX_COLUMNS - 1);
    while (index >= columns.size()) {
      columns.add(new ColumnModel(coder, KINDS * RowModel.SIZES));
    }
    return columns.get(index);
  }
}
