package dev.insitu.coordinator;

import dev.insitu.protocol.Message.Pulse;
import dev.insitu.protocol.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators that this one exchanges pulses with, and what each last said. The first member
 * of a team is its lead. Leads pulse to each other, and teammates to their lead and back.
 */
final class Colleagues {
  static final long FAST_PULSE_MS = 150;
  static final long SLOW_PULSE_MS = 1_000;

  /** Silence that ends trust in someone who pulses fast, and in someone who pulses slowly. */
  static final long FAST_SILENCE_MS = 450;

  static final long SLOW_SILENCE_MS = 2_500;

  private record Heard(Pulse pulse, long atMs) {}

  private final String node;
  private final String lead;
  private final List<String> teammates;
  private final List<String> leads;
  private final List<String> otherLeads;
  private final Map<String, Heard> heard = new HashMap<>();
  private final Strain strain = new Strain();
  private long longestSilenceMs;
  private long slackMs;

  Colleagues(String node, Topology topology) {
    this.node = node;
    List<String> team = topology.teamOf(node).members();
    this.lead = team.get(0);
    this.teammates = isLead() ? team.subList(1, team.size()) : List.of(lead);
    this.leads = topology.teams().stream().map(other -> other.members().get(0)).toList();
    this.otherLeads =
        isLead() ? leads.stream().filter(other -> !other.equals(node)).toList() : List.of();
  }

  boolean isLead() {
    return node.equals(lead);
  }

  /** To a lead, the rest of its team; to any other, only the lead. */
  List<String> teammates() {
    return teammates;
  }

  /** Empty unless this is a lead. */
  List<String> otherLeads() {
    return otherLeads;
  }

  int teams() {
    return leads.size();
  }

  /** Whether a tie with this lead goes to it. */
  boolean comesFirst(String other) {
    return leads.indexOf(other) < leads.indexOf(node);
  }

  /** Notes a sign of life, and returns the sender's last pulse. */
  @Nullable Pulse hear(String from, long nowMs) {
    Heard last = heard.get(from);
    if (last == null) {
      return null;
    }
    // Teammates share a location, so it is not a distant network that holds up their pulses.
    if (teammates.contains(from)) {
      longestSilenceMs = Math.max(longestSilenceMs, nowMs - last.atMs());
    }
    heard.put(from, new Heard(last.pulse(), nowMs));
    return last.pulse();
  }

  /** Notes a pulse, and returns the sender's one before. */
  @Nullable Pulse hear(String from, Pulse pulse, long nowMs) {
    Heard last = heard.put(from, new Heard(pulse, nowMs));
    return last == null ? null : last.pulse();
  }

  void restartTimers(long nowMs) {
    heard.replaceAll((from, last) -> new Heard(last.pulse(), nowMs));
  }

  /**
   * Forgets the judge that this team replaces. Else its last pulse would look recent again after
   * any stall here, and win the role back for a dead team.
   */
  void forgetActiveLeads() {
    heard
        .entrySet()
        .removeIf(
            last ->
                otherLeads.contains(last.getKey())
                    && last.getValue().pulse().role() == Pulse.Role.ACTIVE);
  }

  /** A teammate that has lost its lead waits for a new pulse: the last one's news is stale. */
  void forgetLead() {
    heard.remove(lead);
  }

  /** Works out the team's slack: that of its most strained member. */
  void poll(long elapsedMs, long listenedMs) {
    strain.note(elapsedMs, longestSilenceMs - FAST_PULSE_MS);
    longestSilenceMs = 0;
    slackMs = strain.slackMs();
    for (String teammate : teammates) {
      Pulse pulse = recent(teammate, FAST_SILENCE_MS, listenedMs);
      slackMs = pulse == null ? slackMs : Math.max(slackMs, pulse.slackMs());
    }
  }

  long ownSlackMs() {
    return strain.slackMs();
  }

  long slackMs() {
    return slackMs;
  }

  /**
   * The last pulse of one who has not been silent for longer than this, and either side's slack.
   */
  @Nullable Pulse recent(String from, long withinMs, long listenedMs) {
    Heard last = heard.get(from);
    return last != null
            && listenedMs - last.atMs() <= withinMs + Math.max(slackMs, last.pulse().slackMs())
        ? last.pulse()
        : null;
  }

  boolean isTeamWhole(long listenedMs) {
    return teammates.stream().allMatch(mate -> recent(mate, FAST_SILENCE_MS, listenedMs) != null);
  }

  /** Only for a teammate, and while its team is whole. */
  Pulse.Role leadsRole() {
    return Objects.requireNonNull(heard.get(lead)).pulse().role();
  }

  Stream<String> fromTeammates(Function<Pulse, List<String>> sites) {
    return teammates.stream()
        .map(heard::get)
        .filter(Objects::nonNull)
        .flatMap(last -> sites.apply(last.pulse()).stream());
  }
}
