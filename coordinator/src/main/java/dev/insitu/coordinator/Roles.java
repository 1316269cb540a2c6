package dev.insitu.coordinator;

import dev.insitu.protocol.Message.Pulse;
import dev.insitu.protocol.Message.Pulse.Role;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which team judges and which stands by. This is a failure detector, not consensus: if two
 * teams are active for a while, that costs bytes, and the {@link Ledger} refuses their duplicates.
 *
 * <p>The first member of a team is its lead. Leads pulse to each other, and teammates follow
 * theirs.
 */
final class Roles {
  private static final long FAST_PULSE_MS = 150;
  private static final long SLOW_PULSE_MS = 1_000;

  /**
   * Silence that ends trust in someone who pulses fast. A cold standby waits longer, and a spare
   * twice as long.
   */
  private static final long FAST_SILENCE_MS = 450;

  private static final long COLD_SILENCE_MS = 3 * FAST_SILENCE_MS / 2;
  private static final long SLOW_SILENCE_MS = 2_500;

  /** If more sites than this are late at once, the fault is likely not theirs. */
  private static final int MOST_OVERDUE = 8;

  private record Heard(Pulse pulse, long atMs) {}

  private final String node;

  private final Network network;
  private final int beatMs;
  private final boolean hasGateways;
  private final List<String> teammates;
  private final List<String> leads;
  private final String lead;
  private final Map<String, Heard> heard = new HashMap<>();
  private Role role = Role.SPARE;
  private long epoch;

  private long activeSeenMs = Time.DAWN;
  private long watchingSinceMs;
  private long contactMs = Time.DAWN;
  private long pulsedLeadsMs = Time.DAWN;
  private long pulsedTeamMs = Time.DAWN;
  private Pulse toldTeam = new Pulse(Role.SPARE, 0, false, false, 0, 0, List.of(), List.of());
  private long heardMs = Time.DAWN;
  private List<String> overdue = List.of();
  private List<String> unreachable = List.of();

  Roles(String node, Topology topology, Network network) {
    this.node = node;
    this.network = network;
    this.beatMs = topology.beatMs();
    this.hasGateways = topology.coordinators().size() > topology.teams().size();
    List<String> team = topology.teamOf(node).members();
    this.lead = team.get(0);
    this.teammates = isLead() ? team.subList(1, team.size()) : List.of(lead);
    this.leads = topology.teams().stream().map(other -> other.members().get(0)).toList();
  }

  Role role() {
    return role;
  }

  boolean isLead() {
    return node.equals(lead);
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
        ? fromTeammates(Pulse::unreachable).collect(Collectors.toSet())
        : Set.copyOf(unreachable);
  }

  private Stream<String> fromTeammates(Function<Pulse, List<String>> sites) {
    return teammates.stream()
        .map(heard::get)
        .filter(Objects::nonNull)
        .flatMap(last -> sites.apply(last.pulse()).stream());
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
    role =
        role == Role.ACTIVE && leads.size() > 1 && pausedMs > 2 * FAST_SILENCE_MS
            ? Role.STANDBY
            : role;
    if (pausedMs > 2 * FAST_SILENCE_MS) {
      forgetLead();
    }
    watchingSinceMs = nowMs;
    activeSeenMs = Math.min(activeSeenMs, nowMs);
    contactMs = Time.DAWN;
    pulsedLeadsMs = Time.DAWN;
    pulsedTeamMs = Time.DAWN;
    heard.replaceAll((from, last) -> new Heard(last.pulse(), nowMs));
  }

  /**
   * A teammate that has lost its lead waits for a new pulse: the last one's role and sites are
   * stale.
   */
  private void forgetLead() {
    heard.remove(lead);
  }

  /**
   * Any message shows that its sender lives: under load, its pulses wait in line behind reports.
   */
  void hear(String from, long nowMs) {
    Heard last = heard.computeIfPresent(from, (sender, before) -> new Heard(before.pulse(), nowMs));
    if (last != null
        && isLead()
        && role != Role.ACTIVE
        && leads.contains(from)
        && last.pulse().role() == Role.ACTIVE) {
      activeSeenMs = nowMs;
    }
  }

  void receive(String from, Pulse pulse, long nowMs) {
    Heard last = heard.put(from, new Heard(pulse, nowMs));
    if (isLead()
        && leads.contains(from)
        && last != null
        && last.pulse().role() == Role.ACTIVE
        && pulse.role() != Role.ACTIVE) {
      // It has given up or been restarted, so there is no need to wait for its silence.
      activeSeenMs = Math.min(activeSeenMs, nowMs - COLD_SILENCE_MS);
    }
    if (isLead()
        && leads.contains(from)
        && role != Role.ACTIVE
        && pulse.role() == Role.ACTIVE
        && (hasGateways || !pulse.overdue().isEmpty())) {
      // The active team is missing a site, or a gateway may be without its lead knowing yet. It
      // needs to hear at once that it is not cut off itself.
      pulsedLeadsMs = Time.DAWN;
    }
    epoch = role == Role.ACTIVE ? epoch : Math.max(epoch, pulse.epoch());
    if (!isLead()) {
      contactMs = pulse.contactMs();
    } else if (leads.contains(from)) {
      contactMs = nowMs;
      pulsedTeamMs = Time.DAWN;
    }
    if (isLead()
        ? leads.contains(from) && pulse.role() == Role.ACTIVE && role != Role.ACTIVE
        : pulse.fit()) {
      activeSeenMs = nowMs;
      unreachable = pulse.unreachable();
      heardMs = pulse.heardMs();
      overdue = pulse.overdue();
    }
  }

  /** Takes the role that is due, and pulses what this coordinator knows of the sites. */
  void poll(long listenedMs, long nowMs, List<SiteView> sites) {
    Role before = role;
    boolean warm = sites.stream().allMatch(site -> !site.reachable || site.hasCursor());
    boolean fit =
        teammates.stream()
            .allMatch(teammate -> recent(teammate, FAST_SILENCE_MS, listenedMs) != null);
    if (!fit) {
      role = Role.SPARE;
      forgetLead();
    } else {
      role =
          isLead()
              ? choose(listenedMs, warm)
              : Objects.requireNonNull(heard.get(lead)).pulse().role();
    }
    boolean news = role != before;
    List<String> late =
        before == Role.ACTIVE
            ? namesOf(sites, site -> site.isOwn && site.reachable && site.isOverdue(beatMs, nowMs))
            : List.of();
    List<String> silent = namesOf(sites, site -> !site.reachable && (isLead() || site.isOwn));
    if (!isLead()) {
      pulseTeam(new Pulse(role, epoch, fit, warm, contactMs, 0, late, silent), nowMs);
      return;
    }
    if (role == Role.ACTIVE) {
      epoch += before == Role.ACTIVE ? 0 : 1;
      activeSeenMs = nowMs;
      contactMs = leads.size() == 1 ? nowMs : contactMs;
      heardMs =
          sites.stream()
              .filter(site -> site.reachable)
              .mapToLong(site -> site.heardMs)
              .reduce(nowMs, Math::min);
      // A team that takes over first passes on whom the last one was waiting for.
      List<String> awaited =
          news
              ? overdue
              : Stream.concat(late.stream(), fromTeammates(Pulse::overdue))
                  .limit(MOST_OVERDUE)
                  .toList();
      news |= !unreachable.equals(silent) || (overdue.isEmpty() && !awaited.isEmpty());
      unreachable = silent;
      overdue = awaited;
    }
    if (news || nowMs - pulsedLeadsMs >= (role == Role.ACTIVE ? FAST_PULSE_MS : SLOW_PULSE_MS)) {
      pulsedLeadsMs = nowMs;
      Pulse pulse =
          role == Role.ACTIVE
              ? new Pulse(role, epoch, fit, warm, 0, heardMs, overdue, unreachable)
              : new Pulse(role, epoch, fit, warm, 0, 0, List.of(), List.of());
      otherLeads().forEach(other -> network.send(other, pulse));
    }
    pulseTeam(
        new Pulse(role, epoch, knowsActive(nowMs), warm, contactMs, heardMs, overdue, unreachable),
        nowMs);
  }

  private static List<String> namesOf(List<SiteView> sites, Predicate<SiteView> chosen) {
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
      teammates.forEach(teammate -> network.send(teammate, pulse));
    }
  }

  private Role choose(long listenedMs, boolean warm) {
    int inContact = 1;
    boolean outranked = false;
    boolean betterStandby = false;
    for (String other : otherLeads()) {
      Pulse pulse = recent(other, SLOW_SILENCE_MS, listenedMs);
      if (pulse == null) {
        continue;
      }
      inContact++;
      boolean first = leads.indexOf(other) < leads.indexOf(node);
      if (pulse.role() == Role.ACTIVE && recent(other, FAST_SILENCE_MS, listenedMs) != null) {
        // Of two active teams, one that is still fetching the sites' claims gives way.
        boolean later = pulse.epoch() > epoch || (pulse.epoch() == epoch && first);
        outranked |= role != Role.ACTIVE || (pulse.warm() == warm ? later : pulse.warm());
      } else if (pulse.role() == Role.STANDBY) {
        betterStandby |= role != Role.STANDBY || (pulse.warm() == warm ? first : pulse.warm());
      } else if (pulse.role() == Role.SPARE) {
        betterStandby |= role == Role.SPARE && pulse.fit() && first;
      }
    }
    if (2 * inContact <= leads.size()) {
      watchingSinceMs = listenedMs;
      return role == Role.ACTIVE ? Role.STANDBY : role;
    }
    long silenceMs = listenedMs - Math.max(activeSeenMs, watchingSinceMs);
    long standbysPatienceMs = warm ? FAST_SILENCE_MS : COLD_SILENCE_MS;
    boolean due = silenceMs > (role == Role.STANDBY ? standbysPatienceMs : 2 * FAST_SILENCE_MS);
    if (!outranked && (role == Role.ACTIVE || due)) {
      return Role.ACTIVE;
    }
    // A standby that may be about to take over does not make way for one that starts waiting anew.
    boolean poised = role == Role.STANDBY && silenceMs > 2 * FAST_PULSE_MS;
    return betterStandby && !poised ? Role.SPARE : Role.STANDBY;
  }

  private List<String> otherLeads() {
    return leads.stream().filter(other -> !other.equals(node)).toList();
  }

  private @Nullable Pulse recent(String from, long withinMs, long listenedMs) {
    Heard last = heard.get(from);
    return last != null && listenedMs - last.atMs() <= withinMs ? last.pulse() : null;
  }
}
