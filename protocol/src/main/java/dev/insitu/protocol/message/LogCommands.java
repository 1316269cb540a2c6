package dev.insitu.protocol.message;

import java.util.List;

/** The {@link Command}s about the alert log itself: its losses, its delivery and its retention. */
public interface LogCommands {
  /**
   * Most voters have started on disks that may be copies, so the log may have lost the entries
   * after this index. Several voters may say so of one restore.
   *
   * @param generation rises with each forced vote, which may lose entries whatever the index
   */
  record Restored(long lastIndex, long generation, long atMs) implements Command {
    public Restored(long lastIndex, long atMs) {
      this(lastIndex, 0, atMs);
    }
  }

  /** Seals the marks that witnesses keep of the alert log. Only the first one counts. */
  record Secret(long high, long low) implements Command {}

  /** A witness shows that this record was published. A log that lacks it has gone back in time. */
  record Witnessed(long offset, long checksum, long atMs) implements Command {}

  /** The webhook has accepted so many records of the alert log, but for those at these offsets. */
  record Posted(long count, List<Long> refused) implements Command {
    public Posted(long count) {
      this(count, List.of());
    }
  }

  /** Retention removes the records of the alert log before this offset. */
  record Trim(long firstOffset) implements Command {}
}
