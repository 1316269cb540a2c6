package dev.insitu.lab.simulator;

import dev.insitu.protocol.message.Message;
import dev.insitu.transport.LinkTimeouts;
import dev.insitu.transport.Outbox;
import dev.insitu.transport.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * What one life of a machine sends to one peer in one class of traffic. Messages wait in a real
 * {@link Outbox}, which drops them when it is full or they are old. They go on by one {@link
 * TcpSender} after another, and each of those leads to a {@link TcpReceiver}.
 */
final class QueuedLink {
  /** A real link gathers messages for so long. */
  private static final long LINGER_MS = 1;

  final int life;
  private final QueuedNetwork network;
  private final Machine from;
  private final Machine to;
  private final TrafficClass trafficClass;
  private final QueuedNetwork.@Nullable Line line;
  private final Outbox outbox;
  private @Nullable TcpSender sender;
  private boolean flushDue;

  /** There is no line within a location. */
  QueuedLink(
      QueuedNetwork network,
      Machine from,
      Machine to,
      TrafficClass trafficClass,
      QueuedNetwork.@Nullable Line line) {
    this.life = from.life();
    this.network = network;
    this.from = from;
    this.to = to;
    this.trafficClass = trafficClass;
    this.line = line;
    this.outbox = new Outbox(line != null, network.counters, from::monotonicMs);
  }

  /** The outbox, without what was lost with a connection. */
  Outbox outbox() {
    if (sender != null && !sender.socket.isOpen()) {
      sender.discard();
      sender = null;
    }
    return outbox;
  }

  boolean waitsAtReceiver() {
    return sender != null && sender.socket.isOpen() && sender.receiver.hasWaiting();
  }

  void send(Message message) {
    outbox().offer(message);
    flushAfter(LINGER_MS);
  }

  private void flushAfter(long delayMs) {
    if (!flushDue) {
      flushDue = true;
      from.after(delayMs, this::flush);
    }
  }

  private void flush() {
    flushDue = false;
    if (!outbox().hasMessages()) {
      return;
    }
    QueuedNetwork.Socket socket =
        sender != null ? sender.socket : network.connect(from, to, trafficClass);
    if (socket == null) {
      // Either end may dial, so the mean wait is taken.
      flushAfter(LinkTimeouts.REDIAL_MS / 2);
    } else if (socket.liveFromMs > from.monotonicMs()) {
      flushAfter(socket.liveFromMs - from.monotonicMs());
    } else {
      if (sender == null) {
        sender = new TcpSender(network, socket, from, to, outbox, line);
      }
      while (outbox.hasMessages()) {
        outbox.take().forEach(next -> sender.write(next.message()));
      }
    }
  }
}
