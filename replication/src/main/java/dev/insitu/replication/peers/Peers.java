package dev.insitu.replication.peers;

import dev.insitu.host.Timers;
import dev.insitu.host.config.Address;
import dev.insitu.replication.LogSettings;
import dev.insitu.transport.ByteMeter;
import dev.insitu.transport.Datagrams;
import dev.insitu.transport.LinkCounters;
import dev.insitu.transport.LinkSecurity;
import dev.insitu.transport.Sockets;
import dev.insitu.transport.Strangers;
import dev.insitu.transport.VersionRange;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Listens for the other members' calls, and keeps one connection to each for this member's own, so
 * that no election waits for a handshake. A member is known only by the name in its certificate.
 */
public final class Peers implements AutoCloseable {
  /** Answers calls. It is called on the network's thread, so it must not block. */
  public interface Service {
    CompletableFuture<byte[]> serve(String caller, Call call, byte[] body);
  }

  /**
   * The versions of what members send each other and write into their log. A release that adds one
   * writes entries in it only once {@link #commonFormat} has reached it.
   */
  public static final VersionRange FORMATS = new VersionRange(1, 1);

  /** How every release refuses a call of a later one. */
  public static final String UNKNOWN_CALL = "this release has no such call";

  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

  /** A connection that stays mute this long is replaced, as TCP may take minutes to recover. */
  private static final long MUTE_LIMIT_MS = 4000;

  /** Beyond so many connections whose callers have yet to show who they are, one is closed. */
  private static final int MOST_STRANGERS = 256;

  /** One of {@link BulkLines} whose caller has asked nothing for so long is closed. */
  private static final int BULK_IDLE_S = 600;

  private record Dialled(Address address, PeerConnection connection) {}

  private final LogSettings settings;
  private final LinkSecurity security;
  private final Executor resolver;
  private final EventLoopGroup thread;
  private final IntFunction<FrameCodec> codecs;
  private final LinkCounters counters;
  private final Datagrams datagrams = new Datagrams(this::resolve);
  private final Map<String, Dialled> outgoing = new ConcurrentHashMap<>();
  private final Map<String, PeerConnection> incoming = new ConcurrentHashMap<>();
  private final Map<String, ExecutorService> coders = new ConcurrentHashMap<>();
  private final Set<String> complaints = ConcurrentHashMap.newKeySet();
  private final Set<String> resolving = ConcurrentHashMap.newKeySet();

  /** Only the network's thread uses it. */
  private final Strangers<PeerConnection> strangers = new Strangers<>();

  private Optional<Channel> listener = Optional.empty();
  private volatile long logId;
  private volatile Service service = (caller, call, body) -> refuse("it is starting");

  /**
   * @param resolver where host names are looked up, which may block
   * @param codecs by the link format, if the profile saves bytes
   * @param counters of the traffic, if the profile saves bytes
   */
  public Peers(
      LogSettings settings,
      Executor resolver,
      IntFunction<FrameCodec> codecs,
      LinkCounters counters)
      throws IOException {
    this.codecs = codecs;
    this.counters = counters;
    this.settings = settings;
    this.resolver = resolver;
    this.security = new LinkSecurity(settings.tls(), settings.certifiedFrom());
    this.thread = Sockets.newThread("peers");
  }

  /** Starts to listen and to dial. */
  public void open(Service answering) throws IOException {
    service = answering;
    if (settings.profile().savesBytes) {
      datagrams.open(thread.next(), settings.listen());
    }
    ChannelFuture bound =
        Sockets.listener(thread.next())
            .childHandler(initializer(false, this::accept, this::noteStranger))
            .bind(settings.listen())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(bound.cause());
    }
    listener = Optional.of(bound.channel());
    Timers.repeat(
        thread,
        () -> settings.others().forEach(this::keepConnected),
        0,
        settings.profile().heartbeatMs);
  }

  private void noteStranger(PeerConnection connection) {
    strangers.add(connection, connection.remoteAddress());
    if (strangers.size() > MOST_STRANGERS) {
      strangers.evict().close();
    }
  }

  private boolean accept(String name, PeerConnection connection) {
    if (!settings.others().contains(name)) {
      return false;
    }
    strangers.remove(connection);
    PeerConnection old = incoming.put(name, connection);
    if (old != null) {
      old.close();
    }
    // The caller may have restarted. If its machine lost power, only using our own connection to
    // it shows that the connection is dead.
    keepConnected(name);
    greet(name);
    return true;
  }

  private boolean acceptBulk(String name, PeerConnection connection, Channel channel) {
    strangers.remove(connection);
    channel.pipeline().addFirst(new ReadTimeoutHandler(BULK_IDLE_S));
    connection.serveOnly(EnumSet.of(Call.READ_SNAPSHOT, Call.READ_PIECE));
    return settings.others().contains(name) || settings.isMirror().test(name);
  }

  /** The member must know {@link Call#READ_PIECE}. */
  public BulkLines dialBulk(String name, int lines) throws IOException {
    return new BulkLines(settings, name, logId, counters, lines);
  }

  private void greet(String name) {
    Dialled dialled = outgoing.get(name);
    if (dialled != null && dialled.connection().isReady()) {
      dialled.connection().hello();
    }
  }

  /** Names this member's log ahead of all later calls. Those of another log are refused. */
  public void setLogId(long id) {
    if (id != logId) {
      Runnable tell =
          () -> {
            logId = id;
            settings.others().forEach(this::greet);
            incoming.values().forEach(PeerConnection::hello);
          };
      thread.submit(tell).syncUninterruptibly();
    }
  }

  private void keepConnected(String name) {
    Address address = settings.addressOf(name);
    Dialled old = outgoing.get(name);
    if (old != null) {
      if (old.connection().isOpen()
          && old.address().equals(address)
          && old.connection().muteNanos() < TimeUnit.MILLISECONDS.toNanos(MUTE_LIMIT_MS)) {
        return;
      }
      old.connection().close();
    }
    if (resolving.add(name)) {
      CompletableFuture.supplyAsync(address::resolve, resolver)
          .thenAcceptAsync(resolved -> dial(name, address, resolved), thread)
          .whenComplete((dialled, failure) -> resolving.remove(name));
    }
  }

  private CompletableFuture<InetSocketAddress> resolve(String name) {
    return CompletableFuture.supplyAsync(() -> settings.addressOf(name).resolve(), resolver);
  }

  private void dial(String name, Address address, InetSocketAddress resolved) {
    if (!resolved.isUnresolved()) {
      Sockets.dialer(thread.next())
          .handler(
              initializer(
                  true,
                  (presented, connection) -> presented.equals(name),
                  connection -> outgoing.put(name, new Dialled(address, connection))))
          .connect(resolved);
    }
  }

  private ChannelInitializer<Channel> initializer(
      boolean dialled, BiPredicate<String, PeerConnection> admits, Consumer<PeerConnection> made) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (settings.profile().savesBytes) {
          channel.pipeline().addLast(new ByteMeter(counters));
        }
        BooleanSupplier isBulk = () -> !dialled && BulkLines.isOne(channel);
        PeerConnection connection =
            new PeerConnection(
                channel,
                security,
                () ->
                    settings.profile().savesBytes && !isBulk.getAsBoolean()
                        ? new CompactFraming(
                            channel, codecs, Peers.this::coderOf, datagrams, counters)
                        : new PlainFraming(channel),
                service,
                (name, it) ->
                    isBulk.getAsBoolean() ? acceptBulk(name, it, channel) : admits.test(name, it),
                Peers.this::complain,
                () -> logId,
                settings.sharding());
        channel.pipeline().addLast(security.newHandler(channel, dialled), connection);
        made.accept(connection);
      }
    };
  }

  private Executor coderOf(String member) {
    return coders.computeIfAbsent(
        member,
        unused -> Executors.newSingleThreadExecutor(new DefaultThreadFactory("peer-codec", true)));
  }

  private void complain(String complaint) {
    if (complaints.add(complaint)) {
      LOG.error("{}", complaint);
    }
  }

  /** The newest format that every member had when it last called. One not yet heard has none. */
  public int commonFormat() {
    return settings.others().stream()
        .map(incoming::get)
        .mapToInt(connection -> connection == null ? FORMATS.oldest() : connection.commonFormat())
        .reduce(FORMATS.newest(), Math::min);
  }

  public boolean isConnected(String name) {
    Dialled dialled = outgoing.get(name);
    return dialled != null && dialled.connection().isReady();
  }

  /** Whether a {@link Call#PULSE} to this member would be known, and would overtake entries. */
  public boolean hasFastLaneTo(String name) {
    Dialled dialled = outgoing.get(name);
    return dialled != null && dialled.connection().hasFastLane();
  }

  /**
   * Calls to one member arrive in order, but for the urgent ones. A call fails at once without a
   * connection, and within seconds if the member falls silent. The answer comes on the network's
   * thread.
   */
  public CompletableFuture<byte[]> call(String name, Call call, byte[] body) {
    Dialled dialled = outgoing.get(name);
    return dialled != null && dialled.connection().isReady()
        ? dialled.connection().call(call, body)
        : refuse("there is no connection to " + name);
  }

  /** As {@link #call}, but nothing comes back. Without a connection it is dropped. */
  public void tell(String name, Call call, byte[] body) {
    Dialled dialled = outgoing.get(name);
    if (dialled != null && dialled.connection().isReady()) {
      dialled.connection().tell(call, body);
    }
  }

  /**
   * As {@link #call}, but on the connection that the other member has dialled. A follower's calls
   * then share the leader's steady flow, and what they carry need not be sent back to it.
   */
  public CompletableFuture<byte[]> callBack(String name, Call call, byte[] body) {
    PeerConnection connection = incoming.get(name);
    return settings.profile().savesBytes && connection != null && connection.isReady()
        ? connection.call(call, body)
        : call(name, call, body);
  }

  /** A call that has failed for this reason. */
  public static <T> CompletableFuture<T> refuse(String reason) {
    return CompletableFuture.failedFuture(new IOException(reason));
  }

  /** Runs short tasks on the network's thread and in order, unless that has stopped. */
  public void execute(Runnable task) {
    try {
      thread.execute(task);
    } catch (RejectedExecutionException stopped) {
      LOG.debug("A task is dropped, as this member has just closed");
    }
  }

  /** Runs a short task on the network's thread, unless that has stopped by then. */
  public void schedule(Runnable task, long delayMs) {
    if (!thread.isShuttingDown()) {
      Timers.schedule(thread, task, delayMs, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void close() {
    security.close();
    listener.ifPresent(channel -> channel.close().awaitUninterruptibly());
    thread.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    coders.values().forEach(ExecutorService::shutdownNow);
  }
}
