package dev.insitu.replication.election;

import static dev.insitu.replication.LogSettings.ELECTION_TIMEOUT_MS;

import dev.insitu.replication.LogSettings;
import dev.insitu.replication.Uptime;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.disk.LogStore;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks who leads and whether this member is fit to. While there is no leader it polls the other
 * members, which informs both the {@link VoteGate} and the {@link Succession}.
 */
public final class ElectionMonitor {
  /** How often {@link #tick} is to be called. */
  public static final long TICK_MS = 20;

  /** So seldom will do while {@link #isCalm}. */
  public static final long CALM_TICK_MS = 100;

  /** For so long a coordinator keeps in memory what its disk has yet to take. */
  private static final long SPARE_DISK_LIMIT_MS = 5_000;

  /** For so long that disk may keep committed entries from the coordinator's readers. */
  private static final long HELD_ENTRIES_LIMIT_MS = 1_000;

  /** The silence of a leader that is {@linkplain #doubt doubted} counts as so much longer. */
  private static final long DOUBT_MS = 200;

  private static final Logger LOG = LoggerFactory.getLogger(ElectionMonitor.class);

  /** What this member is in Raft. */
  public enum Role {
    NOT_STARTED,
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  private record Contact(String leader, long term, long atMs) {}

  public final RestoreDetector restores;
  public final IdentityCheck identities;
  private final LogSettings settings;
  private final LogStore store;
  private final Peers peers;
  private final VoteGate gate;
  private final Supplier<OptionalLong> replicaProgress;
  private final StallDetector disk;
  private final StallDetector spareDisk = new StallDetector(SPARE_DISK_LIMIT_MS);
  private final StallDetector entries = new StallDetector(HELD_ENTRIES_LIMIT_MS);
  private final StallDetector replica = new StallDetector(LogSettings.Profile.LOCAL.stallLimitMs);
  private final StatusPoll poll;
  private final Succession succession;
  private final Patience patience;
  private final Uptime clock = new Uptime();
  private volatile Contact contact = new Contact("", 0, -ELECTION_TIMEOUT_MS);
  private volatile LogPosition lastSent = LogPosition.NONE;
  private volatile long quietSinceMs;

  /** The beginning of the silence in which the leader was last doubted. */
  private volatile long doubtedSinceMs = Long.MIN_VALUE;

  private volatile Rank rank = Rank.ORDINARY;
  private volatile Role role = Role.NOT_STARTED;
  private volatile boolean diskStalled;
  private volatile boolean stalled;
  private long nextPollAtMs;

  public ElectionMonitor(
      LogSettings settings,
      LogStore store,
      Peers peers,
      VoteGate gate,
      Supplier<OptionalLong> replicaProgress) {
    this.settings = settings;
    this.store = store;
    this.peers = peers;
    this.gate = gate;
    this.replicaProgress = replicaProgress;
    this.disk = new StallDetector(settings.profile().stallLimitMs);
    this.restores = new RestoreDetector(settings.majority(), store.isIntact(), store.last());
    this.identities = new IdentityCheck(settings, store, () -> status(false), clock::nowMs);
    this.poll = new StatusPoll(settings.others(), clock);
    this.patience = new Patience(settings.profile().suspectAfterMs);
    this.succession =
        new Succession(settings.self(), settings.majority(), settings.profile().suspectAfterMs);
  }

  /**
   * Returns the term to leave behind, if this member should call an election now.
   *
   * @param commits how far the replica has been given the committed entries, if some are left
   */
  public OptionalLong tick(Role current, OptionalLong commits, long pausedMs) {
    role = current;
    watchForStalls(commits, pausedMs);
    long nowMs = clock.nowMs();
    patience.onTick(pausedMs, quietSinceMs, nowMs);
    if (current == Role.LEADER) {
      heardLeader(settings.self(), store.term());
    }
    long extraMs = hasSteppedDown() || isDoubted() ? 0 : patience.extraMs();
    // Questions are more work for busy members, but the answers must be in before a timeout.
    long suspectAfterMs =
        settings.profile().suspectAfterMs + Math.min(extraMs, ELECTION_TIMEOUT_MS / 3);
    if (current != Role.NOT_STARTED && silentMs() < suspectAfterMs) {
      return OptionalLong.empty();
    }
    if (nowMs >= nextPollAtMs) {
      // Questions are frequent only while a quick election is still likely.
      boolean urgent = nowMs - quietSinceMs < ELECTION_TIMEOUT_MS;
      nextPollAtMs = nowMs + (urgent ? 2 * TICK_MS : settings.profile().heartbeatMs);
      poll.ask(this::askStatus, nowMs);
    }
    long sinceMs = freshSinceMs();
    Map<String, MemberStatus> answers = answersSince(sinceMs);
    if (!gate.isOpen() && store.identity().id() != 0) {
      // A leader that has crashed may have committed an entry, which it never wrote itself, after
      // its follower answered. So all answers must be newer than the last restart of any member.
      long settledMs = Math.max(sinceMs, poll.newestRunMetAtMs() + 1);
      boolean allReachable = poll.awaitedSince(settledMs).isEmpty();
      Collection<MemberStatus> settled = answersSince(settledMs).values();
      gate.learn(status(false), settled, settledMs);
      // The mark comes before any vote, so that no crash can skip the record of the loss.
      if (allReachable && gate.mayCarryOutOverride(settled) && store.markAsForced()) {
        gate.learnOfAllReachable(status(false), settled);
      }
    }
    boolean awaiting =
        poll.awaitedSince(sinceMs).stream().anyMatch(name -> !name.equals(contact.leader()));
    if (!succession.shouldStand(status(false), answers, awaiting, isDoubted())
        || silentMs() < Succession.STAND_AFTER_MS + extraMs) {
      return OptionalLong.empty();
    }
    long term = answers.values().stream().mapToLong(MemberStatus::term).reduce(0, Math::max);
    if (term <= store.term()) {
      voted();
    }
    return OptionalLong.of(Math.max(term, store.term()));
  }

  /** If that member leads, it gets less time and no patience, until it is heard again. */
  public void doubt(String member) {
    if (contact.leader().equals(member)) {
      doubtedSinceMs = contact.atMs();
    }
  }

  public void setRank(Rank rank) {
    this.rank = rank;
  }

  private boolean isDoubted() {
    return doubtedSinceMs == quietSinceMs;
  }

  private long silentMs() {
    return clock.nowMs() - quietSinceMs + (isDoubted() ? DOUBT_MS : 0);
  }

  /** Whether the silence is this member's own, so that there is nobody to wait for. */
  private boolean hasSteppedDown() {
    return contact.equals(new Contact(settings.self(), store.term(), quietSinceMs));
  }

  /** Whether a site's leader is known, and can't come under suspicion before a calm tick. */
  public boolean isCalm() {
    return settings.profile() == LogSettings.Profile.LOCAL
        && !stalled
        && leader().isPresent()
        && clock.nowMs() + CALM_TICK_MS - quietSinceMs < settings.profile().suspectAfterMs;
  }

  private Map<String, MemberStatus> answersSince(long sinceMs) {
    Map<String, MemberStatus> answers = poll.answersSince(sinceMs);
    answers.replaceAll((name, answer) -> answer.seenFrom(store.identity()));
    return answers;
  }

  private long freshSinceMs() {
    return Math.max(quietSinceMs, clock.nowMs() - ELECTION_TIMEOUT_MS);
  }

  private void watchForStalls(OptionalLong commits, long pausedMs) {
    OptionalLong writes = store.progress();
    boolean isSlow = disk.look(writes, pausedMs);
    boolean hangs = spareDisk.look(writes, pausedMs);
    OptionalLong applied = replicaProgress.get();
    boolean holdsUp = entries.look(applied.isPresent() ? applied : commits, pausedMs);
    // The others' disks make a majority, or else no successor could commit either. A coordinator
    // that gave way would cause a takeover.
    boolean isSpare = settings.profile() == LogSettings.Profile.WIDE && !holdsUp && !hangs;
    diskStalled = isSlow && (diskStalled || !isSpare);
    boolean replicaStalled = replica.look(applied, pausedMs);
    if ((diskStalled || replicaStalled) && !stalled) {
      LOG.warn(
          "{}: the {} has stalled, and this member is out of service meanwhile",
          settings.self(),
          diskStalled ? "disk" : "core");
    }
    stalled = diskStalled || replicaStalled;
  }

  private CompletableFuture<MemberStatus> askStatus(String name) {
    return peers
        .call(name, Call.STATUS, status(false).encode())
        .thenApply(
            bytes -> {
              MemberStatus answer = MemberStatus.decode(bytes);
              witness(name, answer);
              return answer;
            });
  }

  /** Answers {@link Call#STATUS}. */
  public byte[] exchangeStatus(String caller, byte[] callersStatus) {
    return status(witness(caller, MemberStatus.decode(callersStatus))).encode();
  }

  private boolean witness(String member, MemberStatus told) {
    identities.meet(member, told);
    MemberStatus status = told.seenFrom(store.identity());
    restores.meet(member, status);
    return gate.witness(member, status);
  }

  private MemberStatus status(boolean vouches) {
    return new MemberStatus(
        store.term(),
        store.last().max(lastSent),
        silentMs(),
        store.run,
        store.previousRun,
        vouches,
        store.isIntact() || gate.trustsDisk(),
        gate.isOpen(),
        role != Role.NOT_STARTED && gate.admitsSomeCandidate(),
        role == Role.FOLLOWER && mayStand(store.last()),
        store.laterRuns,
        store.identity(),
        store.wasOnlyRebooted(),
        rank);
  }

  public void heardLeader(String leader, long term) {
    Contact last = contact;
    long nowMs = clock.nowMs();
    contact = new Contact(leader, term, nowMs);
    if (last.term() == term && last.leader().equals(leader)) {
      patience.onLeaderBack(nowMs - last.atMs());
    }
    endSilence(nowMs);
  }

  private void endSilence(long nowMs) {
    quietSinceMs = nowMs;
    patience.onSilenceEnded();
  }

  /**
   * This member, as leader, is about to send this entry. It may commit it later on a confirmation
   * that the follower has forgotten by then, so its status must count it before its own disk does.
   */
  public synchronized void sending(LogPosition entry) {
    lastSent = lastSent.max(entry);
  }

  /** This member has given its vote, and the election gets time to finish. */
  public void voted() {
    endSilence(clock.nowMs());
  }

  /** The leader of the current term, if it was heard lately. */
  public Optional<String> leader() {
    Contact last = contact;
    return hasLeader() && last.term() == store.term() && role != Role.CANDIDATE
        ? Optional.of(last.leader())
            .filter(name -> role == Role.LEADER || !name.equals(settings.self()))
        : Optional.empty();
  }

  /** Whether some leader was heard lately. This stays true through an ordinary election. */
  public boolean hasLeader() {
    return leaderSilenceMs() < ELECTION_TIMEOUT_MS;
  }

  public long leaderSilenceMs() {
    return clock.nowMs() - contact.atMs();
  }

  public boolean mayVoteFor(LogPosition candidatesLastEntry) {
    return gate.admitsCandidate(candidatesLastEntry);
  }

  /** A candidate counts its own vote, so it must pass its own gate. */
  public boolean mayStand(LogPosition lastEntry) {
    return !stalled && gate.admitsCandidate(lastEntry);
  }

  /** Whether the disk or the replica has made no progress for too long. */
  public boolean isStalled() {
    return stalled;
  }

  public boolean isDiskStalled() {
    return diskStalled;
  }

  /** Where another member's log ended, if it was asked during an election a moment ago. */
  public Optional<LogPosition> recentLastEntryOf(String member) {
    return Optional.ofNullable(answersSince(clock.nowMs() - ELECTION_TIMEOUT_MS).get(member))
        .map(MemberStatus::lastEntry);
  }

  /** The other members that do not answer. It is known only while there is no leader. */
  public List<String> unreachable() {
    Map<String, MemberStatus> answers = answersSince(freshSinceMs());
    return settings.others().stream().filter(name -> !answers.containsKey(name)).toList();
  }

  /** The members without an intact disk, if they are so many that they wait for the operator. */
  public List<String> withLostDisks() {
    Map<String, MemberStatus> statuses = new TreeMap<>(answersSince(freshSinceMs()));
    if (!gate.needsOperator(status(false), statuses.values())) {
      return List.of();
    }
    statuses.put(settings.self(), status(false));
    statuses.values().removeIf(status -> status.intact() || status.votes());
    return statuses.size() >= settings.majority() ? List.copyOf(statuses.keySet()) : List.of();
  }

  /** The other members that answer, but that their gates keep from voting. */
  public List<String> gated() {
    return answersSince(freshSinceMs()).entrySet().stream()
        .filter(answer -> !answer.getValue().votes())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
