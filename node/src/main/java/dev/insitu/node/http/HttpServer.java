package dev.insitu.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.node.config.HttpsFiles;
import dev.insitu.node.config.Tokens;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Serves routes on one thread, which never blocks. */
public final class HttpServer implements AutoCloseable {
  /** So many connections past the limit are told why they are refused; others are just closed. */
  private static final int REFUSALS = 64;

  /** Room for the longest key with every byte escaped, and a cursor that holds it. */
  private static final int REQUEST_LINE_BYTES = 8192;

  private static final int CHUNK_BYTES = 64 << 10;

  private final EventLoopGroup thread;
  private final HttpConnection.Shared shared;
  private final InetSocketAddress address;
  private final @Nullable SslContext tls;
  private int connections;

  /** Where a server listens, and for whom. Port 0 picks a free one. */
  public record Settings(
      InetSocketAddress address, Tokens tokens, Optional<HttpsFiles> https, HttpLimits limits) {}

  /** Starts to serve these routes. The clock must never step. */
  public HttpServer(
      Settings settings, List<Route> routes, LongSupplier steadyMs, PrometheusRegistry metrics)
      throws IOException {
    tls = settings.https().isPresent() ? Https.load(settings.https().get()) : null;
    shared =
        new HttpConnection.Shared(
            new Router(routes, settings.tokens()),
            settings.limits(),
            new Upload.Room(settings.limits()),
            new ArrivalClock(steadyMs),
            new HttpMetrics(metrics));
    thread =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("http"), NioIoHandler.newFactory());
    thread.scheduleWithFixedDelay(shared.clock()::tick, 0, ArrivalClock.TICK_MS, MILLISECONDS);
    address = listen(settings.address());
  }

  private InetSocketAddress listen(InetSocketAddress wanted) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(thread)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accept(channel);
                  }
                })
            .bind(wanted)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "can't serve HTTP on %s:%d: %s"
              .formatted(wanted.getHostString(), wanted.getPort(), bound.cause().getMessage()));
    }
    return (InetSocketAddress) bound.channel().localAddress();
  }

  private void accept(Channel channel) {
    int limit = shared.limits().connections();
    if (connections >= limit + REFUSALS) {
      channel.close();
      return;
    }
    connections++;
    channel.closeFuture().addListener(closed -> connections--);
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    HttpDecoderConfig decoding =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(REQUEST_LINE_BYTES)
            .setMaxChunkSize(CHUNK_BYTES);
    channel
        .pipeline()
        .addLast(new HttpServerCodec(decoding), new FlowControlHandler())
        .addLast(new HttpConnection(shared, connections <= limit));
  }

  public List<Route> routes() {
    return shared.router().routes();
  }

  public InetSocketAddress address() {
    return address;
  }

  @Override
  public void close() {
    thread.shutdownGracefully(0, 1000, MILLISECONDS).awaitUninterruptibly();
  }
}
