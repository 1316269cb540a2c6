package dev.insitu.site;

import dev.insitu.protocol.Level;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Event;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Checks a lane's keys against allowances that are yet to be announced: the first of rules that
 * have joined, or lower ones. That takes many reports at a large site. Most keys have no history,
 * so it finds them among the events. A new leader starts afresh, which is safe as nothing has been
 * promised.
 */
final class AllowanceRescan {
  /** A report holds at most so many keys of a rescan, as each may have events to push. */
  private static final int KEYS_PER_REPORT = 512;

  private final SiteState state;
  private final EventStore store;
  private final LaneCache cache;

  /** For each rule, the first instant that is checked. */
  private final Map<RuleFilter, Long> fromMs = new LinkedHashMap<>();

  private final List<RuleState> states;
  private final long earliestMs;
  private final long firstSeq;

  /** The events, counted from {@link #firstSeq}, whose keys have been checked. */
  private final BitSet checked = new BitSet();

  private long untilSeq;
  private long nextSeq;
  private int keysInReport;

  AllowanceRescan(SiteState state, LaneCache cache, List<RuleFilter> rules) {
    this.state = state;
    this.store = state.store();
    this.cache = cache;
    rules.forEach(
        rule ->
            fromMs.put(rule, rule.beginRescan(state.closedMs(), cache.floorMs(state.closedMs()))));
    this.states = rules.stream().map(RuleFilter::state).toList();
    this.earliestMs = Collections.min(fromMs.values());
    this.untilSeq = state.closedSeq();
    this.firstSeq =
        Math.min(untilSeq, Math.max(store.firstSeq(), cache.index().firstSeqFrom(earliestMs)));
    this.nextSeq = firstSeq;
  }

  Set<RuleFilter> rules() {
    return fromMs.keySet();
  }

  /** Hands over one report's share of the keys, and returns whether none are left. */
  boolean advance(Function<String, KeyFilter> filterOf, WorkSlice slice) {
    // A rule that is not open owes nothing for new events yet. Taking them in their turn spares the
    // first reports reading every busy key at once.
    untilSeq = rules().iterator().next().state().isOpen() ? untilSeq : state.closedSeq();
    long fromSeq = nextSeq;
    nextSeq = untilSeq;
    keysInReport = 0;
    store.scan(
        cache.lane().stream(),
        fromSeq,
        untilSeq,
        states.stream().mapToLong(rule -> rule.rule.untilMs()).max().orElseThrow(),
        saved -> {
          if (slice.isOver() || keysInReport == KEYS_PER_REPORT) {
            nextSeq = saved.seq();
            return false;
          }
          slice.charge(saved.event(), states);
          if (cache.lane().hasKey(saved.event()) && !checked.get((int) (saved.seq() - firstSeq))) {
            check(saved.event(), filterOf, slice);
          }
          return true;
        });
    return nextSeq >= untilSeq;
  }

  private void check(Event event, Function<String, KeyFilter> filterOf, WorkSlice slice) {
    String key = cache.lane().keyOf(event);
    if (fromMs.entrySet().stream()
        .noneMatch(
            rule -> event.time() >= rule.getValue() && isInDoubt(rule.getKey(), key, event))) {
      return;
    }
    KeyFilter filter = filterOf.apply(key);
    List<SavedEvent> events = filter.events().from(earliestMs);
    keysInReport++;
    for (SavedEvent saved : events) {
      slice.charge(saved.event(), states);
      if (saved.seq() >= firstSeq && saved.seq() < untilSeq) {
        checked.set((int) (saved.seq() - firstSeq));
      }
    }
    fromMs.forEach(filter::recheckFrom);
    states.forEach(rule -> filter.events().measure(rule, state.closedMs()));
    mentionPushed(filter, events);
  }

  private boolean isInDoubt(RuleFilter rule, String key, Event event) {
    KeyHistory history = cache.find(key);
    return rule.rule().isRelevant(event)
        && (history != null && history.sentCount() > 0
            || !cache.isSurelyUnder(rule.state(), rule.allowance(), key, event.time()));
  }

  /**
   * Events that were pushed before a rule joined count for it. An empty claim has them looked at.
   */
  private void mentionPushed(KeyFilter filter, List<SavedEvent> events) {
    KeyHistory history = filter.history();
    if (history.sentCount() > 0
        && rules().stream()
            .anyMatch(
                rule ->
                    !rule.state().isOpen()
                        && events.stream()
                            .anyMatch(saved -> history.isKnownTo(rule.rule(), saved.seq())))) {
      filter.say(
          new Statement.Claim(
              cache.lane().id(), history.key, Statement.ALL_RULES, Time.MIN_TIME, Level.NONE));
    }
  }
}
