package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.alertlog.NamedRule;
import dev.insitu.coordinator.alertlog.RuleVersion;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Command.RuleProgress;
import dev.insitu.protocol.LaneRule;
import dev.insitu.protocol.Shards;
import dev.insitu.protocol.Time;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs on the active lead. It activates or refuses each version that is preparing, and logs what
 * users should see of every rule. It compares what it sees with what the log says, so the next lead
 * simply goes on.
 */
public final class RuleSupervisor {
  /** Time for an activation to reach the other coordinators before it takes effect. */
  private static final long NOTICE_MS = 1_000;

  /** Leaves time for the notice and for a takeover, within the minute that users are promised. */
  private static final long LONGEST_PREPARATION_MS = 55_000;

  private static final long PROGRESS_EVERY_MS = 2_000;

  /**
   * How one member of a lane is doing.
   *
   * @param percent how much of its preparation is done. At 100 it is activated.
   * @param behindSinceMs since when its verdicts have been held up, or {@link Time#MAX_TIME}
   * @param statementsPerSecond its cost at all sites together. It is read while it is preparing.
   * @param refusal why it must not become live, if so
   */
  private record Assessment(
      int percent, long behindSinceMs, double statementsPerSecond, @Nullable String refusal) {}

  private record VersionId(String name, int version) {}

  /** What the lead remembers of a version. Losing it costs at most a repeated command. */
  private static final class Watch {
    long behindSinceMs = Time.MAX_TIME;
    long loggedMs = Time.MIN_TIME;
    AlertProposer.@Nullable Ticket ticket;
  }

  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private final ShardDispatcher shards;
  private final Map<VersionId, Watch> watches = new HashMap<>();

  public RuleSupervisor(
      AlertLogStateMachine alertLog, AlertProposer proposer, ShardDispatcher shards) {
    this.alertLog = alertLog;
    this.proposer = proposer;
    this.shards = shards;
  }

  /** Call it about once a second. */
  public void poll(boolean lead, long nowMs) {
    Set<VersionId> running = new HashSet<>();
    Map<String, NamedRule> rules = alertLog.ruleSet().named();
    for (EvaluationContext context : lead ? shards.contexts(nowMs) : List.<EvaluationContext>of()) {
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
          supervise(context, member, version, watches.computeIfAbsent(id, unused -> new Watch()));
        }
      }
    }
    watches.keySet().retainAll(running);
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
    Assessment now = assess(context, member, behindSinceMs);
    watch.behindSinceMs = now.behindSinceMs();
    RuleProgress progress = shown(now, member, logged, nowMs);
    boolean overdue = nowMs - member.fromMs() >= LONGEST_PREPARATION_MS;
    if (member.isPreparing() && now.refusal() != null) {
      watch.ticket =
          proposer.propose(new Command.RefuseRule(name, member.version(), now.refusal(), nowMs));
    } else if (member.isPreparing() && (now.percent() == 100 || overdue)) {
      proposer.propose(progress);
      watch.ticket =
          proposer.propose(new Command.ActivateRule(name, member.version(), nowMs + NOTICE_MS));
    } else if (!progress.equals(logged) && nowMs - watch.loggedMs >= PROGRESS_EVERY_MS) {
      watch.loggedMs = nowMs;
      watch.ticket = proposer.propose(progress);
    }
  }

  /**
   * A member is prepared once every heard site has opened it, and the rescan that this starts is
   * over. It is behind while a site has yet to open it. After a takeover that is not known of a
   * site until it has restated its allowances.
   */
  private Assessment assess(EvaluationContext context, LaneRule member, long behindSinceMs) {
    List<SiteId> heard = context.covered().stream().filter(context::hears).toList();
    List<SiteId> opening =
        heard.stream().filter(site -> context.allowances().of(member, site) == null).toList();
    boolean prepared = opening.isEmpty() && !(member.isPreparing() && shards.isRescanning());
    boolean behind =
        opening.stream().anyMatch(site -> context.positionOf(site).recovering() == Shards.NONE);
    return new Assessment(
        prepared ? 100 : 99 * (heard.size() - opening.size()) / Math.max(1, heard.size()),
        behind && !member.isPreparing() ? Math.min(behindSinceMs, context.nowMs()) : Time.MAX_TIME,
        RuleProgress.UNMEASURED,
        null);
  }

  /** Of a live version only the lag changes, so nothing is logged while it is on time. */
  private static RuleProgress shown(
      Assessment now, LaneRule member, RuleProgress logged, long nowMs) {
    long lagMs = nowMs - Math.max(now.behindSinceMs(), member.fromMs());
    return member.isPreparing()
        ? new RuleProgress(
            logged.name(), logged.version(), now.percent(), 0, now.statementsPerSecond())
        : new RuleProgress(
            logged.name(),
            logged.version(),
            logged.percent(),
            lagMs >= Timeouts.ALERT_DEADLINE_MS ? lagMs : 0,
            logged.statementsPerSecond());
  }
}
