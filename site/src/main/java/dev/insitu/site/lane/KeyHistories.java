package dev.insitu.site.lane;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.site.index.BlockKeys;
import dev.insitu.site.log.Note;
import dev.insitu.site.store.LaneEvents;
import dev.insitu.site.store.PagedLog;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The histories of one lane's keys. A sweep visits each in turn, and drops what has expired.
 *
 * <p>Between two moves of the log they may be moved to a {@link HistoryShelf}, and come back as new
 * objects when they are asked for. So nobody may keep a history from one move to the next.
 */
public final class KeyHistories implements Histories {
  /** Every history sheds what has expired once in so many beats. */
  private static final int SWEEP_BEATS = 256;

  /** In each beat, so many buckets come back from the shelf to be swept. */
  private static final int UNSHELVED_A_BEAT = 2;

  /** A history's objects, its key's header, and its places in the tables. */
  private static final int HISTORY_BYTES = 176;

  /** Typical terms, unless they are one claim, which many keys share. */
  private static final int TERMS_BYTES = 72;

  private static final int SENT_BYTES = 24;

  /** The table of a key's pushed events, which its first one brings. */
  private static final int SENT_TABLE_BYTES = 160;

  /** For each rule with terms of its own, beyond those that a typical key has. */
  private static final int RULE_TERMS_BYTES = 96;

  private static final int TYPICAL_RULES = 2;

  /** The order within a bucket. */
  static final Comparator<KeyHistory> BY_SLOT =
      Comparator.<KeyHistory>comparingInt(history -> history.slot)
          .thenComparing(history -> history.key);

  /** The histories are also kept in buckets of so many neighbouring {@link Slots}, for scans. */
  public static final int SLOTS_PER_BUCKET = 4096;

  private static final int COMMON_TERMS = 1024;

  private final class Bucket extends AbstractList<KeyHistory> implements RandomAccess {
    /** For each history, in order, its slot above its number. */
    private long[] entries = new long[2];

    private int size;

    @Override
    public KeyHistory get(int place) {
      int number = (int) entries[Objects.checkIndex(place, size)];
      return Objects.requireNonNull(histories.numbered(number));
    }

    @Override
    public int size() {
      return size;
    }

    void insert(KeyHistory history, int number) {
      int place = placeOf(history);
      entries = size < entries.length ? entries : Arrays.copyOf(entries, size + size / 2);
      System.arraycopy(entries, place, entries, place + 1, size++ - place);
      entries[place] = (long) history.slot << Integer.SIZE | number;
    }

    void remove(KeyHistory history) {
      int place = placeOf(history);
      System.arraycopy(entries, place + 1, entries, place, --size - place);
    }

    long occupied() {
      long bits = 0;
      for (int place = 0; place < size; place++) {
        bits |= bitOf(slotAt(place));
      }
      return bits;
    }

    private int slotAt(int place) {
      return (int) (entries[place] >>> Integer.SIZE);
    }

    private int placeOf(KeyHistory history) {
      // No history has the number 0, so this finds where the slot begins.
      int place = -Arrays.binarySearch(entries, 0, size, (long) history.slot << Integer.SIZE) - 1;
      if (place == size || slotAt(place) != history.slot) {
        return place;
      }
      int found = Collections.binarySearch(this, history, BY_SLOT);
      return found < 0 ? -found - 1 : found;
    }
  }

  private final LaneEvents store;
  private final PagedLog tape;
  private final HistoryTable histories = new HistoryTable();
  private final Map<Terms, Terms> commonTerms = new HashMap<>();
  private final Int2ObjectMap<Bucket> buckets = new Int2ObjectOpenHashMap<>();

  /** For each bucket, so that a scan for mentions can pass over most of them. */
  private final long[] mentionedMs = new long[Slots.END / SLOTS_PER_BUCKET];

  /** For each bucket, which 64ths of it are in use. Most lookups are for keys of other sites. */
  private final long[] occupied = new long[Slots.END / SLOTS_PER_BUCKET];

  private final Map<KeyHistory.Sent, KeyHistory.Sent> waysSent = new HashMap<>();
  private long historyBytes;
  private long extraLateMs;
  private int sweepCredit;
  private int swept;

  private @Nullable HistoryShelf shelf;
  private int nextUnshelved;
  private int shelvedKeys;
  private long shelvedBytes;

  KeyHistories(LaneEvents store, PagedLog tape) {
    this.store = store;
    this.tape = tape;
    Arrays.fill(mentionedMs, Time.MIN_TIME);
  }

  @Override
  public @Nullable KeyHistory get(String key) {
    KeyHistory history = histories.get(key);
    if (history != null || shelf == null) {
      return history;
    }
    int slot = Slots.of(key);
    shelved(slot / SLOTS_PER_BUCKET, other -> other == slot).forEach(this::takeBack);
    return histories.get(key);
  }

  @Override
  public void getAll(BlockKeys keys, long rows, @Nullable KeyHistory[] found) {
    histories.getAll(keys, rows, found);
    long shelved = shelf == null ? 0 : rows;
    for (int row = first(shelved); row < MOST_ROWS; row = next(shelved, row)) {
      found[row] = found[row] != null ? found[row] : get(keys.text(row));
    }
  }

  /** The keys that were first claimed at about one time share their terms, which so stay cached. */
  @Override
  public void setTerms(KeyHistory history, Terms terms) {
    if (commonTerms.size() == COMMON_TERMS) {
      commonTerms.clear();
    }
    history.terms =
        terms.isOneClaim() ? commonTerms.computeIfAbsent(terms, Function.identity()) : terms;
  }

  @Override
  public int size() {
    return histories.size() + shelvedKeys;
  }

  @Override
  public Iterator<String> keys() {
    return IntStream.range(0, HistoryShelf.BUCKETS)
        .boxed()
        .flatMap(bucket -> bucketOf(bucket * SLOTS_PER_BUCKET, Time.MIN_TIME).stream())
        .map(history -> history.key)
        .iterator();
  }

  @Override
  public void forgetLoads() {
    buckets.values().forEach(bucket -> bucket.forEach(history -> history.load = null));
  }

  @Override
  public List<KeyHistory> bucketOf(int slot, long sinceMs) {
    int number = slot / SLOTS_PER_BUCKET;
    Bucket bucket = buckets.get(number);
    List<KeyHistory> inHeap = bucket == null || mentionedMs[number] < sinceMs ? List.of() : bucket;
    if (shelf == null || !shelf.has(number) || shelf.mentionedMs(number) < sinceMs) {
      return inHeap;
    }
    return Stream.concat(inHeap.stream(), shelved(number, any -> true).stream())
        .sorted(BY_SLOT)
        .toList();
  }

  @Override
  public void mention(KeyHistory history, long nowMs, long fromMs) {
    history.mention(nowMs, fromMs, extraLateMs);
    noteMention(history);
    recount(history);
  }

  @Override
  public void recount(KeyHistory history) {
    historyBytes -= history.countedBytes;
    history.countedBytes = bytesOf(history);
    historyBytes += history.countedBytes;
  }

  /** A character may take two bytes. */
  static int bytesOf(KeyHistory history) {
    long bytes =
        HISTORY_BYTES
            + (long) Character.BYTES * history.key.length()
            + (history.terms.isOneClaim() ? 0 : TERMS_BYTES)
            + (history.sentCount() > 0 ? SENT_TABLE_BYTES : 0)
            + (long) SENT_BYTES * history.sentCount()
            + (long) RULE_TERMS_BYTES * Math.max(0, history.terms.own().size() - TYPICAL_RULES)
            + (history.load == null ? 0 : history.load.heldBytes());
    return (int) Math.min(Integer.MAX_VALUE, bytes);
  }

  @Override
  public boolean mayHave(int slot) {
    return shelf != null || (occupied[slot / SLOTS_PER_BUCKET] & bitOf(slot)) != 0;
  }

  private void noteMention(KeyHistory history) {
    int bucket = history.slot / SLOTS_PER_BUCKET;
    mentionedMs[bucket] = Math.max(mentionedMs[bucket], history.mentionedMs());
  }

  @Override
  public boolean mayHaveMentioned(int slot, long sinceMs) {
    int bucket = slot / SLOTS_PER_BUCKET;
    return shelf != null || (occupied[bucket] != 0 && mentionedMs[bucket] >= sinceMs);
  }

  private static long bitOf(int slot) {
    return 1L << (slot % SLOTS_PER_BUCKET / (SLOTS_PER_BUCKET / Long.SIZE));
  }

  private Bucket bucketOf(KeyHistory history) {
    return buckets.computeIfAbsent(history.slot / SLOTS_PER_BUCKET, unused -> new Bucket());
  }

  @Override
  public long heldBytes() {
    return historyBytes + (shelf == null ? 0 : shelf.heldBytes());
  }

  @Override
  public long shelvedBytes() {
    return shelvedBytes;
  }

  @Override
  public long firstShelvedPosition() {
    return shelf == null ? Long.MAX_VALUE : shelf.firstPosition();
  }

  @Override
  public void shelve() {
    if (histories.size() == 0) {
      return;
    }
    HistoryShelf target = shelf != null ? shelf : new HistoryShelf(tape, this::canonical);
    shelf = target;
    for (int number : buckets.keySet().toIntArray()) {
      if (target.isFull(number)) {
        unshelve(number);
      }
      List<KeyHistory> all = List.copyOf(Objects.requireNonNull(buckets.remove(number)));
      for (KeyHistory history : all) {
        history.load = null;
        recount(history);
        historyBytes -= history.countedBytes;
        shelvedBytes += history.countedBytes;
        shelvedKeys++;
        histories.remove(history);
      }
      if (!all.isEmpty()) {
        target.add(number, all);
      }
    }
  }

  /** Those of a bucket's histories that are only on the shelf. */
  private List<KeyHistory> shelved(int bucket, IntPredicate slots) {
    return shelf == null
        ? List.of()
        : shelf.read(bucket, slots).stream().filter(it -> histories.get(it.key) == null).toList();
  }

  private void unshelve(int bucket) {
    shelved(bucket, any -> true).forEach(this::takeBack);
    Objects.requireNonNull(shelf).clear(bucket);
  }

  private void takeBack(KeyHistory history) {
    shelvedKeys--;
    shelvedBytes -= history.countedBytes;
    history.countedBytes = 0;
    add(history);
    noteMention(history);
  }

  private KeyHistory.Sent canonical(KeyHistory.Sent how) {
    return waysSent.computeIfAbsent(how, Function.identity());
  }

  @Override
  public KeyHistory markPushed(String key, SavedEvent saved, Note.Pushed pushed, long nowMs) {
    KeyHistory.Sent how = new KeyHistory.Sent(pushed.columns(), pushed.exhibit());
    KeyHistory history = open(key, saved.event().time());
    history.markPushed(saved, canonical(how), store);
    mention(history, nowMs, saved.event().time());
    return history;
  }

  @Override
  public void markUnsent(KeyHistory history, long fromMs, long untilMs) {
    history.markUnsent(fromMs, untilMs, store);
  }

  @Override
  public void sweep(Lane lane, long floorMs, long nowMs) {
    extraLateMs = lane.extraLateMs(nowMs);
    sweepShelf(lane, floorMs, nowMs);
    for (sweepCredit += histories.end(); sweepCredit >= SWEEP_BEATS; sweepCredit -= SWEEP_BEATS) {
      swept = swept + 1 < histories.end() ? swept + 1 : 0;
      KeyHistory history = histories.numbered(swept);
      if (history != null) {
        shed(history, lane, floorMs, nowMs);
      }
    }
  }

  /** What comes back is swept at once, as it may be shelved again before its turn. */
  private void sweepShelf(Lane lane, long floorMs, long nowMs) {
    if (shelf == null) {
      return;
    }

    for (int i = 0; i < UNSHELVED_A_BEAT; i++) {
      nextUnshelved = (nextUnshelved + 1) % HistoryShelf.BUCKETS;
      unshelve(nextUnshelved);
      for (KeyHistory history :
          List.copyOf(bucketOf(nextUnshelved * SLOTS_PER_BUCKET, Time.MIN_TIME))) {
        shed(history, lane, floorMs, nowMs);
      }
    }

    shelf = shelf.firstPosition() == Long.MAX_VALUE ? null : shelf;
  }

  /** A blank history stays while it may hide an older copy. */
  private void shed(KeyHistory history, Lane lane, long floorMs, long nowMs) {
    history.forgetBefore(store.firstSeq());
    if (!history.terms.own().isEmpty() || history.terms.shared().end(0) <= floorMs) {
      setTerms(history, history.terms.forgetBefore(floorMs, lane));
    }
    history.load = history.lastSeenMs < nowMs - lane.withinMs() ? null : history.load;
    if (!history.isBlank() || shelf != null && shelf.has(history.slot / SLOTS_PER_BUCKET)) {
      recount(history);
      return;
    }
    Bucket bucket = bucketOf(history);
    bucket.remove(history);
    histories.remove(history);
    occupied[history.slot / SLOTS_PER_BUCKET] = bucket.occupied();
    historyBytes -= history.countedBytes;
  }

  @Override
  public KeyHistory open(String key, long seenMs) {
    KeyHistory history = get(key);
    if (history == null) {
      history = new KeyHistory(key, seenMs);
      add(history);
    }
    return history;
  }

  private void add(KeyHistory history) {
    bucketOf(history).insert(history, histories.add(history));
    occupied[history.slot / SLOTS_PER_BUCKET] |= bitOf(history.slot);
    recount(history);
  }
}
