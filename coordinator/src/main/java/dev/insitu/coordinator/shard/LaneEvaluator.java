package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.Decision;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeyEvaluation;
import dev.insitu.coordinator.evaluation.PausedKeySplitter;
import dev.insitu.coordinator.gaps.DeletedRuleGaps;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.memory.DecidedFloods;
import dev.insitu.coordinator.pending.ListedWindows;
import dev.insitu.coordinator.pending.PendingLister;
import dev.insitu.coordinator.pull.LargeKeyTransfer;
import dev.insitu.coordinator.pull.PullRound;
import dev.insitu.coordinator.pull.RequestRound;
import dev.insitu.coordinator.pull.SiteRequests;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one lane's due keys in one shard, and acts on the decisions: it proposes alerts, and
 * fetches and pulls what is missing. Each rule gets a small budget for each key. One that overruns
 * it goes on in the background, while the key's other rules are evaluated here as usual.
 */
public final class LaneEvaluator {
  /** However long the queue is, a key gets this share of the full budget. */
  private static final int LEAST_SHARE = 16;

  /** What it costs to unpack a key, look at its weight and pack it again. */
  private static final long UNITS_PER_KEY = 4_000;

  private static final long UNITS_PER_RULE = 200;

  /** What each site's allowance can add to the evaluation of an ordinary key. */
  private static final long UNITS_PER_SITE = 4_000;

  /** What a turn costs in which a large key only writes some of its events to the disk. */
  private static final long UNITS_PER_WRITING = BackgroundWork.INLINE_UNITS;

  public final LaneState state;
  public final PendingLister lister;

  private final ShardEnvironment environment;
  private final Executor shard;
  private final Map<String, Long> workByRule;
  private final SiteRequests requests;
  private final DeletedRuleGaps deletedRules;
  private final ProposedAlerts proposals;
  private final OpenKeys open;
  private final IntPredicate mayWorkOff = this::hasRoomForAlerts;
  private final DecidedFloods floods = new DecidedFloods();

  /** All lanes of the shard. A rule that was replaced may have ended in any of them. */
  private final Collection<LaneEvaluator> lanes;

  /** It grows whenever the rules or the sites that count change. */
  private int epoch = 1;

  LaneEvaluator(
      LaneState state,
      ShardEnvironment environment,
      Executor shard,
      Map<String, Long> workByRule,
      Collection<LaneEvaluator> lanes,
      ListedWindows listed) {
    this.state = state;
    this.lister = new PendingLister(this, listed);
    this.environment = environment;
    this.shard = shard;
    this.workByRule = workByRule;
    this.requests = new SiteRequests(state, environment.output());
    this.deletedRules = new DeletedRuleGaps(state, environment);
    this.proposals = new ProposedAlerts(state, environment);
    this.open = state.open();
    this.lanes = lanes;
  }

  Map<Integer, Long> pulls() {
    return requests.pulls();
  }

  boolean hasProposals() {
    return !proposals.isEmpty();
  }

  /** Takes the lane's latest context, and wakes the obligations that it may let go on. */
  void update(EvaluationContext later) {
    EvaluationContext before = state.context();
    state.update(later);
    if (before.lane() != later.lane()
        || later.nowMs() < before.nowMs() - Timeouts.ALERT_DEADLINE_MS) {
      epoch++;
      open.all().forEach(this::reconsider);
      open.table.forgetEndedRules();
    } else if (!before.unheard().equals(later.unheard())
        || !later.allowances().leavesOutSameSites(before.allowances())) {
      epoch++;
      onSitesChanged();
    }
    if (!before.hasWatermark() && later.hasWatermark()) {
      open.table.waitingFor(Blocker.BACKLOG).toList().forEach(open::wake);
    }
    if (endsSuspension(before, later)) {
      open.all().forEach(this::resume);
    }
    proposals.wakeAnswered();
  }

  /**
   * What is due already, or waits for a beat, a lookup or the log, will see the change in its turn.
   * So changes that follow each other closely cost no more than one.
   */
  private void onSitesChanged() {
    open.table
        .waitingFor(
            Blocker.SITE, Blocker.BACKLOG, Blocker.VERSION, Blocker.ANSWER, Blocker.COSTLY_KEY)
        .toList()
        .forEach(open::wake);
  }

  /** The rules or the clock have changed, which bears on every verdict. */
  private void reconsider(OpenKey key) {
    for (Obligation owed : key.obligations) {
      // Work for a rule whose span has changed could answer for windows that are no longer its own.
      if (owed.background != null && !isUnchanged(owed.background.member)) {
        owed.ends = Span.hull(owed.cancelBackground(), owed.ends);
        owed.awaits = Blocker.TURN;
      }
    }
    open.wake(key);
  }

  private void resume(OpenKey key) {
    Span suspended = key.hull(owed -> owed.suspended);
    if (suspended != null) {
      key.obligations.forEach(owed -> owed.suspended = null);
      key.fresh = suspended.hull(key.fresh);
      open.wake(key);
    }
  }

  /** Whether a preparing rule has been activated, has left, or has got a watermark. */
  private boolean endsSuspension(EvaluationContext before, EvaluationContext later) {
    for (LaneRule rule : before.lane().members()) {
      if (rule.isPreparing()
          && (!isUnchanged(rule)
              || !before.forRule(rule).hasWatermark() && later.forRule(rule).hasWatermark())) {
        return true;
      }
    }
    return false;
  }

  private boolean isUnchanged(LaneRule rule) {
    LaneRule now = state.lane().member(rule.id());
    return now != null && now.spec().equals(rule.spec());
  }

  /** Wakes what waited for this move of the beat or a watermark, or for a request that is lost. */
  void onMoved(boolean hasReconnected) {
    open.table.wakeExpected(open::wake);
    if (hasReconnected) {
      for (Obligation owed : open.table.waitingFor(Blocker.ANSWER, Blocker.COSTLY_KEY).toList()) {
        open.table.checkTimer(owed, open::wake);
      }
    }
  }

  void tick() {
    floods.poll(state, environment.memory());
    for (Obligation owed : costly()) {
      if (owed.background != null && deletedRules.mayGiveUp(owed.key, owed.background)) {
        owed.cancelBackground();
        open.wake(owed);
      }
    }
  }

  /** Adds the keys whose verdicts wait for their own cost, and counts their work so far. */
  void collectCostly(List<ShardStats.CostlyKey> keys) {
    for (Obligation owed : costly()) {
      KeyState key = owed.key.state;
      LargeKeyTransfer.Delay delay = owed.key.backlog.delayOf(owed.rule);
      if (owed.background != null) {
        String rule = owed.background.ruleName();
        workByRule.merge(rule, owed.background.work.takeSpent(), Long::sum);
        keys.add(
            new ShardStats.CostlyKey(rule, key.key, key.events().size(), owed.background.sinceMs));
      } else if (delay != null && delay.isLong(state.context().nowMs())) {
        keys.add(
            new ShardStats.CostlyKey(delay.rule(), key.key, key.events().size(), delay.sinceMs()));
      }
    }
  }

  private List<Obligation> costly() {
    return open.size() == 0 ? List.of() : open.table.waitingFor(Blocker.COSTLY_KEY).toList();
  }

  void cancelBackground() {
    costly().forEach(Obligation::cancelBackground);
  }

  public boolean hasDue(WorkClass workClass) {
    return open.table.next(workClass, mayWorkOff, false) != null;
  }

  /** Evaluates the key of the class's next obligation, if any, and returns the work that took. */
  long evaluateNext(WorkClass workClass) {
    Obligation next = open.table.next(workClass, mayWorkOff, true);
    if (next == null) {
      return 0;
    }
    OpenKey key = next.key;
    EvaluationContext context = state.context();
    key.takeRecheckIfDue(context.nowMs());
    if (key.backlog.keepWithin(
        environment.memory(), key.openFromMs(), state.evictBeforeMs(), context)) {
      open.table.take(next);
      open.wake(next);
      return UNITS_PER_WRITING;
    }
    floods.watch(key, environment.memory(), context.nowMs());
    oweGapIfExpired(key, context);
    key.forgetAnsweredProposals(alert -> isLogged(key, alert));
    long units = evaluate(key, workClass, next.isPostponed(context));
    file(key);
    return units;
  }

  /** A backlog rests while its alerts wait for the log, since it could raise no more. */
  private boolean hasRoomForAlerts(int id) {
    LaneRule rule = state.lane().member(id);
    return rule == null || rule.isPreparing() || !environment.proposer().isFull(rule.rule().name());
  }

  /**
   * Evaluates the key's obligations that are due, and all of them if it has ends that are
   * unweighed.
   *
   * @param worksOff whether that includes those that are postponed
   */
  private long evaluate(OpenKey key, WorkClass workClass, boolean worksOff) {
    EvaluationContext context = state.context();
    Span fresh = key.fresh;
    Span unweighed = Span.hull(fresh, key.ofAllRules.ends);
    long sinceMs = Math.min(key.ofAllRules.sinceMs, context.nowMs());
    key.fresh = null;
    List<Obligation> taken = new ArrayList<>(key.obligations.size());
    Span ends = unweighed;
    for (Obligation owed : key.obligations) {
      if (unweighed != null || owed.isDue() && (worksOff || !owed.isPostponed(context))) {
        taken.add(owed);
        ends = Span.hull(ends, Span.hull(owed.ends, owed.pending));
      }
      if (owed.background != null) {
        owed.background.defer(fresh);
      }
    }
    ends = unexpired(ends);
    if (ends != null && !state.coverage().require(key.state.key, key.isUrgent())) {
      awaitLookup(key, taken, ends);
      return UNITS_PER_KEY;
    }

    List<LaneRule> weighed = unweighed != null ? state.lane().members() : rulesOf(taken);
    List<LaneRule> doubted =
        ends == null ? List.of() : state.rulesInDoubt(key.state, ends, weighed);
    long units = UNITS_PER_KEY + UNITS_PER_RULE * weighed.size();

    for (Obligation owed : taken) {
      if (!isAmong(owed, doubted)) {
        lister.onChanged(key, owed.rule, drop(owed));
      }
    }
    requests.pullOn(key);
    if (ends != null && !doubted.isEmpty()) {
      fetch(key, doubted, ends);
      long budget = budget(doubted.size(), workClass);
      for (LaneRule member : doubted) {
        Obligation owed = key.owe(member.id());
        owed.sinceMs = Math.min(owed.sinceMs, sinceMs);
        joinBacklog(owed, member);
        Span wasInProgress = owed.ends;
        Span wasPending = owed.pending;
        units += evaluate(owed, member, unweighed, fresh, worksOff, budget);
        if (key.fetch != null) {
          continue;
        } else if (!isStillListed(owed, wasPending)) {
          lister.onChanged(key, owed.rule, Span.hull(wasInProgress, wasPending));
        } else if (key.hasStatements || !Objects.equals(wasInProgress, owed.ends)) {
          lister.onChanged(key, owed.rule, wasInProgress);
        }
        owed.listedEpoch = epoch;
      }
    } else if (!key.any(owed -> owed.ends != null)) {
      key.fetch = null;
    }
    if (key.fetch == null || doubted.isEmpty()) {
      lister.onEvaluated(key, unweighed);
      key.hasStatements = false;
    }
    return units;
  }

  /** It shrinks while many keys wait, but not so far that an ordinary key would count as costly. */
  private long budget(int rules, WorkClass workClass) {
    long share =
        BackgroundWork.INLINE_UNITS / Math.min(LEAST_SHARE, rules + open.table.due(workClass) / 4);
    long forSites = UNITS_PER_SITE * state.context().covered().size();
    return Math.min(BackgroundWork.INLINE_UNITS, share + forSites);
  }

  private boolean isLogged(OpenKey key, OpenKey.Proposed alert) {
    Long endMs =
        environment.alertLog().alertedEnds(alert.rule(), key.state.key).higher(alert.endMs() - 1);
    return endMs != null && endMs == alert.endMs();
  }

  private @Nullable Span unexpired(@Nullable Span ends) {
    Span left = ends == null ? null : ends.within(state.context().horizonMs(), Time.MAX_TIME - 1);
    return left == null || left.isEmpty() ? null : left;
  }

  private List<LaneRule> rulesOf(List<Obligation> some) {
    return state.lane().members().stream()
        .filter(rule -> some.stream().anyMatch(owed -> owed.rule == rule.id()))
        .toList();
  }

  private static boolean isAmong(Obligation owed, List<LaneRule> rules) {
    for (LaneRule rule : rules) {
      if (rule.id() == owed.rule) {
        return true;
      }
    }
    return false;
  }

  /** Ends an obligation's waits, but for its work in the background. Returns the ends it had. */
  private @Nullable Span drop(Obligation owed) {
    open.table.take(owed);
    Span ends = owed.takeUndecided();
    owed.behindSinceMs = Time.MAX_TIME;
    if (owed.background == null || !owed.key.state.isPaged()) {
      owed.pull = null;
    }
    if (owed.background == null && owed != owed.key.ofAllRules) {
      owed.key.backlog.forget(owed.rule);
      owed.awaits = Blocker.ACTIVATION;
    }
    return ends;
  }

  private void fetch(OpenKey key, List<LaneRule> doubted, Span ends) {
    long withinMs = doubted.stream().mapToLong(LaneRule::withinMs).max().orElseThrow();
    long fromMs = ends.events(withinMs).firstMs();
    key.fetch =
        RequestRound.fetch(
            key.fetch,
            key.state,
            party -> key.backlog.fetches(party, doubted, fromMs),
            fromMs,
            !key.backlog.fetchesInBulk(),
            state.context(),
            environment.output());
  }

  /** Ends that were pending before need no new look, unless something has changed for them. */
  private boolean isStillListed(Obligation owed, @Nullable Span wasPending) {
    return owed.listedEpoch == epoch
        && wasPending != null
        && owed.pending != null
        && owed.pending.contains(wasPending)
        && owed.pending.firstMs() == wasPending.firstMs();
  }

  /** Whether a window that was listed has neither expired nor got an alert that stands for it. */
  public boolean isUndecided(LaneRule member, PendingWindow window) {
    long quietMs = member.rule().quietMs();
    Long nearMs =
        environment
            .alertLog()
            .alertedEnds(window.rule(), window.key())
            .higher(window.endMs() - quietMs);
    return !window.waitingFor().isEmpty()
        && !window.isListedByAnother(member.rule())
        && window.endMs() >= state.context().horizonMs()
        && (nearMs == null || nearMs - window.endMs() >= quietMs);
  }

  /** What a replay reopens under a rule that the log shows lagging is the last owner's backlog. */
  private void joinBacklog(Obligation owed, LaneRule rule) {
    EvaluationContext context = state.context();
    if (rule.isPreparing() || owed.background != null) {
      return;
    }
    long loggedLagMs = owed.key.isUrgent() ? 0 : environment.alertLog().lagMsOf(rule.rule().name());
    if (context.lags(rule)) {
      owed.joinBacklog(
          rule, context.allowances().laggingBeat(rule, context.unheard()) * context.beatMs());
    } else if (loggedLagMs > 0) {
      owed.joinBacklog(rule, context.nowMs() - Timeouts.ALERT_DEADLINE_MS);
    }
  }

  /** No rule can weigh the key before it has been looked up. */
  private void awaitLookup(OpenKey key, List<Obligation> taken, Span ends) {
    Obligation all = key.ofAllRules;
    for (Obligation owed : taken) {
      all.sinceMs = Math.min(all.sinceMs, owed.sinceMs);
      drop(owed);
    }
    all.ends = ends;
    if (!key.awaitsLookup()) {
      // Only its name is kept, since the key may be parked meanwhile.
      String name = key.state.key;
      state.coverage().await(name, () -> onLookedUp(name));
    }
    all.awaits =
        switch (key.origin) {
          case LIST -> Blocker.RELISTING;
          case REPLAY -> Blocker.REPLAY;
          case BULK, SHORT_REPORT -> Blocker.LOOKUP;
        };
  }

  private void onLookedUp(String name) {
    OpenKey key = open.get(name);
    if (key != null && key.awaitsLookup()) {
      key.ofAllRules.awaits = Blocker.TURN;
      open.wake(key);
    }
  }

  /**
   * Evaluates one rule's ends, or notes why it can't yet.
   *
   * @param fresh those of the unweighed ends that new statements bear on
   */
  private long evaluate(
      Obligation owed,
      LaneRule member,
      @Nullable Span unweighed,
      @Nullable Span fresh,
      boolean worksOff,
      long budget) {
    EvaluationContext context = state.context();
    Span all = unexpired(Span.hull(unweighed, owed.takeUndecided()));
    Span ends = all == null ? null : all.within(member.fromMs(), member.untilMs() - 1);
    if (owed.background != null || ends == null || ends.isEmpty()) {
      open.table.take(owed);
      return 0;
    } else if (owed.key.fetch != null) {
      awaitAnswers(owed, ends);
      return 0;
    }
    boolean isNext = member.isPreparing() || !followsUndecidedVersion(owed.key, member);
    WorkBudget extra = WorkBudget.of(BackgroundWork.INLINE_UNITS);
    owed.goesOn = false;
    if (isNext && goOnWithoutLeftOut(owed, member, ends, extra)) {
      return extra.spent();
    } else if (owed.awaitsAnswers(fresh, context)) {
      awaitAnswers(owed, ends);
      return extra.spent();
    } else if (!worksOff && owed.isPostponed(context)) {
      owed.ends = ends;
      open.wake(owed);
      return extra.spent();
    }
    open.table.take(owed);
    KeyEvaluation.Input input =
        input(owed.key, member, ends, member.isPreparing() || isNext && mayRaise(owed.key, member));
    WorkBudget work = WorkBudget.of(budget);
    try {
      act(owed, input, PausedKeySplitter.decide(input, resumedMs(owed.key, member), work), context);
    } catch (WorkBudget.Exceeded overrun) {
      moveToBackground(owed, input);
    }
    workByRule.merge(member.rule().name(), work.spent(), Long::sum);
    return extra.spent() + work.spent();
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
  private boolean followsUndecidedVersion(OpenKey key, LaneRule member) {
    for (Obligation owed : key.obligations) {
      LaneRule earlier =
          owed.rule < member.id() && owed.ends != null && owed.awaits != Blocker.COMMIT
              ? state.lane().member(owed.rule)
              : null;
      if (earlier != null
          && !earlier.isPreparing()
          && earlier.rule().name().equals(member.rule().name())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Acts on what the other sites prove while some are left out for the rule, and returns whether
   * there is any such thing. If not, the key is evaluated with all sites, as of the rule's
   * watermark, so that the backlog is worked off in order. So is a key that is costly.
   */
  private boolean goOnWithoutLeftOut(Obligation owed, LaneRule member, Span ends, WorkBudget work) {
    OpenKey key = owed.key;
    EvaluationContext context = state.context().withoutLeftOut(member);
    if (context == null
        || key.state.parties().stream().noneMatch(party -> context.hears(party.site))
        || !mayRaise(key, member)) {
      return false;
    }
    KeyEvaluation.Input input = input(key, member, ends, true, context);
    Decision decision;
    try {
      decision = PausedKeySplitter.decide(input, resumedMs(key, member), work);
    } catch (WorkBudget.Exceeded overrun) {
      return false;
    }
    if (decision.isUrgent()) {
      owed.goesOn = true;
      open.table.take(owed);
      act(owed, input, decision.withoutPending(), context);
    }
    return decision.isUrgent();
  }

  private long resumedMs(OpenKey key, LaneRule member) {
    return key.backlog.resumedMs(member, environment.memory());
  }

  private boolean mayRaise(OpenKey key, LaneRule member) {
    return !isHeldUpElsewhere(key, member) && !environment.proposer().isFull(member.rule().name());
  }

  private boolean isHeldUpElsewhere(OpenKey key, LaneRule member) {
    return lanes.stream().anyMatch(other -> other != this && other.holdsUp(key.state.key, member));
  }

  public KeyEvaluation.Input input(OpenKey key, LaneRule member, Span ends, boolean mayRaise) {
    return input(key, member, ends, mayRaise, state.context());
  }

  private KeyEvaluation.Input input(
      OpenKey key, LaneRule member, Span ends, boolean mayRaise, EvaluationContext context) {
    String rule = member.rule().name();
    Obligation owed = key.of(member.id());
    PullRound pull = owed == null ? null : owed.pull;
    return new KeyEvaluation.Input(
        state.snapshot(key.state, member, ends, context),
        ends,
        environment.alertLog().alertedEnds(rule, key.state.key),
        key.proposed.stream()
            .filter(alert -> alert.rule().equals(rule))
            .map(OpenKey.Proposed::endMs)
            .toList(),
        pull == null ? null : pull.plan,
        PullRound.answeredRounds(pull),
        state.marker().catchUp(key.state.key, member) && mayRaise,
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
        member.rule(),
        work -> PausedKeySplitter.decide(input, resumedMs, work),
        decision -> finish(owed, costly, input, decision),
        environment.workers(),
        shard);
  }

  /** A decision that left sites out is dropped if the unheard sites have changed since. */
  private void finish(
      Obligation owed, Obligation.Background costly, KeyEvaluation.Input input, Decision decision) {
    owed.background = null;
    workByRule.merge(costly.ruleName(), costly.work.takeSpent(), Long::sum);
    EvaluationContext then = input.key().context();
    Span again = costly.deferred;
    if (then.unheard().isEmpty() || then.unheard().equals(state.context().unheard())) {
      if (decision.cutShort()) {
        owed.key.backlog.noteUnfinished(costly.member, costly.ends, owed.sinceMs);
      }
      act(owed, input, decision, state.context());
      lister.onChanged(owed.key, owed.rule, input.ends());
      lister.onEvaluated(owed.key, null);
      again =
          decision.needsBeat()
                  && then.asOfBeat() != state.context().forRule(costly.member).asOfBeat()
              ? Span.hull(decision.waiting(), again)
              : again;
    } else {
      again = input.ends().hull(again);
    }
    if (again != null) {
      owed.ends = again.hull(owed.ends);
      open.wake(owed);
    }
    file(owed.key);
  }

  private void act(
      Obligation owed, KeyEvaluation.Input input, Decision decision, EvaluationContext context) {
    OpenKey key = owed.key;
    LaneRule rule = input.key().rule();
    Span ends = input.ends();
    decision.alerts().forEach(alert -> proposals.propose(key, rule.rule(), alert));
    owed.ends = decision.waiting();
    owed.pending = decision.pending();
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
    noteLag(owed, input, decision);
    block(owed, input, decision, context);
  }

  private void recordPending(Obligation owed, Span pending, EvaluationContext context) {
    OpenKey key = owed.key;
    long fromMs = state.owedFromMs(key.state, pending);
    long eventMs = state.firstEventMs(key.state, pending);
    for (SiteId site : context.unheard()) {
      environment.output().accept(new ShardOutput.Pending(site, fromMs, eventMs, key.sinceBeat));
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
      owed.awaits = isHeldUpElsewhere(owed.key, rule) ? Blocker.VERSION : Blocker.COMMIT;
      owed.wakeBeat = Obligation.NEXT_MOVE;
      if (!hasRoomForAlerts(rule.id())) {
        // A backlog's turns rest until the log has room, whereas each beat would wake it.
        owed.joinBacklog(rule, context.nowMs());
        isDue |= owed.isPostponed(context);
      }
    } else if (decision.needsBeat()) {
      // A request for an exhibit may be lost, and the watermark that counts may not be the lane's.
      boolean polls = owed.goesOn || !decision.exhibits().isEmpty() && forBeat == Blocker.BEAT;
      owed.awaits = forBeat;
      owed.wakeBeat = polls ? Obligation.NEXT_MOVE : nextBeatOf(input);
    } else if (owed.key.hasProposed(rule) && !owed.hasUrgentPull()) {
      owed.awaits = Blocker.COMMIT;
    } else if (owed.pull != null) {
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
    if (isDue) {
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

  /** Indexes what the key still owes, or closes it. */
  private void file(OpenKey key) {
    if (key.takeRecheckIfDue(state.context().nowMs())) {
      open.wake(key);
    }
    for (Obligation owed : key.obligations) {
      LaneRule rule = owed.awaits == Blocker.VERSION ? state.lane().member(owed.rule) : null;
      if (rule != null && owed.wakeBeat == OpenKey.NO_BEAT && !followsUndecidedVersion(key, rule)) {
        open.wake(owed);
      }
    }
    if (open.file(key)) {
      requests.onDecided(key);
      open.close(key);
    }
    if (lanes.size() > 1 && key.inProgressFromMs() == Time.MAX_TIME) {
      lanes.forEach(other -> other.wakeLaterVersions(key.state.key));
    }
  }

  /** Another lane has decided the key. By the next beat it may have new ends open again. */
  private void wakeLaterVersions(String name) {
    OpenKey key = open.get(name);
    if (key != null && key.any(owed -> owed.blocker() == Blocker.VERSION)) {
      open.wake(key);
    }
  }

  /**
   * Ends that grew too old while they waited for the log or a lagging rule are owed a gap record.
   */
  private void oweGapIfExpired(OpenKey key, EvaluationContext context) {
    // A site that comes and goes makes the same ends pending for a while, but they still need the
    // rule that lags.
    Span pending = key.hull(owed -> owed.pending);
    Span blocked =
        Span.hull(
            pending == null ? null : context.endsOfLaggingRules(pending),
            key.hull(owed -> owed.ends));
    // A wait for young ends loses nothing, and must not count against old ones that join it.
    if (blocked == null || blocked.firstMs() >= context.nowMs() - Time.EVALUATED_MS) {
      key.safeFromExpiryMs = context.nowMs();
    } else if (blocked.firstMs() < context.horizonMs()
        && !key.backlog.ownsGap(context.nowMs())
        && key.safeFromExpiryMs - Time.EVALUATED_MS < context.horizonMs()) {
      // Ends that were opened from the beginning of time expire too, though no event lies there.
      long eventMs = state.firstEventMs(key.state, blocked);
      for (KeyState.Party party : key.state.parties()) {
        environment
            .output()
            .accept(new ShardOutput.Pending(party.site, blocked.firstMs(), eventMs, key.sinceBeat));
      }
    }
  }

  /**
   * Whether this lane may have an undecided window of the key, under a rule that another replaced.
   * Windows that wait for an unheard site do not count, or two lanes could wait for each other.
   */
  private boolean holdsUp(String key, LaneRule later) {
    if (!state.parked().isEmpty() && replacedBy(later).findAny().isPresent()) {
      state.parked().resume(key);
    }
    OpenKey own = open.get(key);
    return own != null
        && own.inProgressFromMs() < later.fromMs()
        && replacedBy(later).anyMatch(own::mayBeUndecided);
  }

  private Stream<LaneRule> replacedBy(LaneRule later) {
    return state.lane().members().stream()
        .filter(rule -> rule.untilMs() == later.fromMs())
        .filter(rule -> rule.rule().name().equals(later.rule().name()));
  }
}
