package dev.insitu.site.pull;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Request;
import dev.insitu.rules.KeyedHash;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.filter.GiantKey;
import dev.insitu.site.filter.LongValues;
import dev.insitu.site.filter.UnsentQueue;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Answers the pulls of flooding and giant keys and of wide milliseconds, a slice at a time, from
 * one token bucket for the whole site. The key that has been sent least goes first, and one that
 * has been sent much leaves most of the bucket to the others. So a number that a crowd dials is
 * answered at once, even while a flood is being sent.
 *
 * <p>Only the leader has this. A new one starts afresh, as the coordinators repeat their pulls.
 */
public final class PacedAnswers {
  /** A key that has lately been sent so many reserves gets only the top quarter of the bucket. */
  private static final int MANY_RESERVES = 4;

  /** Slices take no more than this share of the pushes that the site may admit. */
  private static final double SHARE_OF_PUSHES = 0.75;

  /** A longer event takes several tokens. */
  private static final double BYTES_PER_TOKEN = 32;

  /** About what a push takes besides its values. */
  private static final int PUSH_BYTES = 8;

  /** Short events are sent up to so many times as fast, since they take less of the line. */
  private static final double MOST_SPEEDUP = 2;

  /** A key that has not been pulled for this long is forgotten. */
  private static final long IDLE_MS = 60_000;

  /**
   * One answer. With these events pushed, the rule knows all from {@code fromMs} until just before
   * {@code untilMs}. That span may be empty.
   */
  public record Slice(Request.Pull pull, List<SavedEvent> events, long fromMs, long untilMs) {}

  private record Subject(int lane, String key, int rule) {
    @Override
    public int hashCode() {
      return Objects.hash(lane, KeyedHash.of(key), rule);
    }
  }

  private static final class Transfer {
    final RuleState rule;
    UnsentQueue queue;
    Request.@Nullable Pull waiting;
    long askedMs;
    double spent;

    Transfer(RuleState rule, UnsentQueue queue) {
      this.rule = rule;
      this.queue = queue;
    }
  }

  private final SiteState state;
  private final int reserve;
  private final Map<Subject, Transfer> transfers = new LinkedHashMap<>();
  private double tokens;
  private long filledMs;

  /** The tokens that short events have spent for bytes which they did not need. */
  private double unusedTokens;

  /** How much more than call records the events in the next report's slices take. */
  private int excessBytes;

  public PacedAnswers(SiteState state) {
    this.state = state;
    this.reserve = state.floodLimits().reserve();
    this.tokens = reserve;
    this.filledMs = state.closedMs();
  }

  /** Returns whether the request is one of those. It replaces the last of its key and rule. */
  public boolean take(Request request) {
    LaneCache cache = state.lane(request.lane());
    if (!(request instanceof Request.Pull pull) || cache == null || !cache.index().isBuilt()) {
      return false;
    }
    RuleState rule = cache.rule(pull.rule());
    if (rule == null
        || !cache.floods().isFlooding(pull.key())
            && !GiantKey.is(cache, rule, pull.key(), pull.fromMs())
            && !LongValues.crowdAnInstant(cache, rule, pull.key(), pull.fromMs())) {
      return false;
    }
    if (rule.isOpen()) {
      long fromMs = Time.floor(pull.fromMs());
      Transfer transfer =
          transfers.computeIfAbsent(
              new Subject(pull.lane(), pull.key(), pull.rule()),
              unused -> new Transfer(rule, new UnsentQueue(cache, rule, pull.key(), fromMs)));
      if (fromMs < transfer.queue.fromMs) {
        transfer.queue = new UnsentQueue(cache, rule, pull.key(), fromMs);
      }
      transfer.waiting = pull;
      transfer.askedMs = state.closedMs();
    }
    return true;
  }

  /** The key's events that are taken back are missing from its queues, so those begin anew. */
  public void onTakenBack(LaneCache cache, String key) {
    for (RuleState rule : cache.rules()) {
      Transfer transfer = transfers.get(new Subject(cache.lane().id(), key, rule.id()));
      if (transfer != null) {
        transfer.queue = new UnsentQueue(cache, rule, key, transfer.queue.fromMs);
      }
    }
  }

  /** Whether some pull has yet to be answered. */
  public boolean hasWaiting() {
    return transfers.values().stream().anyMatch(transfer -> transfer.waiting != null);
  }

  /** The answers that the next report must give. The limit is in pushes a second. */
  public List<Slice> next(double pushLimit) {
    long nowMs = state.closedMs();
    refill((nowMs - filledMs) / 1000.0, pushLimit);
    filledMs = nowMs;
    excessBytes = 0;
    List<Transfer> inTurn = new ArrayList<>(transfers.values());
    inTurn.sort(Comparator.comparingDouble(transfer -> transfer.spent));
    List<Slice> slices = new ArrayList<>(0);
    WorkSlice reading = state.limits().slice(WorkSlice.UNITS);
    WorkSlice sending = state.limits().slice(WorkSlice.UNITS);
    for (Transfer transfer : inTurn) {
      Request.Pull pull = transfer.waiting;
      Slice slice = pull == null ? null : cut(transfer, pull, reading, sending);
      if (slice != null) {
        slices.add(slice);
        transfer.waiting = null;
      }
    }
    return slices;
  }

  /** The unused tokens come back beside the new ones, so the bytes in a second stay the same. */
  private void refill(double seconds, double pushLimit) {
    double earned = reserve / 2.0 * seconds;
    double returned = Math.min(unusedTokens, (MOST_SPEEDUP - 1) * earned);
    unusedTokens = Math.min(reserve, unusedTokens - returned);
    double allowed = Math.min(earned + returned, SHARE_OF_PUSHES * pushLimit * seconds);
    tokens = seconds == 0 ? tokens : Math.min(reserve + returned, tokens + allowed);
  }

  public void forgetIdle() {
    transfers.entrySet().removeIf(one -> isOver(one.getKey(), one.getValue()));
  }

  private boolean isOver(Subject subject, Transfer transfer) {
    LaneCache cache = state.lane(subject.lane());
    return cache == null
        || cache.rule(subject.rule()) != transfer.rule
        || state.closedMs() - transfer.askedMs > IDLE_MS;
  }

  /** Null if there is nothing to send yet, and the whole span can't be promised. */
  private @Nullable Slice cut(
      Transfer transfer, Request.Pull pull, WorkSlice reading, WorkSlice sending) {
    long fromMs = Time.floor(pull.fromMs());
    long windowEndMs = fromMs + transfer.rule.withinMs;
    long untilMs = Time.ceil(pull.untilMs() > pull.fromMs() ? pull.untilMs() : windowEndMs);
    long anchorMs = Math.min(windowEndMs, untilMs);
    boolean complete = transfer.queue.fill(reading);

    double keptForOthers = transfer.spent > MANY_RESERVES * reserve ? 0.75 * reserve : 0;
    int quota = pull.quota() > 0 ? pull.quota() : Integer.MAX_VALUE;
    List<SavedEvent> events = new ArrayList<>();
    transfer.queue.drain(
        fromMs,
        anchorMs,
        untilMs,
        saved -> {
          if (tokens <= keptForOthers
              || events.size() == quota
              || sending.isOver()
              || excessBytes >= LongValues.MOST_EXCESS_BYTES) {
            return false;
          }
          sending.charge(saved.event(), List.of(transfer.rule));
          int bytes = LongValues.bytesOf(saved.event(), transfer.rule.rule.columns());
          double cost = Math.max(1, bytes / BYTES_PER_TOKEN);
          unusedTokens += Math.max(0, 1 - (bytes + PUSH_BYTES) / BYTES_PER_TOKEN);
          excessBytes += LongValues.excessOf(bytes);
          tokens -= cost;
          transfer.spent += cost;
          return events.add(saved);
        });

    long firstMs = complete ? Math.max(fromMs, transfer.queue.emptyFromMs(anchorMs)) : fromMs;
    long endMs = complete ? Math.min(untilMs, transfer.queue.emptyUntilMs(anchorMs)) : fromMs;
    return events.isEmpty() && (firstMs > fromMs || endMs < untilMs)
        ? null
        : new Slice(pull, events, firstMs, endMs);
  }
}
