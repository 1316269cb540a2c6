package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Finds one rule's matches in a stream of events in time order, holding about a window of them. */
public final class Matcher {
  private final Reference reference;
  private final Rule rule;
  private final Consumer<Match> matches;
  private final Map<String, SlidingWindow> windows = new HashMap<>();
  private final Map<String, Long> alertedMs = new HashMap<>();

  /** Windows that end now. They wait, since more events of the same instant may follow. */
  private Map<String, SlidingWindow> ending = new LinkedHashMap<>();

  private long nowMs = Long.MIN_VALUE;
  private long nextSweepMs = Long.MIN_VALUE;

  public Matcher(Reference reference, Consumer<Match> matches) {
    this.reference = reference;
    this.rule = reference.rule();
    this.matches = matches;
  }

  public void accept(long seq, Event event) {
    if (event.time() < nowMs) {
      throw new IllegalArgumentException("time falls from " + nowMs + " to " + event.time());
    }
    if (event.time() > nowMs) {
      finish();
      nowMs = event.time();
      sweep();
    }
    if (reference.isRelevant(event)) {
      String key = rule.keyOf(event);
      SlidingWindow window = windows.computeIfAbsent(key, unused -> new SlidingWindow(reference));
      window.add(seq, event);
      window.endAt(nowMs);
      ending.put(key, window);
    }
  }

  /** Judges the windows that end at the last event's time. */
  public void finish() {
    if (!ending.isEmpty()) {
      ending.forEach(this::judge);
      ending = new LinkedHashMap<>();
    }
  }

  private void judge(String key, SlidingWindow window) {
    Long lastMs = alertedMs.get(key);
    if ((lastMs == null || nowMs - lastMs >= rule.quietMs()) && window.isHit()) {
      alertedMs.put(key, nowMs);
      double probability = reference.model.probability(window.events());
      matches.accept(new Match(rule, key, nowMs, probability, window.exhibits()));
    }
  }

  private void sweep() {
    if (nowMs >= nextSweepMs) {
      windows.values().removeIf(window -> window.newestMs() <= nowMs - rule.withinMs());
      alertedMs.values().removeIf(lastMs -> nowMs - lastMs >= rule.quietMs());
      nextSweepMs = nowMs + rule.withinMs() / 2;
    }
  }
}
