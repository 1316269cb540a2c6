package dev.insitu.rules;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A test of one event against a list, or a lookup in a table. Its site answers it, and the answer
 * travels in a hidden column of the stream, so that evaluators need neither.
 *
 * <p>If the operand is certain, that column is a BOOLEAN, which is missing if the operand is, or
 * else has the value that was looked up. Otherwise it is a TEXT that holds those of the operand's
 * values that pass, even if their probability is 0, each with what a lookup gives for it.
 *
 * @param prefix whether an entry need only be the beginning of the operand
 * @param uncertain the position of the one uncertain column that the operand reads, or {@link
 *     #CERTAIN}
 * @param table for a lookup, the table {@linkplain TableSchema#narrowedTo narrowed} to its column
 * @param inner the lookups whose answers the operand reads
 */
public record ListTest(
    String list,
    boolean prefix,
    Predicate.Operand operand,
    int uncertain,
    @Nullable TableSchema table,
    List<ListTest> inner) {
  public static final int CERTAIN = -1;

  private static final Value YES = new Value.Int(1);
  private static final Value NO = new Value.Int(0);

  /** The texts that pass the test. */
  public interface Members {
    boolean contains(String text);
  }

  /** The column that a lookup gives. */
  public Schema.Column field() {
    List<Schema.Column> columns = Objects.requireNonNull(table).columns();
    return columns.get(columns.size() - 1);
  }

  /** Whether its answer can only turn from false to true when lists are first filled. */
  public boolean isFlag() {
    return uncertain == CERTAIN && table == null && inner.isEmpty();
  }

  /** This test, and all that its answer is made from. */
  public Stream<ListTest> withInner() {
    return Stream.concat(Stream.of(this), inner.stream().flatMap(ListTest::withInner));
  }

  /** The lists and tables that its answer depends on. */
  public List<String> lists() {
    return inner.isEmpty() ? List.of(list) : withInner().map(ListTest::list).toList();
  }

  public boolean readsAny(Collection<String> names) {
    return !Collections.disjoint(lists(), names);
  }

  /** The value of a test's hidden column. */
  public Value answer(Row event, Members members) {
    if (uncertain == CERTAIN) {
      return Expressions.evaluate(operand, event) instanceof Value.Text text
          ? (members.contains(text.text()) ? YES : NO)
          : Value.ABSENT;
    }
    SortedSet<String> passing = possibleEntries(event);
    passing.removeIf(text -> !members.contains(text));
    return pack(passing);
  }

  /** The value of a lookup's hidden column, from the value that the table has for each entry. */
  public Value lookUp(Row event, Function<String, Value> values) {
    if (uncertain == CERTAIN) {
      String entry = TableSchema.entryOf(Expressions.evaluate(operand, event));
      return entry == null ? Value.ABSENT : values.apply(entry);
    }
    SortedMap<String, Value> found = new TreeMap<>();
    possibleEntries(event).forEach(entry -> found.put(entry, values.apply(entry)));
    return pack(found);
  }

  private SortedSet<String> possibleEntries(Row event) {
    SortedSet<String> entries = new TreeSet<>();
    for (Value outcome : outcomes(event.value(uncertain))) {
      Row world = column -> column == uncertain ? outcome : event.value(column);
      String entry = TableSchema.entryOf(Expressions.evaluate(operand, world));
      if (entry != null) {
        entries.add(entry);
      }
    }
    return entries;
  }

  private static List<Value> outcomes(Value value) {
    if (value instanceof Value.Choice choice) {
      return choice.outcomes().stream().map(Value.Outcome::value).toList();
    }
    return value instanceof Value.Chance
        ? List.of(new Value.Chance(0), new Value.Chance(1))
        : List.of(value);
  }

  /** Several texts as one. Each follows its length and a colon. */
  public static Value pack(Collection<String> texts) {
    return new Value.Text(
        texts.stream().map(text -> text.length() + ":" + text).collect(Collectors.joining()));
  }

  /** Each entry that has a value, and then that value after a letter for its type. */
  public static Value pack(SortedMap<String, Value> found) {
    List<String> texts = new ArrayList<>();
    found.forEach(
        (entry, value) -> {
          if (!(value instanceof Value.Absent)) {
            texts.add(entry);
            texts.add((value instanceof Value.Text ? "t" : "n") + TableSchema.entryOf(value));
          }
        });
    return pack(texts);
  }

  /** Undoes that, as far as the text is such. */
  public static Map<String, Value> unpack(String packed) {
    Map<String, Value> found = new LinkedHashMap<>();
    String entry = null;
    for (int at = 0; at < packed.length(); ) {
      int colon = packed.indexOf(':', at);
      int length = lengthIn(packed, at, colon);
      at = colon + 1 + length;
      if (length < 0 || at > packed.length()) {
        break;
      }
      String text = packed.substring(colon + 1, at);
      if (entry != null) {
        found.put(entry, unpackValue(text));
      }
      entry = entry == null ? text : null;
    }
    return found;
  }

  private static Value unpackValue(String text) {
    try {
      return text.startsWith("n")
          ? new Value.Int(Long.parseLong(text.substring(1)))
          : text.startsWith("t") ? new Value.Text(text.substring(1)) : Value.ABSENT;
    } catch (NumberFormatException garbled) {
      return Value.ABSENT;
    }
  }

  static boolean isAmong(String text, String packed) {
    for (int at = 0; at < packed.length(); ) {
      int colon = packed.indexOf(':', at);
      int length = lengthIn(packed, at, colon);
      if (length < 0) {
        return false;
      }
      if (length == text.length() && packed.startsWith(text, colon + 1)) {
        return true;
      }
      at = colon + 1 + length;
    }
    return false;
  }

  /** It is negative if there is no number. The text came over a link, so it may be anything. */
  private static int lengthIn(String packed, int from, int until) {
    int length = until > from ? 0 : -1;
    for (int at = from; at < until && length >= 0; at++) {
      int digit = Character.digit(packed.charAt(at), 10);
      length = digit < 0 || length > packed.length() ? -1 : 10 * length + digit;
    }
    return length;
  }
}
