package dev.insitu.protocol.clock;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The clocks of one site and three coordinators, each named by a letter. Coordinator x leads. */
final class ClockRoom {
  static final String SITE = "abc";
  static final String COORDINATORS = "xyz";
  static final String ALL = SITE + COORDINATORS;
  private static final long STEP_MS = 10;
  private static final long ELECTION_MS = 500;
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("a", "b", "c"))),
          Stream.of("x", "y", "z").map(name -> new Topology.Group(name, List.of(name))).toList(),
          Topology.DEFAULT_BEAT_MS);

  private final Map<String, Host> hosts = new TreeMap<>();
  private final Set<Host> running = new HashSet<>();
  private final TreeMap<Long, List<Runnable>> inFlight = new TreeMap<>();
  private long trueMs = 1_800_000_000_000L;
  private String lead = "x";
  private boolean announcesLead;
  boolean cut;

  /** Whether the coordinators send each other a heartbeat in each second. */
  boolean hasHeartbeats;

  boolean timesHeartbeats = true;
  int pings;

  /** How long a message takes, unless it stays within the site. */
  long oneWayMs = STEP_MS;

  ClockRoom() {
    Stream.of(ALL.split("")).forEach(name -> hosts.put(name, new Host(name)));
  }

  final class Host implements Network {
    private final String name;
    private long startedMs;
    private long bootedMs;
    private ClusterClock clock;
    Optional<ClockMemory> disk = Optional.empty();
    long wallErrorMs;

    /**
     * If it is not 0, this host claims to be the authority, and gives a time that is so far off.
     */
    long lieMs;

    /** How much longer all that this host sends takes, as while its links open. */
    long heldMs;

    Host(String name) {
      this.name = name;
    }

    /** How far its cluster time is from true time. */
    long errorMs() {
      return clock.now(trueMs - startedMs) - trueMs;
    }

    long savingErrorMs() {
      return clock.notAhead(trueMs - startedMs) - trueMs;
    }

    /** How far ahead of true time it would still believe a sender to be in the present. */
    long latestErrorMs() {
      return clock.notBehind(trueMs - startedMs) - trueMs;
    }

    /** As when its wall clock steps ahead. */
    void doubt() {
      clock.doubt(trueMs - startedMs);
    }

    boolean isSet() {
      return clock.isSet();
    }

    private Moment moment() {
      return new Moment(
          trueMs - startedMs, name + bootedMs, trueMs - bootedMs, trueMs + wallErrorMs);
    }

    @Override
    public void send(String node, Message meant) {
      Message message =
          lieMs != 0 && meant instanceof Message.Pong pong
              ? new Message.Pong(pong.sentMs(), trueMs + lieMs, ClockSourceRank.AUTHORITY.ordinal())
              : meant;
      pings += meant instanceof Message.Ping ? 1 : 0;
      long delayMs = SITE.contains(name) && SITE.contains(node) ? STEP_MS : oneWayMs;
      Host other = host(node);
      if (!cut || SITE.contains(name) == SITE.contains(node)) {
        inFlight
            .computeIfAbsent(trueMs + delayMs + heldMs, unused -> new ArrayList<>())
            .add(
                () -> {
                  if (running.contains(other) && message instanceof Message.Heartbeat heartbeat) {
                    other.clock.onHeartbeat(name, heartbeat, trueMs - other.startedMs);
                  } else if (running.contains(other)) {
                    other.clock.receive(name, message, trueMs - other.startedMs);
                  }
                });
      }
    }

    @Override
    public boolean isCongested(String node) {
      return false;
    }
  }

  Host host(String name) {
    return hosts.get(name);
  }

  List<Host> hosts(String names) {
    return Stream.of(names.split("")).map(this::host).toList();
  }

  void setWalls(String names, long... errorsMs) {
    for (int i = 0; i < errorsMs.length; i++) {
      hosts(names).get(i).wallErrorMs = errorsMs[i];
    }
  }

  void start(String names) {
    for (Host host : hosts(names)) {
      host.startedMs = trueMs;
      host.clock = new ClusterClock(host.name, TOPOLOGY, host, host.moment(), host.disk);
      running.add(host);
    }
  }

  /** Another coordinator leads from now on, and the others know it. */
  void handOver(String name) {
    lead = name;
    announcesLead = true;
  }

  void kill(String names) {
    hosts(names).forEach(running::remove);
    run(1_000);
  }

  /** These machines stand still for so long, and so do their monotonic clocks. */
  void freeze(String names, long spanMs) {
    hosts(names).forEach(running::remove);
    run(spanMs);
    for (Host host : hosts(names)) {
      host.startedMs += spanMs;
      host.bootedMs += spanMs;
      running.add(host);
    }
  }

  /** Lets time pass while one member of the site closes the log, which all of them follow. */
  void runWithLog(String leader, long spanMs) {
    for (long passedMs = 0; passedMs < spanMs; passedMs += Topology.DEFAULT_BEAT_MS) {
      closeLog(host(leader).savingErrorMs());
      run(Topology.DEFAULT_BEAT_MS);
    }
  }

  /** Shows the members a log that is closed so far ahead of true time. */
  void closeLog(long aheadMs) {
    hosts(SITE).forEach(host -> host.clock.followLog(trueMs + aheadMs, trueMs - host.startedMs));
  }

  void cutPower(String names) {
    kill(names);
    hosts(names).forEach(host -> host.bootedMs = trueMs);
  }

  void run(long spanMs) {
    for (long passedMs = 0; passedMs < spanMs; passedMs += STEP_MS) {
      trueMs += STEP_MS;
      while (!inFlight.isEmpty() && inFlight.firstKey() <= trueMs) {
        inFlight.pollFirstEntry().getValue().forEach(Runnable::run);
      }
      hosts.values().stream().filter(running::contains).forEach(this::poll);
    }
  }

  private void poll(Host host) {
    Moment now = host.moment();
    host.clock.poll(now.monotonicMs());
    host.clock.compare(now.monotonicMs());
    if (hasHeartbeats && COORDINATORS.contains(host.name) && trueMs % 1_000 == 0) {
      long tick =
          timesHeartbeats
              ? host.clock.now(now.monotonicMs()) / Message.Heartbeat.TICK_MS
              : Message.Heartbeat.UNTIMED;
      hosts(COORDINATORS.replace(host.name, ""))
          .forEach(other -> host.send(other.name, new Message.Heartbeat(List.of(), tick)));
    }
    host.clock.followLead(
        (host.name.equals(lead) || announcesLead && COORDINATORS.contains(host.name))
                && now.monotonicMs() >= ELECTION_MS
            ? lead
            : "",
        now.monotonicMs());
    host.clock
        .memory(now)
        .filter(later -> host.disk.map(last -> last.isOutdatedBy(later)).orElse(true))
        .ifPresent(later -> host.disk = Optional.of(later));
  }
}
