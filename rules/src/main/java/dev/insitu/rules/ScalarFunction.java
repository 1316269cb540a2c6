package dev.insitu.rules;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;

/** The operators and functions of expressions. Each takes one to three values. */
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
  RIGHT("RIGHT(%s, %s)", 20),
  /** From a position, of which the first is 1. */
  SUBSTRING("SUBSTRING(%s, %s, %s)", 20),
  /** Takes the characters of the second text off both ends. */
  TRIM("TRIM(%s, %s)", 40),
  REPLACE("REPLACE(%s, %s, %s)", 40),
  CONCAT("CONCAT(%s, %s)", 20),
  E164("E164(%s, %s)", 5_000),
  LOWER("LOWER(%s)", 300),
  /** In Unicode characters. */
  LENGTH("LENGTH(%s)", 20),
  /** Not in the language: 1 if the text is one of those that {@link ListTest#pack} has packed. */
  AMONG("(%s AMONG %s)", 100),
  /** 1 if the text fits the pattern, and otherwise 0. */
  LIKE("(%s LIKE %s)", 200),
  HOUR("HOUR(%s, %s)", 60),
  /** From 1 for Sunday to 7 for Saturday. */
  DAYOFWEEK("DAYOFWEEK(%s, %s)", 60),
  MONTH("MONTH(%s, %s)", 60),
  /** The same as LIKE, but in the pattern a ! makes the next character stand for itself. */
  ESCAPED_LIKE("(%s LIKE %s ESCAPE '!')", 200),

  /** Not in the language: the value for this key among those that {@link ListTest} has packed. */
  PICK("(%s PICKS FROM %s)", 1_000),

  /**
   * Not in the language: an amount over a bound, in {@link #WHOLE_SHARE}s and rounded up. It is a
   * whole if the bound is not above 0. Only a filter has it, so its text is for people alone.
   */
  SHARE(
      "each event's share of its own bound, in ten-thousandths, or all if it has no bound above 0",
      10);

  public static final long WHOLE_SHARE = 10_000;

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
      case RIGHT -> new Value.Text(text(first).substring(startOfLast(text(first), last)));
      case SUBSTRING, REPLACE -> throw new IllegalArgumentException(this + " takes three values");
      case TRIM -> new Value.Text(trim(text(first), text(last)));
      case CONCAT -> new Value.Text(text(first) + text(last));
      case E164 -> PhoneNumbers.e164(text(first), text(last));
      case LOWER -> new Value.Text(LowerCase.of(text(first)));
      case LENGTH -> new Value.Int(text(first).codePointCount(0, text(first).length()));
      case AMONG -> new Value.Int(ListTest.isAmong(text(first), text(last)) ? 1 : 0);
      case PICK ->
          ListTest.unpack(text(last)).getOrDefault(TableSchema.entryOf(first), Value.ABSENT);
      case SHARE -> share(first, last);
      case LIKE -> new Value.Int(isLike(text(first), text(last).split("%", -1)) ? 1 : 0);
      case ESCAPED_LIKE -> new Value.Int(isLike(text(first), piecesOf(text(last))) ? 1 : 0);
      case HOUR, DAYOFWEEK, MONTH ->
          first instanceof Value.Int time ? field(time.number(), text(last)) : Value.ABSENT;
    };
  }

  /** The same for a function of three arguments. */
  Value apply(Value first, Value second, Value third) {
    String text = text(first);
    if (this == REPLACE) {
      return text(second).isEmpty()
          ? first
          : new Value.Text(text.replace(text(second), text(third)));
    }
    Value skipped = Numbers.add(second, new Value.Int(1), -1);
    String head = left(text, Numbers.add(skipped, third, 1));
    return new Value.Text(head.substring(left(head, skipped).length()));
  }

  private static Value share(Value amount, Value bound) {
    if (Numbers.signum(bound) <= 0) {
      return new Value.Int(WHOLE_SHARE);
    }
    Value scaled = Numbers.multiply(amount, new Value.Int(WHOLE_SHARE));
    return scaled instanceof Value.Int top && top.number() >= 0 && bound instanceof Value.Int bottom
        ? new Value.Int(-Math.floorDiv(-top.number(), bottom.number()))
        : Numbers.of(Numbers.ceiling(Numbers.divide(scaled, bound)));
  }

  private static int startOfLast(String text, Value count) {
    int length = text.codePointCount(0, text.length());
    return text.offsetByCodePoints(0, length - (int) Numbers.amount(count, length));
  }

  private static String trim(String text, String unwanted) {
    int from = 0;
    int until = text.length();
    while (from < until && unwanted.indexOf(text.codePointAt(from)) >= 0) {
      from += Character.charCount(text.codePointAt(from));
    }
    while (from < until && unwanted.indexOf(text.codePointBefore(until)) >= 0) {
      until -= Character.charCount(text.codePointBefore(until));
    }
    return text.substring(from, until);
  }

  private Value field(long epochMs, String zone) {
    ZonedDateTime local = Instant.ofEpochMilli(epochMs).atZone(ZoneId.of(zone));
    return new Value.Int(
        switch (this) {
          case HOUR -> local.getHour();
          case MONTH -> local.getMonthValue();
          default -> local.getDayOfWeek().getValue() % 7 + 1;
        });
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
  private static boolean isLike(String text, String[] pieces) {
    if (pieces.length == 1 || !text.startsWith(pieces[0])) {
      return pieces.length == 1 && text.equals(pieces[0]);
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

  /** What stands between the wildcards of a pattern with escapes. */
  private static String[] piecesOf(String pattern) {
    List<String> pieces = new ArrayList<>();
    StringBuilder piece = new StringBuilder();
    for (int i = 0; i < pattern.length(); i++) {
      if (pattern.charAt(i) == '%') {
        pieces.add(piece.toString());
        piece.setLength(0);
      } else {
        piece.append(pattern.charAt(pattern.charAt(i) == '!' ? ++i : i));
      }
    }
    pieces.add(piece.toString());
    return pieces.toArray(String[]::new);
  }

  private static String text(Value value) {
    return ((Value.Text) value).text();
  }
}
