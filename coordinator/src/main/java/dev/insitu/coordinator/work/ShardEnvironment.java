package dev.insitu.coordinator.work;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.records.Evidence;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.publish.Premises;
import dev.insitu.coordinator.publish.Proposer;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * What all shards of a coordinator share. Every part of it is safe for concurrent use.
 *
 * @param audit lets a simulation see each key as it is evaluated
 */
public record ShardEnvironment(
    SiteIds sites,
    AlertLogStateMachine alertLog,
    Proposer proposer,
    Workers workers,
    MemoryBudget memory,
    PieceLimits limits,
    Consumer<KeySnapshot> audit,
    Consumer<ShardOutput> output) {

  public ShardEnvironment(
      SiteIds sites,
      AlertLogStateMachine alertLog,
      Proposer proposer,
      Workers workers,
      MemoryBudget memory,
      Consumer<ShardOutput> output) {
    this(sites, alertLog, proposer, workers, memory, PieceLimits.USUAL, key -> {}, output);
  }

  /**
   * Proposes an alert or a revision. It names the removed sites that may have had events in its
   * window, and the log refuses it if a site has been added that this owner does not know.
   */
  public AlertProposer.Ticket propose(Command.Alert alert, Rule rule, Premises premises) {
    return propose(
        alert,
        rule,
        List.of(),
        new Premises(
            alert.unheard().isEmpty() ? AlertProposer.UNFENCED : premises.readPosition(),
            checksPremises() ? premises.followsMs() : Premises.ALONE));
  }

  /**
   * The same for a revision that counts the events of these removed sites. The log refuses it if
   * another has replaced the record at this offset, since it might then say nothing new.
   */
  public AlertProposer.Ticket revise(
      long offset, Command.Alert revision, Rule rule, List<SiteId> counted) {
    long replaced = checksPremises() ? offset : AlertProposer.UNFENCED;
    return propose(revision, rule, counted, new Premises(replaced, Premises.ALONE));
  }

  private boolean checksPremises() {
    return alertLog.catalog().level().allows(FeatureLevel.V15);
  }

  private AlertProposer.Ticket propose(
      Command.Alert alert, Rule rule, List<SiteId> counted, Premises premises) {
    List<String> unheard = new ArrayList<>(alert.unheard());
    AlertSummary summary = alert.summary();
    unheard.addAll(
        removedSitesOf(
            rule, alert.endMs(), summary == null ? Time.MIN_TIME : summary.countsFromMs()));
    counted.forEach(site -> unheard.remove(site.name()));
    return proposer.propose(
        Evidence.trimmed(alert, rule).withUnheard(unheard).withSeats(sites.seats()),
        () -> proposer.outbox().shownBy(alert, rule),
        premises);
  }

  /**
   * Those of these ends on which the member gives a verdict. Under SETTLE a missing event can make
   * a match, so no window is judged that may hold an event which a site has lost, or which left
   * with it. That site's gap stands for them.
   */
  public Span judgedBy(LaneRule member, Span ends, EvaluationContext context) {
    Rule rule = member.rule();
    long datedMs = Time.MIN_TIME;
    if (rule.settles()) {
      for (SiteId site : sites.all()) {
        long lostMs = alertLog.lostUntilMs(site.name());
        datedMs = Math.max(datedMs, lastLackedMs(rule, site.name(), lostMs, context));
      }
      for (String site : sites.removed()) {
        // An owner goes by its deployment file before the log has the removal.
        long removedMs = alertLog.removedMs(site);
        long lostMs = removedMs == Time.MAX_TIME ? context.nowMs() : removedMs;
        datedMs = Math.max(datedMs, lastLackedMs(rule, site, lostMs, context));
      }
    }
    long firstMs = datedMs == Time.MIN_TIME ? Time.MIN_TIME : datedMs + rule.reachMs();
    return ends.within(Math.max(member.fromMs(), firstMs), member.untilMs() - 1);
  }

  /** The latest date of an event that the rule lacks, if the site lost some up to an instant. */
  private long lastLackedMs(Rule rule, String site, long lostMs, EvaluationContext context) {
    // A rule with FROM NOW lacks nothing that was saved before its instant.
    return lostMs == Time.MIN_TIME
            || !rule.covers(site)
            || lostMs < context.lane().spec().countsFromMs()
        ? Time.MIN_TIME
        : alertLog.datedUntilMs(site, lostMs);
  }

  public boolean isJudgedBy(LaneRule member, long endMs, EvaluationContext context) {
    return !judgedBy(member, new Span(endMs, endMs), context).isEmpty();
  }

  /**
   * The removed sites that may have had events in the rule's window with this end, saved from
   * {@code countsFromMs} on.
   */
  public List<String> removedSitesOf(Rule rule, long endMs, long countsFromMs) {
    return sites.removed().stream()
        .filter(rule::covers)
        .filter(site -> countsFromMs <= alertLog.removedMs(site))
        .filter(site -> endMs - rule.withinMs() - Time.EARLIEST_MS < alertLog.removedMs(site))
        .toList();
  }
}
