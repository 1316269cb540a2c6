package dev.insitu.reference.trace;

import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;

import dev.insitu.ingest.BadValue;
import dev.insitu.protocol.clock.Time;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the times of one file, which are numbers, ISO 8601, or in a format that is named. Numbers
 * are milliseconds unless a unit is named. A wrong unit would squeeze or stretch every window
 * without any error, so numbers that look like dates, or like epoch times in another unit, are
 * refused.
 */
public final class TimeColumn {
  /** Also takes the offsets that databases write, such as +01, and a space before one. */
  private static final DateTimeFormatter ISO_TIME =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(ISO_LOCAL_DATE_TIME)
          .appendPattern("[[ ][XXXXX][XX][X]]['UTC']['['VV']']")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT)
          .withZone(ZoneOffset.UTC);

  /** Without an exponent, which shows that a spreadsheet has rounded it. */
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,30}(\\.\\d{1,30})?");

  /** From yyyyMMdd to yyyyMMddHHmmssSSS, and yyMMddHHmmss. */
  private static final Pattern COMPACT_DATE =
      Pattern.compile(
          ("(19|20)\\d\\d%1$s(%2$s(%3$s(%3$s(\\d{3})?)?)?)?|\\d\\d%1$s%2$s%3$s%3$s")
              .formatted("(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])", "([01]\\d|2[0-3])", "[0-5]\\d"));

  private static final String NAME_THE_FORMAT =
      "give its --time-format, such as yyyyMMddHHmmss or 'dd.MM.yyyy HH:mm:ss'";

  private static final Instant FAR_FUTURE = Instant.parse("2300-01-01T00:00:00Z");

  public enum Unit {
    S(3),
    MS(0),
    US(-3),
    NS(-6);

    private final int digitsToMs;

    Unit(int digitsToMs) {
      this.digitsToMs = digitsToMs;
    }
  }

  private final @Nullable Unit unit;
  private final @Nullable DateTimeFormatter format;
  private boolean hasReadNumber;

  public TimeColumn(@Nullable Unit unit) {
    this(unit, null);
  }

  private TimeColumn(@Nullable Unit unit, @Nullable DateTimeFormatter format) {
    this.unit = unit;
    this.format = format;
  }

  /** For times in a pattern of {@link DateTimeFormatter}, in UTC unless it has an offset. */
  public static TimeColumn ofFormat(String pattern) {
    try {
      return new TimeColumn(
          null,
          new DateTimeFormatterBuilder()
              .parseCaseInsensitive()
              .appendPattern(pattern)
              .parseDefaulting(ChronoField.ERA, 1)
              .toFormatter(Locale.US)
              .withResolverStyle(ResolverStyle.STRICT)
              .withZone(ZoneOffset.UTC));
    } catch (IllegalArgumentException malformed) {
      throw new IllegalArgumentException("--time-format: " + malformed.getMessage());
    }
  }

  /** Milliseconds, or else an {@link IllegalArgumentException} that says what is wrong. */
  public long read(String text) {
    try {
      if (format != null) {
        return Instant.from(format.parse(text)).toEpochMilli();
      } else if (text.indexOf(':') >= 0) {
        return Instant.from(ISO_TIME.parse(withT(text))).toEpochMilli();
      }
      return readNumber(text);
    } catch (DateTimeException | ArithmeticException | NumberFormatException unreadable) {
      throw unreadable(text);
    }
  }

  /** Most programs write a space between the date and the time. */
  private static String withT(String text) {
    int dateEnd = "2027-01-04".length();
    return text.startsWith(" ", dateEnd)
        ? text.substring(0, dateEnd) + 'T' + text.substring(dateEnd + 1)
        : text;
  }

  private long readNumber(String text) {
    if (unit != null && !NUMBER.matcher(text).matches()) {
      throw unreadable(text);
    }
    // Only the first time is telling: a long trace that counts from 0 passes through these numbers.
    if (!hasReadNumber && unit == null) {
      refuseIfNotMilliseconds(text);
    }
    hasReadNumber = true;
    long timeMs =
        unit == null
            ? Long.parseLong(text)
            : new BigDecimal(text).movePointRight(unit.digitsToMs).toBigInteger().longValueExact();
    if (timeMs >= FAR_FUTURE.toEpochMilli()) {
      throw new IllegalArgumentException(
          "%s is centuries from now; give its unit with --time-unit, such as us or ns; if it is a date, %s"
              .formatted(text, NAME_THE_FORMAT));
    }
    return timeMs;
  }

  private static void refuseIfNotMilliseconds(String text) {
    long number = Long.parseLong(text);
    if (COMPACT_DATE.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "%s looks like a date; if so, %s, and otherwise its --time-unit"
              .formatted(text, NAME_THE_FORMAT));
    } else if (Time.looksLikeEpochSeconds(number)) {
      throw new IllegalArgumentException(
          "%s looks like epoch seconds (%s); give --time-unit s, or ms if that is meant; if it is a date, %s"
              .formatted(text, Instant.ofEpochSecond(number), NAME_THE_FORMAT));
    }
  }

  private IllegalArgumentException unreadable(String text) {
    return new IllegalArgumentException(
        format != null
            ? BadValue.quote(text) + " is not a date with a time of day in the given --time-format"
            : "%s is neither %s nor a time like 2027-01-04T16:30:00Z; for another form, %s"
                .formatted(
                    BadValue.quote(text),
                    unit == null ? "milliseconds (see --time-unit)" : "a number",
                    NAME_THE_FORMAT));
  }
}
