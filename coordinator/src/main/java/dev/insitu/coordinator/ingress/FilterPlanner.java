package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.shard.ShardStats;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Request;
import dev.insitu.protocol.Shards;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Time;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** The lead's slow chores that only save bytes: it chooses filters, and tells sites about pulls. */
public final class FilterPlanner {
  private static final long PLAN_EVERY_MS = 60_000;

  /** Other filters must weigh the lane's traffic this much lighter to be worth a new lane. */
  private static final double WORTHWHILE = 1.0 / 4;

  /** While the mean event weighs less than this, so few are pushed that there is little to gain. */
  private static final double HEAVY = 1.0 / 500;

  /** Time for the sites to open a new lane before any event can be dated in its span. */
  private static final long NOTICE_MS = Time.EARLIEST_MS + 30_000;

  /** A lane that replaced another is kept at least this long. */
  private static final long LEAST_LIFE_MS = 1_800_000;

  private final SiteIds sites;
  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private final Map<Integer, Map<SiteId, List<Integer>>> surveys = new HashMap<>();
  private final Map<Integer, Long> talliedPulls = new HashMap<>();

  private long plannedMs = Time.FOREVER;
  private boolean tallyDue;

  public FilterPlanner(SiteIds sites, AlertLogStateMachine alertLog, AlertProposer proposer) {
    this.sites = sites;
    this.alertLog = alertLog;
    this.proposer = proposer;
  }

  void take(SiteId site, Statement.Survey survey) {
    surveys
        .computeIfAbsent(survey.lane(), lane -> new LinkedHashMap<>())
        .put(site, survey.levels());
  }

  /**
   * A lead that has only just begun waits first, or it would tell the sites that there are no
   * pulls.
   */
  public void poll(boolean lead, ShardDispatcher shards, SiteRouter router, long nowMs) {
    if (!lead || plannedMs == Time.FOREVER) {
      plannedMs = lead ? nowMs : Time.FOREVER;
      tallyDue = false;
    } else if (Math.abs(nowMs - plannedMs) >= PLAN_EVERY_MS) {
      plannedMs = nowMs;
      List<EvaluationContext> lanes = shards.contexts(nowMs);
      surveys.keySet().retainAll(lanes.stream().map(context -> context.lane().id()).toList());
      lanes.forEach(context -> reconsider(context.lane(), nowMs));
      if (tallyDue) {
        lanes.forEach(context -> tally(context, shards.stats(), router));
      }
      tallyDue = !tallyDue;
    }
  }

  /** Tells the sites that have no allowance about how many pulls all shards have spared them. */
  private void tally(EvaluationContext context, List<ShardStats> shards, SiteRouter router) {
    Lane lane = context.lane();
    long total =
        shards.stream().mapToLong(shard -> shard.pulls().getOrDefault(lane.id(), 0L)).sum();
    long pulls =
        Math.max(0, total - Objects.requireNonNullElse(talliedPulls.put(lane.id(), total), 0L))
            * Shards.COUNT
            / shards.size();
    for (SiteId site : sites.all()) {
      Steps allowance = context.allowances().of(site);
      if (lane.plan() == Plan.ADAPTIVE
          && context.hears(site)
          && allowance != null
          && allowance.at(Time.FOREVER) == Level.NONE) {
        router.request(site, new Request.Tally(lane.id(), (int) pulls), false);
      }
    }
  }

  /** Moves each rule of a lane to the filter under which the sites' traffic weighs least. */
  private void reconsider(Lane lane, long nowMs) {
    Collection<List<Integer>> levels = surveys.getOrDefault(lane.id(), Map.of()).values();
    if (lane.spec().untilMs() != Time.FOREVER
        || nowMs - lane.spec().fromMs() < LEAST_LIFE_MS && isSuccessor(lane)
        || 2 * levels.size()
            <= sites.all().stream().filter(site -> lane.covers(site.name())).count()) {
      return;
    }
    List<Integer> chosen = new ArrayList<>();
    int offset = 0;
    double now = 0;
    double then = 0;
    for (Lane.Member member : lane.members()) {
      int first = offset;
      IntToDoubleFunction weight =
          filter ->
              levels.stream()
                  .mapToDouble(
                      survey ->
                          first + filter < survey.size()
                              ? Level.weight(survey.get(first + filter))
                              : 0)
                  .sum();
      int lightest =
          IntStream.range(0, member.filters().size())
              .boxed()
              .min(Comparator.comparingDouble(weight::applyAsDouble))
              .orElseThrow();
      chosen.add(lightest);
      now += weight.applyAsDouble(member.inUse());
      then += weight.applyAsDouble(lightest);
      offset += member.filters().size();
    }
    if (then < WORTHWHILE * now && now > HEAVY * Statement.Survey.EVENTS * levels.size()) {
      proposer.propose(new Command.Refilter(lane.id(), chosen, nowMs + NOTICE_MS));
    }
  }

  private boolean isSuccessor(Lane lane) {
    return alertLog.rules().stream().noneMatch(rule -> rule.fromMs() == lane.spec().fromMs());
  }
}
