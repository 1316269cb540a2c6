package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Names an event that a block has just carried. The events that are pulled for an alert come again
 * with it, if their block is not committed yet, and once more if they are counted for a revision.
 * They come in the order in which each site sent them, so most only follow on in one of a few runs.
 */
final class PulledEventModel {
  /** Where an event may come again. */
  enum Use {
    IN_BLOCK,
    COUNTED
  }

  /** Over half a second of the pulled events of a storm's peak. */
  private static final int CAPACITY = 1 << 14;

  private static final int RUNS = 16;

  // These bound what a peer can make this end remember.
  private static final int MOST_COLUMNS = 16;
  private static final int MOST_CHARS = 64;

  private final Coder coder;
  private final FlagModel isRepeat;
  private final NumberModel numbers;
  private final SentEvent[] ring;

  /** Those of the ring, so that a miss reads no event. */
  private final long[] timesMs;

  /** Places in the ring, by an event's hash. Whatever it says is checked there. */
  private final char[] index;

  /** The place at which each run would go on, the latest first. */
  private final int[] runs = new int[RUNS];

  private int next;
  private boolean wasRepeat;

  PulledEventModel(Coder coder) {
    this.coder = coder;
    this.isRepeat = new FlagModel(coder, 2 * Use.values().length);
    this.numbers = new NumberModel(coder, 2 * Use.values().length);
    this.ring = new SentEvent[CAPACITY];
    this.timesMs = new long[ring.length];
    this.index = new char[8 * ring.length];
  }

  void remember(SentEvent sent) {
    if (isSmall(sent)) {
      ring[next] = sent;
      timesMs[next] = sent.event().time();
      index[slotOf(sent.event())] = (char) next;
      next = (next + 1) % CAPACITY;
    }
  }

  /** Returns null, unless the same event is remembered in a form that serves. */
  @Nullable SentEvent code(Use use, Event given, Predicate<SentEvent> serves) {
    int place = index[slotOf(given)];
    SentEvent found = ring[place];
    int context = 2 * use.ordinal();
    wasRepeat =
        isRepeat.code(
            context + (wasRepeat ? 1 : 0),
            timesMs[place] == given.time() && found != null && serves.test(found));
    if (!wasRepeat) {
      return null;
    }
    long run = 0;
    while (run < RUNS && runs[(int) run] != place) {
      run++;
    }
    run = numbers.code(context, run);
    require(run >= 0 && run <= RUNS, "an event is in no run");
    place =
        run < RUNS
            ? runs[(int) run]
            : Math.floorMod(
                next - numbers.code(context + 1, Math.floorMod(next - place, CAPACITY)), CAPACITY);
    System.arraycopy(runs, 0, runs, 1, (int) Math.min(run, RUNS - 1));
    runs[0] = (place + 1) % CAPACITY;
    require(ring[place] != null, "an event was never sent");
    coder.allocate(ring[place].event().values().size(), Long.BYTES);
    return ring[place];
  }

  /** An exhibit is told from its first sending by the number of its values. */
  private int slotOf(Event event) {
    long hash = 31 * (event.time() * 1_000_003 + event.site().hashCode());
    for (Value value : event.values()) {
      hash += value instanceof Value.Absent ? 0 : 1;
    }
    return (int) HashCommon.mix(hash) & (index.length - 1);
  }

  private static boolean isSmall(SentEvent sent) {
    Event event = sent.event();
    for (Value value : event.values()) {
      if (value instanceof Value.Choice
          || (value instanceof Value.Text text && text.text().length() > MOST_CHARS)) {
        return false;
      }
    }
    return event.values().size() <= MOST_COLUMNS
        && Math.max(event.site().length(), sent.stream().length()) <= MOST_CHARS;
  }
}
