package dev.insitu.coordinator.gateway;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message.Incarnation;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.DatedAhead;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lets a gateway take a site's messages only from the {@link Incarnation} that the alert log has. A
 * site that has lost the end of its log has also forgotten promises, so it is heard again only when
 * the log has a gap for it and has reopened the lanes.
 *
 * <p>The log takes an incarnation only from a majority of the site's members. A true one is in the
 * site's log, so they all know it. A false one would lock the site out and stall every rule.
 */
public final class IncarnationCheck {
  /** The other members are asked again after twice as long each time, up to this. */
  private static final long LONGEST_PAUSE_MS = 16 * Timeouts.ROUND_TRIP_MS;

  /** What is being done to register one site's incarnation. */
  private static final class Registration {
    AlertProposer.@Nullable Ticket ticket;
    AlertProposer.@Nullable Ticket aheadTicket;
    long askedMs = Time.MIN_TIME;
    long pauseMs = Timeouts.ROUND_TRIP_MS / 2;
  }

  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;

  /** By member, the latest that it has named, until the log has that one. */
  private final Map<String, Incarnation> named = new HashMap<>();

  /** By site. */
  private final Map<String, Registration> registrations = new HashMap<>();

  public IncarnationCheck(AlertLogStateMachine alertLog, AlertProposer proposer) {
    this.alertLog = alertLog;
    this.proposer = proposer;
  }

  /** Takes what a member has named. Returns the log's incarnation if the two are in conflict. */
  Optional<Incarnation> receive(String site, String member, Incarnation incarnation) {
    named.put(member, incarnation);
    return alertLog.incarnationOf(site).filter(incarnation::conflictsWith);
  }

  /**
   * Whether to take a message from this member. It also registers what the log should know.
   *
   * @param askAll asks each of the site's members for its incarnation
   */
  boolean admits(Topology.Group site, String member, Runnable askAll, long nowMs) {
    Incarnation incarnation = named.get(member);
    if (incarnation == null) {
      return true;
    }
    Incarnation known = alertLog.incarnationOf(site.name()).orElse(null);
    if (incarnation.equals(known)) {
      named.remove(member);
      return true;
    }
    if (known == null || incarnation.succeeds(known)) {
      register(site, incarnation, askAll, nowMs);
    }
    // A new site has made no promise yet, and need not wait for the log.
    return known == null && !incarnation.followsLoss();
  }

  /** Whether the site waits for nothing but the log. */
  boolean isBeingRegistered(String site) {
    Registration own = registrations.get(site);
    return own != null && own.ticket != null && !own.ticket.isDone();
  }

  /** The log must have this before a loss, which may take every other trace of it. */
  void onDatedAhead(String site, DatedAhead notice) {
    Registration own = registrations.computeIfAbsent(site, unused -> new Registration());
    if (alertLog.catalog().level().allows(FeatureLevel.V15)
        && !alertLog.datesAhead(site)
        && (own.aheadTicket == null || own.aheadTicket.isDone())) {
      CommandBody body =
          CommandBody.newBuilder().setDatedAhead(notice.toBuilder().setSite(site)).build();
      own.aheadTicket = proposer.propose(new Command.Envelope(body));
    }
  }

  private void register(Topology.Group site, Incarnation incarnation, Runnable askAll, long nowMs) {
    Registration own = registrations.computeIfAbsent(site.name(), unused -> new Registration());
    long naming = site.members().stream().filter(it -> incarnation.equals(named.get(it))).count();
    if (2 * naming > site.members().size()) {
      own.pauseMs = Timeouts.ROUND_TRIP_MS / 2;
      if (own.ticket == null || own.ticket.isDone()) {
        own.ticket = proposer.propose(new Command.Register(site.name(), incarnation, nowMs));
      }
    } else if (Math.abs(nowMs - own.askedMs) >= own.pauseMs) {
      own.askedMs = nowMs;
      own.pauseMs = Math.min(LONGEST_PAUSE_MS, 2 * own.pauseMs);
      askAll.run();
    }
  }
}
