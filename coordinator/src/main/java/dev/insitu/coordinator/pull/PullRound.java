package dev.insitu.coordinator.pull;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.evaluation.PullPlan;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.BackgroundWork;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Request;
import dev.insitu.rules.WorkBudget;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One round of pulls for one key and rule, to the heard sites whose ceilings are above the plan's
 * level.
 */
public final class PullRound {
  /** If more than this weight is unseen, a part of it is likely to settle the matter. */
  private static final double PLENTY = 4;

  /** The weight that a partial pull aims for, were every event as heavy as can be. */
  private static final double PARTIAL = 2.5;

  private static final int LEAST_QUOTA = 16;
  private static final int PARTIAL_ROUNDS = 2;

  /** An aggregate's window with more events than this has exhibits enough among its light ones. */
  private static final int MOST_LOOKED_AT = 1024;

  /** Of a pattern's window, so many of the latest events are searched for steps. */
  private static final int MOST_STEPS_LOOKED_AT = 1 << 14;

  /** With its plan. */
  private static final int BYTES = 100;

  public final PullPlan plan;
  public final RequestRound requests;

  /** When the first of the urgent rounds began that this one follows. */
  private final long sinceMs;

  /** Whether the rule's last evaluation left nothing to wait for but this round. */
  public boolean settlesAll;

  /** How many rounds were answered before this one without settling the matter. */
  private final int round;

  private final OwedPulls owed;

  /** Sends the pulls. The last round counts only if it was urgent. */
  public PullRound(
      KeyState state,
      LaneRule rule,
      PullPlan plan,
      @Nullable PullRound last,
      EvaluationContext context,
      Consumer<ShardOutput> output) {
    boolean follows = last != null && last.plan.urgent();
    this.plan = plan;
    this.sinceMs = last != null && follows ? last.sinceMs : context.nowMs();
    this.round = follows ? answeredRounds(last) : 0;
    int tries = last != null && follows ? last.requests.tries() : 0;
    Map<SiteId, Request.Pull> pulls = pulls(state, rule, context);
    this.requests = new RequestRound(pulls, plan.urgent(), tries, context.nowMs(), output);
    // A rule in its first hour may lag, and its pulls with it.
    boolean due =
        plan.urgent()
            && !rule.isPreparing()
            && !rule.mayLag(context.nowMs())
            && context.keepsUp(rule);
    this.owed = last != null && follows && due ? last.owed : new OwedPulls();
    if (last != null && due) {
      owed.settle(last.requests, state, rule, context);
      owed.onAsked(pulls.keySet(), plan, state, context.nowMs(), output);
    }
    // A site that has yet to open the rule drops its pulls.
    if (context.lags(rule) && !context.isOpening(rule)) {
      requests.expectQueueing(rule);
    }
  }

  public static int answeredRounds(@Nullable PullRound last) {
    return last == null ? 0 : last.round + (last.requests.isAnswered() ? 1 : 0);
  }

  /** Whether a verdict has waited for longer than any pull takes that is answered at once. */
  public boolean isSlow(long nowMs) {
    return plan.urgent() && nowMs - sinceMs > Timeouts.ALERT_DEADLINE_MS / 2;
  }

  /** The next round, if this one wanted all events at once and is over before they have come. */
  public PullRound continued(
      KeyState state, LaneRule rule, EvaluationContext context, Consumer<ShardOutput> output) {
    boolean goesOn =
        plan.urgent()
            && plan.level() == WeightLevel.NONE
            && !plan.sparesUnlimited()
            && plan.spared() == null
            && !requests.isUnderWay(context)
            && KeySnapshot.ceilings(state, rule, plan.events(), context).keySet().stream()
                .anyMatch(site -> context.hears(site) && !isFetching(state, site));
    return goesOn ? new PullRound(state, rule, plan, this, context, output) : this;
  }

  private boolean isFetching(KeyState state, SiteId site) {
    return state.isMissing(site, plan.events().firstMs());
  }

  /** Whether waiting for this round's answers is as good as making another pull now. */
  public boolean serves(PullPlan other, EvaluationContext context) {
    long firstMs = other.events().firstMs();
    return requests.isUnderWay(context)
        && (!other.urgent() || plan.urgent() && plan.events().contains(new Span(firstMs, firstMs)));
  }

  private Map<SiteId, Request.Pull> pulls(
      KeyState state, LaneRule rule, EvaluationContext context) {
    Span events = plan.events();
    Map<SiteId, Double> weights = new LinkedHashMap<>();
    Set<SiteId> spared = new HashSet<>();
    KeySnapshot.ceilings(state, rule, events, context)
        .forEach(
            (site, ceiling) -> {
              int level = ceiling.highest(events.firstMs(), events.lastMs());
              if ((level == WeightLevel.UNLIMITED && plan.sparesUnlimited())
                  || site.equals(plan.spared())) {
                spared.add(site);
              } else if (context.hears(site) && level > plan.level()) {
                weights.put(site, Math.min(WeightLevel.weight(level), 16 * PLENTY));
              }
            });
    // Few of an aggregate's held windows turn out to be hits, and those can ask later.
    boolean mayAlert = !plan.onlyLists() || rule.patternEvidence() != null;
    if (plan.level() == WeightLevel.NONE && plan.urgent() && spared.isEmpty() && mayAlert) {
      // An alert may follow, and wants the steps or the heavy events as exhibits.
      for (SiteId site :
          rule.patternEvidence() != null
              ? holdersOfSteps(state, rule, context)
              : holdersOfExhibits(state, rule, context)) {
        weights.putIfAbsent(site, 0.0);
      }
    }
    double total = weights.values().stream().mapToDouble(Double::doubleValue).sum();
    double enough = PARTIAL * (1 + 3 * round) / rule.heaviest();
    boolean partial =
        plan.level() == WeightLevel.NONE
            && !rule.rule().settles()
            && total > PLENTY
            && round < PARTIAL_ROUNDS
            && enough > 16 * LEAST_QUOTA;
    Set<SiteId> spoke =
        state.parties().stream()
            .filter(KeyState.Party::contributes)
            .map(party -> party.site)
            .collect(Collectors.toSet());
    if (rule.rule().endsInAbsence()
        && plan.urgent()
        && round == 0
        && events.lastMs() + rule.rule().settleMs() > context.nowMs() + Timeouts.ALERT_DEADLINE_MS
        && !Collections.disjoint(spoke, weights.keySet())) {
      // What undoes the match is most often where its steps are, and there is time to look there
      // first.
      weights.keySet().retainAll(spoke);
    }
    Map<SiteId, Request.Pull> pulls = new LinkedHashMap<>();
    weights.forEach(
        (site, weight) -> {
          int quota =
              partial
                  ? (int) Math.min(Integer.MAX_VALUE, LEAST_QUOTA + enough * weight / total)
                  : 0;
          // A site that has said nothing of the key is one of very many, and is likely to hold
          // nothing.
          boolean bystander =
              plan.level() > WeightLevel.NONE
                  && !spoke.contains(site)
                  && rule.withinMs() > Time.COARSE_GRAIN_MS;
          long grainMs = bystander ? Time.COARSE_GRAIN_MS : Time.GRAIN_MS;
          pulls.put(
              site,
              new Request.Pull(
                  context.lane().id(),
                  state.key,
                  rule.id(),
                  events.firstMs() & -grainMs,
                  plan.asksNeeds()
                      ? events.firstMs() & -grainMs
                      : events.lastMs() + grainMs & -grainMs,
                  plan.level(),
                  quota));
        });
    return pulls;
  }

  /** The heard sites with heavy events that lack columns, as far as a small budget finds them. */
  private Set<SiteId> holdersOfExhibits(KeyState state, LaneRule rule, EvaluationContext context) {
    List<PushedEvent> known =
        PushedEvent.between(state.events(), plan.events().firstMs(), plan.events().lastMs());
    WorkBudget work = WorkBudget.of(BackgroundWork.INLINE_UNITS);
    Set<SiteId> holders = new LinkedHashSet<>();
    for (PushedEvent pushed :
        known.subList(Math.max(0, known.size() - MOST_LOOKED_AT), known.size())) {
      try {
        if (context.hears(pushed.site()) && pushed.isWantedAsExhibit(rule, work)) {
          holders.add(pushed.site());
        }
      } catch (RuntimeException stop) {
        rule.noteStop(stop);
        break;
      }
    }
    return holders;
  }

  /** Any event that has a pattern's columns may be a step, however light it is. */
  private List<SiteId> holdersOfSteps(KeyState state, LaneRule rule, EvaluationContext context) {
    List<PushedEvent> known =
        PushedEvent.between(state.events(), plan.events().firstMs(), plan.events().lastMs());
    return known.subList(Math.max(0, known.size() - MOST_STEPS_LOOKED_AT), known.size()).stream()
        .filter(pushed -> !pushed.isExhibit() && pushed.columns().covers(rule.columns()))
        .map(PushedEvent::site)
        .distinct()
        .filter(context::hears)
        .toList();
  }

  /** About the heap that it takes, which grows with the sites that it asks. */
  public long heapBytes() {
    return BYTES + requests.heapBytes() + owed.heapBytes();
  }
}
