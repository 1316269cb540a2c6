package dev.insitu.replication.peers;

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
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * For members in different locations. Frames are compressed, and carried as the messages of a link
 * are: reliably and in order, but the routine ones as datagrams.
 *
 * <p>Each member's frames are coded on a thread of their own. A voter that catches up keeps that
 * busy, and on a shared one every commit would wait behind its entries.
 */
final class CompactFraming extends ChannelDuplexHandler implements Framing {
  private record Outgoing(Frame frame, boolean routine) {}

  private final Channel channel;
  private final IntFunction<FrameCodec> codecs;
  private final Datagrams datagrams;
  private final LinkCounters counters;
  private final Function<String, Executor> coders;
  private @Nullable OrderedTransport transport;
  private Executor coder = Runnable::run;

  // Frames wait for the other end's greeting, which tells their format.
  private final List<Outgoing> waiting = new ArrayList<>();
  private @Nullable FrameCodec codec;
  private volatile boolean hasFailed;

  CompactFraming(
      Channel channel,
      IntFunction<FrameCodec> codecs,
      Function<String, Executor> coders,
      Datagrams datagrams,
      LinkCounters counters) {
    this.coders = coders;
    this.channel = channel;
    this.codecs = codecs;
    this.datagrams = datagrams;
    this.counters = counters;
  }

  @Override
  public void install(String below) {
    channel.pipeline().addBefore(below, null, new Frames()).addBefore(below, null, this);
  }

  @Override
  public void open(String member) {
    coder = coders.apply(member);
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
    FrameCodec known = codec;
    if (known != null) {
      for (Outgoing outgoing : waiting) {
        code(
            () -> known.encode(outgoing.frame()),
            payload -> {
              transport().send(payload, outgoing.routine());
              transport().flush();
            });
      }
      waiting.clear();
    }
  }

  private void deliver(byte[] payload) {
    FrameCodec known = codec;
    if (known != null) {
      code(
          () -> known.decode(payload),
          frame -> channel.pipeline().context(this).fireChannelRead(frame));
    }
  }

  /** After a bad frame the two ends no longer agree, so what follows it must not be coded. */
  private <T> void code(Supplier<T> work, Consumer<T> onNetworkThread) {
    coder.execute(
        () -> {
          if (!hasFailed && channel.isOpen()) {
            try {
              T result = work.get();
              channel.eventLoop().execute(() -> handOn(result, onNetworkThread));
            } catch (RuntimeException failure) {
              fail(failure);
            }
          }
        });
  }

  private <T> void handOn(T result, Consumer<T> next) {
    try {
      if (channel.isOpen()) {
        next.accept(result);
      }
    } catch (RuntimeException failure) {
      fail(failure);
    }
  }

  private void fail(RuntimeException failure) {
    hasFailed = true;
    if (!channel.eventLoop().isShuttingDown()) {
      channel.pipeline().fireExceptionCaught(failure);
    }
  }

  private OrderedTransport transport() {
    return Objects.requireNonNull(transport, "the other end is not admitted");
  }
}
