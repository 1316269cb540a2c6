package dev.insitu.node.link;

import dev.insitu.node.link.LinkCounters.Count;
import dev.insitu.protocol.wire.link.LinkEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries the encoded messages of one connection, in order and once each: most in its TLS stream,
 * and the routine ones between distant peers as datagrams.
 */
final class Courier implements Departures.Ways {
  /** A datagram and the stream may pass each other by this much before one counts as lost. */
  private static final long REORDERING_MS = 25;

  private final Channel channel;
  private final Peer peer;
  private final Datagrams datagrams;
  private final Departures departures = new Departures(this);
  private final Arrivals arrivals;
  private @Nullable ByteBuf unflushed;
  private @Nullable Seal ownSeal;
  private @Nullable Seal theirSeal;
  private @Nullable InetSocketAddress address;
  private boolean watchingHole;
  private boolean watchingSilence;
  private long heardMs;

  Courier(Channel channel, Peer peer, Datagrams datagrams, Consumer<byte[]> receiver) {
    this.channel = channel;
    this.peer = peer;
    this.datagrams = datagrams;
    this.arrivals = new Arrivals(receiver);
  }

  void greet() {
    buffer().writeByte(LinkEncoder.VERSION);
    if (peer.distant && datagrams.isOpen()) {
      ownSeal = datagrams.admit(channel, this::receiveDatagram);
      signal(new Signal.Offer(ownSeal));
    }
    flush();
  }

  /** The message leaves at once as a datagram, or else with the next {@link #flush}. */
  void send(byte[] payload, boolean routine) {
    departures.send(
        payload, routine && address != null && !peer.outbox.isCongested(), Peer.nowMs());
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
      heardMs = Peer.nowMs();
      arrivals.fromStream(payload);
      watchForHole();
    } else if (frame instanceof Signal.Jump jump) {
      arrivals.jump(jump.number());
    } else if (frame instanceof Signal.Confirmation confirmation) {
      departures.confirm(confirmation.number(), Peer.nowMs());
    } else if (frame instanceof Signal.Missing missing
        && departures.repeatFrom(missing.number(), Peer.nowMs())) {
      peer.counters.add(Count.DATAGRAM_LOSSES, 1);
      flush();
    } else if (frame instanceof Signal.Offer offer && theirSeal == null) {
      theirSeal = offer.seal();
      datagrams
          .addressOf(peer.name)
          .thenAcceptAsync(
              found -> address = found.isUnresolved() ? null : found, channel.eventLoop());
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
    byte[] datagram = Objects.requireNonNull(theirSeal).close(number, payload);
    peer.counters.add(Count.SENT_DATAGRAMS, 1);
    peer.counters.add(Count.SENT_DATAGRAM_BYTES, Datagrams.HEADER_BYTES + datagram.length);
    datagrams.send(datagram, Objects.requireNonNull(address));
  }

  private void receiveDatagram(byte[] datagram) {
    Optional<Seal.Opened> opened = Objects.requireNonNull(ownSeal).open(datagram, arrivals.next());
    if (opened.isEmpty()) {
      return;
    }
    peer.counters.add(Count.RECEIVED_DATAGRAM_BYTES, Datagrams.HEADER_BYTES + datagram.length);
    try {
      arrivals.fromDatagram(opened.get().number(), opened.get().payload());
    } catch (RuntimeException unfit) {
      channel.pipeline().fireExceptionCaught(unfit);
      return;
    }
    // While the inbox is full nothing is confirmed, which stops the datagrams too.
    if (channel.config().isAutoRead()) {
      arrivals.confirmation(Peer.nowMs()).ifPresent(this::signal);
      flush();
    }
    watchForHole();
    heardMs = Peer.nowMs();
    if (!watchingSilence) {
      watchForSilence();
    }
  }

  /**
   * If datagrams stop getting through, no later one shows the hole. So their end is asked about.
   */
  private void watchForSilence() {
    long leftMs = heardMs + Datagrams.SILENCE_MS - Peer.nowMs();
    watchingSilence = leftMs > 0;
    if (watchingSilence) {
      channel.eventLoop().schedule(this::watchForSilence, leftMs, TimeUnit.MILLISECONDS);
    } else if (channel.isOpen()) {
      signal(new Signal.Missing(arrivals.next()));
      flush();
    }
  }

  private void watchForHole() {
    if (arrivals.hasNewHole() && !watchingHole) {
      watchingHole = true;
      long hole = arrivals.next();
      channel
          .eventLoop()
          .schedule(() -> askIfStillMissing(hole), REORDERING_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void askIfStillMissing(long hole) {
    watchingHole = false;
    if (arrivals.next() == hole) {
      signal(arrivals.askForHole());
      flush();
    }
    watchForHole();
  }

  private ByteBuf buffer() {
    if (unflushed == null) {
      unflushed = channel.alloc().buffer();
    }
    return unflushed;
  }
}
