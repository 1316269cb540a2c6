package dev.insitu.coordinator.state;

import dev.insitu.protocol.clock.Span;
import org.jspecify.annotations.Nullable;

/**
 * A key's windows under one rule, of which none needs a look before a beat.
 *
 * @param sinceBeat a replay from this beat would find them again
 */
public record WaitingWindows(String key, Span ends, long beat, long sinceBeat) {
  /** With its places in the indexes. */
  private static final int BYTES = 216;

  /** Null stands for no windows. */
  public WaitingWindows and(@Nullable WaitingWindows other) {
    return other == null
        ? this
        : new WaitingWindows(
            key,
            ends.hull(other.ends),
            Math.min(beat, other.beat),
            Math.min(sinceBeat, other.sinceBeat));
  }

  /** About what they take while they are in the heap. */
  public long heapBytes() {
    return BYTES + (long) Character.BYTES * key.length();
  }
}
