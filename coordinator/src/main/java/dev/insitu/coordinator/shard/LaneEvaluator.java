package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.evaluation.Decision;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeyEvaluation;
import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.evaluation.PullPlan;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.LaneSpec;
import dev.insitu.protocol.Time;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one lane's due keys in one shard, and acts on the decisions: it proposes alerts, and
 * fetches and pulls what is missing. Each rule gets a small budget for each key. One that overruns
 * it goes on in the background, while the key's other rules are evaluated here as usual.
 */
final class LaneEvaluator {
  /** However long the queue is, a key gets this share of the full budget. */
  private static final int LEAST_SHARE = 16;

  /** What it costs to unpack a key, look at its weight and pack it again. */
  private static final long UNITS_PER_KEY = 4_000;

  private record Proposal(AlertProposer.Ticket ticket, OpenKey key) {}

  final LaneState state;

  private final ShardEnvironment environment;
  private final Executor shard;
  private final Map<String, Long> workByRule;
  private final ClaimRebalancer rebalancer;

  /** The lanes that this one may have taken rules over from. */
  private final List<LaneEvaluator> earlier;

  /** For each rule, its alerts on their way to the log. They get there in this order. */
  private final Map<String, ArrayDeque<Proposal>> proposals = new LinkedHashMap<>();

  private long pulls;

  LaneEvaluator(
      LaneState state,
      ShardEnvironment environment,
      Executor shard,
      Map<String, Long> workByRule,
      List<LaneEvaluator> earlier) {
    this.state = state;
    this.environment = environment;
    this.shard = shard;
    this.workByRule = workByRule;
    this.rebalancer = new ClaimRebalancer(environment.output());
    this.earlier = new ArrayList<>(earlier);
  }

  long pulls() {
    return pulls;
  }

  boolean hasProposals() {
    return !proposals.isEmpty();
  }

  /** Lets go of expired lanes, or each would keep the state of all before it in memory. */
  void retainEarlier(Collection<LaneEvaluator> current) {
    earlier.retainAll(current);
  }

  /** Takes the lane's latest context, and wakes the keys that it may let go on. */
  void update(EvaluationContext later) {
    EvaluationContext before = state.context();
    state.update(later);
    if (before.lane() != later.lane()) {
      // A rule may have been deleted, and must stop costing at once.
      cancelBackground();
    }
    if (before.lane() != later.lane() || !before.unheard().equals(later.unheard())) {
      state.openKeys().forEach(state::wake);
    }
    proposals.values().removeIf(this::wakeAnswered);
  }

  /** Wakes the keys that wait for the watermark, or for a request that may be lost. */
  void wakeWaiting() {
    EvaluationContext context = state.context();
    for (OpenKey key : state.openKeys()) {
      boolean asked = key.fetch != null || key.pull != null;
      if (key.waiting != null
          && (key.needsWatermark
              ? context.hasWatermark() || asked && !key.isAsking(context)
              : key.needsBeat || !key.isAsking(context))) {
        state.wake(key);
      }
    }
  }

  /** Stops all background work. Its ends become due again. */
  void cancelBackground() {
    for (OpenKey key : state.openKeys()) {
      for (OpenKey.Background costly : key.background.values()) {
        costly.work.cancel();
        key.fresh = costly.ends.hull(costly.deferred).hull(key.fresh);
      }
      key.background.clear();
    }
  }

  /** Evaluates the key that has waited longest, and returns the units of work that this took. */
  long evaluateNext() {
    OpenKey key = state.takeDue();
    EvaluationContext context = state.context();
    if (key.awaitsAnswers(context)) {
      return 1;
    }

    takeRecheckIfDue(key);
    Span ends = takeUndecided(key, context);
    long units = UNITS_PER_KEY;
    if (ends != null && !state.isPlainlyClear(key.state, ends)) {
      key.fetch =
          RequestRound.fetch(
              key.fetch,
              key.state,
              ends.events(state.lane().withinMs()).firstMs(),
              context,
              environment.output());
      if (key.fetch == null) {
        units += evaluate(key, ends, context);
      } else {
        key.waiting = ends;
      }
    }
    closeIfDecided(key);
    return units;
  }

  private long evaluate(OpenKey key, Span ends, EvaluationContext context) {
    Lane lane = context.lane();
    KeySnapshot snapshot = state.snapshot(key.state, ends);
    boolean inTurn = earlier.stream().noneMatch(other -> other.holdsUp(key.state.key, lane));
    long budget = BackgroundWork.INLINE_UNITS / Math.min(LEAST_SHARE, 1 + state.dueKeys() / 4);
    long units = 0;
    List<Decision> decisions = new ArrayList<>();
    for (int position = 0; position < lane.members().size(); position++) {
      Lane.Member member = lane.members().get(position);
      String rule = member.rule().name();
      Span own = ends.within(Time.DAWN, member.untilMs() - 1);
      OpenKey.Background costly = key.background.get(rule);
      if (costly != null) {
        costly.deferred = own.isEmpty() ? costly.deferred : own.hull(costly.deferred);
      } else if (!own.isEmpty()) {
        KeyEvaluation.Input input =
            input(key, snapshot, position, own, inTurn && !environment.proposer().isFull(rule));
        WorkBudget work = WorkBudget.of(budget);
        try {
          decisions.add(KeyEvaluation.decide(input, work));
        } catch (WorkBudget.Exceeded overrun) {
          moveToBackground(key, rule, input);
        }
        units += work.spent();
        workByRule.merge(rule, work.spent(), Long::sum);
      }
    }
    act(key, ends, decisions, context);
    return units;
  }

  KeyEvaluation.Input input(
      OpenKey key, KeySnapshot snapshot, int position, Span ends, boolean mayRaise) {
    String rule = state.lane().members().get(position).rule().name();
    return new KeyEvaluation.Input(
        snapshot,
        position,
        ends,
        environment.alertLog().alertedEnds(rule, key.state.key),
        key.proposed.stream()
            .filter(alert -> alert.rule().equals(rule))
            .map(OpenKey.Proposed::endMs)
            .toList(),
        key.pull == null ? null : key.pull.plan,
        PullRound.answeredRounds(key.pull),
        mayRaise);
  }

  private void moveToBackground(OpenKey key, String rule, KeyEvaluation.Input input) {
    OpenKey.Background costly = new OpenKey.Background(input.ends(), state.context().nowMs());
    key.background.put(rule, costly);
    costly.work.start(
        state.lane().members().get(input.position()).rule(),
        work -> KeyEvaluation.decide(input, work),
        decision -> finish(key, rule, input, decision),
        environment.workers(),
        shard);
  }

  /** A decision that left sites out is dropped if the unheard sites have changed since. */
  private void finish(OpenKey key, String rule, KeyEvaluation.Input input, Decision decision) {
    OpenKey.Background costly = Objects.requireNonNull(key.background.remove(rule));
    workByRule.merge(rule, costly.work.takeSpent(), Long::sum);
    EvaluationContext then = input.key().context();
    Span again = costly.deferred;
    if (then.unheard().isEmpty() || then.unheard().equals(state.context().unheard())) {
      act(key, input.ends(), List.of(decision), then);
      again =
          decision.needsBeat() && then.asOfBeat() != state.context().asOfBeat()
              ? Span.hull(decision.waiting(), again)
              : again;
    } else {
      again = input.ends().hull(again);
    }
    if (again != null) {
      state.reopen(key.state.key, again);
    } else if (key.fresh == null) {
      closeIfDecided(key);
    }
  }

  private void act(OpenKey key, Span ends, List<Decision> decisions, EvaluationContext then) {
    EvaluationContext context = state.context();
    PullPlan plan = null;
    long quietUntilMs = Time.FOREVER;
    for (Decision decision : decisions) {
      decision.alerts().forEach(alert -> propose(key, alert));
      key.waiting = Span.hull(decision.waiting(), key.waiting);
      key.pending = Span.hull(decision.pending(), key.pending);
      key.needsBeat |= decision.needsBeat();
      plan = PullPlan.both(plan, decision.pull());
      quietUntilMs = Math.min(quietUntilMs, decision.quietUntilMs());
      if (decision.cutShort()) {
        state.wake(key);
      }
    }
    for (OpenKey.Proposed alert : key.proposed) {
      key.waiting =
          new Span(alert.endMs(), Math.max(alert.endMs(), ends.lastMs())).hull(key.waiting);
      key.needsBeat = true;
    }
    if (!then.hasWatermark()) {
      key.waiting = ends.hull(key.waiting);
      key.needsWatermark = true;
    }
    if (key.pending != null) {
      for (SiteId site : context.unheard()) {
        environment.output().accept(new ShardOutput.Owed(site, key.pending.firstMs()));
      }
      state.recordPending(key.state, key.pending);
    }
    if (plan != null && (key.pull == null || !key.pull.serves(plan, context))) {
      key.pull = new PullRound(key.state, plan, key.pull, context, environment.output());
      pulls++;
    } else if (plan == null && key.background.isEmpty()) {
      key.pull = null;
    }
    if (decisions.size() == context.lane().members().size()
        && key.proposed.isEmpty()
        && (plan == null || !plan.urgent())) {
      rebalancer.rest(key.state, quietUntilMs, context);
    }
  }

  private void propose(OpenKey key, Command.Alert alert) {
    AlertProposer.Ticket ticket = environment.proposer().propose(alert);
    key.proposed.add(new OpenKey.Proposed(alert.rule(), alert.endMs(), ticket));
    proposals
        .computeIfAbsent(alert.rule(), unused -> new ArrayDeque<>())
        .add(new Proposal(ticket, key));
  }

  /**
   * Wakes the keys whose alerts have reached the log or were lost. Returns whether none is left.
   */
  private boolean wakeAnswered(ArrayDeque<Proposal> queue) {
    while (!queue.isEmpty() && queue.element().ticket().isDone()) {
      state.wake(queue.remove().key());
    }
    return queue.isEmpty();
  }

  private boolean takeRecheckIfDue(OpenKey key) {
    boolean due = key.recheck != null && !key.defersRecheck(state.context());
    if (due) {
      key.fresh = Span.hull(key.fresh, key.recheck);
      key.recheck = null;
    }
    return due;
  }

  private void closeIfDecided(OpenKey key) {
    if (takeRecheckIfDue(key)) {
      state.wake(key);
    } else if (key.openFromMs() == Time.FOREVER) {
      rebalancer.shrinkClaims(key.state, state.context());
      state.close(key);
    }
  }

  /**
   * Takes all the ends that the key has open, or null if there are none. If the log was out of
   * reach for so long that some grew too old, they are owed a gap record.
   */
  private @Nullable Span takeUndecided(OpenKey key, EvaluationContext context) {
    if (key.waiting == null) {
      key.unblockedMs = context.nowMs();
    } else if (key.waiting.firstMs() < context.horizonMs()
        && key.unblockedMs < key.waiting.firstMs() + Time.LATEST_MS + 2 * Time.EARLIEST_MS) {
      for (KeyState.Party party : key.state.parties()) {
        environment.output().accept(new ShardOutput.Owed(party.site, key.waiting.firstMs()));
      }
    }
    Span ends = Span.hull(key.fresh, Span.hull(key.waiting, key.pending));
    key.fresh = null;
    key.waiting = null;
    key.pending = null;
    key.needsBeat = false;
    key.needsWatermark = false;
    key.proposed.removeIf(alert -> alert.ticket().isDone());
    LaneSpec spec = context.lane().spec();
    ends =
        ends == null
            ? null
            : ends.within(Math.max(context.horizonMs(), spec.fromMs()), spec.untilMs() - 1);
    return ends == null || ends.isEmpty() ? null : ends;
  }

  /** Whether this lane has an undecided window of the key that comes before a later lane's own. */
  private boolean holdsUp(String key, Lane later) {
    OpenKey open =
        state.lane().spec().untilMs() == later.spec().fromMs() ? state.openKey(key) : null;
    return open != null
        && (open.waiting != null || open.fresh != null || !open.background.isEmpty());
  }
}
