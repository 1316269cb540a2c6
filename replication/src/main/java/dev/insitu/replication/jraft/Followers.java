package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import dev.insitu.replication.LogSettings;
import dev.insitu.replication.Uptime;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.election.ElectionMonitor;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Watches what the library, as the leader, exchanges with each follower, and sends the
 * <em>notices</em>: heartbeats that get no answer. Safe for concurrent use.
 *
 * <p>A notice names a term in which this member has led, and an entry that is committed. The
 * follower commits only if it has that very entry, so a notice stays true after its leader's fall.
 */
final class Followers {
  /** A commit that waits for a follower which is so much farther away is not noticeably slower. */
  private static final long EQUALLY_NEAR_MS = 30;

  /** Entries count as held up once their answer is so much later than the quickest. */
  private static final long HELD_UP_MS = 100;

  /** The library's exchanges with one member. */
  final class Follower {
    private final String name;
    private long term;
    private long probedTerm;
    private long shortenedTerm;
    private long sentIndex;
    private long sentMs;

    /** The latest commit that it has been told of in that term, and can carry out. */
    private long toldIndex;

    private volatile long advancedMs;
    private volatile long quickestMs = LogSettings.ELECTION_TIMEOUT_MS;

    // The last request that it has accepted in that term: where it ended, and when it left.
    private long acceptedIndex;
    private long acceptedMs = Long.MIN_VALUE;

    /** When each request with entries left that has yet to be answered. */
    private final PriorityQueue<Long> unansweredMs = new PriorityQueue<>();

    private Follower(String name) {
      this.name = name;
    }

    /** Returns the time, which {@link #onAnswer} wants back. */
    synchronized long onSent(AppendEntriesRequest request) {
      if (request.getTerm() > term) {
        term = request.getTerm();
        sentIndex = 0;
        toldIndex = 0;
        acceptedIndex = 0;
        acceptedMs = Long.MIN_VALUE;
      }
      if (!isHeartbeat(request)) {
        sentIndex = endOf(request);
        toldIndex = Math.min(sentIndex, request.getCommittedIndex());
      }
      sentMs = clock.nowMs();
      if (request.getEntriesCount() > 0) {
        unansweredMs.add(sentMs);
      }
      return sentMs;
    }

    /** It has been answered, or has failed. */
    synchronized void onDone(AppendEntriesRequest request, long leftMs) {
      if (request.getEntriesCount() > 0) {
        unansweredMs.remove(leftMs);
      }
    }

    /** Whether entries are held up on the way, and a heartbeat can and should overtake them. */
    boolean needsPulse() {
      return msUntilPulse() <= 0;
    }

    private synchronized long msUntilPulse() {
      return unansweredMs.isEmpty() || !peers.hasFastLaneTo(name)
          ? Long.MAX_VALUE
          : unansweredMs.element() + quickestMs + HELD_UP_MS - clock.nowMs();
    }

    /**
     * A new leader spends round trips on asking where a follower's log ends. As a rule that is
     * where the follower said during the election, or else where the leader's does. Such an answer
     * commits nothing, and if it is wrong, the follower refuses the first entries and the library
     * asks in earnest.
     */
    synchronized Optional<AppendEntriesResponse> guessAnswer(
        AppendEntriesRequest request, Optional<LogPosition> itsLast) {
      if (request.getTerm() <= probedTerm || isHeartbeat(request)) {
        return Optional.empty();
      }
      long asked = request.getPrevLogIndex();
      long last =
          itsLast
              .filter(it -> it.term() == request.getPrevLogTerm())
              .map(LogPosition::index)
              .orElse(asked);
      boolean isProbe = request.getEntriesCount() == 0;
      boolean isShorter = isProbe && last < asked && shortenedTerm < request.getTerm();
      shortenedTerm = request.getTerm();
      probedTerm = isShorter ? probedTerm : request.getTerm();
      return Optional.of(
              AppendEntriesResponse.newBuilder()
                  .setTerm(request.getTerm())
                  .setSuccess(!isShorter)
                  .setLastLogIndex(isShorter ? last : asked)
                  .build())
          .filter(guess -> isProbe);
    }

    synchronized void onAnswer(
        AppendEntriesRequest request, long leftMs, AppendEntriesResponse answer) {
      if (answer.getSuccess() && request.getTerm() == term) {
        advancedMs = endOf(request) > acceptedIndex ? clock.nowMs() : advancedMs;
        acceptedIndex = Math.max(acceptedIndex, endOf(request));
        acceptedMs = Math.max(acceptedMs, leftMs);
        // It creeps up, since a route may change.
        quickestMs = Math.min(quickestMs + 1, clock.nowMs() - leftMs);
      }
    }

    synchronized boolean hasAccepted(long inTerm, long index) {
      return term == inTerm && acceptedIndex >= index;
    }

    /** The least that its recent answers have taken. */
    long quickestMs() {
      return quickestMs;
    }

    /** When it last accepted a further entry. */
    long advancedMs() {
      return advancedMs;
    }

    boolean isAsNearAs(Follower other) {
      return quickestMs <= other.quickestMs + EQUALLY_NEAR_MS;
    }

    synchronized void announceCommit() {
      if (committed.get().index() > toldIndex) {
        sendNotice();
      }
    }

    /**
     * The library times each heartbeat from the answer to the last, and sends it even between
     * entries. Holding it until the link has been idle gives the same rate at any distance. The
     * leader needs answers only half as often, so a notice stands in for every other one.
     */
    void completeWhenHeartbeatIsDue(CompletableFuture<Void> due) {
      long waitMs = Math.min(msUntilHeartbeat(), msUntilPulse());
      if (waitMs > 0) {
        peers.schedule(() -> completeWhenHeartbeatIsDue(due), waitMs);
      } else {
        due.complete(null);
      }
    }

    private synchronized long msUntilHeartbeat() {
      long nowMs = clock.nowMs();
      if (nowMs >= sentMs + profile.heartbeatMs && nowMs < acceptedMs + profile.answerLastsMs()) {
        sendNotice();
      }
      return sentMs + profile.heartbeatMs - nowMs;
    }

    private synchronized void sendNotice() {
      LogPosition last = committed.get();
      if (term > 0 && last.term() == term && last.index() <= sentIndex && !monitor.isStalled()) {
        var notice =
            new AppendModel.Append(term, term, last.index(), last.index(), false, List.of());
        peers.tell(name, Call.APPEND_ENTRIES, notice.toBytes());
        sentMs = clock.nowMs();
      }
    }

    private synchronized boolean mayLack(long index) {
      return acceptedIndex < index;
    }
  }

  private final Uptime clock = new Uptime();
  private final Map<String, Follower> byName = new HashMap<>();
  private final Map<String, SparedVoter> sparable = new HashMap<>();
  private final LogSettings.Profile profile;
  private final Peers peers;
  private final ElectionMonitor monitor;
  private final Supplier<LogPosition> committed;

  Followers(
      LogSettings settings, Peers peers, ElectionMonitor monitor, Supplier<LogPosition> committed) {
    this.profile = settings.profile();
    this.peers = peers;
    this.monitor = monitor;
    this.committed = committed;
    List<String> names = settings.others();
    names.forEach(name -> byName.put(name, new Follower(name)));
    if (profile.savesBytes && names.size() == 2) {
      for (int i = 0; i < 2; i++) {
        sparable.put(
            names.get(i),
            new SparedVoter(named(names.get(i)), named(names.get(1 - i)), peers, clock, committed));
      }
    }
  }

  void spare(Optional<String> member) {
    sparable.forEach((name, voter) -> voter.setSpared(member.equals(Optional.of(name))));
  }

  /** Hands on a request with entries when it is due, and in the form that the member is to get. */
  void pass(String member, AppendEntriesRequest request, Consumer<AppendEntriesRequest> send) {
    SparedVoter voter = sparable.get(member);
    if (voter == null) {
      send.accept(request);
    } else {
      voter.pass(request, send);
    }
  }

  /** More is committed, or a follower has answered. */
  void onProgress() {
    sparable.values().forEach(SparedVoter::poll);
  }

  /** With data but no entries, it would be a probe. */
  static boolean isHeartbeat(AppendEntriesRequest request) {
    return request.getEntriesCount() == 0 && !request.hasData();
  }

  static long endOf(AppendEntriesRequest request) {
    return request.getPrevLogIndex() + request.getEntriesCount();
  }

  Follower named(String member) {
    return Objects.requireNonNull(byName.get(member), member);
  }

  void announceCommit() {
    // It comes after the appends that have waited for this commit, which may tell of it.
    peers.execute(() -> byName.values().forEach(Follower::announceCommit));
  }

  boolean mayLack(long index) {
    return byName.values().stream().anyMatch(follower -> follower.mayLack(index));
  }

  boolean isAnyAway() {
    return !byName.keySet().stream().allMatch(peers::isConnected);
  }
}
