package dev.insitu.lab.simulator;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.link.LinkContext;
import dev.insitu.protocol.message.Message;
import dev.insitu.transport.LinkCounters;
import dev.insitu.transport.TrafficClass;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The network of a world with {@link Hardware}. Its messages wait where a real node's do: see
 * {@link QueuedLink}. The connections of a site share its line, and those between two locations
 * share theirs. Nothing is limited within a location.
 */
final class QueuedNetwork extends SimulatedNetwork {
  /** TCP's handshake, TLS's, and the greetings. */
  private static final int ROUND_TRIPS_TO_CONNECT = 3;

  /** One direction of a line, first come, first served. Only the sender's partition uses it. */
  static final class Line {
    private final double bytesPerMs;
    private double busyUntilMs = Long.MIN_VALUE;
    private long bytes;

    Line(double mbits) {
      bytesPerMs = mbits * 125;
    }

    /** All that has left by this instant. */
    long carriedBytes(long nowMs) {
      return bytes - Math.round(Math.max(0, busyUntilMs - nowMs) * bytesPerMs);
    }

    /** Returns when the last of these bytes has left. */
    long carry(int moreBytes, long nowMs) {
      bytes += moreBytes;
      busyUntilMs = Math.max(busyUntilMs, nowMs) + moreBytes / bytesPerMs;
      return (long) Math.floor(busyUntilMs);
    }
  }

  /** What the two directions of a connection have in common. */
  final class Socket {
    final long liveFromMs;
    private final Ends ends;
    private final int lives;
    private final LinkContext firstContext = new LinkContext();
    private final LinkContext secondContext = new LinkContext();
    private boolean timedOut;

    private Socket(Ends ends, long liveFromMs) {
      this.ends = ends;
      this.liveFromMs = liveFromMs;
      this.lives = ends.from().life() + ends.to().life();
    }

    boolean isOpen() {
      return !timedOut && lives == ends.from().life() + ends.to().life();
    }

    LinkContext contextOf(Machine end) {
      return end == ends.from() ? firstContext : secondContext;
    }

    void timeOut(long nowMs) {
      timedOut = true;
      timeouts.increment();
      failedMs.put(ends, nowMs);
    }
  }

  private record Ends(Machine from, Machine to, TrafficClass trafficClass) {
    Ends unordered() {
      return from.name.compareTo(to.name) < 0 ? this : new Ends(to, from, trafficClass);
    }
  }

  /** It counts the messages that outboxes have dropped. */
  final LinkCounters counters = new LinkCounters();

  /** How many connections were given up because they delivered nothing. */
  final LongAdder timeouts = new LongAdder();

  private final Hardware hardware;
  private final Map<String, Integer> places = new HashMap<>();
  private final Map<String, Line> fromSite = new HashMap<>();
  private final Map<String, Line> toSite = new HashMap<>();
  private final Map<List<String>, Line> betweenLocations = new HashMap<>();
  private final Map<Ends, QueuedLink> links = new ConcurrentHashMap<>();
  private final Map<Ends, Socket> sockets = new ConcurrentHashMap<>();
  private final Map<Ends, Long> failedMs = new ConcurrentHashMap<>();

  QueuedNetwork(Topology topology, Hardware hardware) {
    super(topology.beatMs(), 0);
    this.hardware = hardware;
    topology.teams().forEach(team -> places.put(team.name(), places.size()));
    for (Topology.Group site : topology.sites()) {
      places.put(site.name(), places.size());
      fromSite.put(site.name(), new Line(hardware.siteMbits()));
      toSite.put(site.name(), new Line(hardware.siteMbits()));
    }
  }

  /** All that a site has sent, and all that it has been sent. */
  long[] bytesOf(String site, long nowMs) {
    return new long[] {
      Objects.requireNonNull(fromSite.get(site)).carriedBytes(nowMs),
      Objects.requireNonNull(toSite.get(site)).carriedBytes(nowMs)
    };
  }

  @Override
  public int delayMs(Machine from, Machine to) {
    if (from.location.equals(to.location)) {
      return 1;
    }
    int turn = places.getOrDefault(from.location, 0) + places.getOrDefault(to.location, 0) - 1;
    return hardware.roundTripsMs().get(turn % hardware.roundTripsMs().size()) / 2;
  }

  @Override
  boolean isCongested(Machine from, Machine to) {
    return link(from, to, TrafficClass.DATA).outbox().isCongested();
  }

  @Override
  boolean hasInput(Machine from, Machine to) {
    QueuedLink link = links.get(new Ends(from, to, TrafficClass.DATA));
    return link != null && link.waitsAtReceiver();
  }

  @Override
  void send(Machine from, Machine to, Message message) {
    boolean amongCoordinators =
        from instanceof CoordinatorMachine && to instanceof CoordinatorMachine;
    if (from.isUp() && !isLost(from, to, message)) {
      link(from, to, amongCoordinators ? TrafficClass.of(message) : TrafficClass.DATA)
          .send(message);
    }
  }

  /**
   * The connection between two machines, which is dialed if need be, or null if that fails. The
   * usual peers have dialed each other as soon as they could.
   */
  @Nullable Socket connect(Machine from, Machine to, TrafficClass trafficClass) {
    Ends ends = new Ends(from, to, trafficClass).unordered();
    Socket socket = sockets.get(ends);
    if (socket != null && socket.isOpen()) {
      return socket;
    }
    long dialedMs = from.monotonicMs();
    if (!to.isUp() || !carriesBothWays(from, to)) {
      failedMs.put(ends, dialedMs);
      return null;
    }
    if (from.topology.peersOf(from.name).contains(to.name)) {
      dialedMs = Math.max(processorOf(from).startedMs, processorOf(to).startedMs);
      dialedMs = Math.max(dialedMs, failedMs.getOrDefault(ends, dialedMs));
    }
    if (!from.location.equals(to.location)) {
      from.partition.meter.count(6, 2 * HANDSHAKE_BYTES, 0, 0, false);
    }
    socket = new Socket(ends, dialedMs + 2L * ROUND_TRIPS_TO_CONNECT * delayMs(from, to));
    sockets.put(ends, socket);
    return socket;
  }

  boolean carriesBothWays(Machine one, Machine other) {
    return carries(one, other) && carries(other, one);
  }

  static Processor processorOf(Machine machine) {
    return Objects.requireNonNull(machine.processor(), "it has never been started");
  }

  private QueuedLink link(Machine from, Machine to, TrafficClass trafficClass) {
    Ends ends = new Ends(from, to, trafficClass);
    QueuedLink link = links.get(ends);
    if (link == null || link.life != from.life()) {
      link = new QueuedLink(this, from, to, trafficClass, line(from, to));
      links.put(ends, link);
    }
    return link;
  }

  private @Nullable Line line(Machine from, Machine to) {
    if (from.location.equals(to.location)) {
      return null;
    } else if (from instanceof SiteMachine) {
      return fromSite.get(from.location);
    } else if (to instanceof SiteMachine) {
      return toSite.get(to.location);
    }
    return betweenLocations.computeIfAbsent(
        List.of(from.location, to.location), unused -> new Line(hardware.locationMbits()));
  }
}
