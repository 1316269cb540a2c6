package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.MemberStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The trackers of teams a, b and so on, with members a0, a1 and so on. A shard is loaded or copied
 * in a fixed time, and a copy needs an active owner that has it.
 */
final class Teams {
  static final long LOAD_MS = 3_000;
  private static final long STEP_MS = 10;
  private static final long WIDE_AREA_MS = 70;

  private record Sent(long dueMs, long number, String from, String to, Message message) {}

  /** One run of a coordinator. */
  final class Member {
    final LivenessTracker tracker;
    private final Queue<Sent> unread = new ArrayDeque<>();

    /** It has these from an earlier role. */
    long kept = Shards.NONE;

    long held = Shards.NONE;
    private long loadedMs = nowMs + LOAD_MS;

    Member(String node) {
      tracker = new LivenessTracker(node, topology, networkOf(node));
      tracker.setWantsStandby(wantsStandby);
    }

    private void poll(String node) {
      tracker.setBehind(behind.test(node));
      tracker.setCommitting(!behind.test(node));
      tracker.poll(true, nowMs, nowMs);
      ClusterView view = tracker.view();
      long owned = view.work().owned();
      held &= owned;
      if (held == owned || starved.contains(node)) {
        loadedMs = nowMs + LOAD_MS;
      } else if (nowMs >= loadedMs) {
        held |= view.isStandby() ? owned & heldByActive() : owned;
        loads += view.isStandby() ? 0 : 1;
      }
      long beat = topology.beatOf(nowMs - sitesLagMs) - 1;
      tracker.report(new MemberStatus.Ingress(beat, List.of(), List.of(), List.of()));
      tracker.reportHeld(held | kept, topology.timeOf(view.heardBeat()) - lagMs);
    }
  }

  final Topology topology;
  final Map<String, Member> running = new TreeMap<>();
  final Set<String> paused = new HashSet<>();

  /** These load and copy nothing. */
  final Set<String> starved = new HashSet<>();

  /** The teams that were active, in turn. */
  final List<String> turns = new ArrayList<>();

  BiPredicate<String, String> loses = (from, to) -> false;

  /** The members that are behind with the alert log. */
  Predicate<String> behind = node -> false;

  long lagMs = 600;
  long sitesLagMs;

  /** How often an active member has had to load from the sites. */
  int loads;

  long nowMs = 1_000;

  private final boolean wantsStandby;
  private final PriorityQueue<Sent> inFlight =
      new PriorityQueue<>(Comparator.comparingLong(Sent::dueMs).thenComparingLong(Sent::number));
  private long sent;
  private long epoch;

  /** They have started, and each team that wants to has all its shards. */
  Teams(int count, int size, boolean wantsStandby) {
    this.wantsStandby = wantsStandby;
    topology =
        new Topology(
            List.of(new Topology.Group("s0", List.of("s0a"))),
            IntStream.range(0, count)
                .mapToObj(team -> Character.toString('a' + team))
                .map(
                    name ->
                        new Topology.Group(
                            name, IntStream.range(0, size).mapToObj(it -> name + it).toList()))
                .toList(),
            Topology.DEFAULT_BEAT_MS);
    topology.coordinators().forEach(this::start);
    pass(3 * LOAD_MS);
    loads = 0;
  }

  void start(String node) {
    running.put(node, new Member(node));
  }

  void kill(String prefix) {
    running.keySet().removeIf(node -> node.startsWith(prefix));
  }

  LivenessTracker tracker(String node) {
    return running.get(node).tracker;
  }

  void pass(long spanMs) {
    for (long untilMs = nowMs + spanMs; nowMs < untilMs; nowMs += STEP_MS) {
      wake();
      running.forEach(
          (node, member) -> {
            if (!paused.contains(node)) {
              member.poll(node);
              noteTurn(member.tracker.view().assignment());
            }
          });
      while (!inFlight.isEmpty() && inFlight.peek().dueMs() <= nowMs) {
        Sent next = inFlight.remove();
        if (running.containsKey(next.to()) && !loses.test(next.from(), next.to())) {
          running.get(next.to()).unread.add(next);
          read(next.to());
        }
      }
    }
  }

  /** One that has been paused reads what has queued up before it polls, as a real one may. */
  private void wake() {
    running.keySet().forEach(this::read);
  }

  private void read(String node) {
    Member member = running.get(node);
    while (!paused.contains(node) && !member.unread.isEmpty()) {
      Sent next = member.unread.remove();
      member.tracker.receive(next.from(), next.message(), nowMs);
    }
  }

  private void noteTurn(Assignment assignment) {
    if (assignment.active() && assignment.epoch() > epoch) {
      epoch = assignment.epoch();
      turns.add(topology.teams().get(assignment.activeLocation()).name());
    }
  }

  private long heldByActive() {
    return running.values().stream()
        .filter(member -> member.tracker.view().assignment().active())
        .mapToLong(member -> member.held)
        .reduce(Shards.NONE, (one, other) -> one | other);
  }

  private Network networkOf(String from) {
    return new Network() {
      @Override
      public void send(String to, Message message) {
        long delayMs = from.charAt(0) == to.charAt(0) ? 0 : WIDE_AREA_MS;
        inFlight.add(new Sent(nowMs + delayMs, sent++, from, to, message));
      }

      @Override
      public boolean isCongested(String to) {
        return false;
      }
    };
  }
}
