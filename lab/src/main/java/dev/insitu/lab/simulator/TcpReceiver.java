package dev.insitu.lab.simulator;

import dev.insitu.coordinator.liveness.LivenessTracker;
import dev.insitu.protocol.message.Message;
import dev.insitu.transport.Inbox;
import dev.insitu.transport.Outbox;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of one direction of a connection. Like a real {@link Inbox}, it stops reading
 * while too much waits for the core, and the sender then runs into a full buffer.
 */
final class TcpReceiver {

  record Frame(Message message, int wireBytes, Processor.Contents contents) {}

  private record Piece(int bytes, @Nullable Frame completed) {}

  /** The bytes that have been sent and not read. The sender adds to it, in its own turn. */
  long unreadBytes;

  private final QueuedNetwork.Socket socket;
  private final Machine from;
  private final Machine to;
  private final SimulatedThreads codec;
  private final ArrayDeque<Piece> buffer = new ArrayDeque<>();

  private int waitingBytes;

  TcpReceiver(QueuedNetwork.Socket socket, Machine from, Machine to) {

    this.socket = socket;
    this.from = from;
    this.to = to;
    this.codec = new SimulatedThreads(to, 1);
  }

  /** Some bytes reach the kernel, and perhaps complete a message. */
  void arrive(int bytes, @Nullable Frame completed) {
    buffer.add(new Piece(bytes, completed));
    to.run(this::read);
  }

  boolean hasWaiting() {
    return waitingBytes > 0;
  }

  private void read() {
    while (socket.isOpen() && !buffer.isEmpty() && waitingBytes < Inbox.LIMIT_BYTES) {
      Piece piece = buffer.remove();
      unreadBytes -= piece.bytes();
      Frame frame = piece.completed();
      if (frame != null) {
        boolean amongCoordinators =
            from instanceof CoordinatorMachine && to instanceof CoordinatorMachine;
        waitingBytes += frame.wireBytes();
        codec.submit(
            QueuedNetwork.processorOf(to).code(frame.contents(), amongCoordinators),
            () -> onDecoded(frame));
      }
    }
  }

  private void onDecoded(Frame frame) {
    waitingBytes -= frame.wireBytes();
    if (passesTheCore(frame.message())) {
      to.receive(from.name, frame.message());
    } else {
      waitingBytes += Outbox.guessBytes(frame.message());
      QueuedNetwork.processorOf(to).receive(frame.contents(), () -> deliver(frame.message()));
    }
    read();
  }

  /** A real node deals with these on other threads. */
  private static boolean passesTheCore(Message message) {
    return LivenessTracker.handles(message)
        || message instanceof Message.Probe
        || message instanceof Message.Ping
        || message instanceof Message.Pong;
  }

  private void deliver(Message message) {
    waitingBytes -= Outbox.guessBytes(message);
    to.receive(from.name, message);
    read();
  }
}
