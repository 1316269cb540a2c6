package dev.insitu.replication.peers;

import dev.insitu.transport.ByteMeter;
import dev.insitu.transport.Datagrams;
import dev.insitu.transport.Frames;
import dev.insitu.transport.LinkCounters;
import dev.insitu.transport.OrderedTransport;
import dev.insitu.transport.Outbox;
import dev.insitu.transport.RemoteEnd;
import dev.insitu.transport.Signal;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * For members in different locations. Frames are compressed, and carried as the messages of a link
 * are: reliably and in order, but the routine ones as datagrams.
 */
final class CompactFraming extends ChannelDuplexHandler implements Framing {
  private record Outgoing(Frame frame, boolean routine) {}

  private final Channel channel;
  private final IntFunction<FrameCodec> codecs;
  private final Datagrams datagrams;
  private final LinkCounters counters;
  private @Nullable OrderedTransport transport;

  // Frames wait for the other end's greeting, which tells their format.
  private final List<Outgoing> waiting = new ArrayList<>();
  private @Nullable FrameCodec codec;

  CompactFraming(
      Channel channel, IntFunction<FrameCodec> codecs, Datagrams datagrams, LinkCounters counters) {
    this.channel = channel;
    this.codecs = codecs;
    this.datagrams = datagrams;
    this.counters = counters;
  }

  @Override
  public void install() {
    channel.pipeline().addFirst(new ByteMeter(counters)).addLast(new Frames(), this);
  }

  @Override
  public void open(String member) {
    RemoteEnd end = new RemoteEnd(member, true, counters, new Outbox(true, counters, () -> 0));
    transport = new OrderedTransport(channel, end, datagrams, this::deliver);
    transport.greet();
  }

  @Override
  public void send(Frame frame, boolean routine) {
    channel.writeAndFlush(new Outgoing(frame, routine), channel.voidPromise());
  }

  @Override
  public boolean needsProbes() {
    return true;
  }

  /** A failure reaches the pipeline by way of the void promise, and closes the connection. */
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof Outgoing outgoing) {
      waiting.add(outgoing);
      sendWaiting();
    } else {
      context.write(message, promise);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object signalOrPayload) {
    transport().receive(signalOrPayload);
    if (signalOrPayload instanceof Signal.Greeting greeting) {
      codec = codecs.apply(greeting.version());
      sendWaiting();
    }
  }

  private void sendWaiting() {
    if (codec != null) {
      List<Outgoing> taken = List.copyOf(waiting);
      waiting.clear();
      for (Outgoing outgoing : taken) {
        transport().send(codec.encode(outgoing.frame()), outgoing.routine());
      }
      transport().flush();
    }
  }

  /** After a bad frame the two ends no longer agree, so what follows it must not be decoded. */
  private void deliver(byte[] payload) {
    if (channel.isOpen() && codec != null) {
      channel.pipeline().context(this).fireChannelRead(codec.decode(payload));
    }
  }

  private OrderedTransport transport() {
    return Objects.requireNonNull(transport, "the other end is not admitted");
  }
}
