package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.ListEntries;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The contents of lists, as plain sets. One that is not named is empty. */
public record Lists(Map<String, Set<String>> entries) {
  public static final Lists NONE = new Lists(Map.of());

  /** An event of the named stream, as a rule with these rows sees it. */
  public Event rowOf(Schema rows, String stream, Event sent) {
    return rows.rowOf(
        stream,
        answer(
            rows.join() == null ? rows : Schema.named(stream, rows.sources()).orElseThrow(), sent));
  }

  /** An event with a stream's declared columns, as a rule on that stream sees it. */
  public Event answer(Schema stream, Event sent) {
    if (sent.values().size() == stream.columns().size()) {
      return sent;
    }
    List<Value> values = new ArrayList<>();
    Iterator<Value> declared = sent.values().iterator();
    for (Schema.Column column : stream.columns()) {
      ListTest test = column.test();
      values.add(
          test == null
              ? declared.next()
              : answer(test, new Event(sent.time(), sent.site(), values)));
    }
    return new Event(sent.time(), sent.site(), List.copyOf(values));
  }

  private Value answer(ListTest test, Event event) {
    Set<String> possible = new TreeSet<>();
    new Worlds(new Predicate.Always(), Stream.of(test.operand()))
        .forEach(
            withEveryOutcome(event),
            (world, probability) -> {
              if (Expressions.evaluate(test.operand(), world) instanceof Value.Text text) {
                possible.add(text.text());
              }
            });
    SortedSet<String> passing = new TreeSet<>(possible);
    passing.removeIf(text -> !passes(test, text));
    if (test.uncertain() != ListTest.CERTAIN) {
      return ListTest.pack(passing);
    }
    return possible.isEmpty() ? Value.ABSENT : new Value.Int(passing.size());
  }

  /** An answer does not depend on the probabilities, so it covers outcomes that have none. */
  private static Event withEveryOutcome(Event event) {
    return new Event(
        event.time(), event.site(), event.values().stream().map(Lists::evenlyLikely).toList());
  }

  private static Value evenlyLikely(Value value) {
    if (value instanceof Value.Choice choice) {
      double share = 1.0 / choice.outcomes().size();
      return new Value.Choice(
          choice.outcomes().stream().map(it -> new Value.Outcome(it.value(), share)).toList());
    }
    return value instanceof Value.Chance ? new Value.Chance(0.5) : value;
  }

  private boolean passes(ListTest test, String text) {
    Set<String> list = entries.getOrDefault(test.list(), Set.of());
    return test.prefix()
        ? IntStream.rangeClosed(1, Math.min(text.length(), ListEntries.MOST_BYTES))
            .anyMatch(end -> list.contains(text.substring(0, end)))
        : list.contains(text);
  }
}
