package dev.insitu.site.filter;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.message.Request;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.index.SeqsByTime;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The events of one lane that coordinators want to show in alerts. Each report does a slice of that
 * work, and the keys take turns.
 */
final class ExhibitQueue {
  /** The events of one instant among which a pattern's steps are looked for. */
  private static final int MOST_STEP_CANDIDATES = 1024;

  /** A key's turn ends after so many requests. */
  private static final int REQUESTS_A_TURN = 1024;

  /** Any more of a key that waits are dropped, and at twice this all. Their sender repeats them. */
  private static final int MOST_WAITING = 1 << 15;

  private final LaneCache cache;
  private final Map<String, Set<Request.Exhibit>> byKey = new LinkedHashMap<>();
  private int waiting;

  ExhibitQueue(LaneCache cache) {
    this.cache = cache;
  }

  boolean isEmpty() {
    return byKey.isEmpty();
  }

  void add(Request.Exhibit wanted) {
    if (waiting < (byKey.containsKey(wanted.key()) ? MOST_WAITING : 2 * MOST_WAITING)
        && byKey.computeIfAbsent(wanted.key(), key -> new LinkedHashSet<>()).add(wanted)) {
      waiting++;
    }
  }

  /**
   * @param rules gives a rule by its id, if it is enforced
   * @param filters gives the report's filter for a key
   */
  void serve(
      IntFunction<@Nullable RuleFilter> rules,
      Function<String, KeyFilter> filters,
      WorkSlice work) {
    while (!byKey.isEmpty() && !work.isOver()) {
      String key = byKey.keySet().iterator().next();
      Set<Request.Exhibit> requests = Objects.requireNonNull(byKey.remove(key));
      KeyFilter filter = filters.apply(key);
      SentEvents sent = new SentEvents(filter.history(), work);
      Iterator<Request.Exhibit> each = requests.iterator();
      int served = 0;
      do {
        Request.Exhibit wanted = each.next();
        each.remove();
        waiting--;
        RuleFilter rule = rules.apply(wanted.rule());
        if (rule != null) {
          exhibit(rule, filter, sent.at(wanted.timeMs()), work);
        }
      } while (++served < REQUESTS_A_TURN && each.hasNext() && !work.isOver());
      if (!requests.isEmpty()) {
        byKey.put(key, requests);
      }
    }
  }

  /**
   * The event that was saved first is sure to count in the alert. A pattern may need others, and
   * under SETTLE only the coordinator can tell which.
   */
  private void exhibit(RuleFilter asking, KeyFilter filter, LongList seqs, WorkSlice work) {
    LaneRule rule = asking.rule();
    KeyHistory history = filter.history();
    boolean settles = rule.rule().settles();
    int most = rule.patternEvidence() == null && !settles ? 1 : MOST_STEP_CANDIDATES;
    List<SavedEvent> candidates = new ArrayList<>();
    work.charge(WorkSlice.READ_UNITS);
    for (int i = 0; i < seqs.size() && candidates.size() < most; i++) {
      long seq = seqs.getLong(i);
      work.chargeComparison();
      // A repeated request goes on through a crowded instant.
      if (history.isKnownTo(rule, seq)
          && !(settles && Objects.requireNonNull(history.sent(seq)).exhibit())) {
        SavedEvent saved = cache.read(seq);
        if (saved != null) {
          work.charge(saved.event(), List.of(asking.state()));
          if (rule.isRelevant(saved.event())) {
            candidates.add(saved);
          }
        }
      }
    }
    candidates.stream()
        .limit(settles ? MOST_STEP_CANDIDATES : 1)
        .forEach(saved -> filter.pushes().exhibit(rule, saved));
    filter.pushes().exhibitSteps(rule, candidates);
  }

  /** A key's pushed events by their times. Each time is read once in a turn. */
  private final class SentEvents {
    private final KeyHistory history;
    private final WorkSlice work;

    /** By the cell, if the history has cells, and then by the instant. */
    private final Map<Long, Map<Long, LongList>> cells = new HashMap<>();

    SentEvents(KeyHistory history, WorkSlice work) {
      this.history = history;
      this.work = work;
    }

    /** Rising. */
    LongList at(long timeMs) {
      long cell = history.sentByTime == null ? 0 : SeqsByTime.cellOf(timeMs);
      return cells
          .computeIfAbsent(cell, unused -> around(timeMs))
          .getOrDefault(timeMs, LongList.of());
    }

    private Map<Long, LongList> around(long timeMs) {
      Map<Long, LongList> byTime = new HashMap<>();
      for (long seq : history.sentSeqsAround(timeMs)) {
        work.charge(WorkSlice.READ_UNITS);
        byTime.computeIfAbsent(cache.store().timeOf(seq), unused -> new LongArrayList(1)).add(seq);
      }
      return byTime;
    }
  }
}
