package dev.insitu.coordinator.pull;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Request;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Requests about one key to some sites, until each has answered or is unheard. */
public final class RequestRound {
  private static final int MOST_DOUBLINGS = 3;
  private static final int BYTES = 200;
  private static final int BYTES_PER_SITE = 40;

  private final Set<SiteId> unanswered = new HashSet<>();
  private final long askedMs;
  private final long timeoutMs;
  private final int earlierTries;
  private boolean timedOut;
  private @Nullable LaneRule queuedFor;

  /** Its table keeps the room for those that have answered. */
  private final int asked;

  /** Sends the requests. Each try that timed out before doubles the time that this one gets. */
  RequestRound(
      Map<SiteId, ? extends Request> requests,
      boolean urgent,
      int earlierTries,
      long nowMs,
      Consumer<ShardOutput> output) {
    this.asked = requests.size();
    this.askedMs = nowMs;
    this.earlierTries = earlierTries;
    this.timeoutMs =
        2
            * (urgent
                ? Timeouts.ROUND_TRIP_MS << Math.min(earlierTries, MOST_DOUBLINGS)
                : Request.LINGER_MS);
    unanswered.addAll(requests.keySet());
    requests.forEach(
        (site, request) -> output.accept(new ShardOutput.ToSite(site, request, urgent)));
  }

  /** About the most heap that it takes. */
  public long heapBytes() {
    return BYTES + (long) BYTES_PER_SITE * asked;
  }

  /**
   * Fetches what heard sites have said of a key from this instant on and is not known here. Returns
   * the round that is under way, or null if nothing is missing.
   */
  public static @Nullable RequestRound fetch(
      @Nullable RequestRound last,
      KeyState state,
      Predicate<KeyState.Party> wanted,
      long fromMs,
      boolean urgent,
      EvaluationContext context,
      Consumer<ShardOutput> output) {
    Map<SiteId, Request> fetches = new LinkedHashMap<>(0);
    for (KeyState.Party party : state.parties()) {
      if (party.isMissing(fromMs) && context.hears(party.site) && wanted.test(party)) {
        fetches.put(
            party.site,
            new Request.Fetch(
                context.lane().id(), state.key, Time.floor(fromMs), party.knownFromMs(), urgent));
      }
    }
    if (fetches.isEmpty()) {
      return null;
    } else if (last == null) {
      return new RequestRound(fetches, true, urgent ? 0 : MOST_DOUBLINGS, context.nowMs(), output);
    }
    last.unanswered.retainAll(fetches.keySet());
    return last.isUnderWay(context)
        ? last
        : new RequestRound(fetches, true, last.tries(), context.nowMs(), output);
  }

  /**
   * While this rule lags, the sites answer at their own pace, and asking again soon would only fill
   * their lines. Once it has caught up, no pull is queued any more.
   */
  void expectQueueing(LaneRule rule) {
    queuedFor = rule;
  }

  public void answeredBy(SiteId site) {
    unanswered.remove(site);
  }

  public void answeredBy(Predicate<SiteId> sites) {
    unanswered.removeIf(sites);
  }

  boolean awaits(SiteId site) {
    return unanswered.contains(site);
  }

  /** Whether it waits for some of these sites, and for no other. */
  public boolean awaitsOnly(Set<SiteId> sites) {
    return !unanswered.isEmpty() && sites.containsAll(unanswered);
  }

  public boolean isAnswered() {
    return unanswered.isEmpty();
  }

  /** How many tries in a row, this one included, have timed out. */
  int tries() {
    return isAnswered() ? 0 : earlierTries + (timedOut ? 1 : 0);
  }

  /** The first instant at which it can time out. */
  public long timeoutMs(EvaluationContext context) {
    return askedMs + allowedMs(context) + 1;
  }

  private long allowedMs(EvaluationContext context) {
    return queuedFor != null && context.lags(queuedFor) ? 2 * Request.LINGER_MS : timeoutMs;
  }

  /** Whether a site has yet to answer, and may still be expected to. */
  public boolean isUnderWay(EvaluationContext context) {
    unanswered.removeIf(site -> !context.hears(site));
    return !unanswered.isEmpty()
        && unanswered.stream().noneMatch(site -> mayBeLost(context.positionOf(site), context));
  }

  /**
   * While a site is sending in bulk the answer is likely queued, and asking again would add to
   * that.
   */
  private boolean mayBeLost(SitePosition site, EvaluationContext context) {

    long queuedMs = Math.min(Math.max(0, site.busyMs() - askedMs), Timeouts.ALERT_DEADLINE_MS);
    timedOut |= Math.abs(context.nowMs() - askedMs) > queuedMs + allowedMs(context);
    return timedOut || site.reconnectedMs() > askedMs;
  }
}
