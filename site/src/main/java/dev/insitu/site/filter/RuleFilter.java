package dev.insitu.site.filter;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.RuleWatermark;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Filter;
import dev.insitu.site.catchup.InheritedClaims;
import dev.insitu.site.catchup.Rescan;
import dev.insitu.site.catchup.RuleBacklog;
import dev.insitu.site.catchup.RuleThrottle;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.store.LaneEvents;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the site's leader keeps for one rule of a lane: its strategy, the allowance that follows,
 * and its backlog while it lags.
 */
public final class RuleFilter {
  /** Outside a storm, far fewer than this share of events are too heavy for a claim. */
  private static final double USUALLY_HEAVY = 0.001;

  /** So many heavy events beyond that share make a storm. */
  private static final int STORM_EXCESS = 3;

  /**
   * If this share of the events are their keys' first heavy ones, pulls will soon follow by the
   * thousand, and pushes already cost about what a claim on every key would.
   */
  private static final double SWEEPING = 0.05;

  private static final int SWEEPING_EXCESS = 32;

  /** A sliver is taken to spare claims at once, also for the records that come this late. */
  private static final long USUALLY_LATE_MS = 60_000;

  private final SiteState site;
  private final LaneEvents events;
  private final RuleState state;
  private final int lane;
  private final RuleThrottle throttle;
  private final RuleThrottle.Account account = new RuleThrottle.Account();
  private final Plan plan;
  private final int share;

  /** Whether the share holds only a sliver of a heavy event, and so only the harmless ones. */
  private final boolean isSliver;

  private final FilterStrategy strategy;
  private final Surveyor surveyor;

  /** What this report's keys are held against. While a rescan runs, it is yet to be announced. */
  private Steps allowance;

  private @Nullable RuleBacklog backlog;

  /** Is told when a rule that has been enforced gets a backlog. */
  Runnable onFallenBehind = () -> {};

  /** Null unless the allowance is being lowered, or the ceilings are being checked. */
  private @Nullable Rescan withdrawal;

  /** Whether it was opened by another leader, and {@link #mayHaveFalseCeilings} since then. */
  private boolean doubtsCeilings;

  /** A sliver makes every pull a broadcast, and is worth that only if keys are seldom seen. */
  private boolean onTrial;

  private boolean hasTriedSliver;

  private boolean enforced;
  private boolean lanePushes;
  private boolean laneClaimsAll;
  private long keptFromMs;

  /** The last change of the lateness that {@link #keptFromMs} allows for. */
  private long latenessChangedMs;

  private long accounted;
  private long talliedBeat;
  private long changedBeat;
  private int requests;
  private int pushes;
  private double claims;
  private int replies;
  private int strays;
  private double heavyExcess;

  /** The keys with a first heavy event, beyond {@link #SWEEPING} of the events. */
  private double sweepingExcess;

  RuleFilter(SiteState site, LaneCache cache, RuleState state, RuleThrottle throttle) {
    Lane lane = cache.lane();
    this.site = site;
    this.events = cache.store();
    this.state = state;
    this.lane = lane.id();
    this.throttle = throttle;
    this.plan = lane.plan();
    this.share = lane.allowance(state.rule, site.topology().roster(), site.site());
    this.allowance = state.allowance();
    this.keptFromMs = state.keptFromMs();
    this.isSliver = isSliver(lane, state.rule, share);
    this.onTrial = isSliver && share > WeightLevel.NONE && !state.isOpen();
    boolean silent =
        state.isOpen() ? allowance.last() > WeightLevel.NONE : !isSliver || hasCompany(lane, site);
    this.strategy =
        new FilterStrategy(
            silent ? FilterStrategy.Mode.SILENT : FilterStrategy.Mode.CLAIMING,
            lane,
            site.closedMs());
    this.surveyor = new Surveyor(site.closedMs());
    this.accounted = state.indexed;
    this.talliedBeat = site.closedBeat();
    this.changedBeat = site.closedBeat();
    this.enforced = state.isOpen();
    this.doubtsCeilings = enforced && mayHaveFalseCeilings();
    // An old rule is opened anew when its filter changes, and after a loss.
    account.established = !state.rule.mayLag(Math.min(state.openedMs(), site.closedMs()));
    if (state.watermark().lags()) {
      backlog =
          new RuleBacklog(
              site,
              events,
              this,
              events.firstSavedAfter(site.topology().timeOf(state.watermark().beat())));
    }
  }

  private static boolean isSliver(Lane lane, LaneRule rule, int share) {
    return lane.plan() == Plan.ADAPTIVE && WeightLevel.weight(share) < rule.heaviest() / 128;
  }

  /**
   * Whether another rule of the lane begins with the allowance of one site among many. The claims
   * of a sliver's first seconds would count for that too, and have each popular key pulled.
   */
  private static boolean hasCompany(Lane lane, SiteState site) {
    return lane.members().stream()
        .anyMatch(
            rule -> {
              int share = lane.allowance(rule, site.topology().roster(), site.site());
              return Lane.isOneOfMany(share) && !isSliver(lane, rule, share);
            });
  }

  public RuleState state() {
    return state;
  }

  public LaneRule rule() {
    return state.rule;
  }

  public int id() {
    return state.id();
  }

  FilterStrategy strategy() {
    return strategy;
  }

  Surveyor surveyor() {
    return surveyor;
  }

  /** The level of the allowance, whether or not the site has it now. */
  int share() {
    return share;
  }

  public Steps allowance() {
    return allowance;
  }

  /** Whether new events are pushed even if they fit under the ceiling. */
  public boolean pushesAll() {
    return plan == Plan.CENTRAL
        || plan == Plan.ADAPTIVE && (lanePushes || strategy.mode() == FilterStrategy.Mode.PUSHING);
  }

  /**
   * Whether the cache, which goes by what the log says, may have let new events pass that it should
   * not.
   */
  boolean doubtsCache() {
    return !lags()
        && ((withdrawal != null && !doubtsCeilings) || (plan == Plan.ADAPTIVE && pushesAll()));
  }

  /**
   * Builds below level 16 take all bounds for each key for the same, and promise too little. Such a
   * build may have led until the level is raised, which opens these rules anew.
   */
  private boolean mayHaveFalseCeilings() {
    return !site.catalog().level().allows(FeatureLevel.V16)
        && Filter.hasBoundForEachKey(rule().rule());
  }

  /** Whether the rule is open, or this report opens it. */
  boolean isEnforced() {
    return enforced;
  }

  boolean isOnTrial() {
    return onTrial;
  }

  void judgeAllowance(Recurrence.Finding finding) {
    if (!onTrial || finding == Recurrence.Finding.NONE) {
      return;
    } else if (finding == Recurrence.Finding.OFTEN) {
      giveUpSliver();
    } else if (strategy.mode() == FilterStrategy.Mode.CLAIMING && !hasTriedSliver) {
      strategy.change(FilterStrategy.Mode.SILENT, site.closedMs());
    }
    hasTriedSliver = true;
    onTrial = finding == Recurrence.Finding.SELDOM_SO_FAR;
  }

  private void giveUpSliver() {
    if (isSliver && strategy.mode() == FilterStrategy.Mode.SILENT) {
      strategy.change(FilterStrategy.Mode.CLAIMING, site.closedMs());
    }
  }

  /** Begins a report. A higher allowance needs no rescan, and is taken at once. */
  void prepare(
      boolean laneHasGivenUp,
      boolean claimsAll,
      boolean isHeldBack,
      LaneCache cache,
      Collection<RuleFilter> others) {
    lanePushes = laneHasGivenUp;
    laneClaimsAll = claimsAll;
    long nowMs = site.closedMs();
    strategy.prepare(state.indexed - accounted, isHeldBack || lags(), nowMs);
    if (enforced && latenessChangedMs != cache.lane().latenessChangedMs()) {
      // A site that hears of a raise too late has dropped events of windows that count again.
      latenessChangedMs = cache.lane().latenessChangedMs();
      keptFromMs = Math.max(keptFromMs, cache.keptFromMs(rule(), nowMs));
    }
    if (!enforced && cache.index().serves(rule())) {
      enforced = true;
      keptFromMs = cache.keptFromMs(rule(), nowMs);
      allowance =
          Steps.NONE.set(Time.MIN_TIME, Time.MAX_TIME, wantsAllowance() ? share : WeightLevel.NONE);
      long fromSeq = firstSeqFrom(rule().fromMs() - rule().withinMs(), cache);
      backlog = fromSeq < site.closedSeq() ? new RuleBacklog(site, events, this, fromSeq) : null;
      if (backlog != null && !mayHaveFalseCeilings()) {
        backlog.inherited = InheritedClaims.find(this, others, cache, site.reportedSeq());
      }
    } else if (!enforced || withdrawal != null) {
      return;
    } else if (lags()) {
      // Each pull of its backlog goes to all sites with an allowance, which may be why it lags.
      if (!isPaused() && !rule().isPreparing() && backlog().inherited == null) {
        withdrawIfUnwanted(cache);
      }
    } else if (doubtsCeilings) {
      long fromMs = rule().fromMs() - rule().withinMs();
      withdrawal = new Rescan(this, fromMs, firstSeqFrom(fromMs, cache), site.closedSeq());
    } else if (wantsAllowance() && allowance.last() < share) {
      long fromMs = Time.floor(nowMs - (isSliver ? USUALLY_LATE_MS : 0));
      allowance = allowance.raise(fromMs, Time.MAX_TIME, share);
    } else {
      withdrawIfUnwanted(cache);
    }
  }

  private void withdrawIfUnwanted(LaneCache cache) {
    long nowMs = site.closedMs();
    if (!wantsAllowance() && allowance.last() > WeightLevel.NONE) {
      long fromMs = Time.floor(nowMs - rule().withinMs() - Time.GRAIN_MS);
      allowance =
          allowance
              .forgetBefore(cache.floorMs(nowMs))
              .lower(fromMs, Time.MAX_TIME, WeightLevel.NONE);
      withdrawal = new Rescan(this, fromMs, firstSeqFrom(fromMs, cache), site.closedSeq());
    }
  }

  private long firstSeqFrom(long fromMs, LaneCache cache) {
    return Math.min(
        site.closedSeq(), Math.max(events.firstSeq(), cache.index().firstSeqFrom(fromMs)));
  }

  /** A new leader starts a withdrawal afresh, which is safe as nothing has been promised. */
  @Nullable Rescan withdrawal() {
    return withdrawal;
  }

  /** What the report must say of the rule itself, if anything has changed. */
  Optional<Statement> endReport() {
    if (withdrawal != null && withdrawal.isDone(site.closedSeq())) {
      withdrawal = null;
      doubtsCeilings = false;
    }
    RuleWatermark watermark = backlog == null ? state.watermark() : backlog.watermark();
    boolean known =
        state.isOpen()
            && (withdrawal != null || allowance.equals(state.allowance()))
            && keptFromMs == state.keptFromMs()
            && (backlog == null
                || watermark.beat() == state.watermark().beat()
                || !mayTell(watermark));
    return known ? Optional.empty() : Optional.of(announcement(watermark));
  }

  /** An older watermark stays true, so a backlog's progress is told only if there is room. */
  public boolean mayTell(RuleWatermark later) {
    return !later.lags()
        || !state.watermark().lags()
        || later.beat() < state.watermark().beat()
        || throttle.takeWatermark();
  }

  private Statement.Allowance announcement(RuleWatermark watermark) {
    return new Statement.Allowance(
        lane, id(), withdrawal == null ? allowance : state.allowance(), watermark, keptFromMs);
  }

  // Lagging.

  public boolean lags() {
    return backlog != null;
  }

  /** Only while it {@link #lags}. */
  public RuleBacklog backlog() {
    return Objects.requireNonNull(backlog);
  }

  public RuleThrottle.Account throttleAccount() {
    return account;
  }

  /**
   * Whether this report is to do new work for the rule. Ask before each piece: if the rule has cost
   * too much, it falls behind here, and all that the report has yet to check joins its backlog.
   */
  boolean keepUp() {
    if (backlog == null && rule().mayLag(site.closedMs()) && throttle.overflows(account)) {
      fallBehind();
    }
    return backlog == null;
  }

  void pause(boolean onlyIfLagging) {
    if (backlog != null) {
      throttle.pause(account);
    } else if (!onlyIfLagging) {
      throttle.pauseLive(account);
      fallBehind();
    }
  }

  public void fallBehind() {
    backlog = backlog != null ? backlog : new RuleBacklog(site, events, this, site.reportedSeq());
    onFallenBehind.run();
  }

  public boolean mayStartCatchingUp() {
    return backlog != null && throttle.mayStart(account);
  }

  boolean isPaused() {
    return throttle.isPaused(account);
  }

  public boolean mayGoOnCatchingUp() {
    return throttle.mayGoOn(account);
  }

  /** The rule keeps up again once its backlog is empty. */
  public Statement.Allowance endCatchUpReport() {
    RuleBacklog rest = backlog();
    account();
    backlog = rest.isEmpty() ? null : rest;
    return announcement(rest.isEmpty() ? RuleWatermark.current(rest.pushRate()) : rest.watermark());
  }

  private void charge(double statements) {
    if (lags()) {
      throttle.chargeLagging(account, statements);
    } else {
      throttle.chargeLive(account, statements, rule().mayLag(site.closedMs()));
    }
  }

  // Costs.

  private boolean wantsAllowance() {
    return plan != Plan.ADAPTIVE
        || !lanePushes && !laneClaimsAll && strategy.mode() == FilterStrategy.Mode.SILENT;
  }

  /** Whether it reads every event, and can have no allowance. */
  boolean claimsEveryKey() {
    return share == WeightLevel.NONE && rule().readsEveryEvent() && !rule().mayLag(site.closedMs());
  }

  /** Whether the site is one of many, and has an allowance for a crowd's harmless events. */
  public boolean mayWatch() {
    return plan == Plan.ADAPTIVE && Lane.isOneOfMany(allowance.last());
  }

  boolean hasSliver(long timeMs) {
    return isSliver && allowance.at(timeMs) > WeightLevel.NONE && !rule().isTight();
  }

  /**
   * The first claim on a key. One that has outgrown an allowance of a rule that counts a crowd is
   * likely to have done so at many sites, and gets room for a few events only.
   */
  int firstClaim(long timeMs) {
    return allowance.at(timeMs) == WeightLevel.NONE ? Lane.STANDARD_CLAIM : rule().roomForAFew();
  }

  /**
   * A level for this weight to grow in: twice as much, but short of a hit for as long as it can be.
   */
  int roomFor(double weight) {
    return levelFor(
        weight >= 1 ? 2 * weight : Math.max(weight, Math.min(2 * weight, (weight + 0.8) / 2)));
  }

  /** The lowest level that admits this weight, or all that one site's events can weigh. */
  public int levelFor(double weight) {
    return WeightLevel.atLeast(Math.min(weight, state.mostOfAnyFilter * (1 + 1e-7)));
  }

  /** Whose bytes this rule's pushes are: its own, unless the whole lane pushes everything. */
  int cause() {
    boolean ownChoice = plan == Plan.ADAPTIVE && strategy.mode() == FilterStrategy.Mode.PUSHING;
    return pushesAll() && !ownChoice ? Statement.ALL_RULES : id();
  }

  /**
   * Counts an event that is too heavy for an ordinary claim, and returns whether those are rare.
   */
  boolean noteHeavyEvent(boolean isKeysFirst) {
    sweepingExcess += isKeysFirst ? 1 : 0;
    return ++heavyExcess <= STORM_EXCESS + USUALLY_HEAVY * (state.indexed - accounted);
  }

  /**
   * Whether a key with a heavy event is likely to be pulled soon: such events are no longer rare,
   * and a lower claim would spare the pull. Beside an allowance it would not.
   */
  boolean foreseesPulls() {
    return heavyExcess > STORM_EXCESS
        && plan == Plan.ADAPTIVE
        && allowance.last() == WeightLevel.NONE
        && !lags()
        && !pushesAll()
        && !rule().isTight()
        && !rule().countsSites();
  }

  /** Counts a pull of its backlog that came only because of the allowance. */
  public void noteStray() {
    strays++;
  }

  int takeStrays() {
    int taken = strays;
    strays = 0;
    return taken;
  }

  void chargeRequest() {
    requests++;
  }

  void chargePush() {
    pushes++;
    charge(1);
    if (backlog != null) {
      backlog.countPush();
    }
  }

  public void chargeReply() {
    replies++;
    charge(1);
  }

  /** Takes the rule's part of a claim, which is light if allowances would have spared it. */
  void chargeClaim(double part, boolean light) {
    claims += part;
    charge(part);
    if (light) {
      strategy.recordLightClaim();
    }
  }

  void recordTally(int pulls, long beat, long nowMs) {
    strategy.recordTally(pulls, beat - talliedBeat, nowMs);
    talliedBeat = beat;
  }

  /** Ends a report, and tells the strategy what it cost. A backlog says nothing of the strategy. */
  void account() {
    if (!lags()) {
      strategy.record(
          state.indexed - accounted, requests, pushes, claims, replies, site.closedMs());
    }
    sweepingExcess = Math.max(0, sweepingExcess - SWEEPING * (state.indexed - accounted));
    if (sweepingExcess > SWEEPING_EXCESS && !lags()) {
      giveUpSliver();
    }
    sweepingExcess = lags() || sweepingExcess > SWEEPING_EXCESS ? 0 : sweepingExcess;
    changeStrategyIfDue();
    heavyExcess -= USUALLY_HEAVY * (state.indexed - accounted);
    heavyExcess = Math.max(0, Math.min(heavyExcess, 8 * STORM_EXCESS));
    accounted = state.indexed;
    requests = 0;
    pushes = 0;
    claims = 0;
    replies = 0;
  }

  /** See {@code WorkLimits#strategyBeats}. The beat picks the next mode, so all changes occur. */
  private void changeStrategyIfDue() {
    if (site.closedBeat() - changedBeat >= site.limits().strategyBeats()) {
      changedBeat = site.closedBeat();
      FilterStrategy.Mode[] modes = FilterStrategy.Mode.values();
      long mixed = HashCommon.mix(changedBeat + id() + site.site().hashCode());
      strategy.change(modes[Math.floorMod(mixed, modes.length)], site.closedMs());
    }
  }
}
