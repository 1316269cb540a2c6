package dev.insitu.coordinator.supervisor;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has the log tell of the windows that lack events, because a site had let those expire before it
 * learned of their rule, or of a longer lateness. A new rule is then refused ({@code
 * MissingEvents}), unless it came into force without being prepared, as when the alert log was
 * restored. The gap stands for their hits, of which only the certain ones are alerted.
 */
public final class ExpiredEventGaps {
  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private AlertProposer.@Nullable Ticket ticket;

  public ExpiredEventGaps(AlertLogStateMachine alertLog, AlertProposer proposer) {
    this.alertLog = alertLog;
    this.proposer = proposer;
  }

  /** Sites repeat what they lack to every new owner, so a takeover loses no gap. */
  public void poll(List<EvaluationContext> lanes) {
    if (ticket != null && !ticket.isDone()) {
      return;
    }
    ticket = null;
    for (EvaluationContext context : lanes) {
      for (LaneRule rule : context.lane().members()) {
        context
            .allowances()
            .keptFromMs(rule)
            .forEach((site, fromMs) -> propose(rule, site, fromMs, context));
      }
    }
  }

  private void propose(LaneRule rule, SiteId site, long keptFromMs, EvaluationContext context) {
    long nowMs = context.nowMs();
    long untilMs = Math.min(keptFromMs + rule.withinMs(), rule.untilMs());
    long begunMs = Math.min(alertLog.begunMs(site.name()), keptFromMs);
    // A cluster's first rules are in force from the beginning of time.
    long fromMs =
        Math.max(
            rule.fromMs(),
            Math.max(0, begunMs - Time.EVALUATED_MS - context.lane().extraLateMs(begunMs)));
    long expiredMs = nowMs - Time.KEPT_MS - context.lane().graceMs(nowMs);
    boolean mayHaveMissedARaise = context.lane().latenessChangedMs() > 0;
    // The site has not been settled since it said so. Its own gap stands for what has expired.
    fromMs = mayHaveMissedARaise ? Math.max(fromMs, expiredMs) : fromMs;
    Command.Gap gap = new Command.Gap(site.name(), fromMs, untilMs, nowMs, rule.rule().name());
    if (!rule.isPreparing()
        && untilMs > Math.max(rule.fromMs(), expiredMs)
        && !alertLog.hasRuleGap(gap)
        && !(mayHaveMissedARaise && alertLog.hasEndOfRuleGap(gap))) {
      ticket = proposer.propose(gap);
    }
  }

  /** Whether the log is still to get a gap. No site may be settled until it has. */
  boolean isOwed() {
    return ticket != null;
  }
}
