package dev.insitu.site;

import dev.insitu.protocol.LaneRule;
import dev.insitu.protocol.Time;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One key's events, read from the store as far back as they are asked for, and only once. Reading
 * them brings the key's {@link KeyLoad} up to date. It lives no longer than the work on one report.
 */
final class KeyEvents {
  /** A load also covers events this much older than the one in hand, as others may be as late. */
  private static final long SLACK_MS = Time.GRAIN_MS * 4;

  /**
   * A key keeps its load if reading it took this many events, and one more for every so many
   * filters.
   */
  private static final int FEWEST_FOR_LOAD = 3;

  private static final int FILTERS_PER_EVENT = 128;

  private final LaneCache cache;
  private final String key;
  private final long nowMs;
  private final @Nullable KeyHistory history;
  private List<SavedEvent> events = List.of();
  private long readFromMs = Time.MAX_TIME;
  private @Nullable KeyLoad load;

  /** The rules with windows up to this long have had their weights summed into the load. */
  private long summedSpanMs;

  private final boolean readOften;

  KeyEvents(LaneCache cache, String key, long nowMs) {
    this.cache = cache;
    this.key = key;
    this.nowMs = nowMs;
    this.history = cache.find(key);
    this.load = history == null ? null : history.load;
    this.readOften = load != null && load.isReadOften();
  }

  /** Whether the key had been read only a few events ago. */
  boolean isReadOften() {
    return readOften;
  }

  /** How many have been read. */
  int size() {
    return events.size();
  }

  /** In time order, all events from this instant on, and perhaps earlier ones. */
  List<SavedEvent> from(long fromMs) {
    if (fromMs < readFromMs) {
      List<SavedEvent> earlier = cache.read(key, fromMs, readFromMs);
      earlier.addAll(events);
      events = earlier;
      readFromMs = fromMs;
    }
    return events;
  }

  /** What the windows that end from this instant on hold, of events that the rule does not know. */
  UnsentEvents unsent(LaneRule rule, long firstEndMs, LongPredicate isKnown) {
    long fromMs = firstEndMs - rule.withinMs() + 1;
    return new UnsentEvents(rule, from(fromMs), fromMs, isKnown);
  }

  /**
   * No less than the rule's unsent events weigh, as the log has them, in any window that ends from
   * this instant on. It takes only as much trouble as is needed to get under a ceiling.
   */
  double bound(RuleState state, long firstEndMs, double ceiling) {
    KeyLoad current = loadFrom(firstEndMs);
    double before = current.bound(state, firstEndMs);
    // Summing again soon would help no other rule, and this one may be near its ceiling for good.
    if (before > ceiling
        && state.withinMs > summedSpanMs
        && (before == Double.POSITIVE_INFINITY || nowMs - current.summedMs > state.withinMs / 2)) {
      sum(current, state.rule.withinMs());
    }
    if (current.bound(state, firstEndMs) > ceiling) {
      measure(state, firstEndMs);
    } else {
      keep(current);
    }
    return current.bound(state, firstEndMs);
  }

  /** Works out one rule's part of the load exactly. */
  void measure(RuleState state, long firstEndMs) {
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
    if (events.size() >= FEWEST_FOR_LOAD + cache.slots() / FILTERS_PER_EVENT) {
      current.markRead(events.size());
      cache.keepLoad(key, current, nowMs);
    }
  }

  /** Where one event is late, others are, so a new load reaches back as far again. */
  private KeyLoad loadFrom(long firstEndMs) {
    long fromMs = firstEndMs - SLACK_MS - Math.max(0, nowMs - firstEndMs);
    if (load == null || load.fromMs() > firstEndMs) {
      load = new KeyLoad(fromMs);
      summedSpanMs = 0;
    } else if (summedSpanMs == 0) {
      load.advanceTo(fromMs);
    }
    return load;
  }

  /**
   * Bounds all rules at once by the plain sums of their weights, which is enough for most, and
   * keeps them from having the events read again each at another time.
   */
  private void sum(KeyLoad current, long spanMs) {
    summedSpanMs = spanMs;
    current.summedMs = nowMs;
    List<RuleState> rules = cache.rules();
    EventWeigher weigher = cache.weigher();
    double[] sums = new double[cache.slots()];
    List<SavedEvent> all = from(current.fromMs() - spanMs + 1);
    for (SavedEvent saved :
        all.subList(UnsentEvents.indexOf(all, current.fromMs() - spanMs + 1), all.size())) {
      weigher.take(saved.event());
      long ageMs = current.fromMs() - saved.event().time();
      for (int position = 0; position < rules.size(); position++) {
        RuleState state = rules.get(position);
        if (ageMs >= state.withinMs
            || state.withinMs > spanMs
            || !saved.precedes(state.rule.untilMs())) {
          continue;
        }
        if (state.postpones(saved.event())) {
          Arrays.fill(sums, state.firstSlot, state.endSlot(), Double.POSITIVE_INFINITY);
        } else if (weigher.isRelevant(position, state.rule)) {
          for (int slot = state.firstSlot; slot < state.endSlot(); slot++) {
            sums[slot] += weigher.weight(slot);
          }
        }
      }
    }
    for (RuleState state : rules) {
      if (state.withinMs <= spanMs && (state.isOpen() || cache.index().serves(state.rule))) {
        current.lower(state, sums);
      }
    }
  }
}
