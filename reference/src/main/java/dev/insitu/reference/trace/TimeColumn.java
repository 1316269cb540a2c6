package dev.insitu.reference.trace;

import dev.insitu.protocol.clock.Time;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.jspecify.annotations.Nullable;

/**
 * Reads the times of one file, which are numbers or ISO 8601. Numbers are milliseconds unless a
 * unit is named. A wrong unit would squeeze or stretch every window without any error, so a file
 * whose numbers look like epoch times in another unit is refused.
 */
public final class TimeColumn {
  private static final DateTimeFormatter ISO_TIME =
      DateTimeFormatter.ISO_DATE_TIME.withZone(ZoneOffset.UTC);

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
  private boolean first = true;

  public TimeColumn(@Nullable Unit unit) {
    this.unit = unit;
  }

  /** Milliseconds, or else an {@link IllegalArgumentException} that says what is wrong. */
  public long read(String text) {
    long timeMs = parse(text);
    // Only the first time is telling: a long trace that counts from 0 passes through these numbers.
    if (first && unit == null && Time.looksLikeEpochSeconds(timeMs)) {
      throw new IllegalArgumentException(
          "%s looks like epoch seconds (%s); give --time-unit s, or ms if that is meant"
              .formatted(text, Instant.ofEpochSecond(timeMs)));
    }
    if (timeMs >= FAR_FUTURE.toEpochMilli()) {
      throw new IllegalArgumentException(
          text + " is centuries from now; give its unit with --time-unit, such as us or ns");
    }
    first = false;
    return timeMs;
  }

  private long parse(String text) {
    try {
      if (text.indexOf(':') >= 0) {
        return Instant.from(ISO_TIME.parse(text.replace(' ', 'T'))).toEpochMilli();
      }
      return unit == null
          ? Long.parseLong(text)
          : new BigDecimal(text).movePointRight(unit.digitsToMs).toBigInteger().longValueExact();
    } catch (NumberFormatException | DateTimeException | ArithmeticException unreadable) {
      throw new IllegalArgumentException(
          "'%s' is neither %s nor a time like 2027-01-04T16:30:00Z"
              .formatted(text, unit == null ? "milliseconds (see --time-unit)" : "a number"));
    }
  }
}
