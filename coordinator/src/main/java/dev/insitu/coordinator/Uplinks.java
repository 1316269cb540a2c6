package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Subscribe;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.Request;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.util.ArrayList;
import java.util.List;

/**
 * What this coordinator sends to sites: subscriptions, requests and the catalog. It speaks directly
 * to the sites that it is the team's gateway for, and to the others through their gateways.
 */
final class Uplinks {

  /** Longer than a detour's round trip: a new probe would undo one that is about to succeed. */
  private static final long PROBE_EVERY_MS = 400;

  private static final long RESUBSCRIBE_EVERY_MS = 200;
  private static final long LAZY_RESUBSCRIBE_MS = 90_000;

  private static final long CATALOG_EVERY_MS = 1_000;

  /** Requests that can wait leave in place of the acknowledgement of a beat, this often at most. */
  static final long GATHER_MS = 10_000;

  private static final int REQUESTS_PER_MESSAGE = 8192;

  private final String node;
  private final Topology topology;
  private final Topology.Group team;
  private final Network network;
  private final AlertLogStateMachine alertLog;
  private final List<Uplink> uplinks = new ArrayList<>();
  private final List<Uplink> urgent = new ArrayList<>();
  private Subscribe.Pace pace = Subscribe.Pace.OFF;

  private final class Uplink {
    final SiteView site;
    final String gateway;
    final List<String> members;
    final List<String> paths = new ArrayList<>();
    List<Request> requests = new ArrayList<>();
    boolean isUrgent;
    long gatheringSinceMs;
    String leader;

    /** The coordinator through which the site was last heard; this one for the direct path. */
    String path = node;

    long subscribedMs = Time.DAWN;
    long catalogSentMs = Time.DAWN;
    long throttledMs = Time.DAWN;
    int probes;

    Uplink(SiteView site) {
      this.site = site;
      this.gateway = topology.gateway(team, site.index);
      this.members = topology.sites().get(site.index).members();
      this.leader = members.get(0);
      topology.teams().stream()
          .filter(other -> other != team)
          .forEach(other -> paths.add(topology.gateway(other, site.index)));
      paths.add(node);
    }

    void send(String via, String member, Message message) {
      if (!site.isOwn) {
        network.send(gateway, new Message.Relay(node, member, message));
      } else if (via.equals(node)) {
        network.send(member, message);
      } else {
        network.send(via, new Message.Relay(node, member, message));
      }
    }

    void subscribe(String via, List<String> to, long nowMs) {
      subscribedMs = nowMs;
      to.forEach(
          member ->
              send(
                  via,
                  member,
                  new Subscribe(pace, site.wanted(), alertLog.settledBeat(site.name))));
    }

    /**
     * Tries all detours at once, then each path in turn, in case one works in one direction only.
     */
    void probe(long nowMs) {
      int turn = probes++ % (paths.size() + 1);
      (turn == 0
              ? paths.subList(0, Math.max(1, paths.size() - 1))
              : List.of(paths.get(paths.size() - turn)))
          .forEach(via -> subscribe(via, members, nowMs));
    }

    void flush() {
      if (!requests.isEmpty()) {
        send(path, leader, new Message.Requests(isUrgent, requests));
      }
      requests = new ArrayList<>();
    }
  }

  Uplinks(
      String node,
      Topology topology,
      Network network,
      AlertLogStateMachine alertLog,
      List<SiteView> sites) {
    this.node = node;
    this.topology = topology;
    this.team = topology.teamOf(node);
    this.network = network;
    this.alertLog = alertLog;
    sites.forEach(site -> uplinks.add(new Uplink(site)));
  }

  void setPace(Subscribe.Pace next, long nowMs) {
    pace = next;
    for (Uplink uplink : uplinks) {
      uplink.requests.clear();
      uplink.probes = 0;
      if (uplink.site.isOwn) {
        uplink.subscribe(node, uplink.members, nowMs);
      }
    }
  }

  /** Notes who leads the site and by which path it speaks. Returns whether either is news. */
  boolean heard(SiteView site, String leader, String path) {
    Uplink uplink = uplinks.get(site.index);
    boolean news =
        !uplink.leader.equals(leader) || (uplink.site.isOwn && !uplink.path.equals(path));
    uplink.leader = leader;
    uplink.catalogSentMs = news ? Time.DAWN : uplink.catalogSentMs;
    uplink.path = uplink.site.isOwn ? path : node;
    return news;
  }

  /** Answers a leader's hello. If the answer is lost, its reports keep to the path they have. */
  void greet(SiteView site, String leader) {
    uplinks
        .get(site.index)
        .send(node, leader, new Subscribe(pace, site.wanted(), alertLog.settledBeat(site.name)));
  }

  /** Asks for the reports from the site's cursor on, unless that was only just done. */
  void resubscribe(SiteView site, boolean force, long nowMs) {
    Uplink uplink = uplinks.get(site.index);
    if (force || Math.abs(nowMs - uplink.subscribedMs) >= RESUBSCRIBE_EVERY_MS) {
      uplink.subscribe(uplink.path, List.of(uplink.leader), nowMs);
    }
  }

  /** Sends what was waiting for the site's next reports, which have just been taken in. */
  void reply(SiteView site, long nowMs) {
    Uplink uplink = uplinks.get(site.index);
    if (uplink.probes == 1 && !uplink.path.equals(node)) {
      // The site keeps the detour that it heard last, but only this one is known to work both ways.
      uplink.subscribe(uplink.path, List.of(uplink.leader), nowMs);
    }
    uplink.probes = 0;
    if (!uplink.isUrgent
        && nowMs - uplink.gatheringSinceMs >= (uplink.site.isOwn ? GATHER_MS : 0)) {
      uplink.flush();
    }
    if (uplink.site.isOwn
        && pace == Subscribe.Pace.LIVE
        && site.catalog < alertLog.catalog().version()
        && Math.abs(nowMs - uplink.catalogSentMs) >= CATALOG_EVERY_MS) {
      uplink.catalogSentMs = nowMs;
      site.askedMs = Math.min(site.askedMs, nowMs);
      uplink.send(uplink.path, uplink.leader, alertLog.catalog());
    }
  }

  /** Asks the site for a catalog that the log may have lost, unless that was only just done. */
  void requestCatalog(SiteView site, long nowMs) {
    Uplink uplink = uplinks.get(site.index);
    if (site.isOwn
        && pace == Subscribe.Pace.LIVE
        && Math.abs(nowMs - uplink.catalogSentMs) >= CATALOG_EVERY_MS) {
      uplink.catalogSentMs = nowMs;
      uplink.send(uplink.path, uplink.leader, new Message.CatalogRequest());
    }
  }

  void request(SiteView site, Request request, boolean isUrgent, long nowMs) {
    Uplink uplink = uplinks.get(site.index);
    if (uplink.requests.isEmpty()) {
      uplink.gatheringSinceMs = nowMs;
    }
    uplink.requests.add(request);
    if (isUrgent && !uplink.isUrgent) {
      uplink.isUrgent = true;
      site.askedMs = Math.min(site.askedMs, nowMs);
      urgent.add(uplink);
    }
    if (uplink.requests.size() >= REQUESTS_PER_MESSAGE) {
      uplink.flush();
    }
  }

  /** Has every member of the site refuse batches, or renews that in good time. */
  void throttle(SiteView site, long nowMs) {
    Uplink uplink = uplinks.get(site.index);
    if (Math.abs(nowMs - uplink.throttledMs) >= Message.Throttle.LEASE_MS / 4) {
      uplink.throttledMs = nowMs;
      uplink.members.forEach(member -> uplink.send(uplink.path, member, new Message.Throttle()));
    }
  }

  void flushUrgent() {
    for (Uplink uplink : urgent) {
      uplink.flush();
      uplink.isUrgent = false;
    }
    urgent.clear();
  }

  /**
   * Looks for sites that have fallen silent, and tries to reach them again. That has them repeat
   * what is on its way, so a strained team lets half of its slack pass first.
   */
  void probe(long slackMs, long nowMs) {
    for (Uplink uplink : uplinks) {
      if (!uplink.site.isOwn || pace == Subscribe.Pace.OFF) {
        continue;
      }
      SiteView site = uplink.site;
      long sinceMs = Math.abs(nowMs - uplink.subscribedMs);
      if (pace == Subscribe.Pace.LAZY) {
        if (Math.min(sinceMs, nowMs - site.progressMs) > LAZY_RESUBSCRIBE_MS) {
          uplink.subscribe(node, uplink.members, nowMs);
        }
      } else if (site.isOverdue(topology.beatMs(), nowMs - slackMs / 2)) {
        if (sinceMs - slackMs / 2 >= (uplink.probes == 0 ? SiteView.OVERDUE_MS : PROBE_EVERY_MS)) {
          uplink.probe(nowMs);
        }
      }
    }
  }
}
