package dev.insitu.coordinator.verdict;

import dev.insitu.coordinator.evaluation.Decision;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeyEvaluation;
import dev.insitu.coordinator.evaluation.PullPlan;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.Obligation;
import dev.insitu.coordinator.lane.OpenKey;
import dev.insitu.coordinator.lane.PullPacer;
import dev.insitu.coordinator.pull.ClaimRebalancer;
import dev.insitu.coordinator.pull.PullRound;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Sends the sites what the decisions of one lane in one shard call for. */
public final class SiteRequests {
  private final LaneState state;
  private final Consumer<ShardOutput> output;
  private final ClaimRebalancer rebalancer;

  /** By the id of the rule, the pulls that pushed events have called for. */
  private final Map<Integer, Long> pulls = new HashMap<>();

  public SiteRequests(LaneState state, Consumer<ShardOutput> output) {
    this.state = state;
    this.output = output;
    this.rebalancer = state.rebalancer();
  }

  public Map<Integer, Long> pulls() {
    pulls.keySet().removeIf(id -> state.lane().member(id) == null);
    return Map.copyOf(pulls);
  }

  /** Begins, keeps or ends the rule's round of pulls for the key. */
  public void follow(
      Obligation owed, KeyEvaluation.Input input, Decision decision, EvaluationContext context) {
    OpenKey key = owed.key;
    LaneRule rule = input.key().rule();
    PullPlan plan = decision.pull();
    if (plan != null && key.backlog.beginFetching(plan, context)) {
      state.open().wake(owed);
    }
    boolean settlesAll =
        !decision.needsBeat() && decision.pending() == null && !key.hasProposed(rule);
    PullRound pull = owed.pull;
    if (plan != null && (pull == null || !pull.serves(plan, context))) {
      state.pacer().offer(owed, new PullPacer.Queued(rule, plan, settlesAll), this::send);
      // Claims alone call for pulls that allowances would have spared, and not spread.
      pulls.merge(
          rule.id(),
          input.key().events().size() > 1 && !plan.sparesUnlimited() ? 1L : 0,
          Long::sum);
    } else {
      owed.leaveLine();
      // An evaluation that goes on at once keeps its round, or each part would pull evidence anew.
      if (plan == null && !decision.cutShort() && decision.exhibits().isEmpty()) {
        owed.pull = null;
      } else if (pull != null) {
        pull.settlesAll = settlesAll;
      }
    }
    owed.noteExhibits(decision, context);
    askForExhibits(key, rule, decision.exhibits());

    if (!key.hasProposed(rule) && (plan == null || !plan.urgent())) {
      rebalancer.rest(key.state, rule, decision.quietUntilMs(), context);
    }
  }

  /** Begins the round of a pull that has had its turn. */
  public void send(Obligation owed, PullPacer.Queued next) {
    EvaluationContext context = state.contextOf(owed, next.rule());
    owed.pull = new PullRound(owed.key.state, next.rule(), next.plan(), owed.pull, context, output);
    owed.pull.settlesAll = next.settlesAll();
  }

  /**
   * As {@link #follow}, for newest ends that overtake the others. Only what an alert waits for is
   * asked.
   */
  public void followNewest(Obligation owed, LaneRule rule, Decision decision) {
    PullPlan plan = decision.pull();
    PullRound last = owed.newestPull;
    KeyState key = owed.key.state;
    if (plan == null
        || !plan.urgent()
        || key.parties().stream().anyMatch(party -> party.isMissing(plan.events().firstMs()))) {
      owed.newestPull = null;
    } else if (last == null || !last.serves(plan, state.context())) {
      owed.newestPull = new PullRound(key, rule, plan, last, state.context(), output);
    }
    askForExhibits(owed.key, rule, decision.exhibits());
  }

  /**
   * Asks for the next slices of the floods that a paged key's rules are gathering. Evaluating such
   * a key takes far longer than a slice does, so the pulls don't wait for that.
   */
  public void pullOn(OpenKey key) {
    if (!key.state.isPaged() || key.backlog.isPaused()) {
      return;
    }
    for (Obligation owed : key.obligations) {
      if (owed.background != null && owed.pull != null) {
        owed.pull = owed.pull.continued(key.state, owed.background.member, state.context(), output);
      }
    }
  }

  /** The key is evaluated on every beat meanwhile, so a lost request is soon repeated. */
  private void askForExhibits(OpenKey key, LaneRule rule, List<PushedEvent> events) {
    long nowMs = state.context().nowMs();
    if (!events.isEmpty()) {
      key.exhibitsAskedMs
          .values()
          .removeIf(askedMs -> Math.abs(nowMs - askedMs) > 2 * Timeouts.ROUND_TRIP_MS);
    }
    for (PushedEvent event : events) {
      Request.Exhibit request =
          new Request.Exhibit(state.id(), key.state.key, rule.id(), event.timeMs());
      if (key.exhibitsAskedMs.putIfAbsent(request, nowMs) == null) {
        output.accept(new ShardOutput.ToSite(event.site(), request, true));
      }
    }
  }
}
