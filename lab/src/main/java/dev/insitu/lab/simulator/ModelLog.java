package dev.insitu.lab.simulator;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.Abridging;
import dev.insitu.site.archive.HeapStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a Raft group. It takes consensus as given, and models what the cores can feel of
 * it: delays, elections, leaders that don't know they are deposed, appends whose outcome is
 * unknown, members that may not vote before they have caught up, and replay from a trimmed log.
 * Mirrors have no vote, and know only what their voter has applied. A spared voter gets the entries
 * abridged that the other two have committed.
 */
public final class ModelLog {

  private static final long LEAST_ELECTION_MS = 250;
  private static final long MOST_ELECTION_MS = 500;

  /** A voter tells its mirrors that it has no leader only after this long. */
  private static final long LEADERLESS_MS = 1_500;

  private static final long MIRROR_STALE_MS = 3_000;

  /** The leader waits for the other follower only if that is at most so much farther away. */
  private static final long EQUALLY_NEAR_MS = 15;

  private static final class Member {
    long applied;
    boolean caughtUp;
    boolean toldLeading;
    long heardMs = Time.MIN_TIME;
  }

  private static final class Mirror {

    int applied;
    long levelMs = Time.MIN_TIME;
  }

  /** Each commit takes so much longer. */
  public long slowMs;

  final Partition partition;
  private final World world;
  private final SplittableRandom random;
  private final boolean wide;
  private final Map<Machine, Member> members = new LinkedHashMap<>();
  private final Map<Machine, Mirror> mirrors = new LinkedHashMap<>();
  private final List<byte[]> entries = new ArrayList<>();

  /** By voter, the indexes of the entries that its disk has abridged. */
  private final Map<Machine, BitSet> abridged = new HashMap<>();

  /** The leader's archives as they were when the log was last trimmed. */
  private final HeapStore carried = new HeapStore();

  private int size;
  private long firstIndex;
  private @Nullable Machine leader;
  private long term;

  /** Of the current term, if the log is wide. */
  private Optional<LogTrafficModel> traffic = Optional.empty();

  private int uncommitted;
  private boolean electing = true;
  private long electionMs = Time.MAX_TIME;

  /** A wide log spans locations, and its bytes are counted. */
  ModelLog(World world, Partition partition, SplittableRandom random, boolean wide) {
    this.partition = partition;
    this.world = world;
    this.random = random;
    this.wide = wide;
  }

  /** Makes a machine a voter. One that is neither voter nor mirror stays out of the log. */
  void enrol(Machine machine) {
    members.put(machine, new Member());
    size++;
  }

  void mirror(Machine machine) {
    mirrors.put(machine, new Mirror());
  }

  /** How many entries a log that is never trimmed has. */
  public int length() {
    return entries.size();
  }

  /** The committed entries of a log that is never trimmed. */
  public List<byte[]> entries() {
    return List.copyOf(entries);
  }

  /** Gives the log an entry while all its members are down. */
  public void beginWith(byte[] entry) {
    entries.add(entry);
  }

  /** Puts back a copy from when the log had this length. All its members must be down. */
  public void restore(int length) {
    abridged.values().forEach(indexes -> indexes.clear(length, entries.size()));
    entries.subList(length, entries.size()).clear();
    term++;
  }

  /** As {@link #restore}, by an operator's command. An empty entry tells a site's members so. */
  public void forceRestore(int length) {
    restore(length);
    entries.add(new byte[0]);
  }

  /** A committed entry of a log that is never trimmed, as it was appended. */
  byte[] wholeEntry(long index) {
    return entries.get((int) index);
  }

  /** Empties the disk of a voter that is down. It will get the entries in the form of another's. */
  public void rebuild(Machine voter, Machine source) {
    abridged.put(voter, (BitSet) abridgedAt(source).clone());
  }

  private BitSet abridgedAt(Machine voter) {
    return abridged.computeIfAbsent(voter, unused -> new BitSet());
  }

  private byte[] entryAt(Machine voter, long index) {
    byte[] entry = entries.get((int) (index - firstIndex));
    return wide && abridgedAt(voter).get((int) index) ? Abridging.abridge(entry) : entry;
  }

  /** The follower that this leader spares now, since it can commit with the other. */
  private Optional<Machine> sparedBy(Machine to) {
    return (to instanceof CoordinatorMachine it && it.isRunning()
            ? it.coordinator().sparedVoter()
            : Optional.<String>empty())
        .map(world::machine)
        .filter(spared -> spared != to && members.containsKey(spared))
        .filter(
            spared ->
                members.keySet().stream()
                    .filter(other -> other != to && other != spared)
                    .allMatch(
                        other ->
                            linked(to, other)
                                && isCaughtUp(other)
                                && hopMs(to, other) <= hopMs(to, spared) + EQUALLY_NEAR_MS));
  }

  public @Nullable Machine leader() {
    return leader;
  }

  void join(Machine machine) {
    members.computeIfPresent(machine, (unused, old) -> new Member());
    mirrors.computeIfPresent(machine, (unused, old) -> new Mirror());
  }

  void leave(Machine machine) {
    join(machine);
    leader = leader == machine ? null : leader;
  }

  boolean isCaughtUp(Machine machine) {
    Mirror mirror = mirrors.get(machine);
    if (mirror != null) {
      return partition.timeline.nowMs() < mirror.levelMs + MIRROR_STALE_MS;
    }
    Member member = members.get(machine);
    return member != null && member.caughtUp;
  }

  boolean reachesLeader(Machine machine, long withinMs) {
    if (mirrors.containsKey(machine)) {
      return isCaughtUp(machine) && reachesLeader(voterOf(machine), LEADERLESS_MS);
    }
    Member member = members.get(machine);
    return member != null && partition.timeline.nowMs() - member.heardMs < withinMs;
  }

  /** Deposes the leader, and lets no election succeed until this is undone. */
  public void preventElections(boolean prevented) {
    electing = !prevented;
    leader = prevented ? null : leader;
  }

  public void handOver(Machine from, Machine successor) {
    partition.timeline.after(
        quorumRoundTripMs(from),
        () -> {
          if (leader == from && linked(from, successor) && isCaughtUp(successor)) {
            term++;
            install(successor);
          }
        });
  }

  CompletableFuture<byte[]> appendAsLeader(Machine from, byte[] entry) {
    return from == leader
        ? append(from, entry)
        : CompletableFuture.failedFuture(new IllegalStateException("not the leader"));
  }

  public CompletableFuture<byte[]> append(Machine from, byte[] entry) {
    CompletableFuture<byte[]> outcome = new CompletableFuture<>();
    Mirror mirror = mirrors.get(from);
    Machine voter = mirror == null ? from : voterOf(from);
    Machine to = leader;
    if (to == null
        || (mirror != null && !linked(from, voter))
        || !linked(voter, to)
        || !hasQuorum(to)) {
      from.after(50, () -> outcome.completeExceptionally(new IllegalStateException("no leader")));
      return outcome;
    }
    long proposedIn = term;
    long arrivalMs = hopMs(from, voter) + hopMs(voter, to);
    Optional<Machine> spared = sparedBy(to).filter(it -> Abridging.isAbridgeable(entry));
    long commitMs = quorumRoundTripMs(to, spared) + slowMs;
    traffic.ifPresent(calls -> meter(calls, voter, entry, spared, arrivalMs, commitMs));
    partition.timeline.after(
        arrivalMs + commitMs,
        () -> {
          boolean clean = term == proposedIn && leader == to && hasQuorum(to);
          byte[] result =
              clean || (term == proposedIn && random.nextBoolean())
                  ? commit(to, entry, spared.filter(it -> clean && sparedBy(to).equals(spared)))
                  : null;
          if (clean && result != null) {
            outcome.complete(result);
          } else {
            outcome.completeExceptionally(new IllegalStateException("the leader was lost"));
          }
        });
    return outcome;
  }

  /** Notices lost leaders, elects new ones, and brings members up to date. */
  void tend() {
    long nowMs = partition.timeline.nowMs();
    if (leader != null && hasQuorum(leader)) {
      electionMs = Time.MAX_TIME;
      traffic.ifPresent(LogTrafficModel::poll);
    } else if (electionMs == Time.MAX_TIME) {
      electionMs =
          nowMs
              + random.nextLong(LEAST_ELECTION_MS, MOST_ELECTION_MS)
              + (wide ? 2 * quorumRoundTripMs(members.keySet().iterator().next()) : 0);
    } else if (electing && nowMs >= electionMs) {
      elect();
    }
    members.forEach(
        (machine, member) -> {
          if (member.toldLeading && machine != leader && machine.isRunning()) {
            tell(machine, member, false);
          }
          catchUp(machine);
        });
    mirrors.keySet().forEach(this::reflect);
    trim();
  }

  private void elect() {
    leader = null;
    term++;
    boolean allPresent = members.keySet().stream().allMatch(Machine::isRunning);
    List<Machine> voters =
        members.keySet().stream()
            .filter(machine -> machine.isRunning() && (allPresent || isCaughtUp(machine)))
            .toList();
    List<Machine> able =
        voters.stream()
            .filter(one -> 2 * voters.stream().filter(other -> linked(one, other)).count() > size)
            .toList();
    if (!able.isEmpty()) {
      install(able.get(random.nextInt(able.size())));
    }
  }

  private void install(Machine elected) {
    Member member = Objects.requireNonNull(members.get(elected));
    if (member.toldLeading) {
      tell(elected, member, false);
    }
    leader = elected;
    traffic = wide ? Optional.of(trafficOf(elected)) : Optional.empty();
    electionMs = Time.MAX_TIME;
    catchUp(elected);
    tell(elected, member, true);
  }

  private byte @Nullable [] commit(Machine to, byte[] entry, Optional<Machine> spared) {
    spared.ifPresent(it -> abridgedAt(it).set(entries.size()));
    entries.add(entry);
    for (Machine follower : members.keySet()) {
      if (follower != to) {
        partition.timeline.after(world.fabric.delayMs(to, follower), () -> catchUp(follower));
      }
    }
    return catchUp(to);
  }

  private LogTrafficModel trafficOf(Machine elected) {
    return new LogTrafficModel(
        partition.timeline,
        world.meter,
        members.keySet().stream().filter(it -> !it.location.equals(elected.location)).toList());
  }

  private void meter(
      LogTrafficModel calls,
      Machine voter,
      byte[] entry,
      Optional<Machine> spared,
      long arrivalMs,
      long commitMs) {
    partition.timeline.after(
        arrivalMs,
        () -> {
          uncommitted++;
          calls.append(voter, entry, spared);
        });
    partition.timeline.after(
        arrivalMs + commitMs,
        () -> {
          if (--uncommitted == 0) {
            calls.announceCommit();
          }
        });
  }

  /** Applies what a member lacks, if it hears the leader, and returns the last result. */
  private byte @Nullable [] catchUp(Machine machine) {
    Member member = Objects.requireNonNull(members.get(machine));
    if (leader == null || !linked(leader, machine) || !hasQuorum(leader)) {
      return null;
    }
    if (member.applied < firstIndex) {
      ((SiteMachine) machine).site().reset();
      ((SiteMachine) machine).archives.copyFrom(carried);
      member.applied = firstIndex;
    }
    if (member.applied < firstIndex + entries.size()) {
      mirrors.forEach(
          (other, mirror) -> {
            if (voterOf(other) == machine) {
              partition.timeline.after(hopMs(machine, other), () -> reflect(other));
            }
          });
    }
    byte[] result = null;
    while (member.applied < firstIndex + entries.size()) {
      long index = member.applied++;
      result = machine.apply(index, entryAt(machine, index));
    }
    member.caughtUp = true;
    member.heardMs = partition.timeline.nowMs();
    return result;
  }

  /** Applies what a mirror lacks of what its voter has. A log with mirrors is never trimmed. */
  private void reflect(Machine machine) {
    Mirror mirror = Objects.requireNonNull(mirrors.get(machine));
    if (linked(machine, voterOf(machine))) {
      Member voter = Objects.requireNonNull(members.get(voterOf(machine)));
      for (; mirror.applied < voter.applied; mirror.applied++) {
        machine.apply(mirror.applied, entryAt(voterOf(machine), mirror.applied));
      }
      mirror.levelMs = voter.caughtUp ? partition.timeline.nowMs() : Time.MIN_TIME;
    }
  }

  private static Machine voterOf(Machine mirror) {
    return ((CoordinatorMachine) mirror).logVoter();
  }

  private long hopMs(Machine from, Machine to) {
    return from == to ? 0 : world.fabric.delayMs(from, to);
  }

  private void trim() {
    if (leader instanceof SiteMachine site && site.isRunning()) {
      long index =
          world.replays.test(site.location) ? site.site().trimIndex() : firstIndex + entries.size();
      entries.subList(0, (int) Math.max(0, index - firstIndex)).clear();
      if (index > firstIndex && world.replays.test(site.location)) {
        carried.copyFrom(site.archives);
      }
      firstIndex = Math.max(firstIndex, index);
    }
  }

  private static void tell(Machine machine, Member member, boolean leading) {
    member.toldLeading = leading;
    if (machine instanceof SiteMachine site) {
      site.onLeadership(leading);
    }
  }

  private boolean hasQuorum(Machine candidate) {
    int reached = 0;
    for (Machine other : members.keySet()) {
      reached += linked(candidate, other) ? 1 : 0;
    }
    return 2 * reached > size;
  }

  private long quorumRoundTripMs(Machine from) {
    return quorumRoundTripMs(from, Optional.empty());
  }

  private long quorumRoundTripMs(Machine from, Optional<Machine> spared) {
    return wide
        ? 2
            + 2L
                * members.keySet().stream()
                    .filter(other -> other != from && !spared.equals(Optional.of(other)))
                    .mapToInt(other -> world.fabric.delayMs(from, other))
                    .sorted()
                    .skip(Math.max(0, size / 2 - 1))
                    .findFirst()
                    .orElse(0)
        : 2;
  }

  private boolean linked(Machine one, Machine other) {
    return one.isRunning()
        && other.isRunning()
        && world.fabric.carries(one, other)
        && world.fabric.carries(other, one);
  }
}
