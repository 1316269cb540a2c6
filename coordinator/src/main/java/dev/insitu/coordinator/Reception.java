package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Reports;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes in the sites' reports, in order and once each. A gateway passes each teammate the
 * statements on that teammate's keys.
 */
final class Reception {
  private static final int MOST_EARLY = 256;

  private final String node;
  private final Topology topology;
  private final List<String> team;
  private final Network network;
  private final AlertLogStateMachine alertLog;
  private final List<SiteView> sites;
  private final Docket docket;
  private final Uplinks uplinks;
  private final Gaps gaps;
  private final Planner planner;
  private final CatalogBootstrap bootstrap;
  private boolean reconnected;

  /** The sites with reports that wait, the longest waiting first. */
  private final ArrayDeque<SiteView> queued = new ArrayDeque<>();

  Reception(
      String node,
      Topology topology,
      Network network,
      AlertLogStateMachine alertLog,
      List<SiteView> sites,
      Docket docket,
      Uplinks uplinks,
      Gaps gaps,
      Planner planner,
      CatalogBootstrap bootstrap) {
    this.node = node;
    this.topology = topology;
    this.team = topology.teamOf(node).members();
    this.network = network;
    this.alertLog = alertLog;
    this.sites = sites;
    this.docket = docket;
    this.uplinks = uplinks;
    this.gaps = gaps;
    this.planner = planner;
    this.bootstrap = bootstrap;
  }

  /** Takes a message from the site's leader, which came by way of the given coordinator. */
  void receive(SiteView site, String leader, String path, Message message, long nowMs) {
    if (message instanceof Message.Busy) {
      site.excuse(nowMs);
      return;
    }
    if (message instanceof Message.Hello || uplinks.heard(site, leader, path)) {
      site.reconnectedMs = nowMs;
      reconnected = true;
    }
    if (message instanceof Reports latest && site.isOwn) {
      // A deposed leader may have named a lost version that the site can no longer hand over.
      site.early.removeIf(
          waiting ->
              ((Reports) waiting.message()).catalog() != latest.catalog()
                  && readableSince(waiting) == Long.MAX_VALUE);
    }
    if (message instanceof Message.Hello && site.isOwn) {
      uplinks.greet(site, leader);
      team.stream()
          .filter(mate -> !mate.equals(node))
          .forEach(mate -> network.send(mate, new Message.Relay(leader, mate, message)));
    } else if (message instanceof Message.Catalog catalog) {
      bootstrap.receive(site.name, catalog, nowMs);
    } else if (message instanceof Reports && site.early.size() < MOST_EARLY) {
      site.early.add(new Message.Relay(leader, node, message));
      if (site.early.size() == 1) {
        drain(site, nowMs);
      }
      if (!site.early.isEmpty()) {
        site.excuse(nowMs);
      }
    }
  }

  /**
   * Takes in the reports that were waiting for a teammate, or for the log to reach their catalog.
   */
  void drain(long nowMs) {
    for (int left = queued.size(); left > 0; left--) {
      drain(queued.remove(), nowMs);
    }
  }

  private void drain(SiteView site, long nowMs) {
    while (!site.early.isEmpty()) {
      long readableSince = readableSince(site.early.element());
      if (readableSince == Long.MAX_VALUE) {
        uplinks.requestCatalog(site, nowMs);
      }
      if (readableSince > docket.version() || (site.isOwn && isTeamCongested())) {
        // The delay is this team's own, unless the site may owe its catalog.
        if (readableSince != Long.MAX_VALUE) {
          site.excuse(nowMs);
        }
        queued.add(site);
        return;
      }
      Message.Relay next = site.early.remove();
      take(site, next.from(), (Reports) next.message(), nowMs);
    }
  }

  private long readableSince(Message.Relay waiting) {
    return alertLog.ruleSet().readableSince(((Reports) waiting.message()).catalog());
  }

  /**
   * A share that a full link drops would cost a snapshot, so reports wait for the slowest teammate.
   */
  private boolean isTeamCongested() {
    return team.stream().anyMatch(mate -> !mate.equals(node) && network.isCongested(mate));
  }

  /** Whether some site has had a new leader or path since the last call. */
  boolean takeReconnected() {
    boolean taken = reconnected;
    reconnected = false;
    return taken;
  }

  private void take(SiteView site, String leader, Reports reports, long nowMs) {
    boolean gateway = site.isOwn;
    SiteView.Fit fit = site.fit(reports, gateway);

    if (!gateway || fit != SiteView.Fit.OUT_OF_ORDER) {
      site.hear(reports, topology.timeOf(reports.closedBeat()), nowMs);
    }

    if (fit == SiteView.Fit.OUT_OF_ORDER) {
      uplinks.resubscribe(site, false, nowMs);
    } else if (fit != SiteView.Fit.REPEAT) {
      accept(site, leader, reports, fit == SiteView.Fit.FRESH_START, nowMs);
    }
  }

  private void accept(SiteView site, String leader, Reports reports, boolean afresh, long nowMs) {
    if (afresh) {
      docket.judges().forEach(judge -> judge.board().forget(site));
    }
    for (Statement statement : site.isOwn ? share(leader, reports) : reports.statements()) {
      if (statement instanceof Statement.Survey survey) {
        planner.take(site, survey);
      } else {
        docket.take(site, statement);
      }
    }
    site.advance(reports);
    gaps.note(site, reports, nowMs);
    uplinks.reply(site, nowMs);
  }

  /** Passes the teammates their shares, and returns this coordinator's own. */
  private List<Statement> share(String leader, Reports reports) {
    if (team.size() == 1) {
      return reports.statements();
    }
    List<List<Statement>> shares =
        team.stream().<List<Statement>>map(mate -> new ArrayList<>()).toList();
    for (Statement statement : reports.statements()) {
      if (statement instanceof Statement.OfKey ofKey) {
        shares.get(Docket.shardOf(ofKey.key(), team.size())).add(statement);
      } else {
        shares.forEach(share -> share.add(statement));
      }
    }
    for (int i = 0; i < team.size(); i++) {
      if (!team.get(i).equals(node)) {
        network.send(
            team.get(i),
            new Message.Relay(
                leader,
                team.get(i),
                new Reports(
                    reports.kind(),
                    reports.first(),
                    reports.next(),
                    reports.edition(),
                    reports.closedBeat(),
                    reports.lateMinutes(),
                    reports.catalog(),
                    reports.answers(),
                    shares.get(i))));
      }
    }
    return shares.get(team.indexOf(node));
  }
}
