package dev.insitu.site.index;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.filter.EventWeigher;
import dev.insitu.site.filter.GiantKey;
import dev.insitu.site.filter.KeyLoad;
import dev.insitu.site.filter.UnsentEvents;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One key's events, read from the store as far back as they are asked for, and only once. Reading
 * them brings the key's {@link KeyLoad} up to date. It lives no longer than the work on one report.
 */
public final class KeyEvents {
  /** A load also covers events this much older than the one in hand, as others may be as late. */
  private static final long SLACK_MS = Time.GRAIN_MS * 4;

  /**
   * A key keeps its load if reading it took this many events, and one more for every so many
   * filters.
   */
  private static final int FEWEST_FOR_LOAD = 3;

  private static final int FILTERS_PER_EVENT = 24;
  private static final int MOST_WITHOUT_LOAD = 24;

  /** Only for a key with no more events than this is work done that no rule has asked for yet. */
  private static final int MOST_SUMMED_AHEAD = 1_024;

  private final LaneCache cache;
  private final String key;
  private final long nowMs;
  private final @Nullable KeyHistory history;
  private List<SavedEvent> events = List.of();
  private long readFromMs = Time.MAX_TIME;

  /** All that had to be read for those, in time order. */
  private List<SavedEvent> decoded = List.of();

  private @Nullable List<SavedEvent> fresh;
  private long excessBytes;
  private long decodedFromSeq = Long.MAX_VALUE;
  private @Nullable KeyLoad load;

  /** The rules with windows up to this long have had their weights summed into the load. */
  private long summedSpanMs;

  private long measuredSpanMs;

  private final boolean readOften;

  // What the index shows of the key from some instant on. All rules ask, and most need no more.
  private long countedFromMs = Time.MAX_TIME;
  private int counted;
  private LongList countedSeqs = LongList.of();
  private boolean countedAreTooLarge;
  private @Nullable SavedEvent sample;

  public KeyEvents(LaneCache cache, String key, long nowMs) {
    this.cache = cache;
    this.key = key;
    this.nowMs = nowMs;
    this.history = cache.find(key);
    this.load = history == null ? null : history.load;
    this.readOften = load != null && load.isReadOften();
  }

  public String key() {
    return key;
  }

  /** Null unless the key had one before this report. */
  public @Nullable KeyHistory history() {
    return history;
  }

  /** The new events that the filter has yet to see. */
  public List<SavedEvent> fresh() {
    if (fresh == null) {
      LongList seqs = cache.unchecked().get(key);
      fresh = seqs == null ? List.of() : cache.read(seqs);
    }
    return fresh;
  }

  /** Whether the key had been read only a few events ago. */
  public boolean isReadOften() {
    return readOften;
  }

  public boolean hasLoad() {
    return load != null;
  }

  /** What it has taken to find them, besides reading each. */
  public long seekUnits() {
    boolean sought = countedFromMs < Time.MAX_TIME || readFromMs < Time.MAX_TIME;
    return sought && cache.lane().isLong() ? WorkSlice.SEEK_UNITS : 0;
  }

  /** How many have been read. */
  public int size() {
    return events.size();
  }

  /** How much larger than ordinary ones the events are that it holds. */
  public long excessBytes() {
    return excessBytes;
  }

  /** Whether the key is a {@link GiantKey} to this rule, in the windows from this instant on. */
  public boolean isGiant(RuleState state, long firstEndMs) {
    count(firstEndMs - cache.lane().withinMs());
    return (countedAreTooLarge || sample != null && GiantKey.isTooMuch(counted, state, sample))
        && GiantKey.is(cache, state, key, firstEndMs);
  }

  /** False only if it has no load, and its events from this instant on are too few for one. */
  public boolean mayDeserveLoad(long fromMs) {
    if (load == null) {
      count(fromMs);
    }
    return load != null || counted >= fewestForLoad() || countedAreTooLarge;
  }

  /** Counts the events from this instant on, unless it has counted from earlier. */
  public void count(long fromMs) {
    if (fromMs < countedFromMs) {
      LongList seqs = cache.index().newest(key, fromMs, GiantKey.TOO_MANY_EVENTS);
      countedFromMs = fromMs;
      counted = seqs.size();
      countedSeqs = counted <= MOST_WITHOUT_LOAD ? seqs : LongList.of();
      countedAreTooLarge = counted < GiantKey.TOO_MANY_EVENTS && GiantKey.areTooLarge(cache, seqs);
      sample = GiantKey.sample(cache, seqs);
    }
  }

  /** In time order, all events from this instant on, and perhaps earlier ones. */
  public List<SavedEvent> from(long fromMs) {
    if (fromMs < readFromMs) {
      long fromSeq = cache.firstSeqFrom(fromMs);
      // Beside a backlog, most of a late lane's events in a range of numbers are far too early.
      boolean isByTime = cache.lane().isLate();
      if (isByTime || fromSeq < decodedFromSeq) {
        List<SavedEvent> earlier = isByTime ? cache.readFrom(key, fromMs) : read(fromMs, fromSeq);
        excessBytes = isByTime ? 0 : excessBytes;
        for (SavedEvent saved : earlier) {
          excessBytes += cache.store().excessBytesOf(saved.seq());
        }
        earlier.addAll(isByTime ? List.of() : decoded);
        earlier.sort(Comparator.comparingLong(saved -> saved.event().time()));
        decoded = earlier;
        decodedFromSeq = fromSeq;
      }
      int first = UnsentEvents.indexOf(decoded, fromMs);
      events = first == 0 ? decoded : new ArrayList<>(decoded.subList(first, decoded.size()));
      readFromMs = fromMs;
    }
    return events;
  }

  /**
   * Those from a number on that have not been decoded, in that order. A key with few events needs
   * no second search of the index, and most often has only the new ones.
   */
  private List<SavedEvent> read(long fromMs, long fromSeq) {
    if (fromMs < countedFromMs || counted > MOST_WITHOUT_LOAD || cache.lane().isLong()) {
      return cache.read(key, fromSeq, decodedFromSeq);
    }
    List<SavedEvent> found = new ArrayList<>(counted);
    for (int i = counted - 1; i >= 0; i--) {
      long seq = countedSeqs.getLong(i);
      SavedEvent saved = seq >= fromSeq && seq < decodedFromSeq ? ownEvent(seq) : null;
      if (saved != null) {
        found.add(saved);
      }
    }
    return found;
  }

  /** Null if it has expired, or is another key's. */
  private @Nullable SavedEvent ownEvent(long seq) {
    for (SavedEvent saved : fresh == null ? List.<SavedEvent>of() : fresh) {
      if (saved.seq() == seq) {
        return saved;
      }
    }
    SavedEvent saved = cache.read(seq);
    return saved != null && key.equals(cache.lane().keyOf(saved.event())) ? saved : null;
  }

  /** What the windows that end from this instant on hold, of events that the rule does not know. */
  public UnsentEvents unsent(LaneRule rule, long firstEndMs, LongPredicate isKnown) {
    long fromMs = firstEndMs - rule.withinMs() + 1;
    return new UnsentEvents(rule, from(fromMs), fromMs, isKnown);
  }

  /**
   * No less than the rule's unsent events weigh, as the log has them, in any window that ends from
   * this instant on. It takes only as much trouble as is needed to get under a ceiling.
   */
  public double bound(RuleState state, long firstEndMs, double ceiling) {
    KeyLoad current = loadFrom(firstEndMs);
    double before = current.bound(state, firstEndMs);
    // Summing again soon would help no other rule, and this one may be near its ceiling for good.
    if (before > ceiling
        && state.rule.untilMs() == Time.MAX_TIME
        && state.withinMs > summedSpanMs
        && (before == Double.POSITIVE_INFINITY || nowMs - current.summedMs > state.withinMs / 2)) {
      sum(current, state, before == Double.POSITIVE_INFINITY);
    }
    if (current.bound(state, firstEndMs) > ceiling) {
      measure(state, firstEndMs);
      measureNear(current, state, firstEndMs);
    } else {
      keep(current);
    }
    return current.bound(state, firstEndMs);
  }

  /**
   * Reading costs far more than measuring. So the rules that would soon have these events read
   * again are measured now. Their bounds then rise in step, and one reading serves them all.
   */
  private void measureNear(KeyLoad current, RuleState asking, long firstEndMs) {
    if (asking.withinMs <= measuredSpanMs || events.size() > MOST_SUMMED_AHEAD) {
      return;
    }
    measuredSpanMs = asking.withinMs;
    for (RuleState state : cache.rules()) {
      if (state != asking
          && state.withinMs <= asking.withinMs
          && isPast(0.75, state, current)
          && !isGiant(state, firstEndMs)) {
        measure(state, firstEndMs);
      }
    }
  }

  /** Whether a reading for another rule has already shown that this one fits. */
  public boolean isUnder(RuleState state, long timeMs, int ceiling) {
    return load != null
        && ceiling > WeightLevel.NONE
        && load.bound(state, timeMs) <= WeightLevel.weight(ceiling);
  }

  /** Works out one rule's part of the load exactly. */
  public void measure(RuleState state, long firstEndMs) {
    KeyLoad current = loadFrom(firstEndMs);
    unsent(
            state.rule,
            current.fromMs(),
            seq -> history != null && history.isKnownTo(state.rule, seq))
        .measure(
            state, current, cache.weigher(), seq -> history == null || history.sent(seq) == null);
    keep(current);
  }

  private void keep(KeyLoad current) {
    if (deservesLoad()) {
      current.markRead(events.size());
      cache.keepLoad(key, current, nowMs);
    }
  }

  /**
   * Where one event is late, others are, so a new load reaches back as far again. A backlog that
   * comes in order is not late in that sense.
   */
  private KeyLoad loadFrom(long firstEndMs) {
    long fromMs =
        firstEndMs - SLACK_MS - Math.max(0, cache.index().frontMs(firstEndMs, nowMs) - firstEndMs);
    if (load == null || load.fromMs() > firstEndMs) {
      load = new KeyLoad(fromMs);
      summedSpanMs = 0;
    } else if (summedSpanMs == 0) {
      load.advanceTo(fromMs);
    }
    return load;
  }

  /**
   * Bounds a rule by the plain sum of its weights, which is enough for most. The rules that have no
   * bound, or are past half of their ceilings, are summed with it. That keeps them from having the
   * events read again each at another time.
   */
  private void sum(KeyLoad current, RuleState asking, boolean isFirst) {
    if (isFirst) {
      count(current.fromMs() - cache.lane().withinMs());
    }
    summedSpanMs =
        isFirst && counted <= MOST_SUMMED_AHEAD && !countedAreTooLarge
            ? cache.lane().withinMs()
            : asking.withinMs;
    current.summedMs = nowMs;
    List<EventWeigher.Span> spans = new ArrayList<>();
    long fromMs = Time.MAX_TIME;
    for (RuleState state : cache.rules()) {
      if (state == asking || state.withinMs <= summedSpanMs && isPast(0.5, state, current)) {
        long firstMs = Math.max(current.fromMs(), state.rule.fromMs()) - state.withinMs + 1;
        spans.add(new EventWeigher.Span(state, firstMs));
        fromMs = Math.min(fromMs, firstMs);
      }
    }
    double[] sums = cache.weigher().sum(from(fromMs), spans);
    spans.forEach(span -> current.lower(span.rule(), sums));
  }

  /** Whether a rule in force has no bound, or one that is past this share of its ceiling. */
  private boolean isPast(double share, RuleState state, KeyLoad current) {
    if (!state.keepsUp() || state.rule.untilMs() < Time.MAX_TIME) {
      return false;
    }
    double bound = current.bound(state, current.fromMs());
    int ceiling = LaneCache.lowestCeiling(state, state.allowance(), history, nowMs);
    // A count of sites stays where it is, however many events come.
    return bound == Double.POSITIVE_INFINITY
        || ceiling > WeightLevel.NONE
            && bound > share * WeightLevel.weight(ceiling)
            && state.mostOfAnyFilter > WeightLevel.weight(ceiling);
  }

  /**
   * Sums the weights in these spans, by slot. The key's load takes the sums that reach far enough
   * back, and gets those of the other rules if it has none, so that no beat has to wait for them.
   */
  public double[] sum(List<EventWeigher.Span> spans) {
    long fromMs = spans.stream().mapToLong(EventWeigher.Span::fromMs).min().orElse(Time.MAX_TIME);
    double[] sums = cache.weigher().sum(from(fromMs), spans);
    if (deservesLoad()) {
      boolean isNew = load == null;
      KeyLoad current = loadFrom(nowMs);
      for (EventWeigher.Span span : spans) {
        RuleState state = span.rule();
        if (span.fromMs() <= Math.max(current.fromMs(), state.rule.fromMs()) - state.withinMs + 1) {
          current.lower(state, sums);
        }
      }
      if (isNew) {
        sum(current, spans.get(0).rule(), true);
      }
      keep(current);
    }
    return sums;
  }

  private boolean deservesLoad() {
    return events.size() >= fewestForLoad();
  }

  private int fewestForLoad() {
    return Math.min(MOST_WITHOUT_LOAD, FEWEST_FOR_LOAD + cache.slots() / FILTERS_PER_EVENT);
  }
}
