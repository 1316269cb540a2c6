package dev.insitu.alertlog.sent;

import java.util.List;
import java.util.stream.LongStream;

/** A stretch of event time whose rows are indexed together, and expire with one write. */
public record Period(int bits, long number) implements Comparable<Period> {
  /** About four minutes, and about nine hours for the events that are kept long. */
  static final int SHORT_BITS = 18;

  static final int LONG_BITS = 25;

  /** About nine minutes, for those of late streams. A live window then meets only a few. */
  static final int LATE_BITS = 19;

  static boolean isOfShortWindows(int bits) {
    return bits == SHORT_BITS || bits == LATE_BITS;
  }

  /** The earliest instant from which on just the same periods are not over. */
  public static long roundDown(long timeMs) {
    return at(SHORT_BITS, timeMs).firstMs();
  }

  static Period at(int bits, long timeMs) {
    return new Period(bits, timeMs >> bits);
  }

  static List<Period> meeting(int bits, long firstMs, long lastMs) {
    return LongStream.rangeClosed(firstMs >> bits, lastMs >> bits)
        .mapToObj(number -> new Period(bits, number))
        .toList();
  }

  long firstMs() {
    return number << bits;
  }

  long lastMs() {
    return ((number + 1) << bits) - 1;
  }

  @Override
  public int compareTo(Period other) {
    int byEnd = Long.compare(lastMs(), other.lastMs());
    return byEnd != 0 ? byEnd : Integer.compare(bits, other.bits);
  }
}
