package dev.insitu.reference.trace;

import dev.insitu.rules.Event;
import java.util.HashMap;
import java.util.Map;

/**
 * The rule for files of a stream without UNIQUE, for rows in time order. Equal rows under one
 * header are separate events, and the same rows under another header are their repeats.
 */
final class EqualRows {
  /** The hash tells apart rows that differ only in the columns which their stream leaves out. */
  private record Row(String stream, Event event, long contentHash) {}

  private record UnderHeader(Row row, int file, long headerLine) {}

  // Of the last instant.
  private Map<UnderHeader, Integer> counts = new HashMap<>();
  private Map<Row, Integer> saved = new HashMap<>();
  private long nowMs = Long.MIN_VALUE;

  boolean hasRowsAt(long timeMs) {
    return nowMs == timeMs;
  }

  boolean isNew(StreamEvent given, int file, Origin origin) {
    if (given.event().time() > nowMs) {
      nowMs = given.event().time();
      counts = new HashMap<>();
      saved = new HashMap<>();
    }
    Row row = new Row(given.stream().name(), given.event(), origin.contentHash());
    int count = counts.merge(new UnderHeader(row, file, origin.headerLine()), 1, Integer::sum);
    boolean isNew = count > saved.getOrDefault(row, 0);
    saved.merge(row, count, Math::max);
    return isNew;
  }
}
