package dev.insitu.transport;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Asks for a connection's lost datagrams. A loss shows as a hole before later messages, or, if
 * datagrams stop getting through altogether, only as silence. A machine that stalls looks the same,
 * so the other end is told if that datagram still comes.
 */
public final class DatagramLossDetector {
  /** A datagram and the stream may pass each other by this much before one counts as lost. */
  private static final long REORDERING_MS = 25;

  /** Runs a task later, on the thread that makes all other calls. */
  public interface Timer {
    void after(long delayMs, Runnable task);
  }

  private final ReorderBuffer reorderBuffer;
  private final LongSupplier clockMs;
  private final Timer timer;
  private final Consumer<Signal> otherEnd;
  private boolean watchingHole;
  private boolean watchingSilence;
  private boolean endsWithRequest;
  private long heardMs;

  /** The number that was last asked for, or -1. */
  private long awaited = -1;

  public DatagramLossDetector(
      ReorderBuffer reorderBuffer, LongSupplier clockMs, Timer timer, Consumer<Signal> otherEnd) {
    this.reorderBuffer = reorderBuffer;
    this.clockMs = clockMs;
    this.timer = timer;
    this.otherEnd = otherEnd;
  }

  /** A message has arrived, by either way. */
  public void onMessage() {
    heardMs = clockMs.getAsLong();
    watchForHole();
  }

  /** A message has arrived as a datagram, so more of them are expected. */
  public void onDatagram(long number) {
    if (number == awaited) {
      awaited = -1;
      otherEnd.accept(new Signal.Found(number));
    }
    onMessage();
    if (!watchingSilence) {
      watchForSilence();
    }
  }

  /**
   * Is told of each message in its order. Silence after a request is no sign of a loss: see {@link
   * RetransmitSender#sendRequest}.
   */
  public void onRead(boolean isRequest) {
    endsWithRequest = isRequest;
  }

  private void watchForSilence() {
    long leftMs = heardMs + LinkTimeouts.SILENCE_MS - clockMs.getAsLong();
    watchingSilence = leftMs > 0;
    if (watchingSilence) {
      timer.after(leftMs, this::watchForSilence);
    } else if (!endsWithRequest) {
      awaited = reorderBuffer.next();
      otherEnd.accept(new Signal.Missing(awaited));
    }
  }

  private void watchForHole() {
    if (reorderBuffer.hasNewHole() && !watchingHole) {
      watchingHole = true;
      long hole = reorderBuffer.next();
      // The sockets are read between two timers, however long the thread was held up.
      timer.after(REORDERING_MS - 1, () -> timer.after(1, () -> askIfStillMissing(hole)));
    }
  }

  private void askIfStillMissing(long hole) {
    watchingHole = false;
    if (reorderBuffer.next() == hole) {
      awaited = hole;
      otherEnd.accept(reorderBuffer.askForHole());
    }
    watchForHole();
  }
}
