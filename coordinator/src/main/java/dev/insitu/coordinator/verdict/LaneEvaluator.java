package dev.insitu.coordinator.verdict;

import dev.insitu.alertlog.records.AlertedEnds;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeyEvaluation;
import dev.insitu.coordinator.evaluation.QuietEnds;
import dev.insitu.coordinator.lane.DueWindows;
import dev.insitu.coordinator.lane.KeyCoverage;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.ListedWindows;
import dev.insitu.coordinator.lane.Obligation;
import dev.insitu.coordinator.lane.OpenKey;
import dev.insitu.coordinator.lane.OpenKeys;
import dev.insitu.coordinator.pull.LargeKeyTransfer;
import dev.insitu.coordinator.pull.RequestRound;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.KeyWeigher;
import dev.insitu.coordinator.work.BackgroundWork;
import dev.insitu.coordinator.work.Blocker;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.coordinator.work.Triage;
import dev.insitu.coordinator.work.WorkClass;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.PendingWindow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the due keys of one lane in one shard their turns. A turn weighs the key under the rules,
 * has it looked up or fetched if need be, and hands each rule that is left in doubt to the {@link
 * RuleEvaluator} with a small budget.
 *
 * <p>Weighing costs far less than evaluating, and finds most matches. So while others wait, a key
 * is evaluated at once only if its known events make a hit. Any other queues again.
 */
public final class LaneEvaluator {
  /** However long the queue is, a key gets this share of the full budget. */
  private static final int LEAST_SHARE = 16;

  /** What it costs to unpack a key, look at its weight and pack it again. */
  private static final long UNITS_PER_KEY = 4_000;

  private static final long UNITS_PER_RULE = 200;

  /** What it costs to propose an alert, and to find it in the log. */
  private static final long UNITS_PER_ALERT = 25_000;

  /** What each site's allowance can add to the evaluation of an ordinary key. */
  private static final long UNITS_PER_SITE = 4_000;

  /** What a turn costs in which a large key only writes some of its events to the disk. */
  private static final long UNITS_PER_WRITING = BackgroundWork.INLINE_UNITS;

  /** An evaluation that has failed is tried again after this. */
  private static final long RETRY_MS = 30_000;

  public final LaneState state;
  public final PendingLister lister;
  public final KeysInProgress inProgress;
  public final DeletedRuleGaps deletedRules;
  final WindowAudit audit;

  private final ShardEnvironment environment;

  private final Map<String, Long> workByRule;
  private final RuleEvaluator rules;
  private final Wakeups wakeups;

  private final OpenKeys open;
  private final IntPredicate mayWorkOff;

  /** All lanes of the shard. A rule that was replaced may have ended in any of them. */
  private final Collection<LaneEvaluator> lanes;

  public LaneEvaluator(
      LaneState state,
      ShardEnvironment environment,
      Executor shard,
      Map<String, Long> workByRule,
      Collection<LaneEvaluator> lanes,
      ListedWindows listed) {
    this.state = state;
    this.lister = new PendingLister(this, listed);
    this.inProgress = new KeysInProgress(state, lister);
    this.environment = environment;

    this.workByRule = workByRule;
    this.rules = new RuleEvaluator(this, environment, shard, workByRule);
    this.mayWorkOff = id -> !state.context().allowances().isHeld(id) && rules.hasRoomForAlerts(id);
    this.deletedRules = new DeletedRuleGaps(state, environment);
    this.audit = new WindowAudit(state, environment);
    this.wakeups = new Wakeups(state);
    this.open = state.open();
    this.lanes = lanes;
  }

  public Map<Integer, Long> pulls() {
    return rules.requests.pulls();
  }

  public boolean hasProposals() {
    return !rules.proposals.isEmpty();
  }

  public void update(EvaluationContext later) {
    EvaluationContext before = state.context();
    state.update(later);
    wakeups.onChanged(before, later);
    rules.proposals.wakeAnswered();
  }

  public void onMoved(boolean hasReconnected) {
    state.due().openDue();
    wakeups.onMoved(hasReconnected);
    wakeAfterLapse();
  }

  private void wakeAfterLapse() {
    if (state.unheardEvents().takeLapse()) {
      wakeups.sweep(state.context().nowMs());
    }
  }

  public void tick() {
    state.floods().poll(state, environment.memory());
    state.busyKeys().tick(state.context());
    inProgress.tick();
    wakeAfterLapse();

    for (Obligation owed : costly()) {
      if (owed.background != null && deletedRules.mayGiveUp(owed.key, owed.background)) {
        owed.cancelBackground();
        open.wake(owed);
      } else if (owed.background != null
          && owed.background.work.hasFailed()
          && Math.abs(state.context().nowMs() - owed.background.sinceMs) >= RETRY_MS) {
        owed.ends = Span.hull(owed.cancelBackground(), owed.ends);
        open.wake(owed);
      }
    }
    for (LaneRule rule : state.lane().members()) {
      RuntimeException failure = rule.takeFailure();
      if (failure != null) {
        environment.workers().onFailure(rule.rule().name(), failure);
      }
    }
  }

  /** Adds the keys whose verdicts wait for their own cost, and counts their work so far. */
  public void collectCostly(List<ShardStats.CostlyKey> keys) {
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

  public void cancelBackground() {
    costly().forEach(Obligation::cancelBackground);
  }

  /** Asks for the lookups of the keys that are due, and sends the pulls that there is room for. */
  public void askSites() {
    for (WorkClass workClass : WorkClass.values()) {
      for (Obligation owed : open.table.due(workClass, Triage.INCOMPLETE)) {
        if (owed.isDue() && state.coverage().isComplete(owed.key.state.key)) {
          open.wake(owed);
        } else if (owed.isDue()) {
          takeTurn(owed, WorkClass.UPKEEP, Triage.INCOMPLETE);
        }
      }
    }
    state.pacer().release(rules.requests::send);
  }

  public boolean hasDue(WorkClass workClass) {
    for (Triage stage : Triage.values()) {
      if (hasDue(workClass, stage)) {
        return true;
      }
    }
    return false;
  }

  public boolean hasDue(WorkClass workClass, Triage stage) {
    return open.table.next(workClass, stage, mayWorkOff, false) != null;
  }

  /** Evaluates the key of the class's next obligation, if any, and returns the work that took. */
  public long evaluateNext(WorkClass workClass, Triage stage) {
    // No window may be alerted ahead of an earlier one that has fallen due since the last move.
    state.due().openDue();
    Obligation next = open.table.next(workClass, stage, mayWorkOff, true);
    return next == null ? 0 : takeTurn(next, workClass, stage);
  }

  private long takeTurn(Obligation next, WorkClass workClass, Triage stage) {

    OpenKey key = next.key;
    EvaluationContext context = state.context();
    key.takeRecheckIfDue(context.nowMs());
    if (key.backlog.keepWithin(
        environment.memory(), key.openFromMs(), state.evictBeforeMs(), context)) {
      open.table.take(next);
      open.wake(next);
      return UNITS_PER_WRITING;
    }

    state.floods().watch(key, environment.memory(), context.nowMs());
    rules.proposals.reopenLost(key);
    audit.begin(key);
    oweGapIfExpired(key, context);
    if (state.coverage().isRationed()
        && !state.coverage().isComplete(key.state.key)
        && !competeForLookup(key)) {
      audit.end(key);
      return UNITS_PER_KEY;
    }
    int proposed = key.proposed.size();
    long units =
        evaluate(key, workClass, stage) + UNITS_PER_ALERT * (key.proposed.size() - proposed);
    file(key);
    return units;
  }

  /**
   * Asks for one of the rationed lookups, or else parks the key. Returns whether it is still open.
   */
  private boolean competeForLookup(OpenKey key) {
    KeyCoverage coverage = state.coverage();
    Span news = unexpired(key.news);
    key.news = null;
    if (!key.holdsHit && news != null) {
      key.holdsHit = holdsHit(key, news, state.lane().members());
    }
    double weight = key.holdsHit ? Double.POSITIVE_INFINITY : key.gain;
    if (!coverage.hasRoomFor(weight)
        && !coverage.isUnderWay(key.state.key)
        && state.parked().parkUntilLoaded(key)) {
      return false;
    }
    if (key.holdsHit) {
      key.noteCause(OpenKey.Origin.BULK);
    }
    if (key.openFromMs() < Time.MAX_TIME) {
      coverage.require(key.state.key, false);
      coverage.suspect(key.state.key, weight);
    }
    return true;
  }

  /**
   * Evaluates the key's obligations that are due, and all of them if it has ends that are
   * unweighed.
   */
  private long evaluate(OpenKey key, WorkClass workClass, Triage stage) {
    EvaluationContext context = state.context();
    WorkClass turn = stage == Triage.UNWEIGHED ? WorkClass.LIVE : workClass;
    Span fresh = key.fresh;
    Span unweighed = Span.hull(fresh, key.ofAllRules.ends);
    long sinceMs = Math.min(key.ofAllRules.sinceMs, context.nowMs());
    List<LaneRule> reopened = unweighed == null ? null : rulesToWeigh(key);
    key.fresh = null;
    List<Obligation> taken = new ArrayList<>(key.obligations.size());
    Span ends = unweighed;
    for (Obligation owed : key.obligations) {
      if (unweighed != null || owed.isDue() && owed.mayRunAs(turn, context)) {
        taken.add(owed);
        ends = Span.hull(ends, Span.hull(owed.ends, owed.pending));
      }
      if (owed.background != null) {
        owed.background.defer(fresh);
      }
    }
    ends = unexpired(ends);
    List<LaneRule> weighed = reopened != null ? reopened : rulesOf(taken);
    boolean isRationed = state.coverage().isRationed();
    if (ends != null && !state.coverage().require(key.state.key, key.isUrgent() && !isRationed)) {
      awaitLookup(key, taken, ends);
      if (!key.isUrgent() && !isRationed) {
        double known = key.holdsHit ? Double.POSITIVE_INFINITY : nearness(key, ends, weighed);
        key.holdsHit = Double.isInfinite(known);
        state.coverage().suspect(key.state.key, key.holdsHit ? known : key.suspicion(known));
      }
      return UNITS_PER_KEY;
    }
    boolean isWeighed = unweighed == null && taken.stream().allMatch(owed -> owed.isWeighed);
    List<LaneRule> doubted =
        ends == null
            ? List.of()
            : isWeighed ? weighed : state.doubts().rulesOf(key.state, ends, weighed);
    audit.onWeighed(weighed, doubted, ends);
    long units = (isWeighed ? 0 : UNITS_PER_KEY) + UNITS_PER_RULE * weighed.size();
    if (unweighed != null) {
      key.holdsHit = ends != null && holdsHit(key, ends, doubted);
      // Finding one takes a read of the key's alerts.
      units += key.holdsHit ? UNITS_PER_KEY : 0;
    }

    for (Obligation owed : taken) {
      if (!isAmong(owed, doubted)) {
        lister.onChanged(key, owed.rule, drop(owed));
      }
    }
    rules.requests.pullOn(key);
    if (ends != null && !doubted.isEmpty()) {
      fetch(key, doubted, ends);
      for (LaneRule member : doubted) {
        Obligation owed = key.owe(member.id());
        owed.sinceMs = Math.min(owed.sinceMs, sinceMs);
        joinBacklog(owed, member);
        charge(member, units / doubted.size());
      }
      if (stage == Triage.UNWEIGHED
          && unweighed != null
          && mayQueueAgain(key, doubted)
          && hasDue(workClass)) {
        queueAgain(key, doubted, unweighed);
        return units;
      }
      long budget = key.holdsHit ? BackgroundWork.INLINE_UNITS : budget(doubted.size(), workClass);
      for (LaneRule member : doubted) {
        Obligation owed = key.owe(member.id());
        Span wasInProgress = owed.ends;
        Span wasPending = owed.pending;
        int proposed = key.proposed.size();
        long spent = rules.evaluate(owed, member, unweighed, fresh, turn, budget);
        charge(member, spent + UNITS_PER_ALERT * Math.max(0, key.proposed.size() - proposed));
        units += spent;
        if (key.fetch != null) {
          continue;
        } else if (!isStillListed(owed, wasPending)) {
          lister.onChanged(key, owed.rule, Span.hull(wasInProgress, wasPending));
        } else if (key.hasStatements || !Objects.equals(wasInProgress, owed.ends)) {
          lister.onChanged(key, owed.rule, wasInProgress);
        }
        owed.listedEpoch = wakeups.epoch();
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

  /** All work is some rule's, so that the costliest can give way under overload. */
  private void charge(LaneRule rule, long units) {
    workByRule.merge(rule.rule().name(), units, Long::sum);
  }

  /**
   * What is under way goes on. So does a key of which only a pull can tell anything, and one that a
   * site's backlog must not hold up.
   */
  private boolean mayQueueAgain(OpenKey key, List<LaneRule> doubted) {
    return !key.holdsHit
        && key.state.heldEvents() > 0
        && key.fetch == null
        && !key.any(owed -> owed.isInProgress() && owed.awaits != Blocker.TURN)
        && !(key.isUrgent()
            && doubted.stream().anyMatch(rule -> state.context().withoutLeftOut(rule) != null));
  }

  private void queueAgain(OpenKey key, List<LaneRule> doubted, Span unweighed) {
    for (LaneRule member : doubted) {
      Obligation owed = key.owe(member.id());
      owed.ends = unweighed.hull(owed.ends);
      owed.awaits = Blocker.TURN;
      open.wake(owed);
      owed.isWeighed = true;
    }
    // The windows of the other rules are listed after their evaluations.
    key.hasStatements = true;
    for (int rule : key.listedRules) {
      if (doubted.stream().noneMatch(member -> member.id() == rule)) {
        lister.onChanged(key, rule, unweighed);
      }
    }
  }

  private boolean holdsHit(OpenKey key, Span ends, List<LaneRule> members) {
    for (LaneRule rule : members) {
      AlertedEnds alerted = environment.alertLog().alertedEnds(rule.rule().name(), key.state.key);
      QuietEnds quiet = new QuietEnds(alerted, List.of(), rule);
      Span own = ends.within(rule.fromMs(), rule.untilMs() - 1);
      own = new Span(quiet.freeFrom(own.firstMs()), own.lastMs());
      if (!rule.isPreparing()
          && KeyWeigher.holdsHit(key.state, rule, own, endMs -> quiet.freeFrom(endMs) > endMs)) {
        return true;
      }
    }
    return false;
  }

  private double nearness(OpenKey key, Span ends, List<LaneRule> members) {
    double most = 0;
    for (LaneRule rule : members) {
      if (!rule.isPreparing() && Double.isFinite(most)) {
        Span own = ends.within(rule.fromMs(), rule.untilMs() - 1);
        most =
            Math.max(
                most,
                KeyWeigher.nearness(
                    key.state, rule, own, endMs -> isAlerted(rule, key.state.key, endMs)));
      }
    }
    return most;
  }

  /** Whether an alert in the log stands for the window with this end. */
  private boolean isAlerted(LaneRule member, String key, long endMs) {
    long quietMs = member.rule().quietMs();
    Long nearMs =
        environment.alertLog().alertedEnds(member.rule().name(), key).higher(endMs - quietMs);
    return nearMs != null && nearMs - endMs < quietMs;
  }

  /** It shrinks while many keys wait, but not so far that an ordinary key would count as costly. */
  private long budget(int doubted, WorkClass workClass) {
    long share =
        BackgroundWork.INLINE_UNITS
            / Math.min(LEAST_SHARE, doubted + open.table.due(workClass) / 4);
    long forSites = UNITS_PER_SITE * state.context().covered().size();
    return Math.min(BackgroundWork.INLINE_UNITS, share + forSites);
  }

  @Nullable Span unexpired(@Nullable Span ends) {
    Span left = ends == null ? null : ends.within(state.context().horizonMs(), Time.MAX_TIME - 1);
    return left == null || left.isEmpty() ? null : left;
  }

  private List<LaneRule> rulesOf(List<Obligation> some) {
    BitSet ids = idsOf(some);
    return state.lane().members().stream().filter(rule -> ids.get(rule.id())).toList();
  }

  /** Those under which the key has unweighed ends, and those under which it owes others. */
  private List<LaneRule> rulesToWeigh(OpenKey key) {
    if (key.ofAllRules.ends != null) {
      return state.lane().members();
    }
    BitSet owing = idsOf(key.obligations);
    return state.lane().members().stream()
        .filter(rule -> key.isFreshUnder(rule) || owing.get(rule.id()))
        .toList();
  }

  private static BitSet idsOf(List<Obligation> some) {
    BitSet ids = new BitSet();
    for (Obligation owed : some) {
      if (owed.rule != Obligation.ALL_RULES) {
        ids.set(owed.rule);
      }
    }
    return ids;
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
  @Nullable Span drop(Obligation owed) {
    open.table.take(owed);
    owed.leaveLine();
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
    return owed.listedEpoch == wakeups.epoch()
        && wasPending != null
        && owed.pending != null
        && owed.pending.contains(wasPending)
        && owed.pending.firstMs() == wasPending.firstMs();
  }

  /** What the key's windows with these ends are listed from. */
  public KeyEvaluation.Input input(OpenKey key, LaneRule member, Span ends) {
    return rules.input(key, member, ends, false);
  }

  /** Whether an earlier version has undecided windows of the key beside those of this open key. */
  boolean isHeldUpElsewhere(OpenKey key, LaneRule member) {
    for (LaneEvaluator lane : lanes) {
      DueWindows due = lane.state.due();
      if ((lane != this && lane.holdsUp(key.state.key, member))
          || (!due.isEmpty()
              && due.holdsUp(
                  key.state.key,
                  member,
                  state.context().forKey(member, key.state.key).asOfBeat()))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a window that was listed has neither expired nor got an alert that stands for it. */
  public boolean isUndecided(LaneRule member, PendingWindow window) {
    return !window.waitingFor().isEmpty()
        && !window.isListedByAnother(member.rule())
        && window.endMs() >= state.context().horizonMs()
        && environment.isJudgedBy(member, window.endMs(), state.context())
        && !isAlerted(member, window.key(), window.endMs());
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
    } else if (owed.key.holdsHit
        && owed.key.state.hasSeveralContributors()
        && mayWorkOff.test(rule.id())) {
      // It may have been held back for one of those sites, and then has a deadline of its own.
      owed.behindSinceMs = Time.MAX_TIME;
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
          case ANSWER, BULK, SHORT_REPORT -> Blocker.LOOKUP;
        };
  }

  private void onLookedUp(String name) {
    OpenKey key = open.get(name);
    if (key != null && key.awaitsLookup()) {
      key.ofAllRules.awaits = Blocker.TURN;
      open.wake(key);
    }
  }

  /** Indexes what the key still owes, or closes it. */
  void file(OpenKey key) {
    if (key.takeRecheckIfDue(state.context().nowMs())) {
      open.wake(key);
    }
    for (Obligation owed : key.obligations) {
      LaneRule rule = owed.awaits == Blocker.VERSION ? state.lane().member(owed.rule) : null;
      if (rule != null
          && owed.wakeBeat == OpenKey.NO_BEAT
          && !rules.followsUndecidedVersion(key, rule)) {
        open.wake(owed);
      }
    }
    if (open.file(key)) {
      open.close(key);
    }
    audit.end(key);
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
    state.noteIfSafeFromExpiry(key);
    if (blocked != null
        && blocked.firstMs() < context.horizonMs()
        && !key.backlog.ownsGap(context.nowMs())
        && key.safeFromExpiryMs < context.nowMs() - Time.EARLIEST_MS) {
      // Ends that were opened from the beginning of time expire too, though no event lies there.
      long eventMs = state.firstEventMs(key, blocked);
      for (KeyState.Party party : key.state.parties()) {
        environment
            .output()
            .accept(
                new ShardOutput.Pending(
                    party.site,
                    context.lane().eventAsUsualMs(blocked.firstMs()),
                    context.lane().eventAsUsualMs(eventMs),
                    key.sinceBeat,
                    state.longestSettleMs() - context.lane().extraLateMs(context.nowMs())));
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
