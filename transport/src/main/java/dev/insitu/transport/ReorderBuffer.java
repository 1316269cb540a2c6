package dev.insitu.transport;

import dev.insitu.protocol.clock.Time;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Puts the messages of one connection back in order, once each, whichever way they came. */
public final class ReorderBuffer {
  /** The receiver confirms after so many datagrams, or with the first in each probe interval. */
  static final int CONFIRM_EVERY = 128;

  /** A round trip's worth of any line, many times over. */
  private static final int MOST_HELD_BYTES = 2 * Frames.LIMIT_BYTES;

  private static final int HELD_OVERHEAD_BYTES = 80;

  private final Consumer<byte[]> receiver;
  private final Map<Long, byte[]> held = new HashMap<>();
  private int heldBytes;
  private long next;
  private long nextInStream;
  private long askedFor = -1;
  private int unconfirmed;
  private long confirmedMs = Time.MIN_TIME;

  public ReorderBuffer(Consumer<byte[]> receiver) {
    this.receiver = receiver;
  }

  /** The number of the first message that has not arrived. */
  long next() {
    return next;
  }

  boolean lacks(long number) {
    return number >= next && !held.containsKey(number);
  }

  /** Whether the sender has gone on far beyond what it may send without a confirmation. */
  boolean isOverrun() {
    return unconfirmed > 2 * RetransmitSender.MOST_UNCONFIRMED;
  }

  public void jump(long number) {
    nextInStream = number;
  }

  public void fromStream(byte[] payload) {
    take(nextInStream++, payload);
  }

  public void fromDatagram(long number, byte[] payload) {
    unconfirmed++;
    take(number, payload);
  }

  /** What to tell the other end after a datagram, if that is due. */
  public Optional<Signal> confirmation(long nowMs) {
    if (unconfirmed < CONFIRM_EVERY && nowMs - confirmedMs < LinkTimeouts.PROBE_MS) {
      return Optional.empty();
    }
    unconfirmed = 0;
    confirmedMs = nowMs;
    return Optional.of(new Signal.Confirmation(next));
  }

  /** Whether messages wait for an earlier one that has not been asked for yet. */
  boolean hasNewHole() {
    return !held.isEmpty() && askedFor != next;
  }

  Signal askForHole() {
    askedFor = next;
    return new Signal.Missing(next);
  }

  private void take(long number, byte[] payload) {
    if (number >= next && held.putIfAbsent(number, payload) == null) {
      heldBytes += HELD_OVERHEAD_BYTES + payload.length;
    }
    for (byte[] due; (due = held.remove(next)) != null; ) {
      heldBytes -= HELD_OVERHEAD_BYTES + due.length;
      next++;
      receiver.accept(due);
    }
    if (heldBytes > MOST_HELD_BYTES) {
      throw new CorruptedFrameException("too much waits for a message that does not come");
    }
  }
}
