package dev.insitu.site;

import dev.insitu.protocol.Time;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves some {@link Rescan}s of one lane on by one report's share. Rules that have come equally far
 * share the reading of events and keys. Most keys have no history, so it finds them among the
 * events.
 */
final class Rescanner {
  /** The report that is being written. */
  interface Report {
    /** The key's filter, or null if the report has already finished with that key. */
    @Nullable KeyFilter open(String key);

    /** The key's filter has been told all that it must check. */
    void close(KeyFilter filter);

    boolean hasRoomFor(RuleFilter rule);
  }

  private final SiteState state;
  private final LaneCache cache;
  private final Report report;
  private final WorkSlice slice;
  private final List<Rescan> running;
  private final List<Rescan> due = new ArrayList<>();
  private final List<RuleState> dueRules = new ArrayList<>();

  /** These keys are not read. Their events are deferred one by one, as the rescans come to them. */
  private final Map<String, KeyFilter> giantKeys = new LinkedHashMap<>(0);

  private Rescanner(
      SiteState state, LaneCache cache, List<Rescan> rescans, Report report, WorkSlice slice) {
    this.state = state;
    this.cache = cache;
    this.report = report;
    this.slice = slice;
    this.running = new ArrayList<>(rescans);
  }

  static void advance(
      SiteState state, LaneCache cache, List<Rescan> rescans, Report report, WorkSlice slice) {
    if (!rescans.isEmpty()) {
      new Rescanner(state, cache, rescans, report, slice).run();
    }
  }

  private void run() {
    state
        .store()
        .scan(
            cache.lane().stream(),
            running.stream().mapToLong(Rescan::nextSeq).min().orElseThrow(),
            state.closedSeq(),
            running.stream().mapToLong(rescan -> rescan.rule.rule().untilMs()).max().orElseThrow(),
            this::visit);
    giantKeys.values().forEach(report::close);
    running.forEach(rescan -> rescan.advanceTo(state.closedSeq()));
  }

  private boolean visit(SavedEvent saved) {
    due.clear();
    dueRules.clear();
    boolean reached = false;
    for (Rescan rescan : running) {
      reached |= rescan.nextSeq() <= saved.seq() && !rescan.isDone(state.closedSeq());
      if (rescan.needs(saved)) {
        due.add(rescan);
        dueRules.add(rescan.rule.state());
      }
    }
    if (!reached || slice.isOver()) {
      stop(List.copyOf(running), saved.seq());
      return false;
    }
    slice.charge(saved.event(), dueRules);
    if (!due.isEmpty() && cache.lane().hasKey(saved.event())) {
      String key = cache.lane().keyOf(saved.event());
      if (due.stream().anyMatch(rescan -> isInDoubt(rescan.rule, key, saved))) {
        check(key, saved);
      }
    }
    return true;
  }

  private boolean isInDoubt(RuleFilter rule, String key, SavedEvent saved) {
    return saved.countsFor(rule.rule())
        && !cache.isSurelyUnder(rule.state(), rule.allowance(), key, saved.event().time());
  }

  private void check(String key, SavedEvent first) {
    stop(due.stream().filter(rescan -> !report.hasRoomFor(rescan.rule)).toList(), first.seq());
    KeyFilter giant = giantKeys.get(key);
    KeyFilter filter = due.isEmpty() ? null : giant != null ? giant : report.open(key);
    if (filter == null) {
      stop(List.copyOf(due), first.seq());
      return;
    }
    if (giant != null || isGiant(key, first)) {
      giantKeys.put(key, filter);
      defer(filter, first);
      return;
    }

    for (Rescan rescan : due) {
      long fromMs = first.event().time();
      for (SavedEvent saved : filter.events().from(fromMs - rescan.rule.rule().withinMs() + 1)) {
        if (rescan.needs(saved)) {
          rescan.markChecked(saved.seq());
          fromMs = Math.min(fromMs, saved.event().time());
        }
      }
      filter.recheckFrom(rescan.rule, fromMs);
      filter.events().measure(rescan.rule.state(), state.closedMs());
    }
    filter.events().from(Time.MAX_TIME).forEach(saved -> slice.charge(saved.event(), dueRules));

    report.close(filter);
  }

  private boolean isGiant(String key, SavedEvent first) {
    return cache.floods().isEnabled()
        && dueRules.stream().anyMatch(rule -> GiantKey.is(cache, rule, key, first.event().time()));
  }

  private void defer(KeyFilter filter, SavedEvent saved) {
    for (Rescan rescan : due) {
      RuleFilter rule = rescan.rule;
      if (saved.countsFor(rule.rule()) && !filter.history().isKnownTo(rule.rule(), saved.seq())) {
        filter.defer(rule, saved.event().time());
      }
    }
  }

  private void stop(List<Rescan> some, long seq) {
    some.forEach(rescan -> rescan.advanceTo(seq));
    running.removeAll(some);
    due.removeAll(some);
  }
}
