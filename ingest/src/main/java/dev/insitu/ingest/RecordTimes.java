package dev.insitu.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.insitu.protocol.clock.Time;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The times in a topic's records, whose producers write for other readers too. */
final class RecordTimes {
  private static final long NEAR_MS = TimeUnit.MINUTES.toMillis(1);

  /** Few ids and amounts fall into so short a span of epoch milliseconds. */
  private static final long RECENT_MS = TimeUnit.DAYS.toMillis(7);

  private static final Pattern NAME =
      Pattern.compile("(?i:.*(time|date|stamp|start|beg[iau]n|_at$|_ts$|^end|_end).*)|.*[a-z]At");
  private static final Pattern DATE_AND_TIME =
      Pattern.compile("\"(\\d{4}-\\d\\d-\\d\\d[T ]\\d\\d:\\d\\d[^\"]*)\"");

  /** The seconds of an epoch time, and the digits of a finer unit. */
  private static final Pattern EPOCH =
      Pattern.compile("\"?([12]\\d{9})((?:\\d{3}){0,3})(\\.\\d+)?\"?");

  private RecordTimes() {}

  static boolean looksLikeDate(Characters text) {
    int colon = "2027-01-04T16".length();
    return text.length() > colon && text.charAt(colon) == ':';
  }

  static long withOffset(String text) {
    return instantMs(text)
        .orElseThrow(
            () ->
                new BadValue(
                    "time must be a whole number, or like 2027-01-04T16:30:00Z with its offset, not "
                        + BadValue.quote(text)));
  }

  /** Takes epoch seconds or milliseconds. */
  static long inMs(long number) {
    return Time.looksLikeEpochSeconds(number) ? TimeUnit.SECONDS.toMillis(number) : number;
  }

  static boolean areFarApart(long oneMs, long otherMs) {
    return oneMs < otherMs - NEAR_MS || oneMs > otherMs + NEAR_MS;
  }

  /** Where a field holds a time, at any depth, that is not known to lie near the given one. */
  static Optional<List<String>> pathOfFarTime(String name, CharSequence json, long timeMs) {
    if (json.charAt(0) != '{' && json.charAt(0) != '[') {
      return isFarFrom(name, json, timeMs) ? Optional.of(List.of(name)) : Optional.empty();
    }
    try (JsonParser nested = JsonCells.FACTORY.createParser(json.toString())) {
      for (JsonToken token; (token = nested.nextToken()) != null; ) {
        if (token.isScalarValue()) {
          String text = nested.getText();
          String inner = Objects.requireNonNullElse(nested.currentName(), name);
          if (isFarFrom(inner, token.isNumeric() ? text : '"' + text + '"', timeMs)) {
            return Optional.of(
                Stream.concat(
                        Stream.of(name), RecordJson.pathOf(nested.getParsingContext()).stream())
                    .toList());
          }
        }
      }
      return Optional.empty();
    } catch (IOException malformed) {
      throw new BadValue(JsonCells.explain(malformed));
    }
  }

  private static boolean isFarFrom(String name, CharSequence json, long timeMs) {
    Matcher date = DATE_AND_TIME.matcher(json);
    if (date.matches()) {
      long instantMs =
          instantMs(date.group(1)).orElseGet(() -> instantMs(date.group(1) + "Z").orElse(0));
      return areFarApart(instantMs, timeMs);
    }
    Matcher epoch = EPOCH.matcher(json);
    if (!epoch.matches()) {
      return false;
    }
    long distanceMs = Math.abs(TimeUnit.SECONDS.toMillis(Long.parseLong(epoch.group(1))) - timeMs);
    boolean isRecentMs = epoch.group(2).length() == "000".length() && distanceMs < RECENT_MS;
    return distanceMs > NEAR_MS && (isRecentMs || NAME.matcher(name).matches());
  }

  private static OptionalLong instantMs(String text) {
    try {
      return OptionalLong.of(
          OffsetDateTime.parse(text.replace(' ', 'T')).toInstant().toEpochMilli());
    } catch (DateTimeException | ArithmeticException unreadable) {
      return OptionalLong.empty();
    }
  }
}
