package dev.insitu.lab.worlds;

import dev.insitu.rules.Predicate;
import dev.insitu.rules.Row;
import dev.insitu.rules.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Calendar;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What expressions mean, written a second time with other means than the engine's. */
final class Scalars {
  /** Random events have few different values, and every world asks about them again. */
  private static final Map<List<Object>, Value> RESULTS = new ConcurrentHashMap<>();

  private Scalars() {}

  static Value read(Predicate.Operand operand, Row row) {
    if (operand instanceof Predicate.Call call) {
      List<Value> values = call.arguments().stream().map(it -> read(it, row)).toList();
      return values.contains(Value.ABSENT)
          ? Value.ABSENT
          : RESULTS.computeIfAbsent(
              List.of(call.function(), values),
              unknown -> apply(call, values.get(0), values.get(values.size() - 1)));
    } else if (operand instanceof Predicate.Case choice) {
      return read(
          PossibleWorlds.holds(choice.when(), row) ? choice.then() : choice.otherwise(), row);
    } else if (operand instanceof Predicate.ColumnRef own) {
      return row.value(own.column());
    } else if (operand instanceof Predicate.EarlierRef earlier) {
      return row.earlier(earlier.column());
    }
    return ((Predicate.Literal) operand).value();
  }

  static boolean isLess(Value x, Value y) {
    return top(x).multiply(bottom(y)).compareTo(top(y).multiply(bottom(x))) < 0;
  }

  private static Value apply(Predicate.Call call, Value x, Value y) {
    return switch (call.function()) {
      case ADD -> ratio(top(x).multiply(bottom(y)).add(top(y).multiply(bottom(x))), x, y);
      case SUBTRACT -> ratio(top(x).multiply(bottom(y)).subtract(top(y).multiply(bottom(x))), x, y);
      case MULTIPLY -> ratio(top(x).multiply(top(y)), x, y);
      case DIVIDE -> ratio(top(x).multiply(bottom(y)), bottom(x).multiply(top(y)));
      case ABS -> ratio(top(x).abs(), bottom(x));
      case SQRT -> top(x).signum() < 0 ? Value.ABSENT : root(x);
      case CEILING, SHARE -> throw new AssertionError("no rule can name it");
      case LEFT -> new Value.Text(text(x).replaceAll("^(.{0," + top(y) + "}).*", "$1"));
      case RIGHT, SUBSTRING, TRIM, REPLACE, CONCAT, E164 ->
          throw new AssertionError("no random rule has it");
      case MONTH -> new Value.Int(((Value.Int) field(x, y, Calendar.MONTH)).number() + 1);
      case LOWER -> new Value.Text(text(x).toLowerCase(Locale.ROOT));
      case LENGTH -> new Value.Int(text(x).codePoints().count());
      case AMONG, PICK -> y; // Each world has the answer in the hidden column.
      case LIKE ->
          new Value.Int(text(x).matches(Pattern.quote(text(y)).replace("%", "\\E.*\\Q")) ? 1 : 0);
      case ESCAPED_LIKE -> {
        String regex =
            Pattern.compile("(?s)!?.")
                .matcher(text(y))
                .results()
                .map(
                    it ->
                        it.group().equals("%")
                            ? ".*"
                            : Pattern.quote(it.group().replaceFirst("^!", "")))
                .collect(Collectors.joining());
        yield new Value.Int(text(x).matches(regex) ? 1 : 0);
      }
      case HOUR -> field(x, y, Calendar.HOUR_OF_DAY);
      case DAYOFWEEK -> field(x, y, Calendar.DAY_OF_WEEK);
    };
  }

  private static Value root(Value x) {
    MathContext digits = new MathContext(80);
    BigDecimal root = new BigDecimal(top(x)).divide(new BigDecimal(bottom(x)), digits).sqrt(digits);
    return ratio(root.setScale(18, RoundingMode.DOWN).unscaledValue(), BigInteger.TEN.pow(18));
  }

  private static Value field(Value time, Value zone, int field) {
    Calendar calendar = Calendar.getInstance(TimeZone.getTimeZone(text(zone)), Locale.ROOT);
    calendar.setTimeInMillis(top(time).longValueExact());
    return new Value.Int(calendar.get(field));
  }

  private static Value ratio(BigInteger top, Value x, Value y) {
    return ratio(top, bottom(x).multiply(bottom(y)));
  }

  private static Value ratio(BigInteger top, BigInteger bottom) {
    if (bottom.signum() == 0) {
      return Value.ABSENT;
    } else if (top.remainder(bottom).signum() == 0) {
      return new Value.Int(top.divide(bottom).longValueExact());
    }
    BigInteger common = top.gcd(bottom).multiply(BigInteger.valueOf(bottom.signum()));
    return new Value.Fraction(top.divide(common), bottom.divide(common));
  }

  private static BigInteger top(Value x) {
    return x instanceof Value.Fraction it
        ? it.numerator()
        : BigInteger.valueOf(((Value.Int) x).number());
  }

  private static BigInteger bottom(Value x) {
    return x instanceof Value.Fraction it ? it.denominator() : BigInteger.ONE;
  }

  private static String text(Value x) {
    return ((Value.Text) x).text();
  }
}
