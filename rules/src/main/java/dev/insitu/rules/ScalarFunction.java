package dev.insitu.rules;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;

/** The operators and functions of expressions. Each takes one or two values. */
public enum ScalarFunction {
  ADD("(%s + %s)", 20),
  SUBTRACT("(%s - %s)", 20),
  MULTIPLY("(%s * %s)", 20),
  /** Exact, so 7 / 2 is 3.5. Division by zero gives a missing value. */
  DIVIDE("(%s / %s)", 60),
  ABS("ABS(%s)", 10),
  SQRT("SQRT(%s)", 1_500),
  /** Not in the language: filters use it to count a large sum in coarser units. */
  CEILING("CEILING(%s)", 40),
  LEFT("LEFT(%s, %s)", 20),
  LOWER("LOWER(%s)", 300),
  /** In Unicode characters. */
  LENGTH("LENGTH(%s)", 20),
  /** Not in the language: 1 if the text is one of those that {@link ListTest#pack} has packed. */
  AMONG("(%s AMONG %s)", 100),
  /** 1 if the text fits the pattern, and otherwise 0. */
  LIKE("(%s LIKE %s)", 200),
  HOUR("HOUR(%s, %s)", 60),
  /** From 1 for Sunday to 7 for Saturday. */
  DAYOFWEEK("DAYOFWEEK(%s, %s)", 60);

  final String format;

  /** The units of work for arguments that are single columns or constants. */
  final int units;

  ScalarFunction(String format, int units) {
    this.format = format;
    this.units = units;
  }

  /** Whether it is one of the four operators. */
  public boolean isArithmetic() {
    return this == ADD || this == SUBTRACT || this == MULTIPLY || this == DIVIDE;
  }

  /** Neither argument is missing. A function of one argument gets it twice. */
  Value apply(Value first, Value last) {
    return switch (this) {
      case ADD -> Numbers.add(first, last, 1);
      case SUBTRACT -> Numbers.add(first, last, -1);
      case MULTIPLY -> Numbers.multiply(first, last);
      case DIVIDE -> Numbers.divide(first, last);
      case ABS -> Numbers.absolute(first);
      case SQRT -> Numbers.squareRoot(first);
      case CEILING -> Numbers.of(Numbers.ceiling(first));
      case LEFT -> new Value.Text(left(text(first), last));
      case LOWER -> new Value.Text(LowerCase.of(text(first)));
      case LENGTH -> new Value.Int(text(first).codePointCount(0, text(first).length()));
      case AMONG -> new Value.Int(ListTest.isAmong(text(first), text(last)) ? 1 : 0);
      case LIKE -> new Value.Int(isLike(text(first), text(last)) ? 1 : 0);
      case HOUR, DAYOFWEEK ->
          first instanceof Value.Int time ? field(time.number(), text(last)) : Value.ABSENT;
    };
  }

  private Value field(long epochMs, String zone) {
    ZonedDateTime local = Instant.ofEpochMilli(epochMs).atZone(ZoneId.of(zone));
    return new Value.Int(this == HOUR ? local.getHour() : local.getDayOfWeek().getValue() % 7 + 1);
  }

  private static String left(String text, Value count) {
    int end = 0;
    for (long left = Numbers.amount(count, text.length());
        left > 0 && end < text.length();
        left--) {
      end += Character.charCount(text.codePointAt(end));
    }
    return text.substring(0, end);
  }

  /** Takes each piece between two wildcards as early as it can, so it never backtracks. */
  private static boolean isLike(String text, String pattern) {
    String[] pieces = pattern.split("%", -1);
    if (pieces.length == 1 || !text.startsWith(pieces[0])) {
      return text.equals(pattern);
    }
    int used = pieces[0].length();
    for (int i = 1; i < pieces.length - 1; i++) {
      int found = text.indexOf(pieces[i], used);
      if (found < 0) {
        return false;
      }
      used = found + pieces[i].length();
    }
    String tail = pieces[pieces.length - 1];
    return text.length() - tail.length() >= used && text.endsWith(tail);
  }

  private static String text(Value value) {
    return ((Value.Text) value).text();
  }
}
