package dev.insitu.rules;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A test of one event against a list. Its site answers it, and the answer travels in a hidden
 * column of the stream, so that evaluators need no list.
 *
 * <p>If the operand is certain, that column is a BOOLEAN, which is missing if the operand is.
 * Otherwise it is a TEXT that holds those of the operand's values that pass, even if their
 * probability is 0.
 *
 * @param prefix whether an entry need only be the beginning of the operand
 * @param uncertain the position of the one uncertain column that the operand reads, or {@link
 *     #CERTAIN}
 */
public record ListTest(String list, boolean prefix, Predicate.Operand operand, int uncertain) {
  public static final int CERTAIN = -1;

  private static final Value YES = new Value.Int(1);
  private static final Value NO = new Value.Int(0);

  /** The texts that pass the test. */
  public interface Members {
    boolean contains(String text);
  }

  /** The value of the hidden column. */
  public Value answer(Event event, Members members) {
    if (uncertain == CERTAIN) {
      return Expressions.evaluate(operand, event) instanceof Value.Text text
          ? (members.contains(text.text()) ? YES : NO)
          : Value.ABSENT;
    }
    SortedSet<String> passing = new TreeSet<>();
    for (Value outcome : outcomes(event.value(uncertain))) {
      Row world = column -> column == uncertain ? outcome : event.value(column);
      if (Expressions.evaluate(operand, world) instanceof Value.Text text
          && members.contains(text.text())) {
        passing.add(text.text());
      }
    }
    return pack(passing);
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
  public static Value pack(SortedSet<String> texts) {
    return new Value.Text(
        texts.stream().map(text -> text.length() + ":" + text).collect(Collectors.joining()));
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
