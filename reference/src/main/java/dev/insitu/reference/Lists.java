package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.ListEntries;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The contents of lists and tables, as plain sets and maps. One that is not named is empty. */
public record Lists(Map<String, Set<String>> entries, Map<String, Rows> tables) {
  public static final Lists NONE = new Lists(Map.of());

  /** A table's rows by their keys. Each has a value for each of its columns. */
  public record Rows(TableSchema table, Map<String, List<Value>> byKey) {}

  public Lists(Map<String, Set<String>> entries) {
    this(entries, Map.of());
  }

  /** Those of a list, or the keys of a table. */
  public Set<String> keysOf(String name) {
    Rows rows = tables.get(name);
    return rows == null ? entries.getOrDefault(name, Set.of()) : rows.byKey().keySet();
  }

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
              Value key = Expressions.evaluate(test.operand(), world);
              if (key instanceof Value.Text text) {
                possible.add(text.text());
              } else if (key instanceof Value.Int whole) {
                possible.add(Long.toString(whole.number()));
              }
            });
    if (test.table() != null) {
      SortedMap<String, Value> found = new TreeMap<>();
      possible.forEach(key -> found.put(key, valueOf(test, key)));
      return test.uncertain() == ListTest.CERTAIN
          ? found.values().stream().findAny().orElse(Value.ABSENT)
          : ListTest.pack(found);
    }
    SortedSet<String> passing = new TreeSet<>(possible);
    passing.removeIf(text -> longestEntry(test, text).isEmpty());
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

  private Value valueOf(ListTest lookup, String key) {
    Rows rows = tables.get(lookup.list());
    int column = rows == null ? -1 : rows.table().asStream().indexOf(lookup.field().name());
    return longestEntry(lookup, key)
        .map(
            entry ->
                rows == null || column < 0
                    ? lookup.field().whenMissing()
                    : Objects.requireNonNull(rows.byKey().get(entry)).get(column))
        .orElse(Value.ABSENT);
  }

  private Optional<String> longestEntry(ListTest test, String text) {
    Stream<String> candidates =
        test.prefix()
            ? IntStream.rangeClosed(1, Math.min(text.length(), ListEntries.MOST_BYTES))
                .mapToObj(end -> text.substring(0, end))
            : Stream.of(text);
    return candidates
        .filter(keysOf(test.list())::contains)
        .max(Comparator.comparingInt(String::length));
  }
}
