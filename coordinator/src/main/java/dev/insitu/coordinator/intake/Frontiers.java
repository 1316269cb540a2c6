package dev.insitu.coordinator.intake;

import static dev.insitu.protocol.cluster.Timeouts.PATIENCE_MS;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.dispatch.SiteStream;
import dev.insitu.coordinator.dispatch.SiteStreams;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.coordinator.recovery.RecoveryScheduler;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.proto.ListHead;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides which sites an owner's verdicts wait for. A site's <em>frontier</em> for a rule is the
 * beat up to which it is complete, and the least of those is the rule's watermark. Whatever holds a
 * frontier back is a <em>debt</em>: a report, the opening of a rule, its backlog, or an answer. A
 * site is left out if its gateway has given it up, or if a debt has grown too old.
 *
 * <p>A slow coordinator is never a reason. So a debt ages only while this owner keeps up, and while
 * the site's gateway is seen to work. A standby judges nobody, and goes by the active owners.
 */
public final class Frontiers {
  /** A site gets so many times as long for what it must first be asked, as that can be lost. */
  private static final int IF_ASKED = 2;

  /** And so many times as long while it fills its line. */
  private static final int IF_BUSY = 4;

  /** A site that admits its delay stays heard up to this. It is taken back at half as much. */
  private static final long MOST_BEHIND_MS = 8_000;

  private record Member(int lane, int rule) {}

  /** Without a rule, it is the site's reports that are owed. */
  private record Debt(SiteId site, @Nullable Member member) {}

  private final Topology topology;
  private final AlertLogStateMachine alertLog;
  private final SiteStreams streams;
  private final ShardDispatcher dispatcher;
  private final RecoveryScheduler recovery;
  private final Map<String, SiteStream> byName = new HashMap<>();
  private final Set<Member> paused = new HashSet<>();

  /** The rules that have lagged without a break since their first hour, when they may. */
  private Set<Member> excused = Set.of();

  // When the debts began that were found in this beat and in the last, by the clock below.
  private Map<Debt, Long> debts = new HashMap<>();
  private Map<Debt, Long> earlier = Map.of();

  /** A clock that stands still while this coordinator is behind. */
  private long keptUpMs;

  private long polledMs = Time.MAX_TIME;
  private long beat;
  private boolean standsBy;

  /** When it last stood by. What it asked until then never reached a site. */
  private long stoodByMs = Time.MIN_TIME;

  private IntFunction<String> gatewayOf = position -> "";

  Frontiers(
      Topology topology,
      AlertLogStateMachine alertLog,
      SiteStreams streams,
      ShardDispatcher dispatcher,
      RecoveryScheduler recovery) {
    this.topology = topology;
    this.alertLog = alertLog;
    this.streams = streams;
    this.dispatcher = dispatcher;
    this.recovery = recovery;
    streams.all().forEach(stream -> byName.put(stream.site.name(), stream));
  }

  public void setStandingBy(boolean now, long nowMs) {
    standsBy = now;
    stoodByMs = nowMs;
  }

  private boolean isOwner() {
    return !standsBy && dispatcher.owned() != Shards.NONE;
  }

  /** Leaves out the sites whose debts are too old. */
  public void poll(Assignment assignment, long nowMs) {
    gatewayOf = assignment::gatewayOf;
    long elapsedMs = Math.max(0, nowMs - polledMs);
    polledMs = nowMs;
    boolean behind = dispatcher.delayMs(nowMs) + elapsedMs > Timeouts.SESSION_TIMEOUT_MS;
    keptUpMs += behind ? 0 : elapsedMs;
    if (beat != topology.beatOf(nowMs)) {
      beat = topology.beatOf(nowMs);
      earlier = debts;
      debts = new HashMap<>();
      streams.all().forEach(stream -> stream.reviewOverdue(beat));
      if (isOwner()) {
        judgeReports(behind, nowMs);
        judgeRules(nowMs);
        recovery.forEachLookup((stream, scan) -> onUnanswered(stream.site, scan.owedSinceMs()));
      }
    }
  }

  private long ageOf(Debt debt) {
    long sinceMs = earlier.getOrDefault(debt, keptUpMs);
    debts.put(debt, sinceMs);
    return keptUpMs - sinceMs;
  }

  /**
   * A gateway works if one of its sites is up to date. Its only site is judged beside any other,
   * provided that messages of it arrive and close no beat.
   */
  private void judgeReports(boolean behind, long nowMs) {
    List<SiteStream> all = streams.all();
    Map<String, Integer> sitesByGateway = new HashMap<>();
    Set<String> working = new HashSet<>();
    for (int position = 0; position < all.size(); position++) {
      sitesByGateway.merge(gatewayOf.apply(position), 1, Integer::sum);
      if (isUpToDate(all.get(position))) {
        working.add(gatewayOf.apply(position));
      }
    }
    for (int position = 0; position < all.size(); position++) {
      SiteStream stream = all.get(position);
      String gateway = gatewayOf.apply(position);
      boolean standsStill =
          nowMs - stream.sharedMs <= Timeouts.ALERT_DEADLINE_MS
              && (stream.closedBeat <= stream.judgedBeat || stream.isCurrent(beat));
      boolean witnessed =
          sitesByGateway.getOrDefault(gateway, 0) > 1
              ? working.contains(gateway)
              : standsStill && !working.isEmpty();
      stream.judgedBeat = stream.closedBeat;
      stream.excusedMs = behind || !isUpToDate(stream) ? nowMs : stream.excusedMs;
      if (!stream.heard || isUpToDate(stream) || !witnessed) {
        stream.lineMs = 0;
        continue;
      }
      long ageMs = ageOf(new Debt(stream.site, null));
      stream.lineMs = Math.min(stream.lineMs, ageMs);
      if (ageMs >= Math.min(PATIENCE_MS + stream.lineMs, IF_BUSY * PATIENCE_MS)
          && !isMerelySlow(stream, nowMs)) {
        setHeard(stream, false, nowMs);
      }
    }
  }

  private void judgeRules(long nowMs) {
    Set<Member> stillExcused = new HashSet<>();
    for (EvaluationContext context : dispatcher.contexts(nowMs)) {
      for (LaneRule rule : context.lane().members()) {
        Member member = new Member(context.lane().id(), rule.id());
        boolean lags = context.lagsAnywhere(rule);
        if (lags && (rule.isPreparing() || rule.mayLag(nowMs) || excused.contains(member))) {
          stillExcused.add(member);
        }
        boolean owesWork = lags && !stillExcused.contains(member) && !paused.contains(member);
        if (owesWork || (context.isOpening(rule) && !rule.isPreparing())) {
          context.covered().forEach(site -> judgeRule(context, rule, site, owesWork));
        }
      }
    }
    excused = stillExcused;
    paused.clear();
    streams.all().forEach(stream -> stream.worked = false);
  }

  private void judgeRule(EvaluationContext context, LaneRule rule, SiteId site, boolean owesWork) {
    SiteStream stream = streams.of(site);
    int lane = context.lane().id();
    boolean unopened = context.allowances().of(rule, site) == null;
    boolean idle =
        owesWork && !stream.worked && context.allowances().watermarkOf(rule, site).lags();
    if ((unopened || idle)
        && stream.heard
        && isUpToDate(stream)
        && ageOf(new Debt(site, new Member(lane, rule.id())))
            >= (unopened ? patienceToOpenMs(context, site) : PATIENCE_MS)) {
      dispatcher.leaveOut(lane, rule, site);
    }
  }

  /**
   * No site opens a lane without its lists, and a long one takes minutes to fetch. While a list is
   * new, all sites are fetching it, so leaving some out would gain nothing.
   */
  private long patienceToOpenMs(EvaluationContext context, SiteId site) {
    long usualMs = IF_ASKED * PATIENCE_MS;
    for (String list : context.lane().lists()) {
      ListHead head = alertLog.lists().head(list);
      long filledMs = head.hasFilledMs() ? head.getFilledMs() : head.getVersion().getChangedMs();
      if (head.getVersion().getNumber() > 0
          && context.nowMs() - filledMs > usualMs
          && alertLog.lists().heldBy(site.name(), list).getNumber() == 0) {
        return topology.beatMs() / 2;
      }
    }
    return usualMs;
  }

  /** A verdict has waited for the site's answer to a pull or a lookup since this instant. */
  public void onUnanswered(SiteId site, long askedMs) {
    SiteStream stream = streams.of(site);
    long sentMs = Math.max(askedMs, stoodByMs);
    long ageMs = polledMs - Math.max(sentMs, Math.max(stream.changedMs, stream.excusedMs));
    long patienceMs = IF_ASKED * PATIENCE_MS;
    if (stream.heard
        && !standsBy
        && ageMs > (polledMs - stream.busyMs < patienceMs ? IF_BUSY : 1) * patienceMs) {
      stream.barredMs = polledMs;
      setHeard(stream, false, polledMs);
    }
  }

  /** Want of heap is a reason to leave a site out only while it sends the backlog of an outage. */
  void onOutOfCredit(SiteStream stream, long nowMs) {
    if (stream.maySendBacklog(nowMs)
        && stream.hasStarted()
        && !keepsPace(stream, nowMs)
        && isOwner()) {
      setHeard(stream, false, nowMs);
    }
  }

  /** Notes a request that this coordinator or a teammate has sent to some site. */
  public void onRequest(Request request) {
    if (request instanceof Request.Pause pause) {
      paused.add(new Member(pause.lane(), pause.rule()));
    }
  }

  /**
   * Leaves the unreachable sites out of verdicts, and takes one back when all of its backlog is
   * here. A coordinator without shards goes by the owners, so that it starts from what they knew.
   */
  public void follow(Set<String> unreachable, Set<String> unheardByOwners, long nowMs) {
    boolean owner = isOwner();
    Set<String> doubted = new LinkedHashSet<>(streams.unheard());
    doubted.addAll(unreachable);
    doubted.addAll(unheardByOwners);
    for (SiteStream stream : doubted.stream().map(byName::get).filter(Objects::nonNull).toList()) {
      String site = stream.site.name();
      boolean heard =
          !unreachable.contains(site)
              && (owner
                  ? stream.heard || mayReturn(stream, nowMs)
                  : !unheardByOwners.contains(site));
      if (heard && !stream.heard) {
        dispatcher.onReturned(stream.site, stream.leftBeat, owner, nowMs);
      }
      setHeard(stream, heard, nowMs);
      // The site may have left long before this coordinator started.
      long loggedBeat = heard ? Message.Subscribe.NEVER : alertLog.heardBeat(site);
      if (loggedBeat != Message.Subscribe.NEVER && loggedBeat < topology.beatOf(stream.changedMs)) {
        stream.leftBeat = loggedBeat;
      }
    }
  }

  /** One that gave no answer is asked nothing while it is out, so it can't show that it would. */
  private boolean mayReturn(SiteStream stream, long nowMs) {
    return stream.isComplete()
        && !stream.isRefused
        && (keepsPace(stream, nowMs) || isMerelySlow(stream, nowMs))
        && Math.abs(nowMs - stream.barredMs) >= 3 * IF_ASKED * PATIENCE_MS;
  }

  /**
   * Whether the site keeps saying that it is behind, and is not far behind. No alert waits for it
   * without need, so leaving it out would gain little, and its own matches would get no verdict.
   * But every key of a shard that loads waits for its scans.
   */
  boolean isMerelySlow(SiteStream stream, long nowMs) {
    long saidMs = nowMs - Timeouts.OVERDUE_MS - 2 * topology.beatMs() - Timeouts.ROUND_TRIP_MS;
    return stream.admittedBeat >= topology.beatOf(saidMs)
        && stream.closedBeat
            >= topology.beatOf(nowMs - (stream.heard ? MOST_BEHIND_MS : MOST_BEHIND_MS / 2))
        && !stream.hasUnfinishedScans();
  }

  /** A queue at its gateway, or between that and this coordinator, is not held against a site. */
  private boolean keepsPace(SiteStream stream, long nowMs) {
    return stream.isCurrent(topology.beatOf(nowMs)) || streams.keepsPace(stream, gatewayOf);
  }

  private boolean isUpToDate(SiteStream stream) {
    return stream.isComplete() && stream.isCurrent(beat);
  }

  private void setHeard(SiteStream stream, boolean heard, long nowMs) {
    if (heard != stream.heard) {
      streams.setHeard(stream, heard, nowMs);
      dispatcher.onChanged();
    }
  }
}
