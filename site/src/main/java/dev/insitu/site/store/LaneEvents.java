package dev.insitu.site.store;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Rule;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The events that one lane can read, by their numbers, as rows of its {@link Schema}. */
public interface LaneEvents {
  /** Takes a later form of the same lane. */
  void update(Lane later);

  /** All events before this number have expired. */
  long firstSeq();

  /** The event with this number, unless it has expired or is not of this lane. */
  @Nullable SavedEvent get(long seq);

  /** The same for people to read: also with the columns that no rule needs, if they are kept. */
  default @Nullable SavedEvent whole(long seq) {
    return get(seq);
  }

  /** Makes it quicker to get these few events next. */
  default void prefetch(LongList seqs) {}

  /** The time of an event of this lane. It is {@link Time#MAX_TIME} once that has expired. */
  long timeOf(long seq);

  /** The public number of an event that is held. */
  long publicSeq(long seq);

  /** See {@link EventStore#bytesOf}. */
  int bytesOf(long seq);

  /** How much more than a call record the event takes. */
  default int excessBytesOf(long seq) {
    return Math.max(0, bytesOf(seq) - EventStore.ORDINARY_BYTES);
  }

  /** Whether these events together take more than so many bytes, by {@link #bytesOf}. */
  boolean exceed(LongList seqs, long bytes);

  /** Visits the events in a range of numbers, for as long as the visitor returns true. */
  default void scan(long fromSeq, long untilSeq, Predicate<SavedEvent> visitor) {
    scan(fromSeq, untilSeq, Time.MAX_TIME, visitor);
  }

  /** The same, but it may pass over events that do not precede {@code untilMs}. */
  void scan(long fromSeq, long untilSeq, long untilMs, Predicate<SavedEvent> visitor);

  /** No event that is dated from this instant on has a lower number than the one returned. */
  long firstDatedFrom(long timeMs);

  /** No event that was saved after this instant has a lower number than the one returned. */
  long firstSavedAfter(long timeMs);

  /** See {@link EventStore#keptFromMs}. */
  long keptFromMs();

  /** The same for the events that one of the lane's rules reads. */
  default long keptFromMs(Rule rule) {
    return keptFromMs();
  }

  /** No event that was saved after this instant is older than the one returned. */
  long oldestSavedAfter(long timeMs);

  /** No event from this number on was saved earlier. Some event of the site has that number. */
  long savedFromMs(long seq);
}
