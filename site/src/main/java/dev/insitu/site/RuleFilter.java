package dev.insitu.site;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.LaneRule;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Time;
import java.util.Arrays;
import java.util.List;

/**
 * What the site's leader keeps for one rule of a lane: its strategy, and the allowance that
 * follows.
 */
final class RuleFilter {
  private final RuleState state;
  private final Plan plan;
  private final int share;
  private final FilterStrategy strategy;
  private final Surveyor surveyor;

  /** What this report's keys are held against. While a rescan runs, it is yet to be announced. */
  private Steps allowance;

  private boolean lanePushes;
  private boolean rescanning;
  private long accounted;
  private long talliedBeat;
  private int requests;
  private int pushes;
  private double claims;
  private int replies;

  RuleFilter(SiteState site, Lane lane, RuleState state) {
    this.state = state;
    this.plan = lane.plan();
    this.share = lane.allowance(state.rule, site.topology().roster(), site.site());
    this.allowance = state.allowance();
    // An allowance that holds only a sliver of a heavy event spares few claims, yet makes every
    // pull
    // a broadcast. It is taken up later if the traffic shows that it pays.
    boolean silent =
        state.isOpen()
            ? allowance.last() > Level.NONE
            : plan != Plan.ADAPTIVE || Level.weight(share) >= state.rule.heaviest() / 128;
    this.strategy =
        new FilterStrategy(
            silent ? FilterStrategy.Mode.SILENT : FilterStrategy.Mode.CLAIMING, site.closedMs());
    this.surveyor = new Surveyor(site.closedMs());
    this.accounted = state.isOpen() ? state.indexed : 0;
    this.talliedBeat = site.closedBeat();
  }

  RuleState state() {
    return state;
  }

  LaneRule rule() {
    return state.rule;
  }

  int id() {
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

  Steps allowance() {
    return allowance;
  }

  /** Whether new events are pushed even if they fit under the ceiling. */
  boolean pushesAll() {
    return plan == Plan.CENTRAL
        || plan == Plan.ADAPTIVE && (lanePushes || strategy.mode() == FilterStrategy.Mode.PUSHING);
  }

  /**
   * Whether the cache, which goes by what the log says, may have let new events pass that it should
   * not.
   */
  boolean doubtsCache() {
    return rescanning && state.isOpen() || plan == Plan.ADAPTIVE && pushesAll();
  }

  /** Whether this report keeps the invariant for the rule. */
  boolean isEnforced() {
    return state.isOpen() || rescanning;
  }

  /** Begins a report. A higher allowance needs no rescan, and is taken at once. */
  void prepare(boolean laneHasGivenUp, long nowMs) {
    lanePushes = laneHasGivenUp;
    if (state.isOpen() && !rescanning && wantsAllowance() && allowance.last() < share) {
      allowance = allowance.raise(Time.floor(nowMs), Time.MAX_TIME, share);
    }
  }

  boolean needsWithdrawal() {
    return state.isOpen() && !rescanning && allowance.last() > Level.NONE && !wantsAllowance();
  }

  /**
   * Chooses the first allowance, or gives it up. Returns the first instant at which it may not
   * hold.
   */
  long beginRescan(long nowMs, long floorMs) {
    rescanning = true;
    if (!state.isOpen()) {
      allowance =
          Steps.NONE.set(Time.MIN_TIME, Time.MAX_TIME, wantsAllowance() ? share : Level.NONE);
      return rule().fromMs() - rule().withinMs();
    }
    long fromMs = Time.floor(nowMs - rule().withinMs() - Time.GRAIN_MS);
    allowance = allowance.forgetBefore(floorMs).lower(fromMs, Time.MAX_TIME, Level.NONE);
    return fromMs;
  }

  void endRescan(List<Note> notes, int lane) {
    rescanning = false;
    notes.add(new Note.Said(new Statement.Allowance(lane, id(), allowance)));
  }

  boolean hasRaisedAllowance() {
    return state.isOpen() && !rescanning && !allowance.equals(state.allowance());
  }

  private boolean wantsAllowance() {
    return plan != Plan.ADAPTIVE || !lanePushes && strategy.mode() == FilterStrategy.Mode.SILENT;
  }

  /**
   * The first claim on a key. One that has outgrown an allowance of a rule that counts a crowd is
   * likely to have done so at many sites, and gets room for a few events only.
   */
  int firstClaim(long timeMs) {
    return allowance.at(timeMs) == Level.NONE ? Lane.STANDARD_CLAIM : rule().roomForAFew();
  }

  /**
   * A level for this weight to grow in: twice as much, but short of a hit for as long as it can be.
   */
  int roomFor(double weight) {
    return levelFor(
        weight >= 1 ? 2 * weight : Math.max(weight, Math.min(2 * weight, (weight + 0.8) / 2)));
  }

  /** The lowest level that admits this weight, or all that one site's events can weigh. */
  int levelFor(double weight) {
    double most = Arrays.stream(state.mostWeight).max().orElseThrow();
    return Level.atLeast(Math.min(weight, most * (1 + 1e-7)));
  }

  /** Whose bytes this rule's pushes are: its own, unless the whole lane pushes everything. */
  int cause() {
    boolean ownChoice = plan == Plan.ADAPTIVE && strategy.mode() == FilterStrategy.Mode.PUSHING;
    return pushesAll() && !ownChoice ? Statement.ALL_RULES : id();
  }

  void chargeRequest() {
    requests++;
  }

  void chargePush() {
    pushes++;
  }

  void chargeReply() {
    replies++;
  }

  /** Takes the rule's part of a claim, which is light if allowances would have spared it. */
  void chargeClaim(double part, boolean light) {
    claims += part;
    if (light) {
      strategy.recordLightClaim();
    }
  }

  void recordTally(int pulls, long beat, long nowMs) {
    strategy.recordTally(pulls, beat - talliedBeat, nowMs);
    talliedBeat = beat;
  }

  /** Ends a report, and tells the strategy what it cost. */
  void account(long nowMs) {
    strategy.record(state.indexed - accounted, requests, pushes, claims, replies, nowMs);
    accounted = state.indexed;
    requests = 0;
    pushes = 0;
    claims = 0;
    replies = 0;
  }
}
