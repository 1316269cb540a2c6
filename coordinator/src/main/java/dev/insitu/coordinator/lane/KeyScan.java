package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PackedKeys;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Visits some of a shard's keys a few at a time, while they go on changing. It finds every selected
 * key that was there when it began and is still there.
 */
public final class KeyScan {
  private final KeyStateStore.Selection selection;

  /** What the last call may still visit. It is negative if that call overdrew. */
  private long left;

  private int lane = -1;
  private int part = PackedKeys.PARTS;
  private Iterator<String> keys = Collections.emptyIterator();

  public KeyScan(KeyStateStore.Selection selection) {
    this.selection = selection;
  }

  /** How many keys it has to pass over. */
  public long length(Map<Integer, LaneState> lanes) {
    return lanes.values().stream().mapToLong(lane -> lane.store().sizeFor(selection)).sum();
  }

  /**
   * Visits at most so many keys, and returns whether the scan is over. The lanes are sorted by id.
   */
  public boolean advance(
      Map<Integer, LaneState> lanes, long most, BiConsumer<LaneState, String> visit) {
    for (left = most + Math.min(0, left); left > 0; ) {
      LaneState state = lanes.get(lane);
      if (state != null && keys.hasNext()) {
        visit.accept(state, keys.next());
        left--;
      } else if (state != null && part < PackedKeys.PARTS && state.store().sizeFor(selection) > 0) {
        keys = state.keysOf(part++, selection).iterator();
        // Passing over a key costs much less than a visit, but the expiry scan must not spin.
        left -=
            state.store().sizeFor(selection)
                / PackedKeys.PARTS
                / (selection == KeyStateStore.Selection.EXPIRABLE ? 1 : 32);
      } else {
        Optional<Integer> next = lanes.keySet().stream().filter(id -> id > lane).findFirst();
        if (next.isEmpty()) {
          return true;
        }
        lane = next.get();
        part = 0;
        keys = Collections.emptyIterator();
      }
    }
    return false;
  }
}
