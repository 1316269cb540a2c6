package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives the log its catalog: from the voters' rules files when the log is new, and from the sites
 * when it was restored or emptied.
 *
 * <p>A site's version may be unknown here only because this coordinator lags behind the log. No
 * timer has to tell the two cases apart. The site's catalog goes through the log, and by its turn
 * there every version that was not lost has been applied.
 */
public final class CatalogBootstrap {
  private final String node;
  private final Topology topology;
  private final Script file;
  private final Plan plan;
  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private final Map<Long, AlertProposer.Ticket> recoveries = new HashMap<>();
  private AlertProposer.@Nullable Ticket vote;

  public CatalogBootstrap(
      String node,
      Topology topology,
      Script file,
      Plan plan,
      AlertLogStateMachine alertLog,
      AlertProposer proposer) {
    this.node = node;
    this.topology = topology;
    this.file = file;
    this.plan = plan;
    this.alertLog = alertLog;
    this.proposer = proposer;
  }

  /** Votes for this node's rules file, until the log has that vote or has been founded. */
  public void poll(long nowMs) {
    if (alertLog.isFounded() || (vote != null && !vote.isDone())) {
      return;
    }
    List<String> voters = topology.voters();
    List<String> rules = file.rules().stream().map(Rule::text).toList();
    Command.Found own =
        new Command.Found(node, voters.size() / 2 + 1, plan, file.streams(), rules, nowMs);
    if (voters.contains(node) && !alertLog.ruleSet().votes().has(own)) {
      vote = proposer.propose(own);
    }
  }

  /** Takes a site's answer to a {@link Message.CatalogRequest}. */
  void receive(String site, Message.Catalog catalog, long nowMs) {
    recoveries.values().removeIf(ticket -> ticket.isDone());
    if (alertLog.isFounded()
        && alertLog.ruleSet().readableSince(catalog.version()) == Long.MAX_VALUE) {
      // An alert that was raised after the site was last settled may end up to an hour earlier.
      long lostFromMs =
          Math.max(0, topology.timeOf(alertLog.settledBeat(site)) - Time.EVALUATED_MS);
      recoveries.computeIfAbsent(
          catalog.version(),
          version -> proposer.propose(new Command.Recover(catalog, lostFromMs, nowMs)));
    }
  }
}
