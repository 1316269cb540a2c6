package dev.insitu.casework.cases;

import dev.insitu.protocol.proto.Case;
import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a case stands in the queue: the worse, the greater, and of equals the newer. A reader's
 * place stays valid whatever becomes of the case that had it.
 */
public record QueuePlace(int severity, double probability, long id)
    implements Comparable<QueuePlace> {
  /** Before all cases. */
  public static final QueuePlace TOP = new QueuePlace(Integer.MAX_VALUE, 1, Long.MAX_VALUE);

  private static final Pattern FORM =
      Pattern.compile("(\\d)_([01]\\.\\d{1,20}|\\d\\.\\d{1,20}E-\\d{1,3})_(\\d{1,18})");
  private static final Comparator<QueuePlace> ORDER =
      Comparator.comparingInt(QueuePlace::severity)
          .thenComparingDouble(QueuePlace::probability)
          .thenComparingLong(QueuePlace::id);

  static QueuePlace of(Case one) {
    return new QueuePlace(one.getSeverity(), one.getProbability(), one.getId());
  }

  /** Reads what {@link #toString} writes. */
  public static Optional<QueuePlace> parse(String text) {
    return Optional.of(FORM.matcher(text))
        .filter(Matcher::matches)
        .map(
            parts ->
                new QueuePlace(
                    Integer.parseInt(parts.group(1)),
                    Double.parseDouble(parts.group(2)),
                    Long.parseLong(parts.group(3))));
  }

  @Override
  public int compareTo(QueuePlace other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return severity + "_" + probability + "_" + id;
  }
}
