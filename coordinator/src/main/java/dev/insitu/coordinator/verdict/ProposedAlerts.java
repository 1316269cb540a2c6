package dev.insitu.coordinator.verdict;

import dev.insitu.coordinator.evaluation.Decision;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.Obligation;
import dev.insitu.coordinator.lane.OpenKey;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.publish.Premises;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.Blocker;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Rule;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The alerts of one lane in one shard that are on their way to the log. */
final class ProposedAlerts {
  private record Proposal(
      Decision.Raised raised,
      LaneRule member,
      AlertProposer.Ticket ticket,
      OpenKey key,
      Premises premises) {}

  private final LaneState state;
  private final ShardEnvironment environment;

  /** By the name of the rule, in the order in which they reach the log. */
  private final Map<String, ArrayDeque<Proposal>> proposals = new LinkedHashMap<>();

  ProposedAlerts(LaneState state, ShardEnvironment environment) {
    this.state = state;
    this.environment = environment;
  }

  boolean isEmpty() {
    return proposals.isEmpty();
  }

  void wakeAnswered() {
    proposals.values().removeIf(this::wakeAnswered);
  }

  /** Opens the key's windows again whose alerts the log has lost or refused. */
  void reopenLost(OpenKey key) {
    key.forgetAnsweredProposals(alert -> isLogged(alert.rule(), key.state.key, alert.endMs()));
  }

  /** A key that waited for nothing but its one alert is not late while it waits to be closed. */
  private static void stopClocks(OpenKey key) {
    for (Obligation owed : key.obligations) {
      if (key.proposed.size() == 1
          && owed.blocker() == Blocker.COMMIT
          && owed.wakeBeat == OpenKey.NO_BEAT) {
        owed.sinceMs = Time.MAX_TIME;
      }
    }
  }

  private List<SiteId> neededBy(Proposal proposal) {
    Rule rule = proposal.member().rule();
    return rule.waitsForAllSites() || rule.settles()
        ? state.context().covered()
        : proposal.key().state.parties().stream().map(party -> party.site).toList();
  }

  private boolean isLogged(String rule, String key, long endMs) {
    return environment.alertLog().alertedEnds(rule, key).contains(endMs);
  }

  void propose(OpenKey key, LaneRule member, Decision.Raised raised, long readPosition) {
    propose(
        key,
        member,
        raised,
        new Premises(readPosition, forerunnerMs(key, member.rule(), raised.alert())));
  }

  /**
   * The end of the proposed alert that stands for hits which this one would stand for too. If the
   * log refuses that, one of those hits may be due in place of this one.
   */
  private static long forerunnerMs(OpenKey key, Rule rule, Command.Alert alert) {
    long lastMs = Premises.ALONE;
    for (OpenKey.Proposed other : key.proposed) {
      if (other.rule().equals(alert.rule())
          && other.endMs() < alert.endMs()
          && other.endMs() + rule.quietMs() - 1 > alert.endMs() - rule.quietMs()) {
        lastMs = Math.max(lastMs, other.endMs());
      }
    }
    return lastMs;
  }

  /** Whether its forerunner, if it has one, is in the log or on its way there. */
  private boolean mayFollow(Proposal lost) {
    Command.Alert alert = lost.raised().alert();
    long endMs = lost.premises().followsMs();
    return endMs == Premises.ALONE
        || isLogged(alert.rule(), alert.key(), endMs)
        || lost.key().proposed.stream()
            .anyMatch(
                it ->
                    it.rule().equals(alert.rule()) && it.endMs() == endMs && !it.ticket().isDone());
  }

  private void propose(OpenKey key, LaneRule member, Decision.Raised raised, Premises premises) {
    Rule rule = member.rule();
    Command.Alert alert = raised.alert();
    state.beforeShowing(alert.key(), new Span(alert.endMs(), alert.endMs()).events(rule.reachMs()));
    LoggedWindow.propose(alert, raised.counted(), state, member, environment);
    AlertProposer.Ticket ticket = environment.propose(alert, rule, premises);
    key.proposed.add(new OpenKey.Proposed(alert.rule(), alert.endMs(), ticket));
    proposals
        .computeIfAbsent(alert.rule(), unused -> new ArrayDeque<>())
        .add(new Proposal(raised, member, ticket, key, premises));
  }

  /**
   * Wakes the keys whose alerts have reached the log or were lost, and returns whether none is
   * left. A lost alert that can still be on time is proposed again as it is, since it is still
   * true, and working it out anew could take further round trips.
   */
  private boolean wakeAnswered(ArrayDeque<Proposal> queue) {
    while (!queue.isEmpty() && queue.element().ticket().isDone()) {
      Proposal done = queue.remove();
      Command.Alert alert = done.raised().alert();
      if (isLogged(alert.rule(), alert.key(), alert.endMs())) {
        long latencyMs = state.context().nowMs() - done.raised().savedAfterMs();
        List<SiteId> needed = latencyMs > Timeouts.ALERT_DEADLINE_MS ? neededBy(done) : List.of();
        environment
            .output()
            .accept(new ShardOutput.Alerted(alert.rule(), alert.key(), latencyMs, needed));
        stopClocks(done.key());
        state.open().wake(done.key());
      } else if (state.context().nowMs() - alert.raisedAtMs() < Timeouts.ALERT_DEADLINE_MS
          && alert.unheard().equals(state.context().unheardNames())
          && environment
              .alertLog()
              .isDue(alert.withSeats(environment.sites().seats()), done.premises().readPosition())
          && mayFollow(done)
          && state.openKey(alert.key()) == done.key()) {
        propose(done.key(), done.member(), done.raised(), done.premises());
      } else {
        state.open().wake(done.key());
      }
    }
    return queue.isEmpty();
  }
}
