package dev.insitu.lab.simulator;

import dev.insitu.node.link.Cadence;
import dev.insitu.node.link.Datagrams;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Time;
import java.util.OptionalInt;

/**
 * What the messages of one connection cost on the wire. As on a real link that loses nothing, the
 * routine ones of a steady flow go as datagrams once the first has been confirmed.
 */
final class Tariff {
  /** A signal with a message's number, and its framing. */
  private static final int SIGNAL_BYTES = 6;

  private final Cadence cadence = new Cadence();
  private long sentMs;
  private boolean flowing;
  private int unconfirmed;
  private long confirmedMs = Time.DAWN;
  private boolean afterDatagram;

  int wireBytes(Message message, int payloadBytes, long nowMs) {
    int inStream =
        Meter.wireBytes(
            payloadBytes + (payloadBytes < 128 ? 1 : 3) + (afterDatagram ? SIGNAL_BYTES : 0));
    OptionalInt asDatagram = Datagrams.wireBytes(payloadBytes);
    boolean asked = flowing && nowMs - sentMs > Datagrams.SILENCE_MS;
    flowing &= !asked;
    sentMs = nowMs;
    if (!Datagrams.isRoutine(message) || !cadence.admits(nowMs) || asDatagram.isEmpty()) {
      afterDatagram = false;
      return inStream + (asked ? Meter.wireBytes(SIGNAL_BYTES) : 0);
    }
    flowing = true;
    afterDatagram = nowMs - confirmedMs < Datagrams.LEASE_MS;
    int bytes = asDatagram.getAsInt() + (afterDatagram ? 0 : inStream);
    if (++unconfirmed == Datagrams.CONFIRM_EVERY
        || nowMs - confirmedMs >= Datagrams.CONFIRM_EVERY_MS) {
      unconfirmed = 0;
      confirmedMs = nowMs;
      bytes += Meter.wireBytes(SIGNAL_BYTES);
    }
    return bytes;
  }
}
