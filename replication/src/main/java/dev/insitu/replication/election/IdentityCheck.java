package dev.insitu.replication.election;

import dev.insitu.replication.LogSettings;
import dev.insitu.replication.disk.LogIdentity;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.disk.LogStore;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps track of the log that each member has, and puts the {@link LogChoice} to this one. It also
 * counts the statuses that come with others' questions, since a member with a leader asks nobody.
 * Safe for concurrent use.
 */
public final class IdentityCheck {
  /** A leader without a majority has stepped down by then, and is known to have been silent. */
  static final long LEADER_GIVES_UP_MS = 3L * LogSettings.ELECTION_TIMEOUT_MS;

  /** A member's latest status, and since when it has been heard without a break. */
  private record Heard(MemberStatus status, long atMs, long sinceMs) {
    boolean isRecent(long nowMs) {
      return nowMs - atMs < LogSettings.ELECTION_TIMEOUT_MS;
    }
  }

  private final LogSettings settings;
  private final LogStore store;
  private final Supplier<MemberStatus> own;
  private final LongSupplier clock;
  private final Map<String, Heard> heard = new HashMap<>();
  private final Map<String, Long> firstTerms = new HashMap<>();
  private volatile boolean metOtherLog;

  IdentityCheck(
      LogSettings settings, LogStore store, Supplier<MemberStatus> own, LongSupplier clock) {
    this.clock = clock;
    this.settings = settings;
    this.store = store;
    this.own = own;
  }

  synchronized void meet(String member, MemberStatus status) {
    long nowMs = clock.getAsLong();
    Heard last = heard.get(member);
    heard.put(
        member,
        new Heard(status, nowMs, last != null && last.isRecent(nowMs) ? last.sinceMs() : nowMs));
    firstTerms.putIfAbsent(member, status.seenFrom(store.identity()).term());
    if (status.log().isOtherThan(store.identity())) {
      metOtherLog |= !status.lastEntry().equals(LogPosition.NONE);
    }
  }

  /**
   * What this member should store. If nobody has a log, the member whose name comes first founds
   * one once all have answered, or once the operator has let it go on without some. No other may,
   * since two new logs on one disk each would never get a majority.
   */
  public LogIdentity identity(boolean overridden) {
    Map<String, MemberStatus> others = recent();
    LogIdentity known = choice(others).identity();
    boolean heardEnough =
        others.size() >= (overridden ? settings.majority() - 1 : settings.others().size());
    boolean founds =
        heardEnough
            && others.keySet().stream().allMatch(name -> settings.self().compareTo(name) < 0);
    return known.id() == 0 && founds ? LogIdentity.of(new SecureRandom().nextLong() | 1) : known;
  }

  /** Whether this member's files must be set aside. It is asked before Raft starts, and after. */
  public boolean mustGiveWay(boolean started) {
    LogChoice choice = choice(recent());
    return choice.mustGiveWay()
        || (!started && choice.hasUnknownTerms(System.currentTimeMillis()))
        || (!started && !store.snapshot().equals(LogPosition.NONE) && choice.mayHaveDiverged());
  }

  /** The members in contact whose disks hold another log than this one's. */
  public List<String> withOtherLogs() {
    Map<String, MemberStatus> others = recent();
    others.values().removeIf(status -> !status.log().isOtherThan(store.identity()));
    return List.copyOf(others.keySet());
  }

  /** Whether some member has shown entries of another log, which may have been the later one. */
  public boolean hasMetOtherLog() {
    return metOtherLog;
  }

  /**
   * Whether another member of this log has started Raft, and has lately known of a leader or an
   * election. One that has been alone for longer may have missed terms.
   */
  public boolean isGroupRunning() {
    return recent().values().stream()
        .map(it -> it.seenFrom(store.identity()))
        .anyMatch(it -> it.votes() && it.silentMs() < LogSettings.ELECTION_TIMEOUT_MS);
  }

  /**
   * Whether it is too early for {@link #isGroupRunning} to tell. This member's disk may have lost a
   * later term, which only the silent members know of, while the leader of an earlier one has yet
   * to notice that it has no majority. A leader that was paused begins to notice only when it runs
   * again, so the wait counts from when it is heard.
   */
  public synchronized boolean mayHaveMissedTerms() {
    long nowMs = clock.getAsLong();
    return heard.values().stream()
            .anyMatch(it -> it.isRecent(nowMs) && nowMs - it.sinceMs() < LEADER_GIVES_UP_MS)
        && recent().size() <= settings.members().size() - settings.majority()
        && isGroupRunning();
  }

  /** The highest term of the members of this log that are in contact. */
  public long highestTerm() {
    return recent().values().stream()
        .mapToLong(it -> it.seenFrom(store.identity()).term())
        .reduce(0, Math::max);
  }

  /** Whether this term is later than any that the others were in when this member met them. */
  public synchronized boolean isNewTerm(long term) {
    return firstTerms.values().stream().allMatch(first -> term > first);
  }

  private LogChoice choice(Map<String, MemberStatus> others) {
    return new LogChoice(own.get(), others.values(), settings.members().size());
  }

  private synchronized Map<String, MemberStatus> recent() {
    Map<String, MemberStatus> statuses = new TreeMap<>();
    heard.forEach(
        (name, last) -> {
          if (last.isRecent(clock.getAsLong())) {
            statuses.put(name, last.status());
          }
        });
    return statuses;
  }
}
