package dev.insitu.site.report;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Request;
import dev.insitu.rules.KeyedHash;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.log.SiteState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides which pulls each report answers. Nothing can pass an answer once it is in the log, so
 * pulls wait here, where the beat and newer pulls can pass them, until the {@link LineWindow} has
 * room.
 *
 * <p>A pull is <em>live</em> if it is for a window that has just ended, and reads few events. Those
 * go first, and have a share of each beat that needs no room. The pulls that have waited longest
 * have a share too, whatever they cost.
 *
 * <p>Only the leader has this. A new one starts afresh, as the coordinators repeat their pulls.
 */
final class LineScheduler {
  private static final int FEW_EVENTS = 64;

  /** The pulls of one report read so many events between them, besides the oldest. */
  private static final int EVENTS_PER_REPORT = 1_024;

  /** Without room, the pulls that have just come may read so many events in each beat. */
  private static final int LIVE_SHARE = EVENTS_PER_REPORT / 2;

  /** In each of their turns, the oldest pulls are answered until they have read so many. */
  private static final int OLDEST_SHARE = EVENTS_PER_REPORT / 4;

  /** However busy the line is, they have a turn once in so many beats. */
  private static final int MOST_BEATS_PER_TURN = 4;

  /** Beyond these, requests are dropped. Their senders repeat those that still matter. */
  private static final int MOST_SUBJECTS = 1 << 17;

  private static final int MOST_PER_SUBJECT = 8;

  private record Subject(int lane, String key, int rule) {
    @Override
    public int hashCode() {
      return Objects.hash(lane, KeyedHash.of(key), rule);
    }
  }

  /**
   * @param liveBeat when it came if it is live, and else {@link Long#MIN_VALUE}
   */
  private record Waiting(
      Subject subject, Set<Request> requests, long liveBeat, int cost, long number) {}

  private static final Comparator<Waiting> RANK =
      Comparator.comparingLong(Waiting::liveBeat)
          .reversed()
          .thenComparingInt(Waiting::cost)
          .thenComparingLong(Waiting::number);

  private final SiteState state;
  private final Map<Subject, Waiting> byAge = new LinkedHashMap<>();
  private final TreeSet<Waiting> byRank = new TreeSet<>(RANK);

  /** Those that have come since the last report. */
  private final TreeSet<Waiting> fresh = new TreeSet<>(RANK);

  private long arrivals;
  private long sharedBeat = Long.MIN_VALUE;
  private int shareLeft;

  /** When the oldest last had a turn, or the first of those that wait came. */
  private long turnBeat;

  LineScheduler(SiteState state) {
    this.state = state;
  }

  /** Returns whether the request now waits here. A repeat keeps the place of the first. */
  boolean take(Request request) {
    if (request instanceof Request.Rest rest) {
      // It stays behind the pull, which would else undo it.
      Waiting before = byAge.get(new Subject(rest.lane(), rest.key(), rest.rule()));
      if (before != null && before.requests().size() < MOST_PER_SUBJECT) {
        before.requests().add(rest);
      }
      return before != null;
    }
    LaneCache cache = state.lane(request.lane());
    if (!(request instanceof Request.Pull pull) || cache == null || !cache.index().isBuilt()) {
      return false;
    }
    RuleState rule = cache.rule(pull.rule());
    if (rule == null || !rule.keepsUp()) {
      return false;
    }
    add(pull, cache, rule.withinMs);
    return true;
  }

  private void add(Request.Pull pull, LaneCache cache, long withinMs) {
    Subject subject = new Subject(pull.lane(), pull.key(), pull.rule());
    Waiting before = byAge.get(subject);
    Set<Request> requests = before == null ? new LinkedHashSet<>(2) : before.requests();
    if (requests.remove(pull)) {
      requests.add(pull);
      return;
    }
    int events =
        cache.index().newest(pull.key(), pull.fromMs() - withinMs, EVENTS_PER_REPORT).size();
    if (events > FEW_EVENTS || requests.size() == MOST_PER_SUBJECT) {
      requests.clear();
    }
    requests.add(pull);
    boolean live =
        events <= FEW_EVENTS && pull.fromMs() + withinMs >= state.closedMs() - 2 * Time.GRAIN_MS;
    Waiting one =
        new Waiting(
            subject, requests, live ? state.closedBeat() : Long.MIN_VALUE, 1 + events, arrivals++);
    if (before != null) {
      byRank.remove(before);
      fresh.remove(before);
    }
    turnBeat = hasWaiting() ? turnBeat : state.closedBeat();
    byAge.put(subject, one);
    byRank.add(one);
    fresh.add(one);
    if (byAge.size() > MOST_SUBJECTS) {
      remove(byRank.last());
    }
  }

  boolean hasWaiting() {
    return !byAge.isEmpty();
  }

  /** Whether the oldest must have their turn even if the line has no room. */
  boolean owesTurn() {
    return hasWaiting() && state.closedBeat() - turnBeat >= MOST_BEATS_PER_TURN;
  }

  /** The requests for the next report. No costly one goes with a report that closes a beat. */
  List<Request> next(boolean hasRoom, boolean closesBeat) {
    List<Request> due = new ArrayList<>();
    if (hasRoom) {
      release(byRank, state.limits().items(EVENTS_PER_REPORT), due);
    } else {
      shareLeft = release(fresh, sharedBeat == state.closedBeat() ? shareLeft : LIVE_SHARE, due);
      sharedBeat = state.closedBeat();
    }
    fresh.clear();
    if (!closesBeat && (hasRoom || owesTurn())) {
      turnBeat = state.closedBeat();
      for (int left = OLDEST_SHARE; left > 0 && hasWaiting(); ) {
        Waiting oldest = byAge.values().iterator().next();
        left -= oldest.cost();
        due.addAll(remove(oldest));
      }
    }
    return due;
  }

  /** Releases the first ones that fit a budget, and returns what is left of that. */
  private int release(TreeSet<Waiting> queue, int budget, List<Request> due) {
    while (!queue.isEmpty() && queue.first().cost() <= budget) {
      budget -= queue.first().cost();
      due.addAll(remove(queue.first()));
    }
    return budget;
  }

  private Set<Request> remove(Waiting one) {
    byAge.remove(one.subject());
    byRank.remove(one);
    fresh.remove(one);
    return one.requests();
  }
}
