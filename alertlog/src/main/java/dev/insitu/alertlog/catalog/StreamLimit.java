package dev.insitu.alertlog.catalog;

import dev.insitu.rules.Schema;
import java.util.List;

/** Every catalog carries all streams to every site, and a stream can never be dropped. */
public final class StreamLimit {
  public static final int MAX_CHARACTERS = 64 << 10;

  private StreamLimit() {}

  /** Whether all CREATE STREAM statements fit together, with this one added or changed. */
  public static boolean hasRoom(List<Schema> streams, Schema wanted) {
    int others =
        streams.stream()
            .filter(stream -> !stream.name().equals(wanted.name()))
            .mapToInt(stream -> stream.text().length())
            .sum();
    return others + wanted.text().length() <= MAX_CHARACTERS;
  }
}
