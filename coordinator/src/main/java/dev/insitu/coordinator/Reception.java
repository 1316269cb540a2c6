package dev.insitu.coordinator;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Reports;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Takes in the sites' reports, in order and once each, and decides which sites can be heard. A
 * gateway passes each teammate the statements on that teammate's keys.
 */
final class Reception {
  /** Long enough for a site to elect a leader, and short enough to leave time for an alert. */
  private static final long GRACE_MS = 750;

  /** What is left of that, after a takeover, for a site that was overdue already. */
  private static final long LAST_CHANCE_MS = 400;

  /** Other teams confirm their contact within this long of a site falling silent, if they can. */
  private static final long PROVEN_WITHIN_MS = 500;

  /**
   * When several sites are late at once the fault may be here, and their links get this to
   * reconnect. The last of them has as long after the others.
   */
  private static final long RECONNECT_MS = 450;

  private static final long STEADY_MS = 1_200;

  private static final int MOST_EARLY = 256;

  private final String node;
  private final Topology topology;
  private final List<String> team;
  private final Network network;
  private final Ledger ledger;
  private final List<SiteView> sites;
  private final Docket docket;
  private final Uplinks uplinks;
  private final Gaps gaps;
  private final Planner planner;
  private boolean reconnected;
  private long suspectedMs = Time.DAWN;

  /** The sites with reports that wait, the longest waiting first. */
  private final ArrayDeque<SiteView> queued = new ArrayDeque<>();

  Reception(
      String node,
      Topology topology,
      Network network,
      Ledger ledger,
      List<SiteView> sites,
      Docket docket,
      Uplinks uplinks,
      Gaps gaps,
      Planner planner) {
    this.node = node;
    this.topology = topology;
    this.team = topology.teams().get(Topology.indexOf(topology.teams(), node)).members();
    this.network = network;
    this.ledger = ledger;
    this.sites = sites;
    this.docket = docket;
    this.uplinks = uplinks;
    this.gaps = gaps;
    this.planner = planner;
  }

  /** Takes a message from the site's leader, which came by way of the given coordinator. */
  void receive(SiteView site, String leader, String path, Message message, long nowMs) {
    if (message instanceof Message.Hello || uplinks.heard(site, leader, path)) {
      site.reconnectedMs = nowMs;
      reconnected = true;
    }
    if (message instanceof Message.Hello && uplinks.isGatewayOf(site)) {
      uplinks.greet(site, leader);
      team.stream()
          .filter(mate -> !mate.equals(node))
          .forEach(mate -> network.send(mate, new Message.Relay(leader, mate, message)));
    } else if (message instanceof Reports && site.early.size() < MOST_EARLY) {
      site.early.add(new Message.Relay(leader, node, message));
      if (site.early.size() == 1) {
        drain(site, nowMs);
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
      if (((Reports) site.early.peek().message()).catalog() > ledger.catalog().version()
          || (uplinks.isGatewayOf(site) && isTeamCongested())) {
        // The delay is this team's own, so the site is not late.
        site.progressMs = nowMs;
        site.askedMs = site.askedMs == Time.FOREVER ? Time.FOREVER : nowMs;
        queued.add(site);
        return;
      }
      Message.Relay next = site.early.remove();
      take(site, next.from(), (Reports) next.message(), nowMs);
    }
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

  /** Gives every site a fresh start, as when this team takes over or this process was paused. */
  void restartTimers(long nowMs) {
    for (SiteView site : sites) {
      site.progressMs =
          site.reachable ? nowMs : Math.min(site.progressMs, nowMs - topology.beatMs());
      site.askedMs = Time.FOREVER;
      site.heardMs = Math.min(site.heardMs, nowMs);
      site.reconnectedMs = nowMs;
    }
  }

  /** This team has just subscribed at full pace, so every site owes it an answer at once. */
  void takeOver(List<String> overdue, long nowMs) {
    for (SiteView site : sites) {
      site.progressMs =
          Math.min(
              site.progressMs,
              nowMs
                  - topology.beatMs()
                  - (overdue.contains(site.name) ? GRACE_MS - LAST_CHANCE_MS : 0));
    }
  }

  /**
   * While active, decides which sites can be heard, and returns whether that changed. A site is
   * blamed for its silence only if another team has been heard since: else this one may be cut off
   * itself.
   */
  boolean watch(long contactMs, long listenedMs, long nowMs) {
    long overdue =
        sites.stream()
            .filter(site -> site.reachable && site.isOverdue(topology.beatMs(), listenedMs))
            .count();
    if (overdue > 1) {
      suspectedMs = nowMs;
    }
    long graceMs = GRACE_MS + (Math.abs(nowMs - suspectedMs) < RECONNECT_MS ? RECONNECT_MS : 0);
    boolean changed = false;
    for (SiteView site : sites) {
      long owingSinceMs = site.owingSinceMs(topology.beatMs());
      if (!site.reachable) {
        changed |= set(site, isBack(site, nowMs), nowMs);
      } else if (contactMs
          < Math.max(owingSinceMs + SiteView.OVERDUE_MS, listenedMs - PROVEN_WITHIN_MS)) {
        site.unproven = listenedMs - owingSinceMs > PROVEN_WITHIN_MS;
      } else if (site.unproven) {
        site.unproven = false;
        site.progressMs = nowMs;
        site.askedMs = Time.FOREVER;
      } else {
        changed |= set(site, listenedMs - owingSinceMs <= graceMs, nowMs);
      }
    }
    return changed;
  }

  /**
   * Each time a site is lost it holds up all alerts, so one whose link flaps must first prove
   * steady.
   */
  private boolean isBack(SiteView site, long nowMs) {
    if (site.isOverdue(topology.beatMs(), nowMs) || !site.hasCursor()) {
      site.shakyMs = nowMs;
      return false;
    }
    return topology.timeOf(site.closedBeat) >= nowMs - topology.beatMs() - 2 * SiteView.OVERDUE_MS
        && docket.isOpenAt(site)
        && (!site.flaps || nowMs - site.shakyMs >= STEADY_MS);
  }

  /** While not active, takes the active team's word for it. Returns whether that changed. */
  boolean follow(List<String> unreachable, long nowMs) {
    boolean changed = false;
    Set<String> names = Set.copyOf(unreachable);
    for (SiteView site : sites) {
      changed |= set(site, names.isEmpty() || !names.contains(site.name), nowMs);
    }
    return changed;
  }

  private static boolean set(SiteView site, boolean reachable, long nowMs) {
    boolean changed = site.reachable != reachable;
    site.flaps = changed && !reachable ? nowMs - site.returnedMs < 4 * STEADY_MS : site.flaps;
    site.reachable = reachable;
    site.returnedMs = changed ? nowMs : site.returnedMs;
    return changed;
  }

  private void take(SiteView site, String leader, Reports reports, long nowMs) {
    boolean gateway = uplinks.isGatewayOf(site);
    SiteView.Fit fit = site.fit(reports, gateway);
    boolean wasAsked = site.askedMs < Time.FOREVER;
    if (!gateway || fit != SiteView.Fit.OUT_OF_ORDER) {
      site.hear(reports, topology.timeOf(reports.closedBeat()), nowMs);
    }
    if (!gateway && !reports.answers()) {
      site.askedMs = Math.min(site.askedMs, nowMs);
    }
    if (fit == SiteView.Fit.OUT_OF_ORDER) {
      uplinks.resubscribe(site, false, nowMs);
    } else if (fit != SiteView.Fit.REPEAT) {
      accept(site, leader, reports, fit == SiteView.Fit.FRESH_START, nowMs);
    } else if (gateway && wasAsked && reports.answers() && site.hasCursor()) {
      share(
          leader,
          new Reports(
              Reports.Kind.STREAM,
              site.cursor,
              site.cursor,
              site.closedBeat,
              0,
              site.catalog,
              true,
              List.of()),
          true);
    }
  }

  private void accept(SiteView site, String leader, Reports reports, boolean afresh, long nowMs) {
    if (afresh) {
      docket.judges().forEach(judge -> judge.board().forget(site));
    }
    for (Statement statement :
        uplinks.isGatewayOf(site)
            ? share(leader, reports, site.askedMs == Time.FOREVER)
            : reports.statements()) {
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

  /**
   * Passes the teammates their shares, and returns this coordinator's own. In a share, {@code
   * answers} tells whether the site owes the gateway nothing.
   */
  private List<Statement> share(String leader, Reports reports, boolean answered) {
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
                    reports.closedBeat(),
                    reports.lateMinutes(),
                    reports.catalog(),
                    answered,
                    shares.get(i))));
      }
    }
    return shares.get(team.indexOf(node));
  }
}
