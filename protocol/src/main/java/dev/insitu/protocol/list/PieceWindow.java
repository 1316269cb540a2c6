package dev.insitu.protocol.list;

/**
 * How many pieces of a list may be unacknowledged. It grows until they begin to queue on the way,
 * so that a transfer fills its line and delays what shares that line by little.
 */
public final class PieceWindow {
  /** The queue that a transfer may cause. */
  private static final long QUEUE_MS = 50;

  /** Once so many pieces have been slow alone, their time counts as that of an empty line. */
  private static final int MOST_LONE_TRIPS = 16;

  private final int most;
  private int size = 1;
  private int slowInARow;
  private int loneTrips;
  private long fastestMs = Long.MAX_VALUE;

  public PieceWindow(int most) {
    this.most = most;
  }

  public int size() {
    return size;
  }

  public void onAcknowledged(long roundTripMs) {
    // A repeated piece can be acknowledged at once, and no true trip would then seem fast again.
    loneTrips = size == 1 ? loneTrips + 1 : 0;
    fastestMs = loneTrips > MOST_LONE_TRIPS ? roundTripMs : Math.min(fastestMs, roundTripMs);
    if (roundTripMs - fastestMs <= QUEUE_MS) {
      slowInARow = 0;
      size = Math.min(most, size + 1);
    } else if (++slowInARow > size) {
      // A pause at the receiver delays one window. Only a queue goes on delaying the next.
      size = Math.max(1, size - 1);
    }
  }
}
