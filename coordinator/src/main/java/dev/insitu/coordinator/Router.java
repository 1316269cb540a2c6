package dev.insitu.coordinator;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Finds the way for what sites say and are told: to this coordinator, or on through it. */
final class Router {
  private final String node;
  private final Topology topology;
  private final Network network;
  private final Reception reception;
  private final Uplinks uplinks;
  private final Map<String, SiteView> siteOfMember = new HashMap<>();

  Router(
      String node,
      Topology topology,
      Network network,
      List<SiteView> sites,
      Reception reception,
      Uplinks uplinks) {
    this.node = node;
    this.topology = topology;
    this.network = network;
    this.reception = reception;
    this.uplinks = uplinks;
    for (SiteView site : sites) {
      topology.sites().get(site.index).members().forEach(member -> siteOfMember.put(member, site));
    }
  }

  boolean isForSites(String from, Message message) {
    return message instanceof Message.Relay || siteOfMember.containsKey(from);
  }

  /**
   * @param spare whether this team wants no reports
   * @param fresh whether the message is recent enough to be carried on to a site
   */
  void route(String from, Message message, boolean spare, boolean fresh, long nowMs) {
    if (!(message instanceof Message.Relay relay)) {
      fromSite(from, node, message, spare, nowMs);
    } else if (!siteOfMember.containsKey(from) || relay.from().equals(from)) {
      SiteView target = siteOfMember.get(relay.to());
      if (siteOfMember.containsKey(relay.from())) {
        relayFromSite(from, relay, spare, nowMs);
      } else if (target != null && teamOf(from) == teamOf(node)) {
        fromTeammate(target, relay.message(), nowMs);
      } else if (target != null && fresh) {
        network.send(relay.to(), relay);
      }
    }
  }

  private void relayFromSite(String carrier, Message.Relay relay, boolean spare, long nowMs) {
    if (relay.to().equals(node)) {
      if (!carrier.equals(relay.from())) {
        fromSite(relay.from(), carrier, relay.message(), spare, nowMs);
      }
    } else if (teamOf(relay.to()) >= 0) {
      network.send(relay.to(), relay);
    }
  }

  private void fromSite(String leader, String path, Message message, boolean spare, long nowMs) {
    SiteView site = Objects.requireNonNull(siteOfMember.get(leader));
    if (!spare || !site.isOwn) {
      reception.receive(site, leader, path, message, nowMs);
    } else if (message instanceof Message.Reports) {
      // The site has missed that it should stop.
      uplinks.heard(site, leader, path);
      uplinks.resubscribe(site, false, nowMs);
    }
  }

  /** As the site's gateway, speaks to it for the whole team. */
  private void fromTeammate(SiteView site, Message message, long nowMs) {
    if (message instanceof Message.Requests requests) {
      requests
          .requests()
          .forEach(request -> uplinks.request(site, request, requests.urgent(), nowMs));
    } else if (message instanceof Message.Throttle) {
      uplinks.throttle(site, nowMs);
    } else if (message instanceof Message.Subscribe && site.hasCursor()) {
      // The teammate has missed some of its share, and only a snapshot can make up for that.
      site.forget();
      uplinks.resubscribe(site, true, nowMs);
    }
  }

  private int teamOf(String coordinator) {
    return Topology.indexOf(topology.teams(), coordinator);
  }
}
