package dev.insitu.replication.peers;

import dev.insitu.protocol.cluster.FeatureLevel;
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
 * busy, and on a shared one every commit would wait behind its entries. Urgent frames take the
 * {@link FastLane} past those threads.
 */
final class CompactFraming extends ChannelDuplexHandler implements Framing {
  private record Outgoing(Frame frame, Pace pace) {}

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
  private volatile boolean hasFastLane;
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
  public void send(Frame frame, Pace pace) {
    channel.writeAndFlush(new Outgoing(frame, pace), channel.voidPromise());
  }

  @Override
  public boolean hasFastLane() {
    return hasFastLane;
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
      hasFastLane = greeting.version() >= FeatureLevel.V16.linkFormat();
      sendWaiting();
    }
  }

  private void sendWaiting() {
    FrameCodec known = codec;
    if (known != null) {
      for (Outgoing outgoing : waiting) {
        if (hasFastLane && outgoing.pace() == Pace.URGENT) {
          transmit(FastLane.uncoded(outgoing.frame()), outgoing.pace());
        } else {
          code(
              () -> known.encode(outgoing.frame()),
              coded -> transmit(hasFastLane ? FastLane.escaped(coded) : coded, outgoing.pace()));
        }
      }
      waiting.clear();
    }
  }

  private void transmit(byte[] payload, Pace pace) {
    transport().send(payload, pace == Pace.ROUTINE);
    transport().flush();
  }

  private void deliver(byte[] payload) {
    FrameCodec known = codec;
    Consumer<Frame> next = frame -> channel.pipeline().context(this).fireChannelRead(frame);
    if (hasFastLane && FastLane.isUncoded(payload)) {
      // An answer is written at once, and the transport is in the middle of a delivery.
      Frame frame = FastLane.frameOf(payload);
      channel.eventLoop().execute(() -> handOn(frame, next));
    } else if (known != null) {
      code(() -> known.decode(hasFastLane ? FastLane.unescaped(payload) : payload), next);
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
