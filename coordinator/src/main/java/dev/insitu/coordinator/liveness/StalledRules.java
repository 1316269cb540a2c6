package dev.insitu.coordinator.liveness;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.ingress.ShardDispatcher;
import dev.insitu.coordinator.ingress.SiteStreams;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Request;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Leaves a site out for a rule if it says that the rule lags, and does nothing about it. An honest
 * site that is not paused works off the backlog of an old rule at a good pace, unless its memory is
 * full. A rule that falls behind in its first hour has no such pace, and may lag for as long as it
 * takes.
 */
public final class StalledRules {
  /** It is well over what a pause or a change of the site's leader lasts. */
  private static final int IDLE_ROUNDS = 5;

  /** A site opens a rule as soon as it has the catalog, and repeats that to each new owner. */
  private static final int UNOPENED_ROUNDS = 10;

  private record Member(int lane, int rule) {}

  private record Backlog(Member member, SiteId site) {}

  private final Topology topology;
  private final SiteStreams streams;
  private final Set<Member> paused = new HashSet<>();

  /** Rounds are counted and not time, since this coordinator may have stood still itself. */
  private Map<Backlog, Integer> idleRounds = Map.of();

  private Map<Backlog, Integer> unopenedRounds = Map.of();

  /** The rules that have lagged without a break since their first hour. */
  private Set<Member> excused = Set.of();

  public StalledRules(Topology topology, SiteStreams streams) {
    this.topology = topology;
    this.streams = streams;
  }

  /** Notes a request that this coordinator or a teammate has sent to some site. */
  public void onRequest(Request request) {
    if (request instanceof Request.Pause pause) {
      paused.add(new Member(pause.lane(), pause.rule()));
    }
  }

  /** Call it about once a second. */
  public void endRound(ShardDispatcher shards, long nowMs) {
    Map<Backlog, Integer> later = new HashMap<>();
    Set<Member> stillExcused = new HashSet<>();
    for (EvaluationContext context : shards.contexts(nowMs)) {
      for (LaneRule rule : context.lane().members()) {
        Member member = new Member(context.lane().id(), rule.id());
        if (context.allowances().laggingBeat(rule, Set.of()) == Long.MAX_VALUE) {
          continue;
        }
        if (rule.isPreparing() || rule.mayLag(nowMs) || excused.contains(member)) {
          stillExcused.add(member);
        } else if (!paused.contains(member)) {
          for (SiteId site : idleSites(context, rule)) {
            Backlog backlog = new Backlog(member, site);
            int rounds = idleRounds.getOrDefault(backlog, 0) + 1;
            later.put(backlog, rounds);
            if (rounds >= IDLE_ROUNDS) {
              shards.leaveOut(member.lane(), rule, site);
            }
          }
        }
      }
    }
    leaveOutUnopened(shards, nowMs);
    idleRounds = later;
    excused = stillExcused;
    paused.clear();
    streams.all().forEach(stream -> stream.worked = false);
  }

  /** A live rule has no watermark at all until every heard site has opened it. */
  private void leaveOutUnopened(ShardDispatcher shards, long nowMs) {
    Map<Backlog, Integer> later = new HashMap<>();
    for (EvaluationContext context :
        shards.owned() == Shards.NONE ? List.<EvaluationContext>of() : shards.contexts(nowMs)) {
      for (LaneRule rule : context.lane().members()) {
        for (SiteId site : rule.isPreparing() ? List.<SiteId>of() : sitesWithout(context, rule)) {
          Backlog backlog = new Backlog(new Member(context.lane().id(), rule.id()), site);
          int rounds = unopenedRounds.getOrDefault(backlog, 0) + 1;
          later.put(backlog, rounds);
          if (rounds >= UNOPENED_ROUNDS) {
            shards.leaveOut(context.lane().id(), rule, site);
          }
        }
      }
    }
    unopenedRounds = later;
  }

  private List<SiteId> sitesWithout(EvaluationContext context, LaneRule rule) {
    long nowBeat = topology.beatOf(context.nowMs());
    return context.covered().stream()
        .filter(site -> context.allowances().of(rule, site) == null)
        .map(streams::of)
        .filter(stream -> stream.heard && stream.isComplete() && stream.isCurrent(nowBeat))
        .map(stream -> stream.site)
        .toList();
  }

  private List<SiteId> idleSites(EvaluationContext context, LaneRule rule) {
    long nowBeat = topology.beatOf(context.nowMs());
    return context.covered().stream()
        .map(streams::of)
        .filter(stream -> stream.heard && stream.isCurrent(nowBeat) && !stream.worked)
        .map(stream -> stream.site)
        .filter(site -> context.allowances().watermarkOf(rule, site).lags())
        .toList();
  }
}
