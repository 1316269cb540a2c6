package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The slow chores of the active team's lead: choosing filters, and noting how far all is settled.
 */
final class Planner {
  private static final long SETTLE_EVERY_MS = 60_000;

  /** Whatever is open this long after its beat was closed waits for an unreachable site. */
  private static final long SETTLE_MARGIN_MS = 30_000;

  /** Other filters must weigh the lane's traffic this much lighter to be worth a new lane. */
  private static final double WORTHWHILE = 1.0 / 4;

  /** While the mean event weighs less than this, so few are pushed that there is little to gain. */
  private static final double HEAVY = 1.0 / 500;

  /** Time for the sites to open a new lane before any event can be dated in its span. */
  private static final long NOTICE_MS = Time.EARLIEST_MS + 30_000;

  /** A lane that replaced another is kept at least this long. */
  private static final long LEAST_LIFE_MS = 1_800_000;

  private final Topology topology;
  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private final Map<Integer, Map<SiteView, List<Integer>>> surveys = new HashMap<>();
  private long settledMs = Time.DAWN;

  Planner(Topology topology, AlertLogStateMachine alertLog, AlertProposer proposer) {
    this.topology = topology;
    this.alertLog = alertLog;
    this.proposer = proposer;
  }

  void take(SiteView site, Statement.Survey survey) {
    surveys
        .computeIfAbsent(survey.lane(), lane -> new LinkedHashMap<>())
        .put(site, survey.levels());
  }

  void poll(List<SiteView> sites, Docket docket, Gaps gaps, long nowMs) {
    if (Math.abs(nowMs - settledMs) < SETTLE_EVERY_MS) {
      return;
    }
    settledMs = nowMs;
    long beat = topology.beatOf(nowMs - SETTLE_MARGIN_MS);
    Map<String, Long> laggards = new TreeMap<>();
    for (SiteView site : sites) {
      if (!site.reachable
          || site.closedBeat < beat
          || gaps.isOwed(site)
          || alertLog.settledBeat(site.name) < beat && nowMs - site.returnedMs < SETTLE_MARGIN_MS) {
        laggards.put(site.name, alertLog.settledBeat(site.name));
      }
    }
    proposer.propose(new Command.Settled(beat, laggards));
    surveys
        .keySet()
        .retainAll(docket.judges().stream().map(judge -> judge.board().lane().id()).toList());
    docket.judges().forEach(judge -> reconsider(judge.board(), nowMs));
  }

  /** Moves each rule of a lane to the filter under which the sites' traffic weighs least. */
  private void reconsider(Board board, long nowMs) {
    Lane lane = board.lane();
    Collection<List<Integer>> levels = surveys.getOrDefault(lane.id(), Map.of()).values();
    if (lane.spec().untilMs() != Time.FOREVER
        || nowMs - lane.spec().fromMs() < LEAST_LIFE_MS && isSuccessor(lane)
        || 2 * levels.size() <= board.covered().size()) {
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
