package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.alertlog.RuleVersion;
import dev.insitu.protocol.KeyStatus;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Pulse.Role;
import dev.insitu.protocol.Message.Subscribe.Pace;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.PendingWindow;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import dev.insitu.rules.Script;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * One coordinator. Reports come in through the {@link Reception} and land on each lane's {@link
 * Board}; its {@link Judge} pulls through the {@link Uplinks} and proposes alerts to the {@link
 * AlertLogStateMachine}. Only the alert log is durable. All else can be had again from the sites.
 *
 * <p>All calls must come from one thread.
 */
public final class Coordinator {
  /** A longer time between polls means that this process was paused, or its clock stepped. */
  private static final long PAUSE_MS = 350;

  /** A site that was last heard this long ago may have been cut off for the promised 2 s. */
  private static final long STATUS_STALE_MS = 1_800;

  private static final long FORGET_AS_SPARE_MS = 60_000;
  private static final long TALLY_EVERY_MS = 120_000;

  /**
   * A rule, and the sites that it covers and that can't be heard. It is pending if there are any.
   */
  public record RuleStatus(String name, List<String> unreachable) {}

  /** Whether a site can be heard, and the last instant that it has reported on. */
  public record Contact(String site, boolean reachable, OptionalLong closedMs) {}

  /** Sizes, for monitoring. */
  public record Stats(long keys, long openKeys, long heldBytes) {}

  private final String node;
  private final Topology topology;
  private final CatalogBootstrap bootstrap;
  private final Network network;
  private final List<SiteView> sites = new ArrayList<>();
  private final ArrayDeque<Message> toSelf = new ArrayDeque<>();
  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private final Roles roles;
  private final Uplinks uplinks;
  private final Gaps gaps;
  private final Hearsay hearsay;
  private final Docket docket;
  private final Planner planner;
  private final Reception reception;
  private final Attendance attendance;
  private final Revisions revisions;
  private final Queries queries;
  private final Answers answers;
  private final Budget budget;
  private final Router router;
  private final Passes passes;
  private Role role = Role.SPARE;
  private long roleSinceMs = Time.FOREVER;
  private long polledMs = Time.DAWN;

  /** When this core last ran, and its longest break since the last poll: a pause, not a queue. */
  private long busyMs;

  private long idleMs;
  private long resumedMs;
  private long talliedMs = Time.DAWN;

  /** The rules and the plan count only if the log has none yet. */
  public Coordinator(
      String node,
      Topology topology,
      Script script,
      Plan plan,
      long budgetBytes,
      Network network,
      AlertLogStateMachine alertLog,
      AlertProposer proposer) {
    this.node = node;
    this.topology = topology;

    this.network = network;
    Topology.Group team = topology.teamOf(node);
    for (Topology.Group group : topology.sites()) {
      boolean own = topology.gateway(team, sites.size()).equals(node);
      sites.add(new SiteView(sites.size(), group.name(), own));
    }
    this.alertLog = alertLog;
    this.proposer = proposer;
    bootstrap = new CatalogBootstrap(node, topology, script, plan, alertLog, proposer);
    roles = new Roles(node, topology, network, sites);
    uplinks = new Uplinks(node, topology, network, alertLog, sites);
    gaps = new Gaps(topology, alertLog, proposer, sites);
    hearsay = new Hearsay(alertLog, proposer, sites);
    docket =
        new Docket(
            node,
            topology,
            (lane, earlier) ->
                new Judge(
                    new Board(lane, sites, hearsay), alertLog, uplinks, proposer, gaps, earlier));
    planner = new Planner(topology, alertLog, proposer);
    reception =
        new Reception(
            node, topology, network, alertLog, sites, docket, uplinks, gaps, planner, bootstrap);
    attendance = new Attendance(topology, sites, roles, docket);
    revisions = new Revisions(topology, alertLog, docket, uplinks, proposer, gaps);
    queries = new Queries(topology, this::send);
    answers = new Answers(docket, alertLog, uplinks, this::send);
    budget = new Budget(budgetBytes, sites, docket, uplinks);
    router = new Router(node, topology, network, sites, reception, uplinks);
    passes = new Passes(topology, sites, docket, reception, revisions, answers);
  }

  // Clients.

  public AlertLogStateMachine alertLog() {
    return alertLog;
  }

  public boolean isActive() {
    return role == Role.ACTIVE;
  }

  /** Whether there are rules, some team judges by them, and this one has what its role needs. */
  public boolean isReady() {
    return docket.version() > 0
        && roles.knowsActive(polledMs)
        && (!isActive() || docket.isOpenAtReachable(sites));
  }

  /** The sites that the active team can't hear, as far as this coordinator knows. */
  public List<String> unreachable() {
    return roles.unreachable();
  }

  /** Empty while it is not known which sites can be heard, as for a moment during a takeover. */
  public Optional<List<RuleStatus>> ruleStatuses(long nowMs) {
    if (nowMs - roles.heardMs() > STATUS_STALE_MS) {
      return Optional.empty();
    }
    return Optional.of(
        alertLog.rules().stream()
            .map(RuleVersion::rule)
            .map(
                rule ->
                    new RuleStatus(
                        rule.name(), roles.unreachable().stream().filter(rule::covers).toList()))
            .toList());
  }

  /** The verdict on a key's last window. It fails if no active team answers in time. */
  public CompletableFuture<KeyStatus> keyStatus(String rule, String key, long nowMs) {
    return queries.keyStatus(rule, key, nowMs);
  }

  /** The first pending windows after a cursor; of one key, unless that is empty. */
  public CompletableFuture<List<PendingWindow>> pending(
      String key, PendingWindow.Cursor after, int limit, long nowMs) {
    return queries.pending(key, after, limit, nowMs);
  }

  /** The sites that this coordinator is its team's gateway for. */
  public List<Contact> contacts() {
    return sites.stream()
        .filter(site -> site.isOwn)
        .map(
            site ->
                new Contact(
                    site.name,
                    site.reachable,
                    site.hasCursor()
                        ? OptionalLong.of(topology.timeOf(site.closedBeat))
                        : OptionalLong.empty()))
        .toList();
  }

  public Stats stats() {
    return new Stats(
        docket.judges().stream().mapToLong(judge -> judge.board().keys()).sum(),
        docket.judges().stream().mapToLong(judge -> judge.board().cases().size()).sum(),
        budget.heldBytes());
  }

  // Links.

  public void receive(String from, Message message, long nowMs) {
    if (polledMs == Time.DAWN) {
      return;
    }
    docket.adopt(alertLog.catalog());
    idleMs = Math.max(idleMs, nowMs - busyMs);
    busyMs = nowMs;
    roles.hear(from, nowMs);
    if (router.isForSites(from, message)) {
      // What waited out a pause of this process is stale, and would send a site back to old
      // reports.
      boolean fresh = nowMs - polledMs <= PAUSE_MS && nowMs - resumedMs > PAUSE_MS;
      router.route(from, message, role == Role.SPARE, fresh, nowMs);
    } else if (message instanceof Message.Pulse pulse) {
      roles.receive(from, pulse, nowMs);
    } else if (message instanceof Message.KeyAnswer answer) {
      queries.receive(answer);
    } else if (message instanceof Message.PendingAnswer answer) {
      queries.receive(from, answer);
    } else if (isActive() && message instanceof Message.KeyQuery query) {
      answers.receive(from, query, nowMs);
    } else if (isActive() && message instanceof Message.PendingQuery query) {
      answers.receive(from, query, nowMs);
    }
  }

  private void send(String to, Message message) {
    if (to.equals(node)) {
      toSelf.add(message);
    } else {
      network.send(to, message);
    }
  }

  // Time.

  /** Lets cluster time pass. Call it every few milliseconds, once the log has caught up. */
  public void poll(long nowMs) {
    docket.adopt(alertLog.catalog());
    long elapsedMs = nowMs - polledMs;
    // What has arrived since the last poll may still be queued, so silence counts only up to it.
    long listenedMs = polledMs;
    polledMs = nowMs;
    if (elapsedMs < 0 || elapsedMs > PAUSE_MS) {
      listenedMs = nowMs;
      roles.restartTimers(Math.max(idleMs, nowMs - busyMs), nowMs);
      resumedMs = nowMs;
      attendance.resume(elapsedMs, nowMs);
      passes.restartTimer();
    }
    idleMs = 0;
    busyMs = nowMs;
    roles.poll(elapsedMs, listenedMs, nowMs);
    takeRole(nowMs);
    reception.drain(nowMs);
    if (attendance.poll(isActive(), listenedMs, nowMs)) {
      reconsiderAll();
    }
    uplinks.probe(roles.slackMs(), nowMs);
    queries.poll(nowMs);
    while (!toSelf.isEmpty()) {
      receive(node, toSelf.remove(), nowMs);
    }
    bootstrap.poll(nowMs);
    hearsay.poll(nowMs);
    passes.poll(isActive(), nowMs);
    gaps.poll(isActive(), nowMs);

    if (isActive()) {
      plan(nowMs);
    }
    if (role != Role.SPARE) {
      budget.poll(nowMs);
    }
    uplinks.flushUrgent();
    proposer.flush();
    docket
        .judges()
        .forEach(judge -> judge.board().sweep(Math.max(0, Math.min(elapsedMs, PAUSE_MS)), nowMs));
  }

  private void takeRole(long nowMs) {
    if (roles.role() != role) {
      role = roles.role();
      roleSinceMs = nowMs;
      // A team that has only just begun to judge would tell the sites that there are no pulls.
      talliedMs = nowMs;
      attendance.restartTimers(nowMs);
      if (isActive()) {
        attendance.takeOver(nowMs);
      }
      revisions.forget();
      answers.forget();
      uplinks.setPace(isActive() ? Pace.LIVE : role == Role.STANDBY ? Pace.LAZY : Pace.OFF, nowMs);
      reconsiderAll();
    } else if (role == Role.SPARE && nowMs - roleSinceMs > FORGET_AS_SPARE_MS) {
      roleSinceMs = Time.FOREVER;
      sites.forEach(SiteView::forget);
      docket.clear(alertLog.catalog());
    }
  }

  private void reconsiderAll() {
    hearsay.refresh(docket);
    docket.judges().forEach(Judge::wakeAll);
  }

  private void plan(long nowMs) {
    if (alertLog.isFounded() && roles.isLead()) {
      planner.poll(sites, docket, gaps, nowMs);
      if (Math.abs(nowMs - talliedMs) >= TALLY_EVERY_MS) {
        talliedMs = nowMs;
        int teamSize = topology.teamOf(node).members().size();
        docket.judges().forEach(judge -> judge.tally(teamSize, nowMs));
      }
    }
  }
}
