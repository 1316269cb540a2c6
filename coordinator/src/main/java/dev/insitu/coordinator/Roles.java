package dev.insitu.coordinator;

import static dev.insitu.coordinator.Colleagues.FAST_PULSE_MS;
import static dev.insitu.coordinator.Colleagues.FAST_SILENCE_MS;
import static dev.insitu.coordinator.Colleagues.SLOW_PULSE_MS;
import static dev.insitu.coordinator.Colleagues.SLOW_SILENCE_MS;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.protocol.Message.Pulse;
import dev.insitu.protocol.Message.Pulse.Role;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which team judges and which stands by. This is a failure detector, not consensus: if two
 * teams are active for a while, that costs bytes, and the {@link AlertLogStateMachine} refuses
 * their duplicates. Leads decide, and teammates follow theirs.
 */
final class Roles {

  /** A spare gives the standby time to take over first. */
  private static final long SPARE_SILENCE_MS = 2 * FAST_SILENCE_MS;

  /** If more sites than this are late at once, the fault is likely not theirs. */
  private static final int MOST_OVERDUE = 8;

  private final Network network;
  private final List<SiteView> sites;
  private final int beatMs;
  private final boolean hasGateways;
  private final Colleagues colleagues;

  private Role role = Role.SPARE;
  private long epoch;
  private long activeSeenMs = Time.DAWN;
  private long activeSlackMs;
  private long watchingSinceMs;
  private long contactMs = Time.DAWN;
  private long pulsedLeadsMs = Time.DAWN;
  private long pulsedTeamMs = Time.DAWN;
  private Pulse toldTeam = Pulse.BLANK;

  // What the active team knows of the sites.
  private long heardMs = Time.DAWN;
  private List<String> overdue = List.of();
  private List<String> unreachable = List.of();

  Roles(String node, Topology topology, Network network, List<SiteView> sites) {
    this.network = network;
    this.sites = sites;
    this.beatMs = topology.beatMs();
    this.hasGateways = topology.coordinators().size() > topology.teams().size();
    this.colleagues = new Colleagues(node, topology);
  }

  Role role() {
    return role;
  }

  boolean isLead() {
    return colleagues.isLead();
  }

  /** What this team adds to its timeouts, because of its {@link Strain}. */
  long slackMs() {
    return colleagues.slackMs();
  }

  /** When this team last heard from another: silence from a site before then was the site's own. */
  long contactMs() {
    return contactMs;
  }

  /** Whether some team is known to be judging, or about to take over. */
  boolean knowsActive(long nowMs) {
    return nowMs - activeSeenMs < 3 * FAST_SILENCE_MS;
  }

  /** The sites that the active team can't hear. */
  List<String> unreachable() {
    return unreachable;
  }

  /** The sites that others can't hear: an active lead's teammates, or else the active team. */
  Set<String> blamedByOthers() {
    return role == Role.ACTIVE && isLead()
        ? colleagues.fromTeammates(Pulse::unreachable).collect(Collectors.toSet())
        : Set.copyOf(unreachable);
  }

  /** The sites that the active team is waiting for. */
  List<String> overdue() {
    return overdue;
  }

  /** Since when the active team has heard every other site. */
  long heardMs() {
    return heardMs;
  }

  /**
   * Silence means nothing across a pause of this process, or a step of its clock. After a long
   * pause, another team has surely taken over.
   */
  void restartTimers(long pausedMs, long nowMs) {
    if (pausedMs > SPARE_SILENCE_MS + slackMs()) {
      role = role == Role.ACTIVE && colleagues.teams() > 1 ? Role.STANDBY : role;
      colleagues.forgetLead();
    }
    watchingSinceMs = nowMs;
    activeSeenMs = Math.min(activeSeenMs, nowMs);
    contactMs = Time.DAWN;
    pulsedLeadsMs = Time.DAWN;
    pulsedTeamMs = Time.DAWN;
    colleagues.restartTimers(nowMs);
  }

  /**
   * Any message shows that its sender lives: under load, its pulses wait in line behind reports.
   */
  void hear(String from, long nowMs) {
    Pulse last = colleagues.hear(from, nowMs);
    if (role != Role.ACTIVE && isActive(last) && colleagues.otherLeads().contains(from)) {
      activeSeenMs = nowMs;
    }
  }

  void receive(String from, Pulse pulse, long nowMs) {
    Pulse last = colleagues.hear(from, pulse, nowMs);
    epoch = role == Role.ACTIVE ? epoch : Math.max(epoch, pulse.epoch());
    if (!isLead()) {
      contactMs = pulse.contactMs();
      if (pulse.fit()) {
        follow(pulse, nowMs);
      }
    } else if (colleagues.otherLeads().contains(from)) {
      receiveFromLead(pulse, last, nowMs);
    }
  }

  private void receiveFromLead(Pulse pulse, @Nullable Pulse last, long nowMs) {
    contactMs = nowMs;
    pulsedTeamMs = Time.DAWN;
    if (isActive(last) && !isActive(pulse)) {
      // It has given up or been restarted, so there is no need to wait for its silence.
      activeSeenMs = Math.min(activeSeenMs, nowMs - 3 * FAST_SILENCE_MS / 2);
      activeSlackMs = 0;
    }
    if (role != Role.ACTIVE && isActive(pulse)) {
      follow(pulse, nowMs);
      if (hasGateways || !pulse.overdue().isEmpty()) {
        // The active team is missing a site, or a gateway may be without its lead knowing yet. It
        // needs to hear at once that it is not cut off itself.
        pulsedLeadsMs = Time.DAWN;
      }
    }
  }

  private void follow(Pulse pulse, long nowMs) {
    activeSeenMs = nowMs;
    activeSlackMs = pulse.slackMs();
    unreachable = pulse.unreachable();
    heardMs = pulse.heardMs();
    overdue = pulse.overdue();
  }

  private static boolean isActive(@Nullable Pulse pulse) {
    return pulse != null && pulse.role() == Role.ACTIVE;
  }

  /** Takes the role that is due, and pulses what this coordinator knows of the sites. */
  void poll(long elapsedMs, long listenedMs, long nowMs) {
    colleagues.poll(elapsedMs, listenedMs);
    Role before = role;
    boolean warm = sites.stream().allMatch(site -> !site.reachable || site.hasCursor());
    boolean fit = colleagues.isTeamWhole(listenedMs);
    if (fit) {
      role = isLead() ? choose(listenedMs, warm) : colleagues.leadsRole();
    } else {
      role = Role.SPARE;
      colleagues.forgetLead();
    }
    if (isLead()) {
      pulseAsLead(before, fit, warm, nowMs);
    } else {
      List<String> late = before == Role.ACTIVE ? late(nowMs) : List.of();
      List<String> silent = namesOf(site -> site.isOwn && !site.reachable);
      pulseTeam(
          new Pulse(role, epoch, fit, warm, colleagues.ownSlackMs(), contactMs, 0, late, silent),
          nowMs);
    }
  }

  private void pulseAsLead(Role before, boolean fit, boolean warm, long nowMs) {
    boolean news = role != before;
    if (role == Role.ACTIVE) {
      if (news) {
        epoch++;
        activeSlackMs = 0;
        colleagues.forgetActiveLeads();
      }
      activeSeenMs = nowMs;
      contactMs = colleagues.teams() == 1 ? nowMs : contactMs;
      news |= takeStock(news, nowMs);
    }
    if (news || nowMs - pulsedLeadsMs >= (role == Role.ACTIVE ? FAST_PULSE_MS : SLOW_PULSE_MS)) {
      pulsedLeadsMs = nowMs;
      Pulse pulse =
          role == Role.ACTIVE
              ? new Pulse(role, epoch, fit, warm, slackMs(), 0, heardMs, overdue, unreachable)
              : new Pulse(role, epoch, fit, warm, slackMs(), 0, 0, List.of(), List.of());
      colleagues.otherLeads().forEach(other -> network.send(other, pulse));
    }
    pulseTeam(
        new Pulse(
            role,
            epoch,
            knowsActive(nowMs),
            warm,
            slackMs(),
            contactMs,
            heardMs,
            overdue,
            unreachable),
        nowMs);
  }

  /** Sums up what the active team knows of the sites. Returns whether others must hear at once. */
  private boolean takeStock(boolean takingOver, long nowMs) {
    heardMs =
        sites.stream()
            .filter(site -> site.reachable)
            .mapToLong(site -> site.heardMs)
            .reduce(nowMs, Math::min);
    // A team that takes over first passes on whom the last one was waiting for.
    List<String> awaited =
        takingOver
            ? overdue
            : Stream.concat(late(nowMs).stream(), colleagues.fromTeammates(Pulse::overdue))
                .limit(MOST_OVERDUE)
                .toList();
    List<String> silent = namesOf(site -> !site.reachable);
    boolean news = !unreachable.equals(silent) || (overdue.isEmpty() && !awaited.isEmpty());
    unreachable = silent;
    overdue = awaited;
    return news;
  }

  private List<String> late(long nowMs) {
    return namesOf(site -> site.isOwn && site.reachable && site.isOverdue(beatMs, nowMs));
  }

  private List<String> namesOf(Predicate<SiteView> chosen) {
    return sites.stream().filter(chosen).map(site -> site.name).toList();
  }

  private void pulseTeam(Pulse pulse, long nowMs) {
    boolean news =
        pulse.role() != toldTeam.role()
            || !pulse.overdue().equals(toldTeam.overdue())
            || !pulse.unreachable().equals(toldTeam.unreachable());
    if (news || nowMs - pulsedTeamMs >= FAST_PULSE_MS) {
      pulsedTeamMs = nowMs;
      toldTeam = pulse;
      colleagues.teammates().forEach(teammate -> network.send(teammate, pulse));
    }
  }

  private Role choose(long listenedMs, boolean warm) {
    int inContact = 1;
    boolean outranked = false;
    boolean betterStandby = false;
    for (String other : colleagues.otherLeads()) {
      Pulse pulse = colleagues.recent(other, SLOW_SILENCE_MS, listenedMs);
      if (pulse == null) {
        continue;
      }
      inContact++;
      boolean first = colleagues.comesFirst(other);
      if (isActive(colleagues.recent(other, FAST_SILENCE_MS, listenedMs))) {
        // Of two active teams, one that is still fetching the sites' claims gives way.
        boolean later = pulse.epoch() > epoch || (pulse.epoch() == epoch && first);
        outranked |= role != Role.ACTIVE || (pulse.warm() == warm ? later : pulse.warm());
      } else if (pulse.role() == Role.STANDBY) {
        betterStandby |= role != Role.STANDBY || (pulse.warm() == warm ? first : pulse.warm());
      } else if (pulse.role() == Role.SPARE) {
        betterStandby |= role == Role.SPARE && pulse.fit() && first;
      }
    }
    if (2 * inContact <= colleagues.teams()) {
      watchingSinceMs = listenedMs;
      return role == Role.ACTIVE ? Role.STANDBY : role;
    }
    long silenceMs =
        listenedMs - Math.max(activeSeenMs, watchingSinceMs) - Math.max(slackMs(), activeSlackMs);

    boolean due = silenceMs > (role == Role.STANDBY ? FAST_SILENCE_MS : SPARE_SILENCE_MS);
    if (!outranked && (role == Role.ACTIVE || due)) {
      return Role.ACTIVE;
    }
    // A standby that may be about to take over does not make way for one that starts waiting anew.
    boolean poised = role == Role.STANDBY && silenceMs > 2 * FAST_PULSE_MS;
    return betterStandby && !poised ? Role.SPARE : Role.STANDBY;
  }
}
