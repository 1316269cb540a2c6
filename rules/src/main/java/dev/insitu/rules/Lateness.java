package dev.insitu.rules;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How late a stream's events may be. A change holds for the events that are dated from some instant
 * on, so nothing that has expired counts again, and nothing that was promised expires early.
 *
 * <p>All that says how long an event, an id or a key is kept follows from {@link #heldFromMs}.
 * Events expire in the order of their times. So after a lowering the newer ones wait for the last
 * that has the longer lateness, and then hours of them expire at once.
 *
 * @param eras in order, and the first from the beginning of time. The last is what is declared.
 * @param changedMs when a running stream's was last changed, or 0
 * @param lingerMs for so long, events that expire at once are still kept and evaluated
 */
public record Lateness(List<Era> eras, long changedMs, long lingerMs) {
  /** The default, and the least. */
  public static final long USUAL_MS = Duration.ofHours(1).toMillis();

  public static final long LONGEST_MS = Duration.ofDays(2).toMillis();

  /** The catalog has room for so many at once. */
  public static final int MOST_ERAS = 16;

  /**
   * Nodes keep a few minutes more of events than they promise, which gives them the time to finish
   * a verdict or to write a gap. Hours that expire at once would take that time with them.
   */
  public static final long LINGER_MS = Duration.ofMinutes(12).toMillis();

  /** What the line of a stored stream begins with that has its changes. */
  public static final String STORED = "late ";

  private static final Pattern STORED_LINE =
      Pattern.compile(
          STORED
              + "([0-9]{1,18}(?: -?[0-9]{1,19}:[0-9]{1,9}){1,"
              + MOST_ERAS
              + "})(?: \\+([0-9]{1,9}))?");

  private static final long BEGINNING_MS = -(1L << 60);

  public static final Lateness USUAL = of(USUAL_MS);

  /** The lateness of the events from an instant until the next era. */
  public record Era(long fromMs, long lateMs) {}

  public static Lateness of(long lateMs) {
    return new Lateness(List.of(new Era(BEGINNING_MS, lateMs)), 0, 0);
  }

  /** The least {@link #heldFromMs} of these streams. */
  public static long heldFromMs(Collection<Schema> streams, long nowMs) {
    long fromMs = nowMs - USUAL_MS;
    for (Schema stream : streams) {
      fromMs = Math.min(fromMs, stream.lateness().heldFromMs(nowMs));
    }
    return fromMs;
  }

  /** For how much longer than usual the latest of these streams is kept and evaluated just then. */
  public static long extraMs(Collection<Schema> streams, long nowMs) {
    long mostMs = USUAL_MS;
    for (Schema stream : streams) {
      mostMs = Math.max(mostMs, stream.lateness().keptMs(nowMs));
    }
    return mostMs - USUAL_MS;
  }

  /** When one of these streams last had its lateness changed, or 0. */
  public static long changedMs(Collection<Schema> streams) {
    long lastMs = 0;
    for (Schema stream : streams) {
      lastMs = Math.max(lastMs, stream.lateness().changedMs);
    }
    return lastMs;
  }

  /** Undoes {@link Schema#asUsualMs} for the latest of these streams. */
  public static long datedBack(Collection<Schema> streams, long usualMs) {
    return heldFromMs(streams, usualMs + USUAL_MS);
  }

  public long declaredMs() {
    return eras.get(eras.size() - 1).lateMs();
  }

  public boolean isDeclaredUsual() {
    return declaredMs() == USUAL_MS;
  }

  /** What was promised to an event with this time. */
  long at(long timeMs) {
    int era = eras.size() - 1;
    while (era > 0 && timeMs < eras.get(era).fromMs()) {
      era--;
    }
    return eras.get(era).lateMs();
  }

  /** The earliest time that has not expired. It never goes back as the clock goes on. */
  public long heldFromMs(long nowMs) {
    for (int i = 0; ; i++) {
      long fromMs = nowMs - eras.get(i).lateMs();
      fromMs = i == 0 ? fromMs : Math.max(fromMs, eras.get(i).fromMs());
      if (i == eras.size() - 1 || fromMs < eras.get(i + 1).fromMs()) {
        return fromMs;
      }
    }
  }

  /** The longest span that it has held lately. That shrinks only as an era's last event expires. */
  private long keptMs(long nowMs) {
    long mostMs = spanMs(nowMs);
    for (int i = 1; i < eras.size(); i++) {
      long lastMs = eras.get(i).fromMs() - 1 + eras.get(i - 1).lateMs();
      if (nowMs - lingerMs <= lastMs && lastMs < nowMs) {
        mostMs = Math.max(mostMs, spanMs(lastMs));
      }
    }
    return mostMs;
  }

  private long spanMs(long nowMs) {
    return nowMs - heldFromMs(nowMs);
  }

  /** The last instant at which {@link #heldFromMs} has not passed this time. */
  public long heldUntilMs(long timeMs) {
    long untilMs = timeMs + at(timeMs);
    for (int i = 1; i < eras.size() && eras.get(i).fromMs() <= timeMs; i++) {
      untilMs = Math.max(untilMs, eras.get(i).fromMs() - 1 + eras.get(i - 1).lateMs());
    }
    return untilMs;
  }

  /**
   * When an event expires at the earliest that a site holds until {@code saidMs}, if that site may
   * have missed the changes after {@code knownMs}.
   */
  public long heldAtLeastUntilMs(long saidMs, long knownMs) {
    long untilMs = saidMs;
    for (int i = 1; i < eras.size(); i++) {
      long changeMs = eras.get(i).fromMs();
      if (changeMs > knownMs) {
        long timeMs = Math.max(changeMs, saidMs - eras.get(i - 1).lateMs());
        untilMs = Math.min(untilMs, heldUntilMs(timeMs));
      }
    }
    return untilMs;
  }

  /** The earliest time that a new event may have. */
  public long acceptedFromMs(long nowMs) {
    return Math.max(nowMs - declaredMs(), heldFromMs(nowMs));
  }

  /**
   * Whether an id or a key is in force whose age counts from this instant. It is for as long as was
   * promised then, and for as long as its event could be accepted again.
   */
  public boolean remembers(long fromMs, long nowMs) {
    return fromMs + at(fromMs) >= nowMs || fromMs >= acceptedFromMs(nowMs);
  }

  /**
   * The same with another lateness for the events from {@code fromMs} on.
   *
   * @param raisedFromMs those since this earlier instant get it too, if it is longer than theirs
   */
  public Lateness changed(long lateMs, long raisedFromMs, long fromMs) {
    TreeSet<Long> starts = new TreeSet<>(List.of(raisedFromMs, fromMs));
    eras.forEach(era -> starts.add(era.fromMs()));
    List<Era> later = new ArrayList<>();
    for (long startMs : starts) {
      long ownMs =
          startMs >= fromMs
              ? lateMs
              : startMs >= raisedFromMs ? Math.max(lateMs, at(startMs)) : at(startMs);
      if (startMs < fromMs - 2 * LONGEST_MS) {
        later.clear();
      }
      if (later.isEmpty() || later.get(later.size() - 1).lateMs() != ownMs) {
        later.add(new Era(later.isEmpty() ? BEGINNING_MS : startMs, ownMs));
      }
    }
    return new Lateness(List.copyOf(later), Math.max(changedMs + 1, fromMs), lingerMs);
  }

  /** The same with the {@link #LINGER_MS}. */
  public Lateness lingering() {
    return new Lateness(eras, changedMs, LINGER_MS);
  }

  /** A span as a statement writes it, in the largest unit that divides it. */
  public static String text(long spanMs) {
    List<String> names = List.of("DAY", "HOUR", "MINUTE", "SECOND", "MILLISECOND");
    long[] unitsMs = {86_400_000, 3_600_000, 60_000, 1_000, 1};
    int unit = 0;
    while (spanMs % unitsMs[unit] != 0) {
      unit++;
    }
    long count = spanMs / unitsMs[unit];
    return count + " " + names.get(unit) + (count == 1 ? "" : "S");
  }

  /** The same within a sentence. */
  public static String words(long spanMs) {
    return spanMs == USUAL_MS ? "an hour" : text(spanMs).toLowerCase(Locale.ROOT);
  }

  /** The clause of CREATE STREAM with a space before it, or nothing. */
  String clause() {
    return isDeclaredUsual() ? "" : " LATE UP TO " + text(declaredMs());
  }

  /** The line that a stored stream has for its changes, or nothing. */
  String storedLine() {
    return changedMs == 0
        ? ""
        : eras.stream()
            .map(era -> era.fromMs() + ":" + era.lateMs())
            .collect(
                joining(
                    " ", "\n" + STORED + changedMs + " ", lingerMs == 0 ? "" : " +" + lingerMs));
  }

  /** Reads that line, or throws an {@link IllegalArgumentException}. */
  public static Lateness ofStoredLine(String line) {
    Matcher parts = STORED_LINE.matcher(line);
    if (!parts.matches()) {
      throw new IllegalArgumentException("this is no lateness");
    }
    String[] numbers = parts.group(1).split("[ :]", -1);
    long lingerMs = parts.group(2) == null ? 0 : Long.parseLong(parts.group(2));
    List<Era> eras = new ArrayList<>();
    for (int i = 1; i < numbers.length; i += 2) {
      eras.add(new Era(Long.parseLong(numbers[i]), Long.parseLong(numbers[i + 1])));
    }
    return new Lateness(List.copyOf(eras), Long.parseLong(numbers[0]), lingerMs);
  }
}
