package dev.insitu.coordinator.verdict;

import dev.insitu.alertlog.records.AlertedEnds;
import dev.insitu.coordinator.evaluation.Decision;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeyEvaluation;
import dev.insitu.coordinator.evaluation.LargeKeyScreen;
import dev.insitu.coordinator.evaluation.NewestWindows;
import dev.insitu.coordinator.evaluation.PausedKeySplitter;
import dev.insitu.coordinator.evaluation.QuietEnds;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.Obligation;
import dev.insitu.coordinator.lane.OpenKey;
import dev.insitu.coordinator.lane.OpenKeys;
import dev.insitu.coordinator.pull.PullRound;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.BackgroundWork;
import dev.insitu.coordinator.work.Blocker;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.coordinator.work.WorkClass;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.WorkBudget;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one obligation at a time, and acts on the decision: it proposes alerts, pulls what is
 * missing, and notes what is left to wait for. An evaluation that overruns its budget goes on in
 * the background.
 */
final class RuleEvaluator {
  /** How an evaluation without some sites has ended. */
  private enum Try {
    ACTED,
    IN_VAIN,
    STOPPED
  }

  final SiteRequests requests;
  final ProposedAlerts proposals;

  private final LaneEvaluator lane;
  private final LaneState state;
  private final OpenKeys open;
  private final ShardEnvironment environment;
  private final Executor shard;
  private final Map<String, Long> workByRule;

  RuleEvaluator(
      LaneEvaluator lane,
      ShardEnvironment environment,
      Executor shard,
      Map<String, Long> workByRule) {
    this.lane = lane;
    this.state = lane.state;
    this.open = state.open();
    this.environment = environment;
    this.shard = shard;
    this.workByRule = workByRule;
    this.requests = new SiteRequests(state, environment.output());
    this.proposals = new ProposedAlerts(state, environment);
  }

  /**
   * Evaluates one rule's ends, or notes why it can't yet.
   *
   * @param fresh those of the unweighed ends that new statements bear on
   */
  long evaluate(
      Obligation owed,
      LaneRule member,
      @Nullable Span unweighed,
      @Nullable Span fresh,
      WorkClass turn,
      long budget) {
    return evaluateInOrder(owed, member, unweighed, fresh, turn, budget)
        + overtake(owed, member, budget);
  }

  /** Raises the alerts of the {@link NewestWindows}, if older ends wait for the key's own cost. */
  private long overtake(Obligation owed, LaneRule member, long budget) {
    OpenKey key = owed.key;
    EvaluationContext context = state.context();
    if (owed.awaits != Blocker.COSTLY_KEY && key.fetch == null
        || owed.isPostponed(context)
        || !owed.goesOnWithout.isEmpty()) {
      return 0;
    }
    Obligation.Background costly = owed.background;
    Span all = costly == null ? owed.ends : costly.ends.hull(costly.deferred);
    Span newest =
        environment.judgedBy(member, NewestWindows.ends(member, context.nowMs()), context);
    if (all == null
        || newest.isEmpty()
        || all.firstMs() >= newest.firstMs()
        || all.lastMs() < newest.firstMs()
        || followsUndecidedVersion(key, member)) {
      return 0;
    }
    WorkBudget work = WorkBudget.of(budget);
    KeyEvaluation.Input input =
        input(key, member, newest, mayRaise(key, member), owed.newestPull, context);
    Decision decision = NewestWindows.decide(input, work);
    if (decision != null) {
      decision
          .alerts()
          .forEach(alert -> proposals.propose(key, member, alert, input.key().readPosition()));
      requests.followNewest(owed, member, decision);
      if (decision.isUrgent()) {
        owed.ends = newest.hull(owed.ends);
        owed.wakeBeat = Math.min(owed.wakeBeat, input.key().context().asOfBeat() + 1);
      }
    }
    return work.spent();
  }

  private long evaluateInOrder(
      Obligation owed,
      LaneRule member,
      @Nullable Span unweighed,
      @Nullable Span fresh,
      WorkClass turn,
      long budget) {
    EvaluationContext context = state.context();
    Span all = lane.unexpired(Span.hull(unweighed, owed.takeUndecided()));
    Span ends = all == null ? null : environment.judgedBy(member, all, context);
    if (ends == null || ends.isEmpty()) {
      open.table.take(owed);
      return 0;
    } else if (owed.background != null) {
      owed.background.defer(ends);
      open.table.take(owed);
      return 0;
    } else if (owed.key.fetch != null) {
      awaitAnswers(owed, ends);
      return 0;
    }
    ends = narrowed(owed, member, ends);
    if (ends.isEmpty()) {
      return 0;
    } else if (awaitsNextBeat(owed, member, ends)) {
      return 0;
    }
    if (owed.key.state.digest() != null) {
      owed.evaluatedAt = state.slowSites().watermarks(member, owed.key.state.key);
    }
    boolean isNext = member.isPreparing() || !followsUndecidedVersion(owed.key, member);
    WorkBudget extra = WorkBudget.of(BackgroundWork.INLINE_UNITS);
    List<Set<SiteId>> choices = state.slowSites().takeChoices(owed, member, ends);
    owed.goesOn = false;
    owed.goesOnWithout = Set.of();
    if (isNext && goOnWithoutAny(choices, owed, member, ends, extra)) {
      return extra.spent();
    } else if (owed.awaitsAnswers(fresh, context)) {
      awaitAnswers(owed, ends);
      return extra.spent();
    } else if (!owed.mayRunAs(turn, context)) {
      owed.ends = ends;
      open.wake(owed);
      return extra.spent();
    }
    open.table.take(owed);
    KeyEvaluation.Input input =
        input(owed.key, member, ends, member.isPreparing() || isNext && mayRaise(owed.key, member));
    WorkBudget work = WorkBudget.of(budget);
    Decision decision = decideAtOnce(owed.key, input, work);
    if (decision == null) {
      moveToBackground(owed, input);
    } else {
      act(owed, input, decision, context);
    }
    return extra.spent() + work.spent();
  }

  /**
   * The ends that need an evaluation. If none does, that ends the obligation. A key under whose
   * alert events keep coming is otherwise read in full for each.
   */
  private Span narrowed(Obligation owed, LaneRule member, Span ends) {
    OpenKey key = owed.key;
    EvaluationContext context = state.context();
    // The proposal keeps its ends open, and without a watermark no end is decided.
    if (key.hasProposed(member) || !context.forRule(member).hasWatermark()) {
      return ends;
    }
    AlertedEnds alerted = environment.alertLog().alertedEnds(member.rule().name(), key.state.key);
    Span left = state.doubts().endsOf(key.state, member, ends, alerted);
    lane.audit.onVerdict(member, ends);
    if (left.isEmpty()) {
      lane.drop(owed);
      long quietMs = new QuietEnds(alerted, List.of(), member).freeFrom(context.nowMs());
      state.rebalancer().rest(key.state, member, quietMs, context);
    }
    return left;
  }

  /**
   * A large key near a hit has news from each of its sites, and each evaluation reads all of its
   * events. So while nothing is urgent, it is evaluated once for each move of the watermark.
   */
  private boolean awaitsNextBeat(Obligation owed, LaneRule member, Span ends) {
    KeyState key = owed.key.state;
    boolean waits =
        !owed.hasUrgentPull()
            && LargeKeyScreen.wasCalmAt(
                key, member, () -> state.slowSites().watermarks(member, key.key));
    if (waits) {
      open.table.take(owed);
      owed.ends = ends;
      owed.awaits = state.context().keepsUp(member) ? Blocker.BEAT : Blocker.BACKLOG;
      owed.wakeBeat = Obligation.NEXT_MOVE;
    }
    return waits;
  }

  /** Null if it overruns the budget, or fails. */
  private @Nullable Decision decideAtOnce(OpenKey key, KeyEvaluation.Input input, WorkBudget work) {
    LaneRule member = input.key().rule();
    try {
      Decision known = state.busyKeys().decide(key.state, input, work);
      return known != null ? known : PausedKeySplitter.decide(input, resumedMs(key, member), work);
    } catch (RuntimeException stop) {
      member.noteStop(stop);
      return null;
    }
  }

  private void awaitAnswers(Obligation owed, Span ends) {
    open.table.take(owed);
    owed.ends = ends;
    owed.awaits =
        owed.key.backlog.delayOf(owed.rule) != null
                || owed.key.fetch != null && owed.key.backlog.fetchesInBulk()
            ? Blocker.COSTLY_KEY
            : Blocker.ANSWER;
  }

  /** The versions of a rule take turns to raise alerts. One that is preparing raises none. */
  boolean followsUndecidedVersion(OpenKey key, LaneRule member) {
    for (Obligation owed : key.obligations) {
      boolean waits = owed.ends != null && owed.awaits != Blocker.COMMIT;
      LaneRule earlier =
          owed.rule < member.id() && (waits || owed.background != null)
              ? state.lane().member(owed.rule)
              : null;
      // Background work may never end, and only under QUIET can its result change a later alert.
      if (earlier != null
          && (waits || earlier.rule().quietMs() > 1 || member.rule().quietMs() > 1)
          && !earlier.isPreparing()
          && earlier.rule().name().equals(member.rule().name())) {
        return true;
      }
    }
    return false;
  }

  private boolean goOnWithoutAny(
      List<Set<SiteId>> choices, Obligation owed, LaneRule member, Span ends, WorkBudget work) {
    for (Set<SiteId> slow : choices) {
      Try outcome = goOnWithout(slow, owed, member, ends, work);
      if (outcome == Try.STOPPED) {
        return goOnInBackground(choices.get(choices.size() - 1), owed, member, ends);
      } else if (outcome == Try.ACTED) {
        return true;
      }
    }
    return false;
  }

  /** A costly key gets one try, without the slow sites that have no part in any of its windows. */
  private boolean goOnInBackground(Set<SiteId> slow, Obligation owed, LaneRule member, Span ends) {
    EvaluationContext context = slow.isEmpty() ? null : state.slowSites().without(member, slow);
    if (context == null || owed.awaits == Blocker.COMMIT) {
      return false;
    }
    owed.goesOn = true;
    owed.goesOnWithout = slow;
    open.table.take(owed);
    moveToBackground(owed, input(owed.key, member, ends, true, owed.pull, context));
    return true;
  }

  /**
   * Acts on what the other sites prove while some are slow or left out for the rule. If there is no
   * such thing, the key is evaluated with all sites, as of the rule's watermark, so that the
   * backlog is worked off in order.
   */
  private Try goOnWithout(
      Set<SiteId> slow, Obligation owed, LaneRule member, Span ends, WorkBudget work) {
    OpenKey key = owed.key;
    EvaluationContext context = state.slowSites().without(member, slow);
    if (context == null
        || key.state.parties().stream().noneMatch(party -> context.hears(party.site))
        || !mayRaise(key, member)) {
      return Try.IN_VAIN;
    }
    KeyEvaluation.Input input = input(key, member, ends, true, owed.pull, context);
    Decision decision;
    try {
      decision = PausedKeySplitter.decide(input, resumedMs(key, member), work);
    } catch (RuntimeException stop) {
      member.noteStop(stop);
      return Try.STOPPED;
    }
    if (decision.isUrgent()) {
      owed.goesOn = true;
      owed.goesOnWithout = slow;
      open.table.take(owed);
      act(owed, input, decision.withoutPending(), context);
    }
    return decision.isUrgent() ? Try.ACTED : Try.IN_VAIN;
  }

  private long resumedMs(OpenKey key, LaneRule member) {
    return key.backlog.resumedMs(member, environment.memory());
  }

  private boolean mayRaise(OpenKey key, LaneRule member) {
    return !lane.isHeldUpElsewhere(key, member)
        && !environment.proposer().isFull(member.rule().name());
  }

  KeyEvaluation.Input input(OpenKey key, LaneRule member, Span ends, boolean mayRaise) {
    Obligation owed = key.of(member.id());
    return input(key, member, ends, mayRaise, owed == null ? null : owed.pull, state.context());
  }

  private KeyEvaluation.Input input(
      OpenKey key,
      LaneRule member,
      Span ends,
      boolean mayRaise,
      @Nullable PullRound pull,
      EvaluationContext context) {
    String rule = member.rule().name();
    Obligation owed = key.of(member.id());
    return new KeyEvaluation.Input(
        state.snapshot(key.state, member, ends, context),
        ends,
        environment.alertLog().alertedEnds(rule, key.state.key),
        key.proposed.stream()
            .filter(alert -> alert.rule().equals(rule))
            .map(OpenKey.Proposed::endMs)
            .toList(),
        pull == null ? null : pull.plan,
        // A round is over if it waits only for the sites that this evaluation leaves out.
        PullRound.answeredRounds(pull)
            + (pull != null
                    && !context.slow().isEmpty()
                    && pull.requests.awaitsOnly(context.unheard())
                ? 1
                : 0),
        mayRaise,
        owed == null || owed.mayAwaitExhibits(state.context().nowMs()));
  }

  private void moveToBackground(Obligation owed, KeyEvaluation.Input input) {
    LaneRule member = input.key().rule();
    Obligation.Background costly =
        new Obligation.Background(member, input.ends(), state.context().nowMs());
    owed.background = costly;
    owed.awaits = Blocker.COSTLY_KEY;
    owed.behindSinceMs = Time.MAX_TIME;

    long resumedMs = resumedMs(owed.key, member);
    costly.work.start(
        member,
        work -> PausedKeySplitter.decide(input, resumedMs, work),
        decision -> finish(owed, costly, input, decision),
        environment.workers(),
        shard);
  }

  /** A decision that left sites out is dropped if the unheard sites have changed since. */
  private void finish(
      Obligation owed, Obligation.Background costly, KeyEvaluation.Input input, Decision decision) {
    lane.audit.begin(owed.key);
    owed.background = null;
    workByRule.merge(costly.ruleName(), costly.work.takeSpent(), Long::sum);
    EvaluationContext then = input.key().context();
    Span again = Span.hull(costly.deferred, owed.takeUndecided());
    EvaluationContext now = state.contextOf(owed, costly.member);
    boolean isWithoutSlow = !owed.goesOnWithout.isEmpty();
    if (isWithoutSlow && !decision.isUrgent()) {
      state.slowSites().giveUp(owed);
      again = input.ends().hull(again);
    } else if (then.unheard().isEmpty()
        || then.unheard().equals(now.unheard())
        || then.unheard().equals(unheardBy(owed))) {
      if (decision.cutShort()) {
        owed.key.backlog.noteUnfinished(costly.member, costly.ends, owed.sinceMs);
      }
      act(owed, input, isWithoutSlow ? decision.withoutPending() : decision, now);
      lane.lister.onChanged(owed.key, owed.rule, input.ends());
      lane.lister.onEvaluated(owed.key, null);
      again =
          decision.needsBeat()
                  && then.asOfBeat() != now.forKey(costly.member, owed.key.state.key).asOfBeat()
              ? Span.hull(decision.waiting(), again)
              : again;
    } else {
      again = input.ends().hull(again);
    }
    if (again != null) {
      owed.ends = again.hull(owed.ends);
      open.wake(owed);
    }
    lane.file(owed.key);
  }

  /** A slow site that has caught up meanwhile changes nothing, as a revision will count it. */
  private Set<SiteId> unheardBy(Obligation owed) {
    Set<SiteId> unheard = new HashSet<>(state.context().unheard());
    unheard.addAll(owed.goesOnWithout);
    return unheard;
  }

  private void act(
      Obligation owed, KeyEvaluation.Input input, Decision decision, EvaluationContext context) {
    OpenKey key = owed.key;
    LaneRule rule = input.key().rule();
    Span ends = input.ends();
    decision
        .alerts()
        .forEach(alert -> proposals.propose(key, rule, alert, input.key().readPosition()));
    key.countOnProposals(rule, ends);
    lane.audit.onVerdict(rule, ends);
    owed.ends = decision.waiting();
    owed.pending = decision.pending();
    if (decision.due() != null) {
      state.due().add(rule, key.state.key, decision.due(), key.sinceBeat);
    }
    owed.suspended = Span.hull(decision.suspended(), owed.suspended);
    for (OpenKey.Proposed alert : key.proposed) {
      // An evaluation that goes on at once would else read the windows of its alerts again.
      if (alert.rule().equals(rule.rule().name()) && !decision.cutShort()) {
        owed.ends = new Span(alert.endMs(), Math.max(alert.endMs(), ends.lastMs())).hull(owed.ends);
      }
    }
    if (!input.key().context().hasWatermark() && rule.isPreparing()) {
      owed.suspended = ends.hull(owed.suspended);
    } else if (!input.key().context().hasWatermark()) {
      owed.ends = ends.hull(owed.ends);
    }
    if (owed.pending != null) {
      recordPending(owed, owed.pending, context);
    }
    key.backlog.note(
        input, decision, Math.min(owed.sinceMs, context.nowMs()), environment, context);
    requests.follow(owed, input, decision, context);
    if (key.state.digest() != null) {
      LargeKeyScreen.noteEvaluated(
          key.state, rule, owed.evaluatedAt, !decision.isUrgent() && decision.pending() == null);
    }
    noteLag(owed, input, decision);
    block(owed, input, decision, context);
  }

  private void recordPending(Obligation owed, Span pending, EvaluationContext context) {
    OpenKey key = owed.key;
    // A site's debts are dated so that they expire alike.
    long fromMs = context.lane().asUsualMs(state.owedFromMs(key, pending));
    long eventMs = context.lane().eventAsUsualMs(state.firstEventMs(key, pending));
    long settleMs =
        Math.max(0, state.longestSettleMs() - context.lane().spec().graceMs())
            - context.lane().extraLateMs(context.nowMs());
    for (SiteId site : context.unheard()) {
      environment
          .output()
          .accept(new ShardOutput.Pending(site, fromMs, eventMs, key.sinceBeat, settleMs));
    }
    state.recordPending(key.state, pending);
    if (key.listedRules.add(owed.rule)) {
      owed.listedEpoch = 0;
    }
  }

  /** A verdict leaves its rule's backlog once it is on time, or waits for its own cost. */
  private static void noteLag(Obligation owed, KeyEvaluation.Input input, Decision decision) {
    EvaluationContext then = input.key().context();
    LaneRule rule = input.key().rule();
    Span waiting = decision.waiting();
    long onTimeFromMs = then.nowMs() - (then.lags(rule) ? 0 : Timeouts.ALERT_DEADLINE_MS);
    if (owed.key.backlog.delayOf(owed.rule) != null) {
      owed.behindSinceMs = Time.MAX_TIME;
    } else if (!owed.key.hasProposed(rule) && then.hasWatermark()) {
      owed.behindSinceMs =
          waiting == null || waiting.firstMs() > onTimeFromMs
              ? Time.MAX_TIME
              : Math.max(owed.behindSinceMs, waiting.firstMs());
    }
  }

  /** Notes what a decision has left the obligation waiting for, and what is to wake it. */
  private void block(
      Obligation owed, KeyEvaluation.Input input, Decision decision, EvaluationContext context) {
    LaneRule rule = input.key().rule();
    Blocker forBeat = context.keepsUp(rule) ? Blocker.BEAT : Blocker.BACKLOG;
    boolean isDue = decision.cutShort();
    if (owed.ends == null) {
      owed.awaits = owed.pending != null ? Blocker.SITE : Blocker.ACTIVATION;
      owed.sinceMs = Time.MAX_TIME;
    } else if (!input.key().context().hasWatermark() && !rule.isPreparing()) {
      owed.awaits = forBeat;
      owed.wakeBeat = EvaluationContext.NOT_YET + 1;
    } else if (decision.needsBeat()
        && !input.mayRaise()
        && followsUndecidedVersion(owed.key, rule)) {
      owed.awaits = Blocker.VERSION;
    } else if (decision.needsBeat() && !input.mayRaise()) {
      owed.awaits = lane.isHeldUpElsewhere(owed.key, rule) ? Blocker.VERSION : Blocker.COMMIT;
      owed.wakeBeat = Obligation.NEXT_MOVE;
      if (!hasRoomForAlerts(rule.id())) {
        // A backlog's turns rest until the log has room, whereas each beat would wake it.
        owed.joinBacklog(rule, context.nowMs());
        owed.key.countAsBulk();
        isDue |= owed.isPostponed(context);
      }
    } else if (decision.needsBeat()) {
      // A request for an exhibit may be lost, and the watermark that counts may not be the lane's.
      boolean polls =
          (owed.goesOn && owed.awaitedSlow == null)
              || (!decision.exhibits().isEmpty() && (owed.goesOn || forBeat == Blocker.BEAT));
      owed.awaits = forBeat;
      owed.wakeBeat = polls ? Obligation.NEXT_MOVE : nextBeatOf(input);
    } else if (owed.key.hasProposed(rule) && !owed.hasUrgentPull()) {
      owed.awaits = Blocker.COMMIT;
    } else if (owed.pull != null || owed.queuedPull != null) {
      owed.awaits = Blocker.ANSWER;
      owed.sinceMs = owed.hasUrgentPull() ? owed.sinceMs : Time.MAX_TIME;
    } else {
      owed.awaits = forBeat;
      owed.wakeBeat = Obligation.NEXT_MOVE;
    }
    if (owed.key.backlog.delayOf(owed.rule) != null) {
      // It no longer shows that it waits for an earlier version, so nothing else would wake it.
      owed.wakeBeat = owed.awaits == Blocker.VERSION ? Obligation.NEXT_MOVE : owed.wakeBeat;
      owed.awaits = Blocker.COSTLY_KEY;
    }
    if (isDue || state.slowSites().holdUp(owed, rule)) {
      open.wake(owed);
    }
  }

  /** The first beat after the watermark in which one of the known events was saved. */
  private static long nextBeatOf(KeyEvaluation.Input input) {
    long asOfBeat = input.key().context().asOfBeat();
    if (input.key().events() instanceof PagedList) {
      return asOfBeat + 1;
    }
    return input.key().events().stream()
        .mapToLong(PushedEvent::savedBeat)
        .filter(beat -> beat > asOfBeat)
        .min()
        .orElse(Obligation.NEXT_MOVE);
  }

  /** A backlog rests while its alerts wait for the log, since it could raise no more. */
  boolean hasRoomForAlerts(int id) {
    LaneRule rule = state.lane().member(id);
    return rule == null || rule.isPreparing() || !environment.proposer().isFull(rule.rule().name());
  }
}
