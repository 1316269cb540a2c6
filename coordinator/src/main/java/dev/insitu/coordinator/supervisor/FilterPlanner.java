package dev.insitu.coordinator.supervisor;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.gateway.SiteRouter;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.FilterChoice;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.ColumnRange;
import dev.insitu.rules.Filter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** The lead's slow chores that only save bytes: it chooses filters, and tells sites about pulls. */
public final class FilterPlanner {
  private static final long PLAN_EVERY_MS = 60_000;

  /** Another filter must weigh the traffic this much lighter to be worth the change. */
  private static final double WORTHWHILE = 1.0 / 4;

  /** While the mean event weighs less than this, so few are pushed that there is little to gain. */
  private static final double HEAVY = 1.0 / 4_000;

  /** A filter under which the mean event weighs more than this rules out little by the way. */
  private static final double COMMON = 1.0 / 32;

  /** Under a filter whose events can weigh more than this, a busy key soon looks like a hit. */
  private static final double POOR = 1.0 / 64;

  /** About the share of a key's events that are its first at some site. Only those add a site. */
  private static final double MOVES = 1.0 / 64;

  /** Time for the sites to open a new filter before any event can be dated in its span. */
  private static final long NOTICE_MS = Time.EARLIEST_MS + 30_000;

  /** A filter that replaced another is kept at least this long. */
  private static final long LEAST_LIFE_MS = 1_800_000;

  private record RuleId(int lane, int rule) {}

  private final SiteIds sites;
  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private final Map<RuleId, Map<SiteId, Statement.Survey>> surveys = new HashMap<>();
  private final Map<RuleId, Long> talliedPulls = new HashMap<>();

  private long plannedMs = Time.MAX_TIME;
  private boolean tallyDue;

  public FilterPlanner(SiteIds sites, AlertLogStateMachine alertLog, AlertProposer proposer) {
    this.sites = sites;
    this.alertLog = alertLog;
    this.proposer = proposer;
  }

  public void take(SiteId site, Statement.Survey survey) {
    surveys
        .computeIfAbsent(new RuleId(survey.lane(), survey.rule()), unused -> new LinkedHashMap<>())
        .put(site, survey);
  }

  /**
   * A lead that has only just begun waits first, or it would tell the sites that there are no
   * pulls.
   */
  public void poll(boolean lead, ShardDispatcher shards, SiteRouter router, long nowMs) {
    if (!lead || plannedMs == Time.MAX_TIME) {
      plannedMs = lead ? nowMs : Time.MAX_TIME;
      tallyDue = false;
    } else if (Math.abs(nowMs - plannedMs) >= PLAN_EVERY_MS) {
      plannedMs = nowMs;
      List<EvaluationContext> lanes = shards.contexts(nowMs);
      Set<RuleId> running = new HashSet<>();
      for (EvaluationContext context : lanes) {
        for (LaneRule rule : context.lane().members()) {
          if (rule.untilMs() == Time.MAX_TIME
              && !rule.isPreparing()
              && context.lane().plan() == Plan.ADAPTIVE) {
            running.add(new RuleId(context.lane().id(), rule.id()));
            reconsider(context, rule, nowMs);
            if (tallyDue) {
              tally(context, rule, shards.stats(), router);
            }
          }
        }
      }
      surveys.keySet().retainAll(running);
      talliedPulls.keySet().retainAll(running);
      tallyDue = !tallyDue;
    }
  }

  /** Tells the sites that have no allowance about how many pulls all shards have spared them. */
  private void tally(
      EvaluationContext context, LaneRule rule, List<ShardStats> shards, SiteRouter router) {
    Lane lane = context.lane();
    long total =
        shards.stream()
            .mapToLong(
                shard ->
                    shard.pulls().getOrDefault(lane.id(), Map.of()).getOrDefault(rule.id(), 0L))
            .sum();
    long pulls =
        Math.max(
                0,
                total
                    - Objects.requireNonNullElse(
                        talliedPulls.put(new RuleId(lane.id(), rule.id()), total), 0L))
            * Shards.COUNT
            / shards.size();
    for (SiteId site : sites.all()) {
      Steps allowance = context.allowances().of(rule, site);
      if (!(rule.isCertain() && rule.countsSites())
          && context.hears(site)
          && allowance != null
          && allowance.at(Time.MAX_TIME) == WeightLevel.NONE) {
        router.request(site, new Request.Tally(lane.id(), rule.id(), (int) pulls), false);
      }
    }
  }

  /** Moves a rule to the filter under which the sites' traffic weighs least. */
  private void reconsider(EvaluationContext context, LaneRule rule, long nowMs) {
    int lane = context.lane().id();
    Map<SiteId, Statement.Survey> bySite =
        surveys.getOrDefault(new RuleId(lane, rule.id()), Map.of());
    if (nowMs - rule.fromMs() < LEAST_LIFE_MS && isSuccessor(rule)) {
      return;
    }
    // The notice is too short for sites to go through the events of days, and the rule would lag.
    if (context.lane().isLong()
        && nowMs - Math.max(rule.fromMs(), alertLog.catalog().beganMs()) > Time.LATEST_MS) {
      return;
    }
    if (isToTryFiner(rule)) {
      List<Filter> usual = rule.candidates();
      FilterChoice finer =
          FilterChoice.among(usual.size(), usual.size(), it -> usual.get(it).heaviest() > POOR);
      proposer.propose(
          new Command.Refilter(lane, rule.id(), finer.number(), Map.of(), nowMs + NOTICE_MS));
      return;
    } else if (2 * bySite.size() <= context.covered().size()) {
      return;
    }
    double[] weights = new double[rule.candidates().size()];
    Map<String, List<ColumnRange>> sampled = new HashMap<>();
    for (Map.Entry<SiteId, Statement.Survey> site : bySite.entrySet()) {
      List<Integer> survey = site.getValue().levels();
      if (!site.getValue().ranges().isEmpty()) {
        sampled.put(site.getKey().name(), site.getValue().ranges());
      }
      for (int filter = 0; filter < survey.size(); filter++) {
        weights[filter] +=
            WeightLevel.weight(survey.get(filter)) / Statement.Survey.EVENTS / bySite.size();
      }
    }
    boolean allClaimed =
        context.lane().members().stream()
            .anyMatch(it -> it.readsEveryEvent() && context.allowances().allowing(it).isEmpty());
    FilterChoice best = choose(rule, weights, allClaimed);
    Map<String, List<ColumnRange>> ranges = rule.spec().ranges();
    if (best.inUse() != FilterChoice.of(rule.spec().filter()).inUse()) {
      ranges = Map.of();
    } else if (2 * sampled.size() > bySite.size()) {
      ranges = RangePlanner.plan(ranges, sampled);
    }
    if (best.number() != rule.spec().filter() || !ranges.equals(rule.spec().ranges())) {
      proposer.propose(
          new Command.Refilter(lane, rule.id(), best.number(), ranges, nowMs + NOTICE_MS));
    }
  }

  /**
   * Sites survey a finer filter only once it has been in use. It gets a try if the other is poor.
   */
  private boolean isToTryFiner(LaneRule rule) {
    return alertLog.catalog().extras().getFinerSums()
        && rule.hasUntriedFinerFilter()
        && rule.heaviest() > POOR
        && !isSuccessor(rule);
  }

  /**
   * What the rule is to weigh by, given the mean event's weight under each of its candidates.
   *
   * @param allClaimed whether its lane has every key claimed. Any event then counts for its site,
   *     whatever the rule's WHERE.
   */
  static FilterChoice choose(LaneRule rule, double[] weights, boolean allClaimed) {
    List<Filter> filters = rule.candidates();
    IntPredicate countsSites = it -> filters.get(it).mostAtOneSite() < Double.POSITIVE_INFINITY;
    IntToDoubleFunction cost =
        it ->
            rule.isCertain() && countsSites.test(it)
                ? MOVES * (allClaimed ? filters.get(it).heaviest() : weights[it])
                : weights[it];
    FilterChoice now = FilterChoice.of(rule.spec().filter());
    int lightest =
        IntStream.range(0, weights.length)
            .boxed()
            .min(Comparator.comparingDouble(cost::applyAsDouble))
            .orElseThrow();
    double costNow = cost.applyAsDouble(now.inUse());
    int next =
        costNow > HEAVY && cost.applyAsDouble(lightest) < WORTHWHILE * costNow
            ? lightest
            : now.inUse();
    IntPredicate isUseless = it -> it != next && !countsSites.test(it) && weights[it] > COMMON;
    return next != now.inUse()
            || IntStream.range(0, weights.length).filter(now::counts).anyMatch(isUseless)
        ? FilterChoice.among(weights.length, next, isUseless)
        : now;
  }

  private boolean isSuccessor(LaneRule member) {
    return alertLog.rules().stream()
        .noneMatch(
            rule ->
                rule.fromMs() == member.fromMs()
                    && rule.rule().name().equals(member.rule().name()));
  }
}
