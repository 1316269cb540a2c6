package dev.insitu.transport;

import dev.insitu.host.Timers;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.MessageBody.KindCase;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A UDP socket, on the same port as the connections that use it. If that can't be had, or datagrams
 * don't get through, those work all the same and only cost more. All calls must come from the event
 * loop.
 *
 * <p>Anyone can send to the socket, and a flood would crowd out the real datagrams whatever is done
 * with it. So after too many useless ones the socket is not read for a while, and the peers are
 * told to keep to their connections. A flood then costs bytes, and no time.
 */
public final class Datagrams extends SimpleChannelInboundHandler<DatagramPacket> {
  /** IPv4 and UDP. */
  public static final int HEADER_BYTES = 28;

  private static final Logger LOG = LoggerFactory.getLogger(Datagrams.class);

  /** All sites beat at once. The kernel may grant less. */
  private static final int RECEIVE_BUFFER_BYTES = 4 << 20;

  private static final int LONGEST_BYTES = 2048;

  /**
   * Each turn of the event loop reads every connection. If it read only a few datagrams, a busy
   * node would take the rest for lost, and its peers would fall back on the dearer streams.
   */
  private static final int MOST_IN_A_TURN = 1024;

  /** In one second. Honest peers send a few after each loss, and when a connection has ended. */
  private static final int MOST_USELESS = 500;

  /** Much less than the time for which a peer keeps to its connection when it is told to. */
  private static final long UNREAD_MS = 10_000;

  private static final Set<KindCase> OF_ANALYSTS =
      Set.of(
          KindCase.LIST_PAGE_QUESTION,
          KindCase.LIST_PAGE,
          KindCase.EVENT_QUESTIONS,
          KindCase.EVENT_ANSWERS,
          KindCase.BACKTEST_QUESTION,
          KindCase.BACKTEST_ANSWER);

  /**
   * One connection's use of the socket.
   *
   * @param taker returns whether a datagram was authentic and new
   * @param onUnread is told that datagrams will not be read for a while
   */
  record Receiver(Predicate<byte[]> taker, Runnable onUnread) {}

  private final Map<Integer, Receiver> receivers = new HashMap<>();
  private final Function<String, CompletableFuture<InetSocketAddress>> addresses;
  private @Nullable Channel socket;
  private int lastId;
  private int useless;
  private long countedSinceMs = Peer.nowMs();

  public Datagrams(Function<String, CompletableFuture<InetSocketAddress>> addresses) {
    this.addresses = addresses;
  }

  /** Whether a message is of a kind that comes in a steady flow, and is missed if it does not. */
  public static boolean isRoutine(Message message) {
    return message instanceof Message.Heartbeat
        || isRequest(message)
        || message instanceof Message.Envelope envelope
            && (OF_ANALYSTS.contains(envelope.body().getKindCase())
                || envelope.body().getListHoldings().getAcknowledges())
        || message instanceof Message.Reports reports
            && !reports.greeting()
            && reports.next() == reports.first() + 1;
  }

  /** Whether it is a routine message that its sender follows up, if an answer is due and late. */
  public static boolean isRequest(Message message) {
    return message instanceof Message.Requests
        || message instanceof Message.Envelope envelope
            && envelope.body().getListUpdate().hasEdits();
  }

  /** The bytes on the wire of a message that goes as a datagram. */
  public static int wireBytes(int payloadBytes) {
    return HEADER_BYTES + DatagramCipher.OVERHEAD_BYTES + payloadBytes;
  }

  /** May be called from any other thread, and returns when the socket is open or has failed. */
  public void open(EventLoop loop, InetSocketAddress address) {
    ChannelFuture binding =
        Sockets.datagrams(loop)
            .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(LONGEST_BYTES).maxMessagesPerRead(MOST_IN_A_TURN))
            .handler(this)
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      LOG.warn(
          "Can't take datagrams on {}, so messages cost more: {}",
          address,
          binding.cause().getMessage());
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    socket = context.channel();
  }

  boolean isOpen() {
    return socket != null;
  }

  CompletableFuture<InetSocketAddress> addressOf(String peer) {
    return addresses.apply(peer);
  }

  /** Draws a cipher, and hands on the datagrams that claim to bear it until the channel closes. */
  DatagramCipher admit(Channel connection, Receiver receiver) {
    do {
      lastId = (lastId + 1) % DatagramCipher.IDS;
    } while (receivers.putIfAbsent(lastId, receiver) != null);
    DatagramCipher cipher = DatagramCipher.draw(lastId);
    connection.closeFuture().addListener(closed -> receivers.remove(cipher.id()));
    return cipher;
  }

  void send(byte[] datagram, InetSocketAddress address) {
    if (socket != null && socket.isWritable()) {
      socket.writeAndFlush(new DatagramPacket(Unpooled.wrappedBuffer(datagram), address));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
    if (context.channel().config().isAutoRead() && !take(ByteBufUtil.getBytes(packet.content()))) {
      countUseless(context.channel());
    }
  }

  private boolean take(byte[] datagram) {
    Receiver receiver =
        datagram.length > DatagramCipher.OVERHEAD_BYTES
            ? receivers.get(DatagramCipher.idOf(datagram))
            : null;
    return receiver != null && receiver.taker().test(datagram);
  }

  private void countUseless(Channel channel) {
    long nowMs = Peer.nowMs();
    if (nowMs - countedSinceMs > 1_000) {
      countedSinceMs = nowMs;
      useless = 0;
    }
    if (++useless > MOST_USELESS) {
      LOG.warn("Forged datagrams flood {}, so peers keep to TCP for now", channel.localAddress());
      channel.config().setAutoRead(false);
      List.copyOf(receivers.values()).forEach(receiver -> receiver.onUnread().run());
      Timers.schedule(
          channel.eventLoop(),
          () -> channel.config().setAutoRead(true),
          UNREAD_MS,
          TimeUnit.MILLISECONDS);
    }
  }

  /** An error concerns one datagram, which is then as good as lost. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("A datagram failed", cause);
  }
}
