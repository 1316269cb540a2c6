package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Ties;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds one rule's matches in a stream of events in time order, holding about a window of them. */
public final class Matcher {
  private final Reference reference;
  private final Rule rule;
  private final Consumer<Match> matches;
  private final Map<String, SlidingWindow> windows = new HashMap<>();
  private final Map<String, Long> alertedMs = new HashMap<>();

  private final @Nullable Ties ties;
  private final Ties.Tally tied = new Ties.Tally();

  /** Of the keys that have an event at this instant. */
  private Map<String, Ties.Watch> watches = new HashMap<>();

  private record Open(String key, SlidingWindow window, long endMs) {}

  /** The windows that further events may yet lie in, by their ends. */
  private final ArrayDeque<Open> open = new ArrayDeque<>();

  private long nowMs = Long.MIN_VALUE;
  private long nextSweepMs = Long.MIN_VALUE;

  public Matcher(Reference reference, Consumer<Match> matches) {
    this.reference = reference;
    this.rule = reference.rule();
    this.matches = matches;
    this.ties = Ties.of(rule).orElse(null);
  }

  public void accept(long seq, Event event) {
    advanceTo(event.time());
    if (reference.isRelevant(event)) {
      String key = rule.keyOf(event);
      SlidingWindow window = windows.computeIfAbsent(key, unused -> new SlidingWindow(reference));
      if (ties != null && watches.computeIfAbsent(key, unused -> ties.watch()).isTiedBy(event)) {
        tied.add(key, nowMs);
      }
      window.add(seq, event);
      window.endAt(nowMs);
      if (window.madeMs != nowMs && reference.model.makesWindow(event)) {
        window.madeMs = nowMs;
        open.add(new Open(key, window, nowMs + rule.leadMs()));
      }
    }
  }

  /** Judges the windows that no event from this instant on can lie in. */
  public void advanceTo(long timeMs) {
    if (timeMs < nowMs) {
      throw new IllegalArgumentException("time falls from " + nowMs + " to " + timeMs);
    }
    if (timeMs > nowMs) {
      judgeBefore(timeMs);
      nowMs = timeMs;
      watches = watches.isEmpty() ? watches : new HashMap<>();
      sweep();
    }
  }

  /** What the rule's author should know about the events so far, after the rule's name. */
  Optional<String> warning() {
    return tied.warning().map(words -> rule.name() + ": " + words);
  }

  /** Judges the windows that are left, after the last event. */
  public void finish() {
    judgeBefore(Long.MAX_VALUE);
  }

  private void judgeBefore(long timeMs) {
    while (!open.isEmpty() && rule.lastMs(open.element().endMs()) < timeMs) {
      Open next = open.remove();
      judge(next.key(), next.window(), next.endMs());
    }
  }

  private void judge(String key, SlidingWindow window, long endMs) {
    window.endAt(rule.lastMs(endMs));
    Long lastMs = alertedMs.get(key);
    if ((lastMs == null || endMs - lastMs >= rule.quietMs()) && window.isHit()) {
      alertedMs.put(key, endMs);
      double probability = reference.model.probability(window.events());
      matches.accept(new Match(rule, key, endMs, probability, window.exhibits()));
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
