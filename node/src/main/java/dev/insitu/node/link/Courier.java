package dev.insitu.node.link;

import dev.insitu.node.link.LinkCounters.Count;
import dev.insitu.protocol.wire.link.LinkEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries the encoded messages of one connection, in order and once each: most in its TLS stream,
 * and the routine ones between distant peers as datagrams. {@link Departures} chooses the way,
 * {@link Arrivals} restores the order, and the {@link Lookout} asks for what was lost.
 */
final class Courier implements Departures.Ways {
  private final Channel channel;
  private final Peer peer;
  private final SealedPath path;
  private final Departures departures = new Departures(this);
  private final Arrivals arrivals;
  private final Lookout lookout;
  private @Nullable ByteBuf unflushed;

  Courier(Channel channel, Peer peer, Datagrams datagrams, Consumer<byte[]> receiver) {
    this.channel = channel;
    this.peer = peer;
    this.path = new SealedPath(channel, peer, datagrams);
    this.arrivals = new Arrivals(receiver);
    this.lookout = new Lookout(arrivals, Peer::nowMs, this::after, this::ask);
  }

  void greet() {
    buffer().writeByte(LinkEncoder.VERSION);
    path.listen(arrivals::next, this::receiveDatagram).ifPresent(this::signal);
    flush();
  }

  /** The message leaves at once as a datagram, or else with the next {@link #flush}. */
  void send(byte[] payload, boolean routine) {
    departures.send(payload, routine && path.canSend() && !peer.outbox.isCongested(), Peer.nowMs());
  }

  /** Says farewell, behind all that may not have arrived yet. */
  void finish() {
    departures.repeatAll();
    signal(new Signal.Farewell());
    flush();
  }

  void flush() {
    if (unflushed != null) {
      ByteBuf frames = unflushed;
      int bytes = frames.readableBytes();
      unflushed = null;
      peer.counters.add(Count.FRAMES, 1);
      peer.outbox.adjust(bytes);
      channel.writeAndFlush(frames).addListener(done -> peer.outbox.adjust(-bytes));
    }
  }

  /** Takes a message or a signal from the stream. */
  void receive(Object frame) {
    if (frame instanceof byte[] payload) {
      arrivals.fromStream(payload);
      lookout.onMessage();
    } else if (frame instanceof Signal.Jump jump) {
      arrivals.jump(jump.number());
    } else if (frame instanceof Signal.Confirmation confirmation) {
      departures.confirm(confirmation.number(), Peer.nowMs());
    } else if (frame instanceof Signal.Missing missing
        && departures.repeatFrom(missing.number(), Peer.nowMs())) {
      peer.counters.add(Count.DATAGRAM_LOSSES, 1);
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

  private void receiveDatagram(Seal.Opened datagram) {
    try {
      arrivals.fromDatagram(datagram.number(), datagram.payload());
    } catch (RuntimeException unfit) {
      channel.pipeline().fireExceptionCaught(unfit);
      return;
    }
    // While the inbox is full nothing is confirmed, which stops the datagrams too.
    if (channel.config().isAutoRead()) {
      arrivals.confirmation(Peer.nowMs()).ifPresent(this::signal);
      flush();
    }
    lookout.onDatagram();
  }

  private void ask(Signal question) {
    if (channel.isOpen()) {
      signal(question);
      flush();
    }
  }

  private void after(long delayMs, Runnable task) {
    channel.eventLoop().schedule(task, delayMs, TimeUnit.MILLISECONDS);
  }

  private ByteBuf buffer() {
    if (unflushed == null) {
      unflushed = channel.alloc().buffer();
    }
    return unflushed;
  }
}
