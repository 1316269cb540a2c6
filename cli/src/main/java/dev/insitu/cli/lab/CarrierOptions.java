package dev.insitu.cli.lab;

import dev.insitu.lab.traffic.CarrierDay;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A real carrier's traffic for a run with real nodes, for a command to mix in. */
final class CarrierOptions {
  private static final Pattern SPAN = Pattern.compile("(\\d{0,5}[05]):(\\d{0,5}[05])");

  @Option(
      names = "--carrier",
      description = "Phones make about 100 calls a day, as in `insitu traffic carrier`.")
  private boolean carrier;

  @Option(
      names = "--roll-call",
      paramLabel = "FROM:UNTIL",
      description = "With --carrier: every phone makes one more call between these seconds.")
  private @Nullable String rollCall;

  @Option(
      names = "--surge",
      paramLabel = "FROM:UNTIL",
      description = "With --carrier: calls surge between these seconds.")
  private @Nullable String surge;

  @Option(names = "--surge-times", paramLabel = "TIMES", description = "By how much.")
  private double surgeTimes = 8.6;

  @Option(
      names = "--late",
      paramLabel = "SECONDS",
      description = "Most records are 5 to 20 s old, and 1%% are up to so old. With 0, none is.")
  private long late;

  @Nullable CarrierDay day() {
    if (carrier) {
      return new CarrierDay(span(rollCall), span(surge), surgeTimes);
    } else if (rollCall != null || surge != null) {
      throw new IllegalArgumentException("--roll-call and --surge need --carrier");
    }
    return null;
  }

  long longestLagMs() {
    return late * 1000;
  }

  private static CarrierDay.Span span(@Nullable String text) {
    if (text == null) {
      return CarrierDay.Span.NEVER;
    }
    Matcher parts = SPAN.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          text + " is no span; write FROM:UNTIL in multiples of 5 s, such as 20:50");
    }
    return new CarrierDay.Span(
        1000 * Long.parseLong(parts.group(1)), 1000 * Long.parseLong(parts.group(2)));
  }
}
