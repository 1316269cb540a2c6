package dev.insitu.site.filter;

import java.util.function.LongToDoubleFunction;

/**
 * How much of one bound of a {@link KeyLoad} has left the windows that end later than it was
 * measured for. Without this, a busy key that stays just under its ceiling would be read again
 * every few seconds.
 */
final class Ebb {
  final int slot;
  private final long fromMs;
  private final long stepMs;
  private final float[] gone;

  /**
   * @param weightFrom no less than the measured events weigh in any window that ends from an
   *     instant on. It is asked for rising instants.
   */
  Ebb(
      int slot,
      double bound,
      long fromMs,
      long withinMs,
      int steps,
      LongToDoubleFunction weightFrom) {
    this.slot = slot;
    this.fromMs = fromMs;
    this.stepMs = withinMs / steps + 1;
    this.gone = new float[steps + 1];
    for (int step = 0; step < gone.length; step++) {
      double left = weightFrom.applyAsDouble(fromMs + step * stepMs);
      gone[step] = Math.max(0, Math.nextDown((float) (bound - left)));
    }
  }

  /** For the windows that end from this instant on, which is no earlier than its start. */
  double goneBy(long timeMs) {
    return gone[(int) Math.min(gone.length - 1, (timeMs - fromMs) / stepMs)];
  }

  int heldBytes() {
    return 64 + Float.BYTES * gone.length;
  }
}
