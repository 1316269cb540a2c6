package dev.insitu.coordinator.gateway;

import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.PieceWindow;

/** Paces all of one site's transfers together, since it is their sum that a pull waits behind. */
final class SiteWindow {
  /** A megabyte. */
  private static final int MOST_PIECES = 128;

  private PieceWindow window = new PieceWindow(MOST_PIECES);
  private int unacknowledgedBytes;

  boolean hasRoom() {
    return unacknowledgedBytes < window.size() * ChangeWriter.PIECE_BYTES;
  }

  void onSent(int bytes) {
    unacknowledgedBytes += bytes;
  }

  /** Only whole pieces take equally long on an empty line, so only they show a queue. */
  void onAcknowledged(int bytes, long roundTripMs) {
    unacknowledgedBytes -= bytes;
    if (bytes >= ChangeWriter.PIECE_BYTES) {
      window.onAcknowledged(roundTripMs);
    }
  }

  void onGivenUp(int bytes) {
    unacknowledgedBytes -= bytes;
    window = new PieceWindow(MOST_PIECES);
  }
}
