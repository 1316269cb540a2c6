package dev.insitu.transport;

import dev.insitu.host.Timers;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Message;
import dev.insitu.transport.LinkCounters.Count;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries the encoded messages of one connection, in order and once each: most in its TLS stream,
 * and the routine ones between distant peers as datagrams. {@link RetransmitSender} chooses the
 * way, {@link ReorderBuffer} restores the order, and the {@link DatagramLossDetector} asks for what
 * was lost.
 */
public final class OrderedTransport implements RetransmitSender.Ways {
  private final Channel channel;
  private final RemoteEnd peer;
  private final EncryptedDatagramPath path;
  private final RetransmitSender sender = new RetransmitSender(this);
  private final ReorderBuffer reorderBuffer;
  private final DatagramLossDetector lossDetector;
  private @Nullable ByteBuf unflushed;

  /** The link format that the two ends have agreed on, or 0 before the greeting. */
  private int format;

  public OrderedTransport(
      Channel channel, RemoteEnd peer, Datagrams datagrams, Consumer<byte[]> receiver) {
    this.channel = channel;
    this.peer = peer;
    this.path = new EncryptedDatagramPath(channel, peer, datagrams);
    this.reorderBuffer = new ReorderBuffer(receiver);
    this.lossDetector =
        new DatagramLossDetector(reorderBuffer, Peer::nowMs, this::after, this::ask);
  }

  public void greet() {
    greet(List.of());
  }

  /** These signals come before any message, since no datagram is taken before they are. */
  void greet(List<Signal> first) {
    buffer().writeBytes(Frames.VERSIONS.encode());
    first.forEach(this::signal);
    path.listen(reorderBuffer::next, this::receiveDatagram, () -> ask(new Signal.Withdrawal()))
        .ifPresent(this::signal);
    flush();
  }

  /** The message leaves at once as a datagram, or else with the next {@link #flush}. */
  public void send(byte[] payload, boolean routine) {
    sender.send(payload, routine && isPathFree(), Peer.nowMs());
  }

  /** As {@link #send}, for a routine message that is {@link Datagrams#isRequest}. */
  void sendRequest(byte[] payload) {
    if (isPathFree()) {
      sender.sendRequest(payload, Peer.nowMs());
    } else {
      send(payload, false);
    }
  }

  private boolean isPathFree() {
    return path.canSend() && !peer.outbox().isCongested();
  }

  /** A message that it has handed on has been decoded. */
  void onRead(Message message) {
    lossDetector.onRead(Datagrams.isRequest(message));
  }

  /** Says farewell, behind all that may not have arrived yet. */
  void finish() {
    sender.repeatAll();
    signal(new Signal.Farewell());
    flush();
  }

  public void flush() {
    if (unflushed != null) {
      ByteBuf frames = unflushed;
      int bytes = frames.readableBytes();
      unflushed = null;
      peer.counters().add(Count.FRAMES, 1);
      peer.outbox().adjust(bytes);
      channel.writeAndFlush(frames).addListener(done -> peer.outbox().adjust(-bytes));
    }
  }

  /** Takes a message or a signal from the stream. */
  public void receive(Object frame) {
    if (frame instanceof Signal.Greeting greeting) {
      format = greeting.version();
    } else if (frame instanceof byte[] payload) {
      reorderBuffer.fromStream(payload);
      lossDetector.onMessage();
    } else if (frame instanceof Signal.Jump jump) {
      reorderBuffer.jump(jump.number());
    } else if (frame instanceof Signal.Confirmation confirmation) {
      sender.confirm(confirmation.number(), Peer.nowMs());
    } else if (frame instanceof Signal.Missing missing
        && sender.repeatFrom(missing.number(), Peer.nowMs())) {
      peer.counters().add(Count.DATAGRAM_LOSSES, 1);
      flush();
    } else if (frame instanceof Signal.Found found) {
      sender.onFound(found.number());
    } else if (frame instanceof Signal.Withdrawal) {
      sender.keepToStream(Peer.nowMs());
      flush();
    } else if (frame instanceof Signal.Offer offer) {
      path.accept(offer);
    }
  }

  @Override
  public void stream(byte[] payload) {
    Frames.write(payload, buffer());
  }

  @Override
  public void signal(Signal signal) {
    Frames.write(signal, buffer());
  }

  @Override
  public void datagram(long number, byte[] payload) {
    path.send(number, payload);
  }

  private boolean receiveDatagram(DatagramCipher.Opened datagram) {
    if (format == 0) {
      return false; // It has overtaken the greeting, so its format is unknown. It will be sent
      // again.
    }
    if (reorderBuffer.isOverrun() && !channel.config().isAutoRead()) {
      return false; // The inbox is full, and the sender ignores that.
    }
    boolean wanted = reorderBuffer.lacks(datagram.number());
    try {
      reorderBuffer.fromDatagram(datagram.number(), datagram.payload());
    } catch (RuntimeException unfit) {
      channel.pipeline().fireExceptionCaught(unfit);
      return false;
    }
    // While the inbox is full nothing is confirmed, which stops the datagrams too.
    if (channel.config().isAutoRead()) {
      reorderBuffer.confirmation(Peer.nowMs()).ifPresent(this::signal);
      flush();
    }
    lossDetector.onDatagram(datagram.number());
    return wanted;
  }

  private void ask(Signal question) {
    boolean isUnderstood =
        !(question instanceof Signal.Found) || format >= FeatureLevel.V17.linkFormat();
    if (isUnderstood && channel.isOpen()) {
      signal(question);
      flush();
    }
  }

  private void after(long delayMs, Runnable task) {
    Timers.schedule(channel.eventLoop(), task, delayMs, TimeUnit.MILLISECONDS);
  }

  private ByteBuf buffer() {
    if (unflushed == null) {
      unflushed = channel.alloc().buffer();
    }
    return unflushed;
  }
}
