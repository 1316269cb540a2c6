package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Frees the memory of the events that were pushed for a rule which has ended, in one lane of one
 * shard. They would else stay for over an hour. The sites still have them, so a late event or a new
 * rule has them fetched again.
 */
public final class LeftoverEvictor {

  /** A scan takes about so many ticks. */
  private static final int TICKS = 30;

  private final LaneState lane;
  private final KeyStateStore store;

  /**
   * The instants before which events are to be evicted, once a window has passed. Until then they
   * may have to keep a window pending.
   */
  private final NavigableSet<Long> due = new TreeSet<>();

  private @Nullable KeyScan scan;
  private long beforeMs = Time.MIN_TIME;

  public LeftoverEvictor(LaneState lane, KeyStateStore store) {
    this.lane = lane;
    this.store = store;
  }

  /** Notes the members that have been given an end, or have left without one. */
  public void onChanged(Lane before) {
    for (LaneRule rule : before.members()) {
      LaneRule now = lane.lane().member(rule.id());
      if (rule.untilMs() == Time.MAX_TIME && (now == null || now.untilMs() < Time.MAX_TIME)) {
        due.add(Time.ceil(now == null ? lane.context().nowMs() : now.untilMs()));
      }
    }
  }

  /** Call it about once a second. */
  public void evictSome() {
    long withinMs = lane.lane().withinMs();
    long ripeMs = lane.context().nowMs() - withinMs;
    Long ripe = due.floor(ripeMs);
    if (scan == null && ripe != null && ripeMs - beforeMs > withinMs / 2) {
      beforeMs = ripe;
      due.headSet(ripe, true).clear();
      scan = new KeyScan(KeyStateStore.Selection.WITH_EVENTS);
    }
    if (scan != null
        && scan.advance(
            Map.of(lane.id(), lane),
            1 + store.sizeFor(KeyStateStore.Selection.WITH_EVENTS) / TICKS,
            (unused, key) -> evict(key))) {
      scan = null;
    }
  }

  private void evict(String key) {
    if (lane.openKey(key) == null) {
      KeyState state = store.open(key);
      state.evictIfHarmless(lane.lane(), beforeMs);
      store.close(state, Time.MIN_TIME);
    }
  }
}
