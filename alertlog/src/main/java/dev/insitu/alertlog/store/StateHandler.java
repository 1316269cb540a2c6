package dev.insitu.alertlog.store;

import dev.insitu.alertlog.store.KeyValueStore.Batch;

/**
 * Keeps one kind of the alert log's state, and applies the commands that change it. The thread that
 * applies the log makes all of these calls. What they write must follow from this replica's log
 * alone, but for the events that the {@code SentLog} fetches.
 *
 * <p>Nothing that decides a command may lie only on the heap. A replica may start from the store as
 * it is after any write, even in the middle of an entry, and must then write what the others do.
 */
public interface StateHandler {
  /** Names the commands that it applies. */
  void register(CommandRouter router);

  /**
   * Reads its state from the store: at a start, after a snapshot, and after a command that failed
   * halfway. Its {@link StateMap}s are loaded already.
   */
  default void load() {}

  /** Drops what only concerns the windows that end before this instant. */
  default void expire(Batch batch, long horizonMs) {}

  /** The store now holds what the last command has written. */
  default void onCommandWritten() {}

  /** The store now holds a whole entry, so readers may be shown what it has changed. */
  default void onEntryWritten() {}
}
