package dev.insitu.api.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.host.Timers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. It reads the next request only once the last answer has left. Whenever
 * it waits for the client, one deadline runs, which a trickle of bytes does not extend.
 */
@SuppressWarnings("NullAway.Init") // Netty calls channelActive first.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  /** Answers are written in such slices. Any connection may hold one without being charged. */
  private static final int SLICE_BYTES = 16 << 10;

  /** The names are constants, and only a value may hold a client's text. */
  private static final HttpHeadersFactory OWN_HEADERS =
      DefaultHttpHeadersFactory.headersFactory().withNameValidation(false);

  private static final Runnable NOTHING = () -> {};

  private final ServerState server;
  private final RequestDecoder decoder;
  private ChannelHandlerContext context;
  private Future<?> deadline;
  private Client client;
  private boolean keepAlive;
  private boolean wantsOnlyHead;
  private boolean takesChunks;
  private int lastSentBytes;

  /** Gives up the read that waits for its turn, if there is one. */
  private Runnable abandon = NOTHING;

  /** The request that is being read. */
  private @Nullable Exchange incoming;

  HttpConnection(ServerState server, RequestDecoder decoder) {
    this.server = server;
    this.decoder = decoder;
  }

  /** Closes below TLS, which would first wait to say goodbye to a client that does not read. */
  static void abort(Channel channel) {
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    this.context = context;
    InetSocketAddress remote = (InetSocketAddress) context.channel().remoteAddress();
    client = new Client("", remote == null ? "" : remote.getAddress().getHostAddress(), "");
    awaitClient();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (part.decoderResult().isFailure()) {
      dropIncoming();
      endAfterThisAnswer();
      write(Problem.badRequest("the request is not valid HTTP, or its head is too long").reply());
    } else if (part instanceof HttpRequest head) {
      begin(head);
    } else if (part instanceof HttpContent content && incoming != null) {
      long extensions = incoming.extensions();
      incoming.add(content.content());
      if (incoming.extensions() > extensions) {
        awaitClient();
      }
      if (incoming.wastesTime()) {
        endAfterThisAnswer();
      }
      if (incoming.wastesTime() || content instanceof LastHttpContent) {
        answer(incoming);
      }
    }
  }

  private void begin(HttpRequest head) {
    keepAlive = HttpUtil.isKeepAlive(head) && head.protocolVersion().equals(HTTP_1_1);
    wantsOnlyHead = head.method().equals(HttpMethod.HEAD);
    takesChunks = !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
    if (wantsOnlyHead) {
      head.setMethod(HttpMethod.GET);
    }
    incoming =
        new Exchange(
            head, client.address(), String.valueOf(context.channel().remoteAddress()), server);
    client = incoming.client();
    server.connections.onRequest(context.channel(), client.token());
    awaitClient();
    if (HttpUtil.is100ContinueExpected(head)) {
      if (incoming.isRefused()) {
        endAfterThisAnswer();
        answer(incoming);
      } else {
        context.writeAndFlush(new DefaultFullHttpResponse(HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
    }
  }

  private void endAfterThisAnswer() {
    keepAlive = false;
    decoder.pause();
  }

  private void answer(Exchange exchange) {
    incoming = null;
    deadline.cancel(false);
    Optional<ReadScheduler> queue = exchange.queue();
    if (queue.isEmpty()) {
      run(exchange);
      return;
    }
    Runnable cancel =
        queue.get().submit(lastSentBytes, () -> run(exchange), () -> refuse(exchange));
    abandon =
        () -> {
          cancel.run();
          exchange.release();
        };
  }

  private void refuse(Exchange exchange) {
    exchange.release();
    write(Problem.overloaded("more is being read than this node can answer in time").reply());
  }

  private CompletableFuture<?> run(Exchange exchange) {
    return exchange.answer(context.executor()).thenAccept(this::reply);
  }

  private void reply(Reply reply) {
    if (reply instanceof Reply.Whole whole) {
      write(whole);
    } else if (reply instanceof Reply.InParts parts) {
      write(parts);
    } else if (reply instanceof Reply.Endless endless) {
      HttpResponse head = headOf(200, endless.mediaType());
      HttpUtil.setTransferEncodingChunked(head, takesChunks && !wantsOnlyHead);
      context.write(head);
      keepAlive = false;
      send(new byte[0], wantsOnlyHead, wantsOnlyHead ? this::onAnswered : () -> pump(endless));
    }
  }

  private void write(Reply.Whole reply) {
    HttpResponse head = headOf(reply.status(), reply.mediaType());
    boolean hasBody = !wantsOnlyHead && !head.status().equals(HttpResponseStatus.NOT_MODIFIED);
    reply.headers().forEach(head.headers()::set);
    HttpUtil.setContentLength(head, reply.body().length);
    HttpUtil.setKeepAlive(head, keepAlive);
    byte[] body = hasBody ? reply.body() : new byte[0];
    if (body.length <= SLICE_BYTES) {
      sendSmall(
          new DefaultFullHttpResponse(
              HTTP_1_1,
              head.status(),
              Unpooled.wrappedBuffer(body),
              head.headers(),
              EmptyHttpHeaders.INSTANCE));
    } else {
      context.write(head);
      send(body, true, this::onAnswered);
    }
  }

  private void write(Reply.InParts reply) {
    HttpResponse head = headOf(200, reply.mediaType());
    reply.headers().forEach(head.headers()::set);
    HttpUtil.setContentLength(head, reply.length());
    HttpUtil.setKeepAlive(head, keepAlive);
    context.write(head);
    Channel channel = context.channel();
    awaitClient();
    abandon = NOTHING;
    lastSentBytes = (int) Math.min(Integer.MAX_VALUE, reply.length());
    BufferBudget.Lease lease = server.replies.open(client, reply.heldBytes(), () -> abort(channel));
    if (lease.grow(reply.heldBytes())) {
      sendParts(reply.parts().iterator(), lease);
    }
  }

  private void sendParts(Iterator<byte[]> parts, BufferBudget.Lease lease) {
    ByteBuf part = Unpooled.wrappedBuffer(parts.next());
    int bytes = part.readableBytes();
    context
        .writeAndFlush(
            parts.hasNext() ? new DefaultHttpContent(part) : new DefaultLastHttpContent(part))
        .addListener(
            sent -> {
              if (sent.isSuccess() && parts.hasNext()) {
                lease.onProgress(bytes);
                Timers.schedule(context.executor(), () -> sendParts(parts, lease), 0, MILLISECONDS);
              } else {
                lease.release();
                goOn(sent.isSuccess(), this::onAnswered);
              }
            });
  }

  /** The kernel nearly always takes it at once, which spares it a deadline and a turn. */
  private void sendSmall(FullHttpResponse answer) {
    abandon = NOTHING;
    lastSentBytes = Math.max(1, answer.content().readableBytes());
    ChannelFuture written = context.writeAndFlush(answer);
    if (written.isSuccess() && !decoder.hasMore()) {
      // The next request has to wait for its socket's turn anyway.
      onAnswered();
      return;
    }
    awaitClient();
    written.addListener(sent -> goOn(sent.isSuccess(), this::onAnswered));
  }

  private void goOn(boolean isSent, Runnable then) {
    deadline.cancel(false);
    if (isSent) {
      // Scheduled, so that all other sockets are served before this one's next step.
      Timers.schedule(context.executor(), then, 0, MILLISECONDS);
    } else {
      abort(context.channel());
    }
  }

  private void onAnswered() {
    awaitClient();
    if (keepAlive && context.channel().isOpen()) {
      decoder.resume();
    } else {
      context.close();
    }
  }

  /** A large chunk shows a reader who is behind. One who follows the end never queues. */
  private void pump(Reply.Endless reply) {
    if (lastSentBytes > SLICE_BYTES && context.channel().isOpen()) {
      abandon = server.reads.submit(lastSentBytes, () -> sendNextChunk(reply));
    } else {
      sendNextChunk(reply);
    }
  }

  private CompletableFuture<?> sendNextChunk(Reply.Endless reply) {
    return reply
        .chunks()
        .get()
        .whenCompleteAsync(
            (chunk, failure) -> {
              if (failure == null) {
                send(chunk, false, () -> pump(reply));
              } else {
                send(new byte[0], true, this::onAnswered);
              }
            },
            context.executor());
  }

  private HttpResponse headOf(int status, String mediaType) {
    HttpResponse head =
        new DefaultHttpResponse(HTTP_1_1, HttpResponseStatus.valueOf(status), OWN_HEADERS);
    head.headers().add("Date", server.date()).add("Content-Type", mediaType);
    head.headers().add("Cache-Control", "no-store").add("X-Content-Type-Options", "nosniff");
    return head;
  }

  /** Goes on once the kernel has taken the bytes, unless the client is gone or too slow. */
  private void send(byte[] bytes, boolean last, Runnable then) {
    Channel channel = context.channel();
    if (!channel.isOpen()) {
      return;
    }
    awaitClient();
    abandon = NOTHING;
    lastSentBytes = Math.max(1, bytes.length);
    BufferBudget.Lease lease = server.replies.open(client, bytes.length, () -> abort(channel));
    if (bytes.length <= SLICE_BYTES || lease.grow(bytes.length)) {
      sendSlices(Unpooled.wrappedBuffer(bytes), last, lease, then);
    }
  }

  private void sendSlices(ByteBuf rest, boolean last, BufferBudget.Lease lease, Runnable then) {
    int bytes = Math.min(SLICE_BYTES, rest.readableBytes());
    ByteBuf slice = rest.readRetainedSlice(bytes);
    boolean ends = last && !rest.isReadable();
    context
        .writeAndFlush(ends ? new DefaultLastHttpContent(slice) : new DefaultHttpContent(slice))
        .addListener(
            sent -> {
              if (sent.isSuccess() && rest.isReadable()) {
                lease.onProgress(bytes);
                sendSlices(rest, last, lease, then);
                return;
              }
              lease.release();
              goOn(sent.isSuccess(), then);
            });
  }

  private void awaitClient() {
    if (deadline != null) {
      deadline.cancel(false);
    }
    Channel channel = context.channel();
    if (channel.isOpen()) {
      deadline =
          context
              .executor()
              .schedule(() -> abort(channel), server.limits.timeoutMs(), MILLISECONDS);
    }
  }

  private void dropIncoming() {
    if (incoming != null) {
      incoming.release();
      incoming = null;
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (deadline != null) {
      deadline.cancel(false);
    }
    dropIncoming();
    abandon.run();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable brokenByClient) {
    abort(context.channel());
  }
}
