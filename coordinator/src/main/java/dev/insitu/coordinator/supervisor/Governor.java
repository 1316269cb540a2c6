package dev.insitu.coordinator.supervisor;

import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.publish.Proposer;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Makes the narrowest cause of an overload give way. It goes by this coordinator's own {@link
 * Delay}, never by that of the sites.
 *
 * <ol>
 *   <li>Rules that lag already get only what is left over ({@link BacklogBrake}).
 *   <li>A site that floods is told to slow its heaviest sources ({@link SiteLoads}).
 *   <li>Any other load is laid on the rules by their {@link RuleCosts}, and the costliest stand
 *       still until there is room ({@link RuleHolds}). Sites go on saving meanwhile.
 * </ol>
 *
 * <p>Each owner of shards decides for itself. All that it tells the sites runs out unless it is
 * repeated, so nothing outlasts the overload or the owner.
 */
public final class Governor {
  /** Rules stop filling the memory before sources are refused for it. */
  private static final double MOST_MEMORY = 0.9;

  /** A delay that ends sooner than this is laid on no rule that keeps up. */
  private static final long LASTING_MS = 2_500;

  // So long a delay may have a cause that passes: a site's backlog, a flood that is being slowed,
  // or a load of shards. A hold would then make a rule later than the delay does.
  private static final long AFTER_A_SITES_CHANGE_MS = LASTING_MS + Timeouts.CATCH_UP_MS;
  private static final long IN_A_FLOOD_MS = 10_000;
  private static final long IN_A_LOAD_MS = 20_000;

  /** To hold a cheap rule gains little, so that waits until nothing else has helped. */
  private static final long FOR_A_CHEAP_RULE_MS = 30_000;

  /** What the log's full queue counts as, and the keys of a burst may wait without counting. */
  private static final long LONG_WAIT_MS = Timeouts.ALERT_DEADLINE_MS / 2;

  private final LongSupplier budget;
  private final Proposer proposer;
  private final ShardDispatcher shards;
  private final Delay delay;
  private final SiteLoads loads;
  private final RuleCosts costs = new RuleCosts();
  private final RuleHolds holds = new RuleHolds();

  private long polledMs = Time.MAX_TIME;
  private long loadingMs = Time.MIN_TIME;

  public Governor(
      Topology topology,
      SiteIds sites,
      LongSupplier budget,
      Proposer proposer,
      ShardDispatcher shards) {
    this.budget = budget;
    this.proposer = proposer;
    this.shards = shards;
    this.delay = new Delay(topology.beatMs());
    this.loads = new SiteLoads(topology, sites);
  }

  /**
   * Notes a site's reports. What answers a pull, or works off a backlog, is a rule's doing.
   *
   * @param closedBeat the last beat that the site had closed before these
   */
  public void onReports(SiteId site, Message.Reports reports, long closedBeat, long nowMs) {
    List<Statement> statements = reports.statements();
    int pushes = 0;
    String pushedKey = null;
    int ofKey = 0;
    for (Statement statement : statements) {
      costs.charge(statement);
      if (statement instanceof Statement.Push push) {
        ofKey = push.key().equals(pushedKey) ? ofKey + 1 : 1;
        pushedKey = push.key();
        pushes++;
      } else if (statement instanceof Statement.Limit answer && answer.key().equals(pushedKey)) {
        // A key's events come just before its terms.
        pushes -= ofKey;
        pushedKey = null;
      }
    }
    int own = shards.isCatchUp(site, statements) ? 0 : pushes;
    loads.onReports(site, statements.size(), own, closedBeat, reports.closedBeat(), nowMs);
  }

  public void onRequest(Request request) {
    if (request instanceof Request.Pull pull) {
      costs.charge(pull);
    }
  }

  /** Call it at every poll. A poll waits behind the messages that came before it. */
  public void poll(long nowMs) {
    onDelay(Math.max(shards.delayMs(nowMs), nowMs - polledMs));
    polledMs = nowMs;
  }

  /** Notes for how long the oldest live work has been waiting. */
  public void onDelay(long waitMs) {
    delay.note(waitMs);
  }

  /**
   * Ends a round in which another team was active, so that a promotion begins with fresh counts.
   */
  public void standBy(long nowMs) {
    delay.note(0);
    delay.endRound(0, nowMs);
    costs.endRound(List.of(), shards.stats());
    shards.setHeld(rule -> false);
    loadingMs = nowMs;
  }

  /** Ends a round of a few beats. */
  public void endRound(
      boolean isLoading,
      BiConsumer<SiteId, Message> send,
      BiConsumer<SiteId, Request> pause,
      long nowMs) {
    List<ShardStats> stats = shards.stats();
    List<EvaluationContext> lanes = shards.contexts(nowMs);
    Map<String, Double> byRule =
        costs.endRound(lanes.stream().map(EvaluationContext::lane).toList(), stats);
    boolean logIsFull =
        proposer.outbox().isBehind() || byRule.keySet().stream().anyMatch(proposer::isFull);
    long ofBursts = stats.stream().mapToLong(ShardStats::delayMs).max().orElse(0) - LONG_WAIT_MS;
    delay.endRound(Math.max(ofBursts, logIsFull ? LONG_WAIT_MS : 0), nowMs);
    SiteLoads.Findings found = loads.endRound(delay, stats, budget.getAsLong(), nowMs, send);

    loadingMs = isLoading ? nowMs : loadingMs;
    long beganMs = nowMs - delay.lastedMs() - Timeouts.CATCH_UP_MS;
    long patienceMs =
        loadingMs > beganMs
            ? IN_A_LOAD_MS
            : shards.sitesChangedMs() > beganMs ? AFTER_A_SITES_CHANGE_MS : LASTING_MS;
    BacklogBrake.Strain strain =
        new BacklogBrake.Strain(
            delay.isBehind(),
            delay.lastedMs() > patienceMs,
            isLoading || shards.sitesChangedMs() > nowMs - Timeouts.CATCH_UP_MS,
            found.memoryShare() > MOST_MEMORY,
            found.lateSites());
    // A hold only stops what is yet to come, so it would not shorten a queue that nothing feeds.
    boolean mayHoldAny =
        strain.isOverloaded()
            && costs.hasTraffic()
            && delay.isHarmful()
            && (!found.isFlooded() || delay.lastedMs() > IN_A_FLOOD_MS);
    List<RuleHolds.Candidate> rules = candidates(lanes, byRule, strain.isOverloaded(), mayHoldAny);
    holds.endRound(rules, delay, nowMs);
    for (RuleHolds.Candidate rule : rules) {
      if (proposer.isFull(rule.name()) && mayHoldAny) {
        holds.hold(rule, nowMs);
      }
    }

    // Other rules' statements keep opening a held rule's keys. Only evaluating frees their memory.
    shards.setHeld(rule -> !strain.isShortOfMemory() && standsStill(rule.rule().name()));

    BacklogBrake brake = new BacklogBrake(strain, stats);
    double half = byRule.values().stream().mapToDouble(Double::doubleValue).sum() / 2;
    for (EvaluationContext lane : lanes) {
      for (LaneRule rule : lane.lane().members()) {
        boolean fillsMemory =
            strain.isShortOfMemory() && byRule.getOrDefault(rule.rule().name(), 0.0) > half;
        steer(lane, rule, fillsMemory, brake, pause);
      }
    }
  }

  /** A rule's versions are charged together, so a hold waits for one that is preparing. */
  private List<RuleHolds.Candidate> candidates(
      List<EvaluationContext> lanes,
      Map<String, Double> byRule,
      boolean mayHoldNew,
      boolean mayHoldAny) {
    Map<String, List<LaneRule>> versions = new HashMap<>();
    Map<String, Boolean> lagging = new HashMap<>();
    for (EvaluationContext lane : lanes) {
      for (LaneRule rule : lane.lane().members()) {
        versions.computeIfAbsent(rule.rule().name(), unused -> new ArrayList<>()).add(rule);
        lagging.merge(rule.rule().name(), lane.lags(rule), Boolean::logicalOr);
      }
    }
    long nowMs = lanes.isEmpty() ? 0 : lanes.get(0).nowMs();
    List<RuleHolds.Candidate> rules = new ArrayList<>();
    byRule.forEach(
        (name, cost) -> {
          List<LaneRule> own = versions.getOrDefault(name, List.of());
          boolean isNew = own.stream().allMatch(it -> it.mayLag(nowMs) || it.untilMs() <= nowMs);
          boolean waits =
              own.stream().anyMatch(LaneRule::isPreparing) && delay.lastedMs() <= IN_A_LOAD_MS;
          waits |= costs.isCheap(name) && delay.lastedMs() <= FOR_A_CHEAP_RULE_MS;
          rules.add(
              new RuleHolds.Candidate(
                  name,
                  cost,
                  isNew,
                  lagging.getOrDefault(name, false),
                  isNew ? mayHoldNew : mayHoldAny && !waits));
        });
    return rules;
  }

  /**
   * A costly one that was held catches up ever faster. A pause halves its pace before that harms.
   */
  private boolean standsStill(String rule) {
    return holds.isHeld(rule) || (holds.isOnTrial(rule) && delay.isFull() && !costs.isCheap(rule));
  }

  private void steer(
      EvaluationContext lane,
      LaneRule rule,
      boolean fillsMemory,
      BacklogBrake brake,
      BiConsumer<SiteId, Request> pause) {
    String name = rule.rule().name();
    boolean lags = lane.lags(rule);
    boolean isInForce = rule.untilMs() > lane.nowMs();
    boolean lacksRoom =
        (proposer.isFull(name) || fillsMemory)
            && (lags || (isInForce && rule.mayLag(lane.nowMs())));
    if (lags && brake.needsWatermark(lane, rule) && !proposer.isFull(name)) {
      pause(lane, rule, BacklogBrake.sitesAhead(lane, rule), false, pause);
    } else if (lacksRoom || (lags ? standsStill(name) : isInForce && holds.isHeld(name))) {
      pause(lane, rule, lane.covered().stream(), false, pause);
    } else if (lags) {
      pause(lane, rule, brake.backlogsToPause(lane, rule), true, pause);
    }
  }

  private static void pause(
      EvaluationContext lane,
      LaneRule rule,
      Stream<SiteId> sites,
      boolean onlyIfLagging,
      BiConsumer<SiteId, Request> send) {
    Request pause = new Request.Pause(lane.lane().id(), rule.id(), onlyIfLagging);
    sites.filter(lane::hears).forEach(site -> send.accept(site, pause));
  }
}
