package dev.insitu.transport;

import dev.insitu.host.Timers;
import dev.insitu.protocol.cluster.ShardSecret;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.codec.link.LinkContext;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.codec.link.RecordObserver;
import dev.insitu.protocol.codec.link.TeamBundles;
import dev.insitu.protocol.message.Message;
import dev.insitu.transport.LinkCounters.Count;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TLS connection. It is live from the other end's greeting, which shows that both ends have
 * accepted each other, until either end retires it.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** A message of more bytes takes long enough to code that it is worth a change of threads. */
  private static final int LARGE_BYTES = 512;

  /** Claims are coded in about a byte each, so a short payload may hold hundreds. */
  private static final int LARGE_CODED_BYTES = LARGE_BYTES / 4;

  private final Channel channel;
  private final LinkSecurity security;
  private final Executor codecThreads;
  private final CodecQueue codec;
  private final BiFunction<String, TrafficClass, @Nullable Peer> welcome;
  private final RemovedSites removedSites;
  private final Inbox inbox;
  private final Datagrams datagrams;
  private final int beatMs;
  private final long ownSharding;

  /** The fingerprint of the other end's secret for the shards. */
  private long theirSharding = ShardSecret.NONE.fingerprint();

  /**
   * On a distant link this is the one queue, since answers are coded by the requests that went the
   * other way. Near links carry the statements of many sites and their bytes are free, so there the
   * two directions share nothing and are coded side by side.
   */
  private CodecQueue incoming;

  private @Nullable Peer dialed;
  private @Nullable Peer peer;
  private @Nullable OrderedTransport transport;

  /** The link format that the two ends have agreed on, or 0 before the greeting. */
  private int version;

  private boolean toldOfOldBuild;

  // Made on first use, since most links are spares and these hold adaptive models.
  private final LinkContext linkContext = new LinkContext(true);
  private @Nullable LinkEncoder encoder;

  /** The message that the encoder is at. A standby's feed counts as one kind, whatever it holds. */
  private Message encoded = new Message.Hello();

  private @Nullable LinkDecoder decoder;

  /**
   * A connection whose handshake is yet to come.
   *
   * @param welcome those who may be at the other end, by name
   * @param dialed whom this end dialed, or null if the other end did
   */
  Connection(
      Channel channel,
      LinkSecurity security,
      BiFunction<String, TrafficClass, @Nullable Peer> welcome,
      RemovedSites removedSites,
      @Nullable Peer dialed,
      Inbox inbox,
      Datagrams datagrams,
      Executor codecThreads,
      int beatMs,
      int shares,
      ShardSecret secret) {
    this.ownSharding = shardingOf(secret, beatMs, shares);
    this.codec = new CodecQueue(channel.eventLoop(), this::runAside, this::fail);
    this.incoming = codec;
    this.codecThreads = codecThreads;
    this.datagrams = datagrams;
    this.beatMs = beatMs;
    this.channel = channel;
    this.security = security;
    this.welcome = welcome;
    this.removedSites = removedSites;
    this.dialed = dialed;
    this.inbox = inbox;
    channel.closeFuture().addListener(closed -> onClosed());
  }

  /** Sends messages from the peer's outbox. Small ones share a flush. */
  void write(List<Outbox.Sized> messages) {
    // Two datagrams cost less than a segment and its acknowledgement.
    boolean routine =
        messages.size() <= 2 && messages.stream().allMatch(it -> Datagrams.isRoutine(it.message()));
    messages.forEach(it -> write(it.message(), it.bytes(), routine));
    codec.afterSending(transport()::flush);
  }

  private void write(Message message, int bytes, boolean routine) {
    Peer peer = identified();
    if (LinkEncoder.formatFor(message) > version) {
      leaveOut(peer, bytes);
      return;
    }
    codec.encode(
        bytes > LARGE_BYTES,
        () -> encode(message, peer.counters),
        payload -> {
          // First, or a message that fails would leave the link congested for good.
          peer.outbox.adjust(-bytes);
          if (payload == null || !channel.isOpen()) {
            peer.counters.add(Count.DROPPED_MESSAGES, 1);
            refuse("a message could not be encoded");
          } else if (routine && Datagrams.isRequest(message)) {
            transport().sendRequest(payload);
          } else {
            transport().send(payload, routine);
          }
          // A burst of the standby's feed is coded in milliseconds, and fills its segments.
          if (bytes > LARGE_BYTES && !(message instanceof Message.Fed)) {
            transport().flush();
          }
        });
  }

  /** The connection stays, since all that the other end does understand may still be of use. */
  private void leaveOut(Peer peer, int bytes) {
    peer.outbox.adjust(-bytes);
    peer.counters.add(Count.DROPPED_MESSAGES, 1);
    if (!toldOfOldBuild) {
      toldOfOldBuild = true;
      LOG.warn(
          "{} runs a build that is too old for the cluster's feature level: upgrade it", peer.name);
    }
  }

  /**
   * Peers must also agree on the beat, in which their messages count time, and on the number of
   * shares, or the sites' allowances could add up to a hit.
   */
  static long shardingOf(ShardSecret secret, int beatMs, int shares) {
    return secret.fingerprint()
        + beatMs
        - Topology.DEFAULT_BEAT_MS
        + ((long) shares << Integer.SIZE);
  }

  private void read(String from, byte[] payload) {
    if (theirSharding != ownSharding) {
      refuse("its deployment file has another shardSecret, beatMs or number of shares");
      return;
    }
    inbox.adjust(payload.length);
    Peer peer = identified();
    peer.onRead(inbox);
    incoming.decode(
        () -> payload.length > LARGE_CODED_BYTES || !peer.share.hasTimeOnLoop(System.nanoTime()),
        () -> Outbox.Sized.of(decodeAndCharge(payload)),
        read -> {
          transport().onRead(read.message());
          inbox.deliver(from, read.message(), Math.max(read.bytes(), payload.length));
          inbox.adjust(-payload.length);
        });
    if (peer.distant) {
      inbox.pause(peer.share.chargeMessage(System.nanoTime()));
    }
  }

  private void runAside(Runnable task) {
    Peer peer = identified();
    (peer.distant ? peer.share.oneThreadOf(codecThreads) : codecThreads).execute(task);
  }

  /** Stops sending, but reads on until the other end has done the same, so nothing is lost. */
  void retire() {
    identified().onGone(this);
    codec.afterSending(transport()::finish);
    Timers.schedule(
        channel.eventLoop(),
        () -> channel.close(),
        LinkTimeouts.HANDSHAKE_MS,
        TimeUnit.MILLISECONDS);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      identify(security.identify(channel));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    if (peer == null || !channel.isOpen()) {
      return;
    }
    if (frame instanceof Signal.Greeting greeting) {
      version = greeting.version();
      transport().receive(greeting);
      peer.onLive(this);
      endDial();
    } else if (frame instanceof Signal.Sharding sharding) {
      theirSharding = sharding.fingerprint();
    } else if (frame instanceof Signal.Refusal refusal) {
      removedSites.onTold(peer.name, refusal.removedSites());
      drop();
    } else if (frame instanceof Signal.Farewell) {
      peer.onGone(this);
      codec.afterSending(
          () -> {
            transport().finish();
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
          });
    } else {
      transport().receive(frame);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      drop();
    } else {
      refuse(cause.getMessage());
    }
  }

  private void identify(String name) {
    TrafficClass trafficClass =
        dialed != null
            ? dialed.trafficClass
            : TrafficClass.ofServerName(
                LinkSecurity.serverName(channel.pipeline().get(SslHandler.class)));
    Peer named = welcome.apply(name, trafficClass);
    if (named == null || dialed != null && dialed != named) {
      turnAway("its certificate names " + name);
      return;
    }
    if (named.share.waitingTasks() > Peer.MOST_CONNECTIONS) {
      refuse("what " + name + " sent on earlier connections has yet to be decoded");
      return;
    }
    peer = named;
    peer.onIdentified(this);
    if (peer.amongCoordinators) {
      inbox.widen();
    }
    channel.pipeline().get(ByteMeter.class).chargeTo(peer.counters);
    if (peer.distant) {
      Sockets.narrow(channel, peer.amongCoordinators);
    } else {
      incoming = new CodecQueue(channel.eventLoop(), codecThreads, this::fail);
    }
    transport =
        new OrderedTransport(channel, peer.remoteEnd(), datagrams, payload -> read(name, payload));
    boolean hasSecret = ownSharding != ShardSecret.NONE.fingerprint();
    transport.greet(hasSecret ? List.of(new Signal.Sharding(ownSharding)) : List.of());
    Timers.schedule(
        channel.eventLoop(),
        this::requireGreeting,
        LinkTimeouts.HANDSHAKE_MS,
        TimeUnit.MILLISECONDS);
  }

  /** The other end gets a moment to read why, since closing now could discard that. */
  private void turnAway(String reason) {
    List<String> removed = removedSites.toTell();
    if (dialed != null || removed.isEmpty()) {
      refuse(reason);
      return;
    }
    LOG.warn("Closing the connection with {}: {}", channel.remoteAddress(), reason);
    ByteBuf out = channel.alloc().buffer().writeBytes(Frames.VERSIONS.encode());
    Frames.write(new Signal.Refusal(removed), out);
    channel.writeAndFlush(out);
    Timers.schedule(
        channel.eventLoop(), this::drop, LinkTimeouts.SILENCE_MS, TimeUnit.MILLISECONDS);
  }

  int version() {
    return version;
  }

  private Peer identified() {
    return Objects.requireNonNull(peer, "the connection is not live");
  }

  private OrderedTransport transport() {
    return Objects.requireNonNull(transport);
  }

  private void requireGreeting() {
    if (version == 0) {
      drop();
    }
  }

  /** Null if it fails. The encoder then remembers what the decoder will never see. */
  private byte @Nullable [] encode(Message message, LinkCounters counters) {
    if (encoder == null) {
      encoder =
          new LinkEncoder(
              version,
              beatMs,
              identified().distant ? linkContext : new LinkContext(),
              new RecordCounter(counters));
    }
    byte[] payload;
    encoded = message;
    try {
      payload = sendsBundles() ? TeamBundles.encode(message, encoder) : encoder.encode(message);
      WireException.require(payload.length <= Frames.LIMIT_BYTES, "the message is too long");
    } catch (RuntimeException unfit) {
      LOG.warn("A {} can't be sent: {}", message.getClass().getSimpleName(), unfit.toString());
      return null;
    }
    counters.add(Count.MESSAGES, 1);
    counters.byKind().add(message, payload.length - encoder.lastRecordBytes());
    counters.add(Count.RECORDS, encoder.lastRecords());
    counters.add(Count.RECORD_BYTES, encoder.lastRecordBytes());
    return payload;
  }

  private final class RecordCounter implements RecordObserver {
    private final LinkCounters counters;

    RecordCounter(LinkCounters counters) {
      this.counters = counters;
    }

    @Override
    public void encoded(Object record, int lane, int rule, double bytes) {
      counters.byRule().encoded(record, lane, rule, bytes);
      counters.byKind().add(encoded instanceof Message.Fed ? encoded : record, bytes);
    }

    /** Only their bytes are counted, so one stands for all. */
    @Override
    public void encodedAlike(List<?> records, int lane, int rule, double bytes) {
      encoded(records.get(0), lane, rule, bytes);
    }
  }

  private Message decodeAndCharge(byte[] payload) {
    long startNanos = System.nanoTime();
    try {
      return decode(payload);
    } finally {
      if (identified().distant && channel.eventLoop().inEventLoop()) {
        identified().share.chargeLoop(startNanos, System.nanoTime());
      }
    }
  }

  private Message decode(byte[] payload) {
    if (decoder == null) {
      decoder =
          new LinkDecoder(version, beatMs, identified().distant ? linkContext : new LinkContext());
    }
    return sendsBundles() ? TeamBundles.decode(payload, decoder) : decoder.decode(payload);
  }

  /** Both ends come to the same answer. */
  private boolean sendsBundles() {
    return !identified().distant;
  }

  /** What was read after a bad message must not be delivered. */
  private void fail(RuntimeException unfit) {
    incoming.dropIncoming();
    refuse(unfit.getMessage());
  }

  private void refuse(@Nullable String reason) {
    if (channel.isOpen()) {
      Object other = peer != null ? peer.name : channel.remoteAddress();
      LOG.warn("Closing the connection with {}: {}", other, reason);
      drop();
    }
  }

  boolean isIdentified() {
    return peer != null;
  }

  /** Closes below TLS, which would first try to say goodbye. */
  void drop() {
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }

  private void onClosed() {
    if (peer != null) {
      peer.onClosed(this);
    }
    endDial();
  }

  private void endDial() {
    if (dialed != null) {
      dialed.onDialEnded();
      dialed = null;
    }
  }
}
