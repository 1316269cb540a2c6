package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.codec.link.RecentPushes.Repeat;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.message.Statement.Push;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lets an event cross a link once, however many lanes push it in the same beat. The first lane's
 * push is coded in full. Another lane's is a <em>repeat</em>, which adds only the columns that have
 * not been sent, and counts as part of the same record.
 *
 * <p>A key's repeats arrive before its other statements, in the order of their times.
 */
final class RepeatModel {
  /** Columns past this many share the last one's odds. */
  private static final int MAX_COLUMNS = 32;

  private static final int VALUE_BYTES = 32;

  /**
   * Events are remembered until their beat ends, or until the messages since have held this much.
   */
  private static final long MOST_REMEMBERED_BYTES = 16 << 20;

  // Where a value comes from. The higher numbers name the keys that the event has been sent under.
  private static final int ABSENT = 0;
  private static final int SAME_COLUMN = 1;
  private static final int CODED = 2;
  private static final int FIRST_KEY = 3;

  private static final Push BLANK = new Push(0, "", 0, 0, Push.NO_SEQ, List.of());

  /** An event that has been sent: its first push, and its columns followed by its keys. */
  private record Sent(Push first, List<Value> known) {}

  private record Placed(int position, Push push) {}

  private final Coder coder;
  private final RecordMeter meter;
  private final RecentPushes recent = new RecentPushes();
  private final List<Sent> sent = new ArrayList<>();
  private final NumberModel counts;
  private final NumberModel gaps;
  private final NumberModel lanes;
  private final NumberModel keySources;
  private final NumberModel valueSources;
  private final FlagModel hasSameSeq;
  private final FlagModel isExhibit;
  private final NumberModel seqs;
  private final Lazy<TextModel> keys;
  private final List<ColumnModel> columns = new ArrayList<>();
  private int position;
  private long lastSeq;

  /** What the coder had charged when no event was remembered. */
  private long allocatedBefore;

  RepeatModel(Coder coder, RecordMeter meter) {
    this.coder = coder;
    this.meter = meter;
    this.counts = new NumberModel(coder, 1);
    this.gaps = new NumberModel(coder, 1);
    this.lanes = new NumberModel(coder, 2);
    this.keySources = new NumberModel(coder, 2 * BatchModel.LANE_CONTEXTS);
    this.valueSources = new NumberModel(coder, 4 * MAX_COLUMNS);
    this.hasSameSeq = new FlagModel(coder, 4);
    this.isExhibit = new FlagModel(coder, 2);
    this.seqs = new NumberModel(coder, 1);
    this.keys = new Lazy<>(() -> new TextModel(coder, BatchModel.LANE_CONTEXTS));
  }

  /** Forgets the events that have been sent, because their beat has been reported in full. */
  void endBeat() {
    if (!sent.isEmpty()) {
      sent.clear();
      recent.clear();
    }
  }

  /** Codes a message's repeats, after {@code inFull} has coded its other statements. */
  List<Statement> code(List<Statement> given, UnaryOperator<List<Statement>> inFull) {
    if (sent.size() > LinkDecoder.MAX_BATCH
        || coder.allocatedBytes() - allocatedBefore > MOST_REMEMBERED_BYTES) {
      endBeat();
    }
    allocatedBefore = sent.isEmpty() ? coder.allocatedBytes() : allocatedBefore;
    require(given.size() <= LinkDecoder.MAX_BATCH, "too many statements in one message");
    RecentPushes.Parts parts = recent.split(given);
    List<Statement> full = inFull.apply(parts.full());
    int earlier = sent.size();
    for (Statement statement : full) {
      if (statement instanceof Push push && RecentPushes.isPlain(push)) {
        List<Value> known = new ArrayList<>(push.values());
        known.add(new Value.Text(push.key()));
        sent.add(new Sent(push, known));
      }
    }
    if (sent.isEmpty()) {
      return full;
    }
    List<Statement> all =
        new ArrayList<>(repeats(parts.repeats(), sent.size() - earlier, full.size()));
    all.addAll(full);
    return Collections.unmodifiableList(all);
  }

  private List<Push> repeats(List<Repeat> given, int fresh, int others) {
    double startBits = coder.positionBits();
    // Usually either no push of a message is repeated, or every one is.
    long count = counts.code(0, given.size() == fresh && fresh > 0 ? -1 : given.size());
    count = count == -1 ? fresh : count;
    require(count <= LinkDecoder.MAX_BATCH - others, "too many statements in one message");
    if (count == 0) {
      return List.of();
    }
    position = -1;
    List<Push> pushes =
        new ArrayList<>(coder.items(count, placed(given), new Placed(0, BLANK), this::repeat));
    meter.extend(coder.positionBits() - startBits);
    pushes.sort(
        Comparator.comparingInt(Push::lane)
            .thenComparing(Push::key)
            .thenComparingLong(Push::timeMs));
    return pushes;
  }

  private List<Placed> placed(List<Repeat> repeats) {
    if (repeats.isEmpty()) {
      return List.of();
    }
    Map<Push, Integer> positions = new HashMap<>();
    for (int i = 0; i < sent.size(); i++) {
      positions.put(sent.get(i).first().withoutCause(), i);
    }
    return repeats.stream()
        .map(
            one ->
                new Placed(
                    Objects.requireNonNull(positions.get(one.original().withoutCause())),
                    one.push()))
        .sorted(Comparator.comparingInt(Placed::position))
        .toList();
  }

  private Push repeat(Placed given) {
    double startBits = coder.positionBits();
    long gap = gaps.code(0, given.position() - position);
    require(gap >= (position < 0 ? 1 : 0) && gap < sent.size() - position, "a repeat of nothing");
    position += (int) gap;
    Sent event = sent.get(position);
    Push first = event.first();
    int lane = (int) lanes.code(gap == 0 ? 1 : 0, given.push().lane());
    String key = key(lane, event, given.push().key());
    coder.share(key);
    long seq = seq(first.seq(), given.push().seq());
    boolean exhibit =
        seq != Push.NO_SEQ && isExhibit.code(first.isExhibit() ? 1 : 0, given.push().isExhibit());
    int width = coder.allocate(first.values().size(), VALUE_BYTES);
    List<Value> values = new ArrayList<>(width);
    for (int column = 0; column < width; column++) {
      List<Value> its = given.push().values();
      values.add(
          value(event, column, exhibit, column < its.size() ? its.get(column) : Value.ABSENT));
      share(values.get(column));
    }
    if (event.known().size() < width + MAX_COLUMNS) {
      event.known().add(new Value.Text(key));
    }
    Push push =
        new Push(
                lane,
                key,
                first.timeMs(),
                first.savedBeat(),
                seq,
                Collections.unmodifiableList(values))
            .withExhibit(exhibit);
    meter.itemize(new Repeat(first, given.push()), lane, coder.positionBits() - startBits);
    return push;
  }

  private void share(Value value) {
    if (value instanceof Value.Text text) {
      coder.share(text.text());
    } else if (value instanceof Value.Choice choice) {
      coder.allocate(choice.outcomes().size(), Long.BYTES);
      choice.outcomes().forEach(outcome -> share(outcome.value()));
    }
  }

  private String key(int lane, Sent event, String given) {
    List<Value> known = event.known();
    int found = known.size() - 1;
    while (found >= 0 && !given.equals(textOf(known.get(found)))) {
      found--;
    }
    int context = BatchModel.contextOf(lane);
    long source = keySources.code(2 * context + (event.first().isExhibit() ? 1 : 0), found + 1);
    if (source == 0) {
      return keys.get().code(context, given);
    }
    String key = source > 0 && source <= known.size() ? textOf(known.get((int) source - 1)) : null;
    require(key != null, "a repeat's key is not known");
    return Objects.requireNonNull(key);
  }

  private long seq(long firstSeq, long given) {
    int context = firstSeq == Push.NO_SEQ ? 0 : 2;
    if (hasSameSeq.code(context, given == firstSeq)) {
      return firstSeq;
    }
    if (hasSameSeq.code(context + 1, given == Push.NO_SEQ)) {
      return Push.NO_SEQ;
    }
    lastSeq = seqs.near(0, lastSeq, given);
    return lastSeq;
  }

  private Value value(Sent event, int column, boolean exhibit, Value given) {
    List<Value> known = event.known();
    List<Value> keysSent = known.subList(event.first().values().size(), known.size());
    int keyPosition = keysSent.indexOf(given);
    int givenSource =
        given instanceof Value.Absent
            ? ABSENT
            : given.equals(known.get(column))
                ? SAME_COLUMN
                : keyPosition < 0 ? CODED : FIRST_KEY + keyPosition;
    int index = Math.min(column, MAX_COLUMNS - 1);
    int context =
        4 * index + (known.get(column) instanceof Value.Absent ? 0 : 2) + (exhibit ? 1 : 0);
    long source = valueSources.code(context, givenSource);
    require(
        source >= ABSENT && source < FIRST_KEY + keysSent.size(), "a repeat's value is not known");
    if (source == CODED) {
      while (columns.size() <= index) {
        columns.add(new ColumnModel(coder));
      }
      known.set(column, columns.get(index).code(given));
    }
    return source == ABSENT
        ? Value.ABSENT
        : source < FIRST_KEY ? known.get(column) : keysSent.get((int) source - FIRST_KEY);
  }

  private static @Nullable String textOf(Value value) {
    return value instanceof Value.Text text
        ? text.text()
        : value instanceof Value.Int integer ? Long.toString(integer.number()) : null;
  }
}
