package dev.insitu.cli.events;

import dev.insitu.reference.trace.EventFile;
import java.util.HashMap;
import java.util.Map;

/**
 * The first rows of a file that have times, whatever their sites. By these it is known under any
 * name, and also by a sender that follows its folder.
 */
final class FileTop {
  /** So many rows may be mended above the one that was the first. */
  private static final int MOST_ROWS = 5_000;

  /**
   * What a log says of its file.
   *
   * @param stream the fingerprint of the stream that it was sent to
   * @param start that of its first good row, as in {@link FileStart}
   * @param line the line of that row, counted from the header
   */
  record Origin(long stream, long start, long line) {
    static final Origin UNKNOWN = new Origin(0, 0, 0);
  }

  private final Map<Long, Long> lines = new HashMap<>();
  private Origin origin;

  FileTop(Sites sites) {
    origin = new Origin(Fingerprints.of(sites.path()), 0, 0);
  }

  FileTop(Sites sites, Bookmark bookmark) {
    this(sites);
    add(bookmark.start(), bookmark.startLine());
  }

  /** Takes the file's present row, and returns whether that is its first. */
  boolean add(EventFile rows) {
    boolean isFirst = lines.isEmpty();
    if (lines.size() < MOST_ROWS) {
      add(FileStart.fingerprintOf(rows), rows.line() - rows.titleLines());
    }
    return isFirst;
  }

  private void add(long fingerprint, long line) {
    if (lines.isEmpty()) {
      origin = new Origin(origin.stream(), fingerprint, line);
    }
    lines.putIfAbsent(fingerprint, lines.isEmpty() ? 0 : line);
  }

  Origin origin() {
    return origin;
  }

  /** A site confirms a key whatever its stream, so it can't tell this. */
  boolean isForOtherStreamThan(Origin other) {
    return !other.equals(Origin.UNKNOWN) && other.stream() != origin.stream();
  }

  /** Whether the other's first row is still the first, or is no further down than it was. */
  boolean isOf(Origin other) {
    return other.stream() == origin.stream()
        && lines.getOrDefault(other.start(), Long.MAX_VALUE) <= other.line();
  }
}
