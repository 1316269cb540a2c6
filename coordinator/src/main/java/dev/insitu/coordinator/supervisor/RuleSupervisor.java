package dev.insitu.coordinator.supervisor;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.catalog.NamedRule;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.alertlog.catalog.Rulebook;
import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.OwedWork;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.RuleCommands.RuleProgress;
import dev.insitu.protocol.message.RuleWatermark;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs on the active lead. It activates or refuses each version that is preparing, and logs what
 * users should see of every rule. It compares what it sees with what the log says, so the next lead
 * simply goes on. Any other owner of shards only logs the lags of its own.
 */
public final class RuleSupervisor {
  /** Leaves time for the notice and for a takeover, within the minute that users are promised. */
  public static final long LONGEST_PREPARATION_MS = 55_000;

  /** After a boot, the sites get so long to confirm the time before an overdue version is live. */
  private static final long CONFIRMATION_MS = 20_000;

  /** No round counts for more of that, since the time may jump until it is confirmed. */
  private static final long ROUND_MS = 1_000;

  /** A version that lags for so long after its last window has expired leaves a gap instead. */
  private static final long EXPIRED_RULE_PATIENCE_MS = 2 * Timeouts.PATIENCE_MS;

  /** A rule that needs more events a second than this from one site could never catch up there. */
  private static final int MOST_FROM_A_SITE = 4_000;

  /** Nor could one that needs more than this from all sites together. */
  private static final int MOST_FROM_ALL = 100_000;

  /** A site's first estimates rest on few keys, so a refusal waits until they have held so long. */
  private static final long ESTIMATE_MS = 2 * Timeouts.PATIENCE_MS;

  /**
   * How one member of a lane is doing.
   *
   * @param percent how much of its preparation is done. At 100 it is activated.
   * @param behindSinceMs since when its verdicts have been held up, or {@link Time#MAX_TIME}
   * @param eventsPerSecond its cost at all sites together. It is read while it is preparing.
   * @param refusal why it must not become live, if so
   */
  private record Assessment(
      int percent, long behindSinceMs, double eventsPerSecond, @Nullable String refusal) {}

  private record VersionId(String name, int version) {}

  /** What the lead remembers of a version. Losing it costs at most a repeated command. */
  private static final class Watch {
    long behindSinceMs = Time.MAX_TIME;
    long costlySinceMs = Time.MAX_TIME;
    long hopelessSinceMs = Time.MAX_TIME;
    long onTimeSinceMs = Time.MAX_TIME;
    long loggedMs = Time.MIN_TIME;

    /**
     * Whether the lag has been only a backlog of this lead's, whose end nothing can feign. A lead
     * with teammates can't tell, as its own figures may have overwritten all of theirs.
     */
    boolean isOwnBacklog;

    /** The last lag that the lead has logged or seen. Any other comes from a teammate. */
    long knownLagMs;

    boolean overdueAtFirstSight;
    long seenMs;
    long watchedMs;
    AlertProposer.@Nullable Ticket ticket;
  }

  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private final ShardDispatcher shards;
  private final ExpiredEventGaps expiredEvents;
  private final LateBacklogs lateBacklogs;
  private final Map<VersionId, Watch> watches = new HashMap<>();

  /**
   * By name. A rule also lags while a version that it has replaced does, and until the shards have
   * worked off what the sites have sent late.
   */
  private final Map<String, Long> backlogSinceMs = new HashMap<>();

  /** By name, why the set of a version that is preparing can't become live. */
  private Map<String, String> failedSets = Map.of();

  public RuleSupervisor(
      AlertLogStateMachine alertLog, AlertProposer proposer, ShardDispatcher shards) {
    this.alertLog = alertLog;
    this.proposer = proposer;
    this.shards = shards;
    this.expiredEvents = new ExpiredEventGaps(alertLog, proposer);
    this.lateBacklogs = new LateBacklogs(shards, alertLog);
  }

  public void onAlert(ShardOutput.Alerted alert, long nowMs) {
    lateBacklogs.onAlert(alert, nowMs);
  }

  /** See {@link ExpiredEventGaps#isOwed}. */
  public boolean owesAGap() {
    return expiredEvents.isOwed();
  }

  /** Call it about once a second. */
  public void poll(boolean lead, boolean timeConfirmed, long nowMs) {
    if (lead && !timeConfirmed) {
      activateOverdue(nowMs);
      return;
    }
    Set<VersionId> running = new HashSet<>();
    Map<String, NamedRule> rules = alertLog.ruleSet().named();
    List<EvaluationContext> lanes =
        shards.owned() == Shards.NONE ? List.of() : shards.contexts(nowMs);
    failedSets = lead ? alertLog.ruleSet().failedSets(nowMs - LONGEST_PREPARATION_MS) : Map.of();
    expiredEvents.poll(lead ? lanes : List.of());
    backlogSinceMs.clear();
    OwedWork.ofAll(shards.stats())
        .forEach((name, work) -> backlogSinceMs.put(name, nowMs - work.lagMs()));
    if (lead) {
      lanes.forEach(this::noteRetiredLags);
    }
    lateBacklogs
        .poll(lanes, nowMs)
        .forEach((name, sinceMs) -> backlogSinceMs.merge(name, sinceMs, Math::min));
    for (EvaluationContext context : lanes) {
      for (LaneRule member : context.lane().members()) {
        NamedRule rule = rules.get(member.rule().name());
        RuleVersion version =
            rule == null ? null : member.isPreparing() ? rule.preparing() : rule.current();
        VersionId id = new VersionId(member.rule().name(), member.version());
        // While a filter is being changed, the first of the two members answers for the present.
        if (version != null
            && version.version() == member.version()
            && nowMs < member.untilMs()
            && running.add(id)) {
          Watch watch = watches.computeIfAbsent(id, unused -> new Watch());
          if (lead) {
            supervise(context, member, version, watch);
          } else if (timeConfirmed && !member.isPreparing()) {
            logOwnLag(version, watch, nowMs);
          }
        } else if (lead && isHopeless(context, member) && running.add(id)) {
          abandon(context, member, watches.computeIfAbsent(id, unused -> new Watch()));
        }
      }
    }
    watches.keySet().retainAll(running);
  }

  /**
   * While no site has confirmed the time, a version waits for that as long as it may. If it was
   * overdue at first sight, that may only show that the time is fast. It is then live from an
   * instant that has surely come: the last that the log knows of, plus the time it was watched for.
   * Such an instant would take windows from a version in force, so a replacement waits for a site.
   */
  private void activateOverdue(long nowMs) {
    Set<VersionId> waiting = new HashSet<>();
    for (NamedRule rule : alertLog.ruleSet().named().values()) {
      RuleVersion version = rule.preparing();
      if (version == null) {
        continue;
      }
      VersionId id = new VersionId(rule.name(), version.version());
      waiting.add(id);
      boolean overdue = nowMs - version.fromMs() >= LONGEST_PREPARATION_MS;
      boolean isNew = !watches.containsKey(id);
      Watch watch = watches.computeIfAbsent(id, unused -> new Watch());
      watch.overdueAtFirstSight |= isNew && overdue;
      watch.watchedMs += isNew ? 0 : Math.max(0, Math.min(ROUND_MS, nowMs - watch.seenMs));
      watch.seenMs = nowMs;
      boolean due =
          watch.overdueAtFirstSight
              ? watch.watchedMs >= CONFIRMATION_MS && rule.current() == null
              : overdue;
      if (due && (watch.ticket == null || watch.ticket.isDone())) {
        long comeMs =
            watch.overdueAtFirstSight
                ? Math.max(version.fromMs(), alertLog.lastHeardMs()) + watch.watchedMs
                : nowMs;
        watch.ticket = proposer.propose(verdictOn(id, Math.min(comeMs, nowMs), nowMs));
      }
    }
    watches.keySet().retainAll(waiting);
  }

  /** A longer window than the sites are sure to have kept events for needs their word. */
  private Command verdictOn(VersionId id, long atMs, long nowMs) {
    for (EvaluationContext context : shards.contexts(nowMs)) {
      for (LaneRule member : context.lane().members()) {
        boolean same = id.equals(new VersionId(member.rule().name(), member.version()));
        String lack =
            same ? MissingEvents.refusal(context, member, shards.compiledLanes(), true) : null;
        if (lack != null) {
          return new Command.RefuseRule(id.name(), id.version(), lack, atMs);
        }
      }
    }
    return new Command.ActivateRule(id.name(), id.version(), atMs + Rulebook.NOTICE_MS);
  }

  private void noteRetiredLags(EvaluationContext context) {
    for (LaneRule member : context.lane().members()) {
      if (member.untilMs() < Time.MAX_TIME && context.lags(member)) {
        backlogSinceMs.merge(
            member.rule().name(),
            Math.max(
                member.fromMs(),
                context.allowances().laggingBeat(member, context.unheard()) * context.beatMs()),
            Math::min);
      }
    }
  }

  /** Whether a version that was replaced or deleted still lags when its last window expires. */
  private static boolean isHopeless(EvaluationContext context, LaneRule member) {
    return context.nowMs() - member.untilMs()
            >= Time.LATEST_MS + context.lane().extraLateMs(context.nowMs())
        && context.lags(member);
  }

  /**
   * A site that has just returned gets a moment to catch up. The gap also covers the late events
   * that the rule's earlier versions were held for.
   */
  private void abandon(EvaluationContext context, LaneRule member, Watch watch) {
    watch.hopelessSinceMs = Math.min(watch.hopelessSinceMs, context.nowMs());
    if (context.nowMs() - watch.hopelessSinceMs >= EXPIRED_RULE_PATIENCE_MS
        && (watch.ticket == null || watch.ticket.isDone())) {
      String name = member.rule().name();
      long firstMs =
          shards.contexts(context.nowMs()).stream()
              .flatMap(lane -> lane.lane().members().stream())
              .filter(other -> other.rule().name().equals(name))
              .mapToLong(LaneRule::fromMs)
              .reduce(member.fromMs(), Math::min);
      long behindMs = context.allowances().laggingBeat(member, Set.of()) * context.beatMs();
      long fromMs =
          Math.max(firstMs, behindMs - Time.KEPT_MS - context.lane().extraLateMs(behindMs));
      watch.ticket =
          proposer.propose(
              new Command.Gap(
                  Command.Gap.ALL_SITES, fromMs, member.untilMs(), context.nowMs(), name));
    }
  }

  /** It is repeated while it lasts, and the lead ends it once it no longer is. */
  private void logOwnLag(RuleVersion version, Watch watch, long nowMs) {
    RuleProgress logged = alertLog.progressOf(version);
    long lagMs = nowMs - backlogSinceMs.getOrDefault(logged.name(), Time.MAX_TIME);
    if (lagMs >= Timeouts.ALERT_DEADLINE_MS
        && nowMs - watch.loggedMs >= Timeouts.ALERT_DEADLINE_MS
        && (watch.ticket == null || watch.ticket.isDone())) {
      watch.loggedMs = nowMs;
      // A repeat must differ from what the log has, or the lead would not notice it.
      long shownMs = lagMs == logged.lagMs() ? lagMs + 1 : lagMs;
      watch.ticket =
          proposer.propose(
              new RuleProgress(
                  logged.name(),
                  logged.version(),
                  logged.percent(),
                  shownMs,
                  logged.eventsPerSecond()));
    }
  }

  private void supervise(
      EvaluationContext context, LaneRule member, RuleVersion version, Watch watch) {
    if (watch.ticket != null && !watch.ticket.isDone()) {
      return;
    }
    long nowMs = context.nowMs();
    String name = member.rule().name();
    RuleProgress logged = alertLog.progressOf(version);
    // A lag that an earlier lead has logged goes on.
    long behindSinceMs =
        logged.lagMs() > 0
            ? Math.min(watch.behindSinceMs, nowMs - logged.lagMs())
            : watch.behindSinceMs;
    Assessment now = assess(context, member, behindSinceMs, watch);
    watch.behindSinceMs = now.behindSinceMs();
    RuleProgress progress = shown(now, member, logged, nowMs);
    boolean isOthersLag = logged.lagMs() > 0 && logged.lagMs() != watch.knownLagMs;
    watch.knownLagMs = logged.lagMs();
    watch.onTimeSinceMs =
        progress.lagMs() > 0 || isOthersLag || member.isPreparing() || shards.isReplaying()
            ? Time.MAX_TIME
            : Math.min(watch.onTimeSinceMs, nowMs);
    watch.isOwnBacklog =
        now.behindSinceMs() == Time.MAX_TIME
            && shards.owned() == Shards.ALL
            && !isOthersLag
            && (logged.lagMs() > 0 ? watch.isOwnBacklog : lateBacklogs.isLate(name));
    if (progress.lagMs() == 0
        && !watch.isOwnBacklog
        && logged.lagMs() > 0
        && nowMs - watch.onTimeSinceMs < Timeouts.CATCH_UP_MS
        && !member.isPreparing()) {
      return;
    }

    String refusal = now.refusal() != null ? now.refusal() : failedSets.get(name);
    if (member.isPreparing() && refusal != null) {
      watch.ticket =
          proposer.propose(new Command.RefuseRule(name, member.version(), refusal, nowMs));
    } else if (member.isPreparing()
        && (now.percent() == 100 || isOverdue(member, nowMs))
        && !alertLog.ruleSet().awaitsItsSet(name)) {
      proposer.propose(progress);
      watch.ticket =
          proposer.propose(
              new Command.ActivateRule(name, member.version(), nowMs + Rulebook.NOTICE_MS));
    } else if (!progress.equals(logged) && nowMs - watch.loggedMs >= Timeouts.ALERT_DEADLINE_MS) {
      watch.loggedMs = nowMs;
      watch.knownLagMs = progress.lagMs();
      watch.ticket = proposer.propose(progress);
    }
  }

  /**
   * A member is prepared once every heard site has gone through its cache for it, and the rescan
   * here is over. It is behind while a site lags or has yet to open it. After a takeover that is
   * not known of a site until it has restated its allowances.
   */
  private Assessment assess(
      EvaluationContext context, LaneRule member, long behindSinceMs, Watch watch) {
    long nowMs = context.nowMs();
    boolean prepared =
        context.keepsUp(member)
            && !(member.isPreparing() && shards.isRescanning(context.lane().id(), member.id()));
    String lack =
        MissingEvents.refusal(
            context, member, shards.compiledLanes(), prepared || isOverdue(member, nowMs));
    double cost = costOf(context, member, context.allowances().pushRate(member, context.unheard()));
    if (prepared) {
      return new Assessment(100, Time.MAX_TIME, cost, lack);
    }
    List<SiteId> heard = context.covered().stream().filter(context::hears).toList();
    long sinceMs = Time.MAX_TIME;
    long percents = 0;
    Map<SiteId, Integer> pushRates = new LinkedHashMap<>();
    for (SiteId site : heard) {
      RuleWatermark watermark = context.allowances().watermarkOf(member, site);
      if (context.allowances().of(member, site) != null) {
        percents += watermark.percent();
        pushRates.put(site, watermark.pushRate());
        sinceMs =
            watermark.lags() ? Math.min(sinceMs, watermark.beat() * context.beatMs()) : sinceMs;
      } else if (context.positionOf(site).recovering() == Shards.NONE) {
        sinceMs = Math.min(sinceMs, Math.min(behindSinceMs, nowMs));
      }
    }
    return new Assessment(
        (int) Math.min(99, percents / Math.max(1, heard.size())),
        member.isPreparing() ? Time.MAX_TIME : sinceMs,
        cost,
        lack != null ? lack : refusal(member, pushRates, watch, nowMs));
  }

  private double costOf(EvaluationContext context, LaneRule member, long measured) {
    String name = member.rule().name();
    RuleVersion inForce = alertLog.ruleSet().rule(name).current();
    for (LaneRule old : context.lane().members()) {
      if (member.isPreparing()
          && inForce != null
          && old.version() == inForce.version()
          && old.rule().name().equals(name)) {
        return ReplacementCost.of(
            member, measured, old, alertLog.progressOf(inForce).eventsPerSecond());
      }
    }
    return measured;
  }

  /** Only a rule that would lag for good is refused. One that might catch up gets its chance. */
  private static @Nullable String refusal(
      LaneRule member, Map<SiteId, Integer> pushRates, Watch watch, long nowMs) {
    Map.Entry<SiteId, Integer> worst =
        pushRates.entrySet().stream()
            .filter(site -> site.getValue() > MOST_FROM_A_SITE)
            .max(Map.Entry.comparingByValue())
            .orElse(null);
    watch.costlySinceMs = worst == null ? Time.MAX_TIME : Math.min(watch.costlySinceMs, nowMs);
    long total = pushRates.values().stream().mapToLong(Integer::longValue).sum();
    if (worst != null && nowMs - watch.costlySinceMs >= ESTIMATE_MS) {
      return tooMany(worst.getValue(), worst.getKey().name(), MOST_FROM_A_SITE);
    }
    return total > MOST_FROM_ALL && isOverdue(member, nowMs)
        ? tooMany(total, "all sites together", MOST_FROM_ALL)
        : null;
  }

  private static String tooMany(long rate, String where, int limit) {
    return String.format(
        Locale.ROOT,
        "it needs about %,d events a second from %s, and a rule may take %,d; narrow its WHERE, or raise its HAVING",
        rate,
        where,
        limit);
  }

  private static boolean isOverdue(LaneRule member, long nowMs) {
    return nowMs - member.fromMs() >= LONGEST_PREPARATION_MS;
  }

  /** Of a live version only the lag changes, so nothing is logged while it is on time. */
  private RuleProgress shown(Assessment now, LaneRule member, RuleProgress logged, long nowMs) {
    long lagMs =
        nowMs
            - Math.min(
                Math.max(now.behindSinceMs(), member.fromMs()),
                backlogSinceMs.getOrDefault(logged.name(), Time.MAX_TIME));
    return member.isPreparing()
        ? new RuleProgress(
            logged.name(),
            logged.version(),
            now.percent(),
            // It takes over the lag of the version in force when it becomes live.
            alertLog.lagMsOf(logged.name()),
            now.eventsPerSecond())
        : new RuleProgress(
            logged.name(),
            logged.version(),
            logged.percent(),
            lagMs >= Timeouts.ALERT_DEADLINE_MS ? lagMs : 0,
            logged.eventsPerSecond());
  }
}
