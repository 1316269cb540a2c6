package dev.insitu.replication.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.host.Timers;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.replication.LogSettings;
import dev.insitu.replication.peers.Framing.Pace;
import dev.insitu.transport.LinkSecurity;
import dev.insitu.transport.VersionRange;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One end of a TLS connection that carries calls and their answers. */
final class PeerConnection extends SimpleChannelInboundHandler<Frame> {
  /** An answer may take this much longer than the round trip before it is overdue. */
  private static final long ANSWER_SLACK_MS = 50;

  private static final int FORMATS_BYTES = Peers.FORMATS.encode().length;
  private static final Call[] CALLS = Call.values();

  private final Channel channel;
  private final LinkSecurity security;
  private final Supplier<Framing> framings;
  private final Peers.Service service;
  private final BiPredicate<String, PeerConnection> admits;
  private final Map<Integer, CompletableFuture<byte[]>> pending = new ConcurrentHashMap<>();
  private final Consumer<String> onMismatch;
  private final LongSupplier logId;

  /** The fingerprint of this member's secret for the shards. */
  private final long sharding;

  private final AtomicInteger numbers = new AtomicInteger();

  private volatile @Nullable Framing framing;
  private Set<Call> served = EnumSet.allOf(Call.class);
  private volatile String peer = "";
  private volatile long peerLogId;
  private volatile boolean ready;
  private volatile int commonFormat = Peers.FORMATS.oldest();
  private volatile long waitingSinceNanos = System.nanoTime();

  /** The latest {@link Call#HELLO}. */
  private volatile CompletableFuture<?> greeting = CompletableFuture.completedFuture(null);

  /** The log that the other end is known to take this end's calls for. */
  private volatile OptionalLong knownLogId = OptionalLong.empty();

  /** The least that any routine call has taken. */
  private volatile long roundTripMs = LogSettings.ELECTION_TIMEOUT_MS;

  /**
   * It goes above TLS in the channel's pipeline.
   *
   * @param framings is asked once, after the handshake
   * @param admits is then given the name in the other end's certificate
   */
  PeerConnection(
      Channel channel,
      LinkSecurity security,
      Supplier<Framing> framings,
      Peers.Service service,
      BiPredicate<String, PeerConnection> admits,
      Consumer<String> onMismatch,
      LongSupplier logId,
      long sharding) {
    this.sharding = sharding;
    this.logId = logId;
    this.onMismatch = onMismatch;
    this.channel = channel;
    this.security = security;
    this.service = service;
    this.admits = admits;
    this.framings = framings;
  }

  private Framing framing() {
    return Objects.requireNonNull(framing, "the handshake is not over");
  }

  /** Call it before the other end is admitted. */
  void serveOnly(Set<Call> calls) {
    served = calls;
  }

  /** Completes once the other end has accepted the latest greeting. */
  CompletableFuture<?> greeting() {
    return greeting;
  }

  boolean hasFastLane() {
    return isReady() && framing().hasFastLane();
  }

  int unanswered() {
    return pending.size();
  }

  boolean isReady() {
    return ready && channel.isActive();
  }

  /** The newest log format that both ends have, or the oldest while that is unknown. */
  int commonFormat() {
    return commonFormat;
  }

  void hello() {
    ByteBuffer body =
        ByteBuffer.allocate(FORMATS_BYTES + 2 * Long.BYTES).put(Peers.FORMATS.encode());
    long id = logId.getAsLong();
    greeting = call(Call.HELLO, body.putLong(id).putLong(sharding).array());
    greeting.thenRun(() -> knownLogId = OptionalLong.of(id));
  }

  private void onHello(int number, byte[] body) {
    VersionRange theirs = VersionRange.decode(body);
    OptionalInt common = Peers.FORMATS.agreeWith(theirs);
    if (common.isEmpty()) {
      refuse(Peers.FORMATS.explainMismatch("log", theirs));
    } else if (ByteBuffer.wrap(body).getLong(FORMATS_BYTES + Long.BYTES) != sharding) {
      refuse("its deployment file has another shardSecret or beatMs");
    } else {
      commonFormat = common.getAsInt();
      send(new Frame(Frame.ANSWER, number, new byte[0]), Pace.RARE);
    }
  }

  private void refuse(String reason) {
    onMismatch.accept(peer + " is refused: " + reason);
    peer = "";
    close();
  }

  SocketAddress remoteAddress() {
    return channel.remoteAddress();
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
    int number = numbers.updateAndGet(last -> last % Integer.MAX_VALUE + 1);
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    pending.put(number, answer);
    send(new Frame(call.ordinal(), number, body), paceOf(call));
    if (call.pace() == Pace.ROUTINE && framing().needsProbes()) {
      long sentNanos = System.nanoTime();
      answer.thenRun(
          () ->
              roundTripMs =
                  Math.min(
                      roundTripMs, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sentNanos)));
      probeUnlessAnswered(answer, patienceMs());
    }
    if (!channel.isActive()) {
      failPending();
    }
    return answer;
  }

  /** No call overtakes the greeting that names its log. */
  private Pace paceOf(Call call) {
    return call.pace() == Pace.URGENT && !knownLogId.equals(OptionalLong.of(logId.getAsLong()))
        ? Pace.RARE
        : call.pace();
  }

  void tell(Call call, byte[] body) {
    send(new Frame(call.ordinal(), Frame.UNANSWERED, body), paceOf(call));
  }

  /**
   * The last datagram of a flow may be a lost call or a lost answer. A call in the stream, and its
   * answer, then show each end what it lacks, about as soon as TCP would have sent it again.
   */
  private void probeUnlessAnswered(CompletableFuture<byte[]> answer, long delayMs) {
    Runnable check =
        () -> {
          if (!answer.isDone()) {
            long leftMs = patienceMs() - TimeUnit.NANOSECONDS.toMillis(muteNanos());
            if (leftMs <= 0 && greeting.isDone()) {
              hello();
            }
            probeUnlessAnswered(answer, leftMs > 0 ? leftMs : patienceMs());
          }
        };
    if (!channel.eventLoop().isShuttingDown()) {
      Timers.schedule(channel.eventLoop(), check, delayMs, TimeUnit.MILLISECONDS);
    }
  }

  private long patienceMs() {
    return Math.max(Timeouts.ROUND_TRIP_MS, roundTripMs + ANSWER_SLACK_MS);
  }

  private void send(Frame frame, Pace pace) {
    if (channel.isActive()) {
      framing().send(frame, pace);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      String name = security.identify(channel);
      framing = framings.get();
      framing().install(context.name());
      if (admits.test(name, this)) {
        // No other call may come before this one.
        peer = name;
        framing().open(name);
        hello();
        ready = true;
      } else {
        close();
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    if (peer.isEmpty()) {
      close();
      return;
    }
    waitingSinceNanos = System.nanoTime();
    int type = frame.type();
    int number = frame.number();
    byte[] body = frame.body();
    if (type == Call.HELLO.ordinal()) {
      peerLogId = ByteBuffer.wrap(body).getLong(FORMATS_BYTES);
      onHello(number, body);
      return;
    } else if (frame.isCall()) {
      serve(type, number, body);
      return;
    } else if (number == Frame.UNANSWERED) {
      return;
    }
    CompletableFuture<byte[]> answer = Objects.requireNonNull(pending.remove(number));
    if (type == Frame.ANSWER) {
      answer.complete(body);
    } else {
      answer.completeExceptionally(new IOException(new String(body, UTF_8)));
    }
  }

  private void serve(int type, int number, byte[] body) {
    CompletableFuture<byte[]> answer = answerTo(type, body);
    if (number == Frame.UNANSWERED) {
      return;
    }
    Pace pace = type < CALLS.length ? CALLS[type].pace() : Pace.RARE;
    answer.whenComplete(
        (result, failure) -> {
          if (failure == null) {
            send(new Frame(Frame.ANSWER, number, result), pace);
          } else {
            Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
            byte[] reason = String.valueOf(cause.getMessage()).getBytes(UTF_8);
            send(new Frame(Frame.REFUSAL, number, reason), pace == Pace.ROUTINE ? Pace.RARE : pace);
          }
        });
  }

  /** A member that names no log has not started Raft, and so asks for nothing but statuses. */
  private CompletableFuture<byte[]> answerTo(int type, byte[] body) {
    if (type >= CALLS.length || !served.contains(CALLS[type])) {
      return Peers.refuse(Peers.UNKNOWN_CALL);
    } else if (CALLS[type] != Call.STATUS && peerLogId != 0 && peerLogId != logId.getAsLong()) {
      return Peers.refuse("this member has another log");
    }
    return service.serve(peer, CALLS[type], body);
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
    if (cause instanceof SecurityException) {
      onMismatch.accept("A member is refused: " + cause.getMessage());
    } else if (cause instanceof WireException) {
      onMismatch.accept(
          peer + " sends frames that can't be read. Check that it runs a released build");
    }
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
