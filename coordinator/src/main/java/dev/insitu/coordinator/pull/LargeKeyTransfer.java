package dev.insitu.coordinator.pull;

import dev.insitu.coordinator.evaluation.Decision;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeyEvaluation;
import dev.insitu.coordinator.evaluation.PullPlan;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts on one open key that wait for a site to send a flood of events or for one costly
 * evaluation after another, and what the coordinator does to bound their cost.
 *
 * <p>Where a site's ceiling is unlimited, even the events that it has pushed are fetched only if an
 * evaluation calls for them. A key that outgrows the {@link MemoryBudget} is <em>paged</em>: its
 * events go to the disk, and evaluations read them from there.
 *
 * <p>Only if the disk is full too has the key its events dropped, and is <em>paused</em>: it
 * gathers nothing from such a site until the disk has room again, or the heap has for twice as
 * many. The windows that reach back to those events stay open meanwhile, and get a gap record if
 * they expire. Later ones are evaluated as ever.
 */
public final class LargeKeyTransfer {
  /** A gap is owed this long before the windows expire, so that a takeover then can't lose it. */
  private static final long GAP_AHEAD_MS = 120_000;

  /** Old windows that have only just been opened get this long before a gap is owed. */
  private static final long PATIENCE_MS = 10_000;

  /** Without news, a paused key is evaluated only so often. */
  private static final long DORMANT_MS = 5_000;

  /** One in so many of a paused key's events stays: the newest, which may follow the flood. */
  private static final int KEPT_ONE_IN = 32;

  /** One rule's undecided ends, and since when it has had some. */
  public record Delay(String rule, Span ends, long sinceMs) {
    /** A shorter wait is that of any pull. */
    public boolean isLong(long nowMs) {
      return nowMs - sinceMs > Timeouts.ALERT_DEADLINE_MS / 2;
    }

    /** Old ends may have waited before this owner knew of them: at a site, or for a takeover. */
    public boolean mayBeLate(long nowMs) {
      return isLong(nowMs) || isOverdue(ends, nowMs) && nowMs - sinceMs > Timeouts.ROUND_TRIP_MS;
    }
  }

  private final KeyState state;
  private final Map<Integer, Delay> delays = new HashMap<>(0);

  /** The sites whose events were dropped. The key is paused if there are any. */
  private Set<SiteId> dropped = Set.of();

  /** The most events that the key has held when it was paused. */
  private int pausedEvents;

  private long checkedMs;

  // Since when, and when last, the key has waited for a flood with ends that are about to expire.
  // A site that comes and goes resets neither.
  private long expiringSinceMs;
  private long expiringMs = Time.MIN_TIME;

  private boolean fetchesAll;
  private long owedGapMs = Time.MIN_TIME;

  public LargeKeyTransfer(KeyState state) {
    this.state = state;
  }

  public boolean isPaused() {
    return !dropped.isEmpty();
  }

  /**
   * The first end that a pause does not hold up. If the key may yet fit the heap, that is beyond
   * the reach of any alert that it may then get, so that the earliest hit is the one alerted.
   */
  public long resumedMs(LaneRule rule, MemoryBudget budget) {
    if (!isPaused()) {
      return Time.MIN_TIME;
    }
    long knownFromMs =
        state.parties().stream()
            .mapToLong(KeyState.Party::knownFromMs)
            .reduce(Time.MIN_TIME, Math::max);
    long quietMs = budget.mayRetry(pausedEvents) ? rule.rule().quietMs() : 0;
    return knownFromMs + rule.withinMs() - 1 + quietMs;
  }

  /** Whether the key is paused, and was evaluated a moment ago. */
  public boolean isDormant(long nowMs) {
    return isPaused() && hasDelays() && Math.abs(nowMs - checkedMs) < DORMANT_MS;
  }

  public boolean hasDelays() {
    return !delays.isEmpty();
  }

  public @Nullable Delay delayOf(int rule) {
    return delays.get(rule);
  }

  /** Whether the key's fetches are bulk work, which the sites serve after all that is urgent. */
  public boolean fetchesInBulk() {
    return fetchesAll;
  }

  /**
   * Whether the sites that hold the key's floods have just been owed the gap for its expiring
   * windows.
   */
  public boolean ownsGap(long nowMs) {
    return nowMs - owedGapMs < GAP_AHEAD_MS && hasDelays();
  }

  /** The rule with this id has no undecided ends any more. */
  public void forget(int rule) {
    delays.remove(rule);
  }

  /**
   * Pages, pauses or resumes the key, and returns whether it has more to write at its next turn.
   *
   * @param openFromMs the windows that end before it are decided
   * @param keptFromMs revisions and late events may need the events from this instant on
   */
  public boolean keepWithin(
      MemoryBudget budget, long openFromMs, long keptFromMs, EvaluationContext context) {
    checkedMs = context.nowMs();
    // A pulled event has the window before its own looked at again.
    long neededFromMs =
        Math.min(openFromMs, context.nowMs()) - 2 * (context.lane().withinMs() + Time.GRAIN_MS);
    if (isTooLarge(budget)) {
      state.evictBefore(Time.floor(Math.min(neededFromMs, keptFromMs)));
    }
    boolean hasRoom = !isTooLarge(budget) || budget.page(state);
    if (!hasRoom && context.unheard().isEmpty()) {
      state.evictBefore(Time.floor(neededFromMs));
    }
    if (!hasRoom && !budget.mayHold(state.heldEvents())) {
      pause(budget);
    } else if (isPaused() && (budget.hasRoomInStore() || budget.reserveRetry(pausedEvents))) {
      dropped = Set.of();
    }
    return hasRoom && state.needsPaging();
  }

  private boolean isTooLarge(MemoryBudget budget) {
    return state.isPaged() || !budget.mayHold(state.heldEvents());
  }

  private void pause(MemoryBudget budget) {
    int events = state.heldEvents();
    pausedEvents = Math.max(pausedEvents, events);
    dropped = new HashSet<>(dropped);
    List<PushedEvent> held = state.events();
    long lastMs = held.get(held.size() - 1 - held.size() / KEPT_ONE_IN).timeMs();
    dropped.addAll(state.evictMostUntil(lastMs));
    budget.release(events - state.heldEvents());
  }

  /**
   * Whether to fetch what a site has pushed from this instant on, before the rules are evaluated.
   */
  public boolean fetches(KeyState.Party party, List<LaneRule> doubted, long fromMs) {
    boolean lifted =
        doubted.stream()
            .anyMatch(
                rule ->
                    party.terms().of(rule.id()).ceiling(Steps.NONE).highest(fromMs, Time.MAX_TIME)
                        == WeightLevel.UNLIMITED);
    return !dropped.contains(party.site) && (!lifted || fetchesAll && !isPaused());
  }

  /** Returns whether a pull needs events that were left unfetched. They are fetched from now on. */
  public boolean beginFetching(PullPlan plan, EvaluationContext context) {
    if (fetchesAll || plan.sparesUnlimited()) {
      return false;
    }
    fetchesAll =
        state.parties().stream()
            .anyMatch(
                party -> party.isMissing(plan.events().firstMs()) && context.hears(party.site));
    return fetchesAll;
  }

  /**
   * Notes whether an evaluation has left its rule waiting for a flood.
   *
   * @param blockedMs since when the key has waited, perhaps for an earlier version of the rule
   */
  public void note(
      KeyEvaluation.Input input,
      Decision decision,
      long blockedMs,
      ShardEnvironment environment,
      EvaluationContext context) {
    int rule = input.key().rule().id();
    PullPlan plan = decision.pull();
    Span ends = decision.waiting();
    Span pulled = plan != null && plan.urgent() ? plan.events() : null;
    // The first end may only wait for a beat, while those behind it still wait for the flood.
    boolean goesOn = decision.needsBeat() && delays.containsKey(rule);
    if (ends == null || pulled == null && !goesOn) {
      keepIfOverdue(rule, ends, context.nowMs());
      return;
    }
    boolean large = environment.memory().isLarge(state);
    long fromMs = ends.events(input.key().rule().withinMs()).firstMs();
    // The pull of a paused key may be for later ends than the first that waits.
    Span wanted =
        pulled == null
            ? new Span(fromMs, Math.min(ends.lastMs(), context.nowMs()))
            : isPaused() ? new Span(fromMs, pulled.lastMs()) : pulled;
    List<SiteId> holders =
        sitesAbove(
            large ? WeightLevel.NONE : WeightLevel.UNLIMITED - 1,
            large || context.allowedPartOfHit(input.key().rule()) >= 1
                ? input.key().ceilings(wanted)
                : input.key().ownCeilings(),
            wanted,
            context);
    if (holders.isEmpty()) {
      keepIfOverdue(rule, ends, context.nowMs());
      return;
    }
    Delay before = delays.get(rule);
    long startMs = isOverdue(ends, context.nowMs()) ? blockedMs : context.nowMs();
    long sinceMs = before == null ? startMs : before.sinceMs();
    delays.put(rule, new Delay(input.key().rule().rule().name(), ends, sinceMs));
    if (isExpiring(ends.firstMs(), context)) {
      long nowMs = context.nowMs();
      expiringSinceMs = nowMs - expiringMs > GAP_AHEAD_MS ? nowMs : expiringSinceMs;
      expiringMs = nowMs;
      if (nowMs - expiringSinceMs > PATIENCE_MS) {
        List<SiteId> sites = involved(holders, fromMs, context);
        oweGapIfExpiring(sites, ends.firstMs(), context, environment);
        owedGapMs = nowMs;
      }
    }
  }

  /** Notes that a costly evaluation has left ends, which wait since an instant, to the next. */
  public void noteUnfinished(LaneRule rule, Span ends, long sinceMs) {
    delays.putIfAbsent(rule.id(), new Delay(rule.rule().name(), ends, sinceMs));
  }

  /** Between two slices or evaluations a key may wait for a beat, the log or its evidence. */
  private void keepIfOverdue(int rule, @Nullable Span ends, long nowMs) {
    Delay before = delays.remove(rule);
    if (before != null && ends != null && isOverdue(ends, nowMs)) {
      delays.put(rule, new Delay(before.rule(), ends, before.sinceMs()));
    }
  }

  private static boolean isOverdue(Span ends, long nowMs) {
    return ends.firstMs() < nowMs - Timeouts.ALERT_DEADLINE_MS;
  }

  /** A window that waits behind a flood may be a match of other sites alone. */
  private List<SiteId> involved(List<SiteId> holders, long fromMs, EvaluationContext context) {
    Set<SiteId> sites = new LinkedHashSet<>(holders);
    sites.addAll(state.sitesIn(new Span(fromMs, context.horizonMs() + GAP_AHEAD_MS)));
    return List.copyOf(sites);
  }

  /** The heard sites whose ceilings pass this level somewhere in a span. */
  public static List<SiteId> sitesAbove(
      int level, Map<SiteId, Steps> ceilings, Span span, EvaluationContext context) {
    return ceilings.entrySet().stream()
        .filter(site -> site.getValue().highest(span.firstMs(), span.lastMs()) > level)
        .map(Map.Entry::getKey)
        .filter(context::hears)
        .toList();
  }

  private static boolean isExpiring(long endMs, EvaluationContext context) {
    return endMs < context.horizonMs() + GAP_AHEAD_MS;
  }

  /** Returns whether the window with this end is about to expire. */
  public static boolean oweGapIfExpiring(
      List<SiteId> sites, long endMs, EvaluationContext context, ShardEnvironment environment) {
    boolean expiring = isExpiring(endMs, context);
    if (expiring) {
      long fromMs = context.lane().eventAsUsualMs(Math.min(endMs, context.horizonMs()));
      sites.forEach(site -> environment.output().accept(new ShardOutput.Owed(site, fromMs)));
    }
    return expiring;
  }
}
