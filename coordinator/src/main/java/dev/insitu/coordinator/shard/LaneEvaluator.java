package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.Decision;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeyEvaluation;
import dev.insitu.coordinator.evaluation.PausedKeySplitter;
import dev.insitu.coordinator.gaps.DeletedRuleGaps;
import dev.insitu.coordinator.memory.DecidedFloods;
import dev.insitu.coordinator.pending.ListedWindows;
import dev.insitu.coordinator.pending.PendingLister;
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
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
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
  private final DecidedFloods floods = new DecidedFloods();

  /** All lanes of the shard. A rule that was replaced may have ended in any of them. */
  private final Collection<LaneEvaluator> lanes;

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
    this.lanes = lanes;
  }

  Map<Integer, Long> pulls() {
    return requests.pulls();
  }

  void collectWaits(Map<String, Wait> byRule) {
    Wait.collect(state, byRule);
    proposals.collectWaits(byRule);
    for (LaneRule rule : state.lane().members()) {
      if (state.context().keepsUp(rule) && isShownLagging(rule)) {
        String name = rule.rule().name();
        Wait logged = new Wait(Wait.Cause.OVERDUE_KEYS, environment.alertLog().lagMsOf(name));
        byRule.merge(name, logged, Wait::longer);
      }
    }
  }

  boolean hasProposals() {
    return !proposals.isEmpty();
  }

  /** Takes the lane's latest context, and wakes the keys that it may let go on. */
  void update(EvaluationContext later) {
    EvaluationContext before = state.context();
    state.update(later);
    if (before.lane() != later.lane()) {
      // Work for a rule whose span has changed could answer for windows that are no longer its own.
      state.open().all().forEach(key -> key.cancelBackground(rule -> !isUnchanged(rule)));
    }
    if (before.lane() != later.lane()
        || !before.unheard().equals(later.unheard())
        || !later.allowances().leavesOutSameSites(before.allowances())) {
      state.open().all().forEach(key -> key.hasStalePending = true);
      state.open().all().forEach(state.open()::wake);
    }
    if (endsSuspension(before, later)) {
      state.open().all().stream().filter(OpenKey::resume).forEach(state.open()::wake);
    }
    proposals.wakeAnswered();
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

  /**
   * Wakes the keys that wait for the watermark, or for a request that may be lost, and those whose
   * costly verdict is given up.
   */
  void wakeWaiting() {
    EvaluationContext context = state.context();
    for (OpenKey key : state.open().all()) {
      if (key.abandonBackground(costly -> deletedRules.mayGiveUp(key, costly))) {
        state.open().wake(key);
      }
      if (key.waiting != null && !key.awaitsLookup && key.mayGoOn(context)) {
        state.open().wake(key);
      }
    }
  }

  void tick() {
    floods.poll(state, environment.memory());
  }

  void cancelBackground() {
    state.open().all().forEach(key -> key.cancelBackground(rule -> true));
  }

  /**
   * Evaluates the key that has waited longest, and returns the units of work that this took. Its
   * rules that lag or are preparing are postponed.
   */
  long evaluateNext() {
    return evaluate(state.open().due().take(), false);
  }

  /** The same for a postponed key, with all its rules. It takes no work if there is none. */
  long evaluatePostponed() {
    OpenKey key = state.open().due().takePostponed(this::hasRoomForAlerts);
    return key == null ? 0 : evaluate(key, true);
  }

  boolean hasPostponed() {
    return state.open().due().hasPostponed(this::hasRoomForAlerts);
  }

  /** A backlog rests while its alerts wait for the log, since it could raise no more. */
  private boolean hasRoomForAlerts(int id) {
    LaneRule rule = state.lane().member(id);
    return rule == null || rule.isPreparing() || !environment.proposer().isFull(rule.rule().name());
  }

  private long evaluate(OpenKey key, boolean idle) {
    EvaluationContext context = state.context();
    takeRecheckIfDue(key);
    if (key.backlog.keepWithin(
        environment.memory(), key.openFromMs(), state.evictBeforeMs(), context)) {
      state.open().wake(key);
      return UNITS_PER_WRITING;
    }
    floods.watch(key, environment.memory(), context.nowMs());
    Span fresh = key.fresh;
    key.background.values().forEach(costly -> costly.defer(fresh));
    Span news = Span.hull(fresh, key.waiting);
    Span pending = key.pending;
    Span ends = takeUndecided(key, context);
    if (ends != null && !state.coverage().require(key.state.key, key.urgent)) {
      key.waiting = ends;
      key.rules.setInDoubt(List.of());
      awaitLookup(key);
      return UNITS_PER_KEY;
    }
    long units = UNITS_PER_KEY + UNITS_PER_RULE * state.lane().members().size();
    List<LaneRule> doubted = ends == null ? List.of() : state.rulesInDoubt(key.state, ends);
    Predicate<Integer> isUndecided =
        id ->
            doubted.stream().anyMatch(rule -> rule.id() == id)
                || key.state.isPaged() && key.background.containsKey(id);
    key.pulls.keySet().removeIf(isUndecided.negate());
    key.backlog.retain(isUndecided.or(key.background::containsKey));
    requests.pullOn(key);
    key.rules.setInDoubt(doubted);
    doubted.forEach(rule -> joinBacklog(key, rule));
    if (ends != null && !doubted.isEmpty()) {
      long withinMs = doubted.stream().mapToLong(LaneRule::withinMs).max().orElseThrow();
      long fromMs = ends.events(withinMs).firstMs();
      key.fetch =
          RequestRound.fetch(
              key.fetch,
              key.state,
              party -> key.backlog.fetches(party, doubted, fromMs),
              fromMs,
              !key.backlog.fetchesInBulk(),
              context,
              environment.output());
      if (key.fetch == null) {
        units += evaluate(key, ends, fresh, doubted, idle);
      } else {
        key.waiting = ends;
      }
    }
    if (key.fetch == null || doubted.isEmpty()) {
      relist(key, news, pending);
    }
    closeIfDecided(key);
    return units;
  }

  /** Ends that were pending before need no new look, unless something has changed for them. */
  private void relist(OpenKey key, @Nullable Span news, @Nullable Span wasPending) {
    boolean same =
        !key.hasStalePending
            && wasPending != null
            && key.pending != null
            && key.pending.contains(wasPending)
            && key.pending.firstMs() == wasPending.firstMs();
    lister.onEvaluated(key, same ? news : Span.hull(news, wasPending));
    key.hasStalePending = false;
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

  private boolean isShownLagging(LaneRule rule) {
    return environment.alertLog().lagMsOf(rule.rule().name()) > 0;
  }

  /** What a replay reopens under a rule that the log shows lagging is the last owner's backlog. */
  private void joinBacklog(OpenKey key, LaneRule rule) {
    EvaluationContext context = state.context();
    if (rule.isPreparing() || key.background.containsKey(rule.id())) {
      return;
    }
    if (context.lags(rule)) {
      key.rules.joinBacklog(
          rule, context.allowances().laggingBeat(rule, context.unheard()) * context.beatMs());
    } else if (!key.urgent && isShownLagging(rule)) {
      key.rules.joinBacklog(
          rule, Math.min(key.sinceBeat, context.nowMs() / context.beatMs()) * context.beatMs());
    }
  }

  /** Another lane is done with the key for now. By the next beat it may well be busy again. */
  private void wakeHeld(String name) {
    OpenKey key = state.openKey(name);
    if (key != null && key.awaitsOtherLane && key.waiting != null) {
      key.awaitsOtherLane = false;
      state.open().wake(key);
    }
  }

  private void awaitLookup(OpenKey key) {
    if (!key.awaitsLookup) {
      key.awaitsLookup = true;
      // Only its name is kept, since the key may be parked meanwhile.
      String name = key.state.key;
      state.coverage().await(name, () -> onLookedUp(name));
    }
  }

  private void onLookedUp(String name) {
    OpenKey key = state.openKey(name);
    if (key != null && key.awaitsLookup) {
      key.awaitsLookup = false;
      state.open().wake(key);
    }
  }

  /** The fresh ends are those that new statements bear on. */
  private long evaluate(
      OpenKey key, Span ends, @Nullable Span fresh, List<LaneRule> doubted, boolean idle) {
    long budget =
        BackgroundWork.INLINE_UNITS
            / Math.min(LEAST_SHARE, doubted.size() + state.open().due().size() / 4);
    long units = 0;
    Set<String> undecided = new HashSet<>();
    for (LaneRule member : doubted) {
      String rule = member.rule().name();
      Span own = ends.within(member.fromMs(), member.untilMs() - 1);
      PullRound pull = key.pulls.get(member.id());
      if (key.background.containsKey(member.id())) {
        continue;
      }
      // The versions of a rule take turns to raise alerts. One that is preparing raises none.
      Set<String> ahead = member.isPreparing() ? new HashSet<>() : undecided;
      WorkBudget extra = WorkBudget.of(BackgroundWork.INLINE_UNITS);
      boolean goesOn = !ahead.contains(rule) && goOnWithoutLeftOut(key, member, own, extra);
      key.rules.setGoingOn(member, goesOn);
      units += extra.spent();
      if (goesOn) {
        ahead.add(rule);
      } else if (pull != null && OpenKey.awaitsAnswers(pull, fresh, state.context())) {
        key.waiting = own.hull(key.waiting);
        ahead.add(rule);
      } else if (!idle && key.rules.isPostponed(member, state.context())) {
        key.waiting = own.hull(key.waiting);
        key.awaitedBeats.put(member.id(), OpenKey.NO_BEAT);
        state.open().due().postpone(key, member.id(), state.context().nowMs());
        ahead.add(rule);
      } else {
        KeyEvaluation.Input input =
            input(
                key,
                member,
                own,
                member.isPreparing() || !ahead.contains(rule) && mayRaise(key, member));
        WorkBudget work = WorkBudget.of(budget);
        try {
          Decision decision = PausedKeySplitter.decide(input, resumedMs(key, member), work);
          act(key, input, decision, state.context());
          if (decision.waiting() != null) {
            ahead.add(rule);
          }
        } catch (WorkBudget.Exceeded overrun) {
          moveToBackground(key, input);
        }
        units += work.spent();
        workByRule.merge(rule, work.spent(), Long::sum);
      }
    }
    return units;
  }

  /**
   * Acts on what the other sites prove while some are left out for the rule, and returns whether
   * there is any such thing. If not, the key is evaluated with all sites, as of the rule's
   * watermark, so that the backlog is worked off in order. So is a key that is costly.
   */
  private boolean goOnWithoutLeftOut(OpenKey key, LaneRule member, Span ends, WorkBudget work) {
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
      act(key, input, decision.withoutPending(), context);
    }
    return decision.isUrgent();
  }

  private long resumedMs(OpenKey key, LaneRule member) {
    return key.backlog.resumedMs(member, environment.memory());
  }

  private boolean mayRaise(OpenKey key, LaneRule member) {
    boolean held =
        lanes.stream().anyMatch(other -> other != this && other.holdsUp(key.state.key, member));
    key.awaitsOtherLane |= held;
    return !held && !environment.proposer().isFull(member.rule().name());
  }

  public KeyEvaluation.Input input(OpenKey key, LaneRule member, Span ends, boolean mayRaise) {
    return input(key, member, ends, mayRaise, state.context());
  }

  private KeyEvaluation.Input input(
      OpenKey key, LaneRule member, Span ends, boolean mayRaise, EvaluationContext context) {
    String rule = member.rule().name();
    PullRound pull = key.pulls.get(member.id());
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
        key.mayAwaitExhibits(member, state.context().nowMs()));
  }

  private void moveToBackground(OpenKey key, KeyEvaluation.Input input) {
    LaneRule member = input.key().rule();
    OpenKey.Background costly =
        new OpenKey.Background(member, input.ends(), state.context().nowMs());
    key.background.put(member.id(), costly);
    key.rules.leaveBacklog(member);
    long resumedMs = resumedMs(key, member);
    costly.work.start(
        member.rule(),
        work -> PausedKeySplitter.decide(input, resumedMs, work),
        decision -> finish(key, costly, input, decision),
        environment.workers(),
        shard);
  }

  /** A decision that left sites out is dropped if the unheard sites have changed since. */
  private void finish(
      OpenKey key, OpenKey.Background costly, KeyEvaluation.Input input, Decision decision) {
    key.background.remove(costly.member.id());
    workByRule.merge(costly.ruleName(), costly.work.takeSpent(), Long::sum);
    EvaluationContext then = input.key().context();
    Span again = costly.deferred;
    if (then.unheard().isEmpty() || then.unheard().equals(state.context().unheard())) {
      if (decision.cutShort()) {
        key.backlog.noteUnfinished(costly.member, costly.ends, key.unblockedMs);
      }
      act(key, input, decision, state.context());
      lister.onEvaluated(key, input.ends());
      again =
          decision.needsBeat()
                  && then.asOfBeat() != state.context().forRule(costly.member).asOfBeat()
              ? Span.hull(decision.waiting(), again)
              : again;
    } else {
      again = input.ends().hull(again);
    }
    if (again != null) {
      // These ends are no news to the other rules. Two costly ones would else wake each other for
      // ever.
      key.waiting = again.hull(key.waiting);
      key.rules.add(costly.member);
      state.open().wake(key);
    } else if (key.fresh == null) {
      closeIfDecided(key);
    }
  }

  private void act(
      OpenKey key, KeyEvaluation.Input input, Decision decision, EvaluationContext context) {
    EvaluationContext then = input.key().context();
    LaneRule rule = input.key().rule();
    Span ends = input.ends();
    decision.alerts().forEach(alert -> proposals.propose(key, rule.rule(), alert));
    key.rules.onDecision(rule, decision, key.hasProposed(rule), then);
    key.waiting = Span.hull(decision.waiting(), key.waiting);
    key.pending = Span.hull(decision.pending(), key.pending);
    key.suspended = Span.hull(decision.suspended(), key.suspended);
    long awaitedBeat =
        decision.needsBeat() && input.mayRaise() && !context.keepsUp(rule)
            ? nextBeatOf(input)
            : OpenKey.NO_BEAT;
    if (awaitedBeat == OpenKey.NO_BEAT) {
      key.needsBeat |= decision.needsBeat();
    } else {
      key.awaitedBeats.put(rule.id(), awaitedBeat);
    }
    if (decision.cutShort()) {
      state.open().wake(key);
    }
    for (OpenKey.Proposed alert : key.proposed) {
      key.waiting =
          new Span(alert.endMs(), Math.max(alert.endMs(), ends.lastMs())).hull(key.waiting);
      key.needsBeat = true;
    }
    if (!then.hasWatermark() && rule.isPreparing()) {
      key.suspended = ends.hull(key.suspended);
    } else if (!then.hasWatermark()) {
      key.waiting = ends.hull(key.waiting);
      key.awaitedBeats.put(rule.id(), EvaluationContext.NOT_YET + 1);
      key.needsWatermark |= !context.hasWatermark();
    }
    if (key.pending != null && decision.pending() != null) {
      long fromMs = state.owedFromMs(key.state, key.pending);
      long eventMs = state.firstEventMs(key.state, key.pending);
      for (SiteId site : context.unheard()) {
        environment.output().accept(new ShardOutput.Pending(site, fromMs, eventMs, key.sinceBeat));
      }
      state.recordPending(key.state, key.pending);
      key.hasStalePending |= key.listedRules.add(rule.id());
    }
    key.backlog.note(input, decision, key.unblockedMs, environment, context);
    if (key.backlog.delayOf(rule.id()) != null) {
      key.rules.leaveBacklog(rule);
    }
    requests.follow(key, input, decision, context);
  }

  /**
   * The first beat after the watermark in which one of the known events was saved. A lagging rule
   * may have very many keys that wait, and they must not be evaluated on every beat.
   */
  private static long nextBeatOf(KeyEvaluation.Input input) {
    long asOfBeat = input.key().context().asOfBeat();
    if (input.key().events() instanceof PagedList) {
      return asOfBeat + 1;
    }
    return input.key().events().stream()
        .mapToLong(PushedEvent::savedBeat)
        .filter(beat -> beat > asOfBeat)
        .reduce(OpenKey.NO_BEAT, Math::min);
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
      state.open().wake(key);
    } else if (key.openFromMs() == Time.MAX_TIME) {
      requests.onDecided(key);
      state.open().close(key);
    } else {
      state.open().charge(key);
    }
    if (key.waiting == null && key.fresh == null && key.background.isEmpty()) {
      key.wasPutOff = false;
      lanes.forEach(other -> other.wakeHeld(key.state.key));
    }
  }

  /**
   * Takes all the ends that the key has open, or null if there are none. If it has waited for the
   * log or for a lagging rule for so long that some grew too old, they are owed a gap record.
   */
  private @Nullable Span takeUndecided(OpenKey key, EvaluationContext context) {
    // A site that comes and goes makes the same ends pending for a while, but they still need the
    // rule that lags.
    Span blocked =
        Span.hull(
            key.pending == null ? null : context.endsOfLaggingRules(key.pending), key.waiting);
    key.unblockedMs = blocked == null ? context.nowMs() : key.unblockedMs;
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
    Span ends = key.takeUndecided();

    ends = ends == null ? null : ends.within(context.horizonMs(), Time.MAX_TIME - 1);
    return ends == null || ends.isEmpty() ? null : ends;
  }

  /**
   * Whether this lane may have an undecided window of the key, under a rule that another replaced.
   * Windows that wait for an unheard site do not count, or two lanes could wait for each other.
   */
  private boolean holdsUp(String key, LaneRule later) {
    if (!state.parked().isEmpty() && replacedBy(later).findAny().isPresent()) {
      state.parked().resume(key);
    }
    OpenKey open = state.openKey(key);
    return open != null
        && open.inProgressFromMs() < later.fromMs()
        && replacedBy(later).anyMatch(open::mayBeUndecided);
  }

  private Stream<LaneRule> replacedBy(LaneRule later) {
    return state.lane().members().stream()
        .filter(rule -> rule.untilMs() == later.fromMs())
        .filter(rule -> rule.rule().name().equals(later.rule().name()));
  }
}
