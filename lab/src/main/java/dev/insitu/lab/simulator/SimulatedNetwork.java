package dev.insitu.lab.simulator;

import dev.insitu.protocol.codec.link.LinkContext;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.codec.link.RecordObserver;
import dev.insitu.protocol.message.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * The simulated network. Messages really go through the link codec, over connections that keep
 * their order, take time by distance and size, and lose what is in flight when they break.
 */
public sealed class SimulatedNetwork permits QueuedNetwork {
  static final int LEAST_ROUND_TRIP_MS = 20;
  private static final int MOST_ROUND_TRIP_MS = 150;

  /** A site's link carries 1 Mbit/s each way. */
  private static final double SITE_BYTES_PER_MS = 125;

  private static final long CONGESTED_MS = 150;

  /** TCP's and TLS's handshakes, with their headers; half of it for each direction. */
  static final int HANDSHAKE_BYTES = 1_000;

  private record Way(String from, String to) {}

  final class Connection {
    private final LinkEncoder encoder;
    private final LinkDecoder decoder;
    private final WireCostModel wireCost;
    private final Line line;
    private final boolean far;
    private final int life;
    private final int delayMs;
    private long lastArrivalMs;
    private boolean broken;

    private Connection(Machine from, Machine to) {
      life = to.life();
      delayMs = delayMs(from, to);
      far = !from.location.equals(to.location);
      encoder =
          new LinkEncoder(
              beatMs, context(from, to), far ? from.partition.meter::itemize : RecordObserver.NONE);
      decoder = new LinkDecoder(beatMs, context(to, from));
      wireCost = new WireCostModel(from.partition.timeline);
      line = line(from, to);
      lastArrivalMs = from.monotonicMs();
    }
  }

  /** One direction of a site's link. Only the partition that sends on it uses it. */
  private static final class Line {
    double busyUntilMs = Long.MIN_VALUE;
  }

  private final int beatMs;
  private final long seed;
  private final Map<Way, Integer> cuts = new HashMap<>();
  private final Map<String, Line> outbound = new ConcurrentHashMap<>();
  private final Map<String, Line> inbound = new HashMap<>();
  private final Map<Way, LinkContext> contexts = new ConcurrentHashMap<>();
  private final Map<Way, Predicate<Message>> lostBetween = new HashMap<>();
  private Tap tap = (atMs, from, to, message) -> {};
  private BiPredicate<String, Message> lost = (to, message) -> false;

  SimulatedNetwork(int beatMs, long seed) {
    this.beatMs = beatMs;
    this.seed = seed;
  }

  public void tap(Tap tap) {
    this.tap = tap;
  }

  /** Loses the messages that pass this test of their receiver and themselves, and no others. */
  public void lose(BiPredicate<String, Message> chosen) {
    lost = chosen;
  }

  /** Loses the messages from one machine to another that pass this test. */
  public void loseBetween(String from, String to, Predicate<Message> chosen) {
    lostBetween.put(new Way(from, to), chosen);
  }

  /**
   * Loses all that one location sends to another, or one machine to another, until healed as often
   * as cut.
   */
  public void cut(String from, String to) {
    cuts.merge(new Way(from, to), 1, Integer::sum);
  }

  public void heal(String from, String to) {
    cuts.compute(new Way(from, to), (way, count) -> count == 1 ? null : count - 1);
  }

  boolean carries(Machine from, Machine to) {
    return cuts.isEmpty()
        || !cuts.containsKey(new Way(from.name, to.name))
            && (from.location.equals(to.location)
                || !cuts.containsKey(new Way(from.location, to.location)));
  }

  public int delayMs(Machine from, Machine to) {
    if (from.location.equals(to.location)) {
      return 1;
    }
    long pair =
        (long) from.location.hashCode() * to.location.hashCode()
            + from.location.hashCode()
            + to.location.hashCode();
    return new SplittableRandom(seed ^ pair).nextInt(LEAST_ROUND_TRIP_MS, MOST_ROUND_TRIP_MS + 1)
        / 2;
  }

  /** Without a model of the hardware, a message is taken as it arrives. */
  boolean hasInput(Machine from, Machine to) {
    return false;
  }

  boolean isCongested(Machine from, Machine to) {
    Connection connection = from.connections.get(to);
    Line line = connection == null ? line(from, to) : connection.line;
    return line.busyUntilMs > from.monotonicMs() + CONGESTED_MS;
  }

  final boolean isLost(Machine from, Machine to, Message message) {
    return lost.test(to.name, message)
        || !lostBetween.isEmpty()
            && lostBetween.getOrDefault(new Way(from.name, to.name), any -> false).test(message);
  }

  void send(Machine from, Machine to, Message message) {
    if (isLost(from, to, message)) {
      return;
    }
    Connection last = from.connections.get(to);
    if (!to.isUp() || !carries(from, to)) {
      from.connections.remove(to);
      return;
    }
    TrafficMeter meter = from.partition.meter;
    boolean amongCoordinators =
        from instanceof CoordinatorMachine && to instanceof CoordinatorMachine;
    Connection connection =
        last != null && !last.broken && last.life == to.life() ? last : new Connection(from, to);
    if (connection != last) {
      from.connections.put(to, connection);
      connection.lastArrivalMs += last != null && last.broken ? 6L * connection.delayMs : 0;
      if (connection.far) {
        meter.count(3, HANDSHAKE_BYTES, 0, 0, amongCoordinators);
      }
    }
    byte[] bytes = connection.encoder.encode(message);
    // Decoding is done at once, on the sender's thread. After a loss nothing more is delivered.
    Message received = connection.decoder.decode(bytes);
    long leavesMs = from.monotonicMs();
    if (connection.far) {
      int wireBytes = connection.wireCost.wireBytes(message, bytes);
      meter.count(
          1,
          wireBytes,
          connection.encoder.lastRecords(),
          connection.encoder.lastRecordBytes(),
          amongCoordinators);
      tap.sent(leavesMs, from.name, to.name, message);
      if (!amongCoordinators) {
        Line line = connection.line;
        line.busyUntilMs = Math.max(line.busyUntilMs, leavesMs) + wireBytes / SITE_BYTES_PER_MS;
        leavesMs = (long) line.busyUntilMs;
      }
    }
    connection.lastArrivalMs = Math.max(connection.lastArrivalMs, leavesMs + connection.delayMs);
    from.partition.post(
        to.partition,
        connection.lastArrivalMs,
        () -> {
          if (!carries(from, to)) {
            connection.broken = true;
          }
          if (!connection.broken && connection.life == to.life()) {
            to.run(() -> to.receive(from.name, received));
          }
        });
  }

  /** Messages are decoded as they are sent, so the two ends of a link agree even across a break. */
  private LinkContext context(Machine end, Machine other) {
    return contexts.computeIfAbsent(new Way(end.name, other.name), unused -> new LinkContext());
  }

  private Line line(Machine from, Machine to) {
    return from instanceof SiteMachine
        ? outbound.computeIfAbsent(from.location, unused -> new Line())
        : inbound.computeIfAbsent(to.location, unused -> new Line());
  }
}
