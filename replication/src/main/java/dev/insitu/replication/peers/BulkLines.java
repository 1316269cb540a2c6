package dev.insitu.replication.peers;

import dev.insitu.replication.LogSettings;
import dev.insitu.transport.ByteMeter;
import dev.insitu.transport.LinkCounters;
import dev.insitu.transport.LinkSecurity;
import dev.insitu.transport.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Connections to one member that carry nothing but a snapshot, so that no heartbeat waits behind
 * it. Their frames are not coded. There are several, because Linux lets one TCP connection have
 * only a few megabytes under way, and slows it at each lost packet.
 */
public final class BulkLines implements AutoCloseable {
  public static final int MOST = 16;

  /** By this name in the TLS handshake, the other end tells them from a member's own connection. */
  private static final String SERVER_NAME = "snapshot.insitu";

  private final LinkSecurity security;
  private final EventLoopGroup thread;
  private final List<CompletableFuture<PeerConnection>> dialled = new ArrayList<>();
  private final CompletableFuture<List<PeerConnection>> lines;

  /**
   * @param logId the member refuses all calls if it has another log, unless this is 0
   */
  public BulkLines(
      LogSettings settings, String member, long logId, LinkCounters counters, int count)
      throws IOException {
    InetSocketAddress address = settings.addressOf(member).resolve();
    security = new LinkSecurity(settings.tls(), settings.certifiedFrom());
    thread = Sockets.newThread("snapshot-lines");
    for (int line = 0; line < count; line++) {
      CompletableFuture<PeerConnection> opened = new CompletableFuture<>();
      ChannelInitializer<Channel> setUp =
          new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
              if (settings.profile().savesBytes) {
                channel.pipeline().addLast(new ByteMeter(counters));
              }
              channel.pipeline().addLast(security.newDialer(channel, SERVER_NAME));
              channel.pipeline().addLast(connection(channel, settings, member, logId, opened));
            }
          };
      Sockets.dialer(thread.next())
          .handler(setUp)
          .connect(address)
          .channel()
          .closeFuture()
          .addListener(
              closed ->
                  opened.completeExceptionally(
                      new IOException("there is no connection to " + member)));
      dialled.add(opened);
    }
    lines =
        CompletableFuture.allOf(dialled.toArray(CompletableFuture[]::new))
            .thenApply(all -> dialled.stream().map(CompletableFuture::join).toList());
  }

  private PeerConnection connection(
      Channel channel,
      LogSettings settings,
      String member,
      long logId,
      CompletableFuture<PeerConnection> opened) {
    return new PeerConnection(
        channel,
        security,
        () -> new PlainFraming(channel),
        (caller, call, body) -> Peers.refuse("this connection only fetches a snapshot"),
        (presented, connection) -> {
          boolean isRight = presented.equals(member);
          if (isRight) {
            channel
                .eventLoop()
                .execute(() -> connection.greeting().thenRun(() -> opened.complete(connection)));
          }
          return isRight;
        },
        complaint -> opened.completeExceptionally(new IOException(complaint)),
        () -> logId,
        settings.sharding());
  }

  /** Whether a connection that was accepted is one of these. Ask after its handshake. */
  static boolean isOne(Channel channel) {
    return SERVER_NAME.equals(LinkSecurity.serverName(channel.pipeline().get(SslHandler.class)));
  }

  /** Whether the member has taken them all, even if they have closed since. */
  public boolean wereTaken() {
    return lines.isDone() && !lines.isCompletedExceptionally();
  }

  /** It goes by the least busy line. A slow transfer thus keeps to the first few. */
  public CompletableFuture<byte[]> call(Call call, byte[] body) {
    return lines.thenCompose(
        open ->
            Collections.min(open, Comparator.comparingInt(PeerConnection::unanswered))
                .call(call, body));
  }

  @Override
  public void close() {
    dialled.forEach(opened -> opened.thenAccept(PeerConnection::close));
    security.close();
    thread.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
