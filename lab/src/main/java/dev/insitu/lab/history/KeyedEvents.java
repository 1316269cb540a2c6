package dev.insitu.lab.history;

import dev.insitu.lab.history.History.Saved;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A history's events by key and in time order. Rules with the same key share one sorting. */
final class KeyedEvents {
  private final History history;
  private final Map<List<Object>, Map<String, List<Saved>>> sortings = new HashMap<>();

  KeyedEvents(History history) {
    this.history = history;
  }

  /** All events of the rule's stream that have its key, relevant or not. */
  Map<String, List<Saved>> of(Rule rule) {
    return sortings.computeIfAbsent(
        List.of(rule.stream().name(), rule.key()), unused -> sort(rule));
  }

  private Map<String, List<Saved>> sort(Rule rule) {
    Map<String, List<Saved>> byKey = new HashMap<>();
    history.saved.forEach(
        (source, events) -> {
          if (rule.stream().reads(source.stream())) {
            events.forEach(saved -> add(saved.asRow(rule.stream(), source.stream()), rule, byKey));
          }
        });
    byKey.values().parallelStream()
        .forEach(events -> events.sort(Comparator.comparingLong(Saved::timeMs)));
    return byKey;
  }

  private static void add(Saved saved, Rule rule, Map<String, List<Saved>> byKey) {
    Event event = saved.saved().event();
    if (rule.hasKey(event)) {
      byKey.computeIfAbsent(rule.keyOf(event), unused -> new ArrayList<>(2)).add(saved);
    }
  }
}
