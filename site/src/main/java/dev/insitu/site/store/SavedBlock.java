package dev.insitu.site.store;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.Numeral;
import dev.insitu.protocol.codec.PackedEvents;
import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Value;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Some saved events, in the order of their numbers. Either all of them are still packed, or all
 * were added as objects.
 */
public final class SavedBlock implements EventBlock {
  private final String site;
  private final long[] seqs = new long[MOST_ROWS];
  private final long[] savedAtMs = new long[MOST_ROWS];
  private final long[] timesMs = new long[MOST_ROWS];
  private final @Nullable Event[] events = new Event[MOST_ROWS];
  private @Nullable PackedEvents packed;
  private PackedScan.@Nullable Hidden hidden;

  /** By hidden column and row, what has been looked up for rows that have not become events. */
  private @Nullable Value[][] answers = new Value[0][];

  private int size;
  private long ordinary;
  private long oldestMs = Time.MAX_TIME;
  private long newestMs = Time.MIN_TIME;

  public SavedBlock(String site) {
    this.site = site;
  }

  public void add(SavedEvent saved) {
    events[size] = saved.event();
    add(saved.seq(), saved.savedAtMs(), saved.event().time());
  }

  /** Takes the rows that have been added to these events since the last call. */
  void addNew(PackedEvents rows, PackedScan.@Nullable Hidden lacked, long firstSeq, long atMs) {
    packed = rows;
    hidden = lacked;
    boolean mayBeOrdinary = lacked == null || lacked.areOrdinary();
    for (long seq = firstSeq; size < rows.size(); seq++) {
      ordinary |= mayBeOrdinary && rows.isOrdinary(size) ? 1L << size : 0;
      add(seq, atMs, rows.timeMs(size));
    }
  }

  private void add(long seq, long atMs, long timeMs) {
    seqs[size] = seq;
    savedAtMs[size] = atMs;
    timesMs[size++] = timeMs;
    oldestMs = Math.min(oldestMs, timeMs);
    newestMs = Math.max(newestMs, timeMs);
  }

  /** Whether it can take another event that is packed, or else one that is an object. */
  public boolean hasRoom(boolean forPacked) {
    return size == 0 || (size < MOST_ROWS && forPacked == (packed != null));
  }

  public void clear() {
    if (packed != null) {
      packed.clear();
    }
    Arrays.fill(events, 0, size, null);
    Arrays.fill(answers, null);
    packed = null;
    hidden = null;
    size = 0;
    ordinary = 0;
    oldestMs = Time.MAX_TIME;
    newestMs = Time.MIN_TIME;
  }

  public int size() {
    return size;
  }

  public long seq(int row) {
    return seqs[row];
  }

  public long savedAtMs(int row) {
    return savedAtMs[row];
  }

  public long timeMs(int row) {
    return timesMs[row];
  }

  public long oldestMs() {
    return oldestMs;
  }

  /** The rows before this one. */
  public static long before(int row) {
    return row == 0 ? 0 : -1L >>> -row;
  }

  public long rows() {
    return before(size);
  }

  /** Rows that cost each rule no more than an event without values does. */
  public long ordinary() {
    return ordinary;
  }

  /** The rows from this number on. */
  public long from(long seq) {
    int found = Arrays.binarySearch(seqs, 0, size, seq);
    return rows() & ~before(found >= 0 ? found : -found - 1);
  }

  public long datedBefore(long timeMs) {
    return newestMs < timeMs ? rows() : oldestMs >= timeMs ? 0 : under(timesMs, timeMs);
  }

  /** See {@link SavedEvent#precedes}. */
  public long preceding(long timeMs) {
    return newestMs < timeMs ? rows() : datedBefore(timeMs) | under(savedAtMs, timeMs);
  }

  private long under(long[] numbers, long limit) {
    long rows = 0;
    for (int row = 0; row < size; row++) {
      rows |= numbers[row] < limit ? 1L << row : 0;
    }
    return rows;
  }

  /** As {@link PackedEvents#code}, but an event that is an object has none. */
  public long code(int row, int column) {
    return packed == null || packedAs(column) < 0
        ? Numeral.NO_CODE
        : packed.code(row, packedAs(column));
  }

  private int packedAs(int column) {
    return hidden == null ? column : hidden.packedAs()[column];
  }

  @Override
  public String site() {
    return site;
  }

  @Override
  public Event event(int row) {
    Event event = events[row];
    if (event == null) {
      PackedEvents rows = Objects.requireNonNull(packed);
      event = hidden == null ? rows.get(row) : hidden.event(rows, row, seqs[row], site);
      events[row] = event;
    }
    return event;
  }

  @Override
  public double chance(int row, int column) {
    return packed != null
        ? packed.chance(row, packedAs(column))
        : chanceIn(event(row).value(column));
  }

  private static double chanceIn(Value value) {
    return value instanceof Value.Chance chance ? chance.probability() : Double.NaN;
  }

  @Override
  public boolean hasNumber(int row, int column) {
    return packed != null
        && (packedAs(column) < 0
            ? answer(row, column) instanceof Value.Int
            : packed.hasNumber(row, packedAs(column)));
  }

  @Override
  public long number(int row, int column) {
    return packedAs(column) < 0
        ? ((Value.Int) answer(row, column)).number()
        : Objects.requireNonNull(packed).number(row, packedAs(column));
  }

  /** Most rows fail their test against a list, so only its operand is unpacked. */
  private Value answer(int row, int column) {
    PackedScan.Hidden lacked = Objects.requireNonNull(hidden);
    if (answers.length <= column) {
      answers = Arrays.copyOf(answers, column + 1);
    }
    if (answers[column] == null) {
      answers[column] = new Value[MOST_ROWS];
    }
    @Nullable Value[] known = answers[column];
    Value answer = known[row];
    if (answer == null) {
      answer =
          events[row] != null
              ? event(row).value(column)
              : lacked.answer(column, seqs[row], read -> value(row, read));
      known[row] = answer;
    }
    return answer;
  }

  private Value value(int row, int column) {
    return column >= 0 && packedAs(column) >= 0
        ? Objects.requireNonNull(packed).value(row, packedAs(column))
        : event(row).value(column);
  }
}
