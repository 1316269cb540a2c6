package dev.insitu.protocol.message;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Rule;
import java.util.Comparator;
import java.util.List;

/**
 * A window that may be a hit, and has no verdict yet.
 *
 * @param waitingFor the sites that must return first
 * @param evaluating whether its key is costly, and is still being gathered or evaluated
 * @param textHash in the alert log, of the text of the version that listed it, and elsewhere 0. A
 *     window that ends ahead of time may come to belong to another version.
 */
public record PendingWindow(
    String rule,
    String key,
    long endMs,
    double atLeast,
    List<String> waitingFor,
    boolean evaluating,
    int textHash) {
  public PendingWindow(
      String rule,
      String key,
      long endMs,
      double atLeast,
      List<String> waitingFor,
      boolean evaluating) {
    this(rule, key, endMs, atLeast, waitingFor, evaluating, 0);
  }

  public PendingWindow(
      String rule, String key, long endMs, double atLeast, List<String> waitingFor) {
    this(rule, key, endMs, atLeast, waitingFor, false);
  }

  /** A place in the order in which pending windows are listed. */
  public record Cursor(String rule, String key, long endMs) implements Comparable<Cursor> {
    public static final Cursor START = new Cursor("", "", Time.MIN_TIME);

    private static final Comparator<Cursor> ORDER =
        Comparator.comparing(Cursor::rule)
            .thenComparing(Cursor::key)
            .thenComparingLong(Cursor::endMs);

    @Override
    public int compareTo(Cursor other) {
      return ORDER.compare(this, other);
    }
  }

  /** In the alert log, this takes the window off the list. */
  public PendingWindow decided() {
    return new PendingWindow(rule, key, endMs, 0, List.of());
  }

  public PendingWindow listedBy(Rule version) {
    return new PendingWindow(
        rule, key, endMs, atLeast, waitingFor, evaluating, version.text().hashCode());
  }

  public boolean isListedByAnother(Rule version) {
    return textHash != 0 && textHash != version.text().hashCode();
  }

  public Cursor cursor() {
    return new Cursor(rule, key, endMs);
  }
}
