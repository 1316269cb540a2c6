package dev.insitu.node.replication.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.node.link.LinkSecurity;
import dev.insitu.node.link.VersionRange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * One end of a TLS connection that carries calls and their answers. A frame has three bytes of
 * length, a type, the call's number and a body.
 */
final class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int LENGTH_BYTES = 3;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int ANSWER = -1;
  private static final int REFUSAL = -2;
  private static final Call[] CALLS = Call.values();

  private final Channel channel;
  private final Peers.Service service;
  private final BiPredicate<String, PeerConnection> admits;
  private final Map<Integer, CompletableFuture<byte[]>> pending = new ConcurrentHashMap<>();
  private final Consumer<String> onMismatch;
  private final AtomicInteger numbers = new AtomicInteger();
  private volatile String peer = "";
  private volatile boolean ready;
  private volatile int commonFormat = Peers.FORMATS.oldest();
  private volatile long waitingSinceNanos = System.nanoTime();

  /** {@code admits} is given the name in the other end's certificate, once that is verified. */
  PeerConnection(
      Channel channel,
      SslHandler tls,
      Peers.Service service,
      BiPredicate<String, PeerConnection> admits,
      Consumer<String> onMismatch) {
    this.onMismatch = onMismatch;
    this.channel = channel;
    this.service = service;
    this.admits = admits;
    var frames = new LengthFieldBasedFrameDecoder(1 << 24, 0, LENGTH_BYTES, 0, LENGTH_BYTES);
    channel.pipeline().addLast(tls, frames);
  }

  boolean isReady() {
    return ready && channel.isActive();
  }

  /** The newest log format that both ends have, or the oldest while that is unknown. */
  int commonFormat() {
    return commonFormat;
  }

  void hello() {
    call(Call.HELLO, Peers.FORMATS.encode());
  }

  private void onHello(int number, VersionRange theirs) {
    OptionalInt common = Peers.FORMATS.agreeWith(theirs);
    if (common.isPresent()) {
      commonFormat = common.getAsInt();
      send(ANSWER, number, new byte[0]);
    } else {
      onMismatch.accept(peer + " is refused: " + Peers.FORMATS.explainMismatch("log", theirs));
      peer = "";
      close();
    }
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  /** For how long this end has waited for a handshake or an answer, with nothing arriving. */
  long muteNanos() {
    return isReady() && pending.isEmpty() ? 0 : System.nanoTime() - waitingSinceNanos;
  }

  /** Calls are delivered in order. Each fails at the latest when the connection closes. */
  CompletableFuture<byte[]> call(Call call, byte[] body) {
    if (pending.isEmpty()) {
      waitingSinceNanos = System.nanoTime();
    }
    int number = numbers.incrementAndGet();
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    pending.put(number, answer);
    send(call.ordinal(), number, body);
    if (!channel.isActive()) {
      failPending();
    }
    return answer;
  }

  private void send(int type, int number, byte[] body) {
    ByteBuf header = Unpooled.buffer(LENGTH_BYTES + HEADER_BYTES);
    header.writeMedium(HEADER_BYTES + body.length).writeByte(type).writeInt(number);
    if (channel.isActive()) {
      channel.writeAndFlush(
          Unpooled.wrappedBuffer(header, Unpooled.wrappedBuffer(body)), channel.voidPromise());
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      String name = LinkSecurity.peerName(channel.pipeline().get(SslHandler.class));
      if (admits.test(name, this)) {
        // No other call may come before this one.
        peer = name;
        hello();
        ready = true;
      } else {
        close();
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (peer.isEmpty()) {
      close();
      return;
    }
    waitingSinceNanos = System.nanoTime();
    int type = frame.readByte();
    int number = frame.readInt();
    byte[] body = ByteBufUtil.getBytes(frame);
    if (type == Call.HELLO.ordinal()) {
      onHello(number, VersionRange.decode(body));
      return;
    } else if (type >= 0) {
      serve(type, number, body);
      return;
    }
    CompletableFuture<byte[]> answer = Objects.requireNonNull(pending.remove(number));
    if (type == ANSWER) {
      answer.complete(body);
    } else {
      answer.completeExceptionally(new IOException(new String(body, UTF_8)));
    }
  }

  private void serve(int type, int number, byte[] body) {
    CompletableFuture<byte[]> answer =
        type < CALLS.length
            ? service.serve(peer, CALLS[type], body)
            : CompletableFuture.failedFuture(new IOException("this release has no such call"));
    answer.whenComplete(
        (result, failure) -> {
          if (failure == null) {
            send(ANSWER, number, result);
          } else {
            Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
            send(REFUSAL, number, String.valueOf(cause.getMessage()).getBytes(UTF_8));
          }
        });
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failPending();
  }

  private void failPending() {
    for (CompletableFuture<byte[]> answer : pending.values()) {
      answer.completeExceptionally(new IOException("the connection to " + peer + " has closed"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
  }

  /** Skips the TLS farewell, which would wait for a peer that may be gone. */
  void close() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null && channel.isOpen()) {
      first.close();
    }
  }
}
