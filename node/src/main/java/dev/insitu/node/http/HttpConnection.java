package dev.insitu.node.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One client's connection. It reads the next request only once the last answer has left. */
@SuppressWarnings("NullAway.Init") // Netty calls channelActive first.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  /** What all connections of a server share. Only the server's thread touches it. */
  record Shared(
      Router router,
      HttpLimits limits,
      Upload.Room room,
      ArrivalClock clock,
      HttpMetrics metrics) {}

  private final Shared shared;
  private final boolean admitted;
  private ChannelHandlerContext context;
  private Future<?> deadline;
  private boolean keepAlive;

  /** The request that is being read. */
  private @Nullable Exchange incoming;

  /** A connection that is not admitted gets one refusal. */
  HttpConnection(Shared shared, boolean admitted) {
    this.shared = shared;
    this.admitted = admitted;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    this.context = context;
    awaitClient();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (part.decoderResult().isFailure()) {
      refuseAndClose(Problem.badRequest("the request is not valid HTTP, or its head is too long"));
    } else if (part instanceof HttpRequest head) {
      begin(head);
    } else if (part instanceof HttpContent content && incoming != null) {
      incoming.add(content.content());
      if (content instanceof LastHttpContent) {
        answer(incoming);
      }
    }
  }

  private void begin(HttpRequest head) {
    ArrivalClock.Arrival arrival = shared.clock().read();
    if (!admitted) {
      refuseAndClose(Problem.unavailable("this node has as many connections as it can serve"));
      return;
    }
    keepAlive = HttpUtil.isKeepAlive(head) && head.protocolVersion().equals(HTTP_1_1);
    incoming = new Exchange(head, arrival, shared.router(), shared.room());
    if (HttpUtil.is100ContinueExpected(head)) {
      if (incoming.isRefused()) {
        keepAlive = false;
        answer(incoming);
      } else {
        context.writeAndFlush(new DefaultFullHttpResponse(HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
    }
  }

  private void answer(Exchange exchange) {
    incoming = null;
    deadline.cancel(false);
    context.channel().config().setAutoRead(false);
    exchange
        .answer(context.executor())
        .thenAcceptAsync(reply -> finish(exchange, reply), context.executor());
  }

  private void finish(Exchange exchange, Reply reply) {
    exchange.release();
    long tookMs = shared.clock().read().steadyMs() - exchange.arrivedMs();
    if (reply instanceof Reply.Whole whole) {
      shared.metrics().count(exchange.label(), whole.status(), tookMs);
      write(whole, keepAlive ? this::readNext : context::close);
    } else if (reply instanceof Reply.Endless endless) {
      shared.metrics().count(exchange.label(), 200, tookMs);
      HttpResponse head = new DefaultHttpResponse(HTTP_1_1, HttpResponseStatus.OK);
      describe(head, endless.mediaType());
      HttpUtil.setTransferEncodingChunked(head, true);
      send(head, () -> pump(endless));
    }
  }

  private void readNext() {
    awaitClient();
    context.channel().config().setAutoRead(true);
  }

  private void pump(Reply.Endless reply) {
    reply
        .chunks()
        .get()
        .whenCompleteAsync(
            (chunk, failure) -> {
              if (failure == null) {
                send(new DefaultHttpContent(Unpooled.wrappedBuffer(chunk)), () -> pump(reply));
              } else {
                context
                    .writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
                    .addListener(ChannelFutureListener.CLOSE);
                awaitClient();
              }
            },
            context.executor());
  }

  private void refuseAndClose(Problem problem) {
    dropIncoming();
    keepAlive = false;
    context.channel().config().setAutoRead(false);
    write(problem.reply(), context::close);
  }

  private void write(Reply.Whole reply, Runnable then) {
    HttpResponse response =
        new DefaultFullHttpResponse(
            HTTP_1_1,
            HttpResponseStatus.valueOf(reply.status()),
            Unpooled.wrappedBuffer(reply.body()));
    describe(response, reply.mediaType());
    reply.headers().forEach(response.headers()::set);
    HttpUtil.setContentLength(response, reply.body().length);
    HttpUtil.setKeepAlive(response, keepAlive);
    send(response, then);
  }

  private static void describe(HttpResponse response, String mediaType) {
    response.headers().set("Content-Type", mediaType).set("Cache-Control", "no-store");
    response.headers().set("X-Content-Type-Options", "nosniff");
  }

  /** Goes on once the kernel has taken the message, unless the client is gone or too slow. */
  private void send(HttpObject message, Runnable then) {
    awaitClient();
    ChannelFuture sent = context.writeAndFlush(message);
    sent.addListener(
        done -> {
          deadline.cancel(false);
          if (done.isSuccess()) {
            then.run();
          } else {
            context.close();
          }
        });
  }

  private void awaitClient() {
    if (deadline != null) {
      deadline.cancel(false);
    }
    Runnable giveUp = context::close;
    deadline = context.executor().schedule(giveUp, shared.limits().patienceMs(), MILLISECONDS);
  }

  private void dropIncoming() {
    if (incoming != null) {
      incoming.release();
      incoming = null;
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    deadline.cancel(false);
    dropIncoming();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable brokenByClient) {
    context.close();
  }
}
