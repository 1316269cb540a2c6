package dev.insitu.site.store;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Schema;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A lane's view of the {@link EventStore}. */
public final class RecentEvents implements LaneEvents {
  private final EventStore store;
  private Schema rows;

  public RecentEvents(EventStore store, Lane lane) {
    this(store, lane.stream());
  }

  public RecentEvents(EventStore store, Schema rows) {
    this.store = store;
    this.rows = rows;
  }

  @Override
  public void update(Lane later) {
    rows = later.stream();
  }

  @Override
  public long firstSeq() {
    return store.firstSeq();
  }

  @Override
  public @Nullable SavedEvent get(long seq) {
    return store.get(rows, seq);
  }

  @Override
  public void prefetch(LongList seqs) {
    store.prefetch(seqs);
  }

  @Override
  public long timeOf(long seq) {
    return store.timeOf(seq);
  }

  @Override
  public long publicSeq(long seq) {
    return store.publicSeq(seq);
  }

  @Override
  public int bytesOf(long seq) {
    return store.bytesOf(seq);
  }

  @Override
  public int excessBytesOf(long seq) {
    return store.hasOnlyOrdinaryEvents() ? 0 : LaneEvents.super.excessBytesOf(seq);
  }

  @Override
  public boolean exceed(LongList seqs, long bytes) {
    return store.exceed(seqs, bytes);
  }

  @Override
  public void scan(long fromSeq, long untilSeq, long untilMs, Predicate<SavedEvent> visitor) {
    store.scan(rows, fromSeq, untilSeq, untilMs, visitor);
  }

  @Override
  public long firstDatedFrom(long timeMs) {
    return store.firstDatedFrom(timeMs);
  }

  @Override
  public long firstSavedAfter(long timeMs) {
    return store.firstSavedAfter(timeMs);
  }

  @Override
  public long keptFromMs() {
    return store.keptFromMs(rows);
  }

  @Override
  public long oldestSavedAfter(long timeMs) {
    return store.oldestSavedIn(timeMs, Time.MAX_TIME);
  }

  @Override
  public long savedFromMs(long seq) {
    return Objects.requireNonNull(store.get(seq)).savedAtMs();
  }
}
