package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Message.Incarnation;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Lets a gateway take a site's messages only from the {@link Incarnation} that the alert log has. A
 * site that has lost the end of its log has also forgotten promises, so it is heard again only when
 * the log has a gap for it and has reopened the lanes.
 */
public final class IncarnationCheck {
  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;

  /** By member, the latest that it has named, until the log has that one. */
  private final Map<String, Incarnation> named = new HashMap<>();

  /** By site. */
  private final Map<String, AlertProposer.Ticket> tickets = new HashMap<>();

  public IncarnationCheck(AlertLogStateMachine alertLog, AlertProposer proposer) {
    this.alertLog = alertLog;
    this.proposer = proposer;
  }

  /** Takes what a member has named. Returns the log's incarnation if the two are in conflict. */
  Optional<Incarnation> receive(String site, String member, Incarnation incarnation) {
    named.put(member, incarnation);
    return alertLog.incarnationOf(site).filter(incarnation::conflictsWith);
  }

  /** Whether to take a message from this member. It also registers what the log should know. */
  boolean admits(String site, String member, long nowMs) {
    Incarnation incarnation = named.get(member);
    if (incarnation == null) {
      return true;
    }
    Incarnation known = alertLog.incarnationOf(site).orElse(null);
    if (incarnation.equals(known)) {
      named.remove(member);
      return true;
    }
    AlertProposer.Ticket ticket = tickets.get(site);
    if ((known == null || incarnation.succeeds(known)) && (ticket == null || ticket.isDone())) {
      tickets.put(site, proposer.propose(new Command.Register(site, incarnation, nowMs)));
    }
    // A new site has made no promise yet, and need not wait for the log.
    return known == null && !incarnation.followsLoss();
  }
}
