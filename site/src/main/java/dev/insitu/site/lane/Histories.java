package dev.insitu.site.lane;

import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.site.index.BlockKeys;
import dev.insitu.site.log.Note;
import dev.insitu.site.store.SavedEvent;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The histories of one lane's keys. Nobody may keep one from one move of the log to the next. */
public interface Histories {
  @Nullable KeyHistory get(String key);

  /** The key's history, which is begun if it has none. */
  KeyHistory open(String key, long seenMs);

  /** Puts the history of each row's key, or null, at the row's place. */
  void getAll(BlockKeys keys, long rows, @Nullable KeyHistory[] found);

  void setTerms(KeyHistory history, Terms terms);

  /** About how many {@link #keys} there are. */
  int size();

  /** The keys whose terms must be carried past a checkpoint, or be looked at for idle claims. */
  Iterator<String> keys();

  void forgetLoads();

  /**
   * The histories in this slot's bucket, by slot and key, if any was mentioned since an instant.
   * They are only to be read.
   */
  List<KeyHistory> bucketOf(int slot, long sinceMs);

  /** If it is false, no key in this slot's bucket was mentioned since the instant. */
  default boolean mayHaveMentioned(int slot, long sinceMs) {
    return true;
  }

  /** If it is false, no history is in this slot. */
  default boolean mayHave(int slot) {
    return true;
  }

  /** The same, but perhaps only those with these slots, which are of one bucket and rising. */
  default List<KeyHistory> ofSlots(int[] slots) {
    return bucketOf(slots[0], Time.MIN_TIME);
  }

  /** Notes that a report bears on the key's windows that end from {@code fromMs} on. */
  void mention(KeyHistory history, long nowMs, long fromMs);

  /** Must follow any change that makes a history larger. */
  void recount(KeyHistory history);

  KeyHistory markPushed(String key, SavedEvent saved, Note.Pushed pushed, long nowMs);

  /** Takes back the pushes of the events from one instant until just before another. */
  void markUnsent(KeyHistory history, long fromMs, long untilMs);

  /** Call it after each move. Histories that lie on disk keep no more than this in the heap. */
  default void endMove(long budgetBytes) {}

  /** Does one beat's share of forgetting what has expired. */
  void sweep(Lane lane, long floorMs, long nowMs);

  long heldBytes();

  /** What the histories on the shelf would take in the heap. */
  long shelvedBytes();

  /** What the tape must keep. */
  long firstShelvedPosition();

  /** Moves all histories out of the heap. */
  void shelve();
}
