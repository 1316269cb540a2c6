package dev.insitu.site.pull;

import dev.insitu.protocol.message.Request;
import dev.insitu.rules.KeyedHash;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.log.SiteState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The pulls of keys with many events, which wait here so that each report answers only a few. The
 * next beat, and the answers about all other keys, would else wait until all of them had been read,
 * logged and sent.
 *
 * <p>Only the leader has this. A new one starts afresh, as the coordinators repeat their pulls.
 */
public final class CostlyPulls {
  /** A pull that reads no more events than this never waits. */
  private static final int FEW_EVENTS = 64;

  /** The pulls of one report read so many events between them, unless one alone has more. */
  private static final int EVENTS_PER_REPORT = 2_048;

  /** However busy the line is, the oldest pull is answered once in so many beats. */
  private static final int MOST_BEATS_PER_OLDEST = 4;

  private record Subject(int lane, String key, int rule) {
    @Override
    public int hashCode() {
      return Objects.hash(lane, KeyedHash.of(key), rule);
    }
  }

  /** A later request to rest waits behind the pull, which would else undo it. */
  private record Waiting(
      Subject subject, Request.Pull pull, int events, Request.@Nullable Rest rest) {}

  private final SiteState state;

  /** The oldest first. */
  private final Map<Subject, Waiting> waiting = new LinkedHashMap<>();

  /** When the oldest was last answered, or the first of those that wait came. */
  private long servedBeat;

  public CostlyPulls(SiteState state) {
    this.state = state;
  }

  /**
   * Returns whether the request is one of those. It takes the place of its key's and rule's last.
   */
  public boolean take(Request request) {
    if (request instanceof Request.Rest rest) {
      return waiting.computeIfPresent(
              new Subject(rest.lane(), rest.key(), rest.rule()),
              (subject, one) -> new Waiting(subject, one.pull(), one.events(), rest))
          != null;
    }
    LaneCache cache = state.lane(request.lane());
    if (!(request instanceof Request.Pull pull) || cache == null || !cache.index().isBuilt()) {
      return false;
    }
    RuleState rule = cache.rule(pull.rule());
    if (rule == null || !rule.keepsUp()) {
      return false;
    }
    int events =
        cache
            .index()
            .newest(pull.key(), pull.fromMs() - rule.withinMs, EVENTS_PER_REPORT + 1)
            .size();
    if (events <= FEW_EVENTS) {
      return false;
    }
    Subject subject = new Subject(pull.lane(), pull.key(), pull.rule());
    servedBeat = waiting.isEmpty() ? state.closedBeat() : servedBeat;
    waiting.put(subject, new Waiting(subject, pull, events, null));
    return true;
  }

  public boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  /** Whether the oldest must be answered even if the line is not free. */
  public boolean isOverdue() {
    return hasWaiting() && state.closedBeat() - servedBeat >= MOST_BEATS_PER_OLDEST;
  }

  /**
   * The pulls for the next report: the cheapest that fit.
   *
   * @param withOldest whether the one that has waited longest goes too, whatever it costs
   */
  public List<Request> next(boolean withOldest) {
    List<Request> due = new ArrayList<>(0);
    List<Waiting> others = new ArrayList<>(waiting.values());
    if (withOldest && !others.isEmpty()) {
      release(others.remove(0), due);
      servedBeat = state.closedBeat();
    }
    others.sort(Comparator.comparingInt(Waiting::events));
    int room = state.limits().items(EVENTS_PER_REPORT);
    for (int i = 0; i < others.size() && others.get(i).events() <= room; i++) {
      room -= others.get(i).events();
      release(others.get(i), due);
    }
    return due;
  }

  private void release(Waiting one, List<Request> due) {
    waiting.remove(one.subject());
    due.add(one.pull());
    if (one.rest() != null) {
      due.add(one.rest());
    }
  }
}
