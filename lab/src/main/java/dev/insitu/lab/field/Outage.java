package dev.insitu.lab.field;

import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Metrics;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.lab.history.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A planned kill or pause of whichever nodes have some role at that time.
 *
 * @param site empty if the victims are coordinators
 */
public record Outage(boolean pause, Victim victim, String site, long atMs, long untilMs) {
  public enum Victim {
    SITE_LEADER,
    SITE_FOLLOWER,
    /** The first member of the active location. It votes in the alert log and keeps the time. */
    ACTIVE_FIRST,
    ACTIVE_LAST,
    /** All members of the active location. */
    ACTIVE_LOCATION,
    LOG_LEADER,
    /** A member of the standby team, or else of any team that is not active. */
    STANDBY
  }

  private record Candidate(LocalNode node, Metrics metrics) {}

  /** Reads a victim such as {@code s3}, {@code s3-follower} or {@code log-leader}. */
  public static Outage of(boolean pause, String victim, long atMs, long untilMs) {
    if (victim.matches("s\\d+(-follower)?")) {
      Victim role = victim.contains("-") ? Victim.SITE_FOLLOWER : Victim.SITE_LEADER;
      return new Outage(pause, role, victim.split("-")[0], atMs, untilMs);
    }
    return Arrays.stream(Victim.values())
        .filter(role -> nameOf(role).equals(victim) && !victim.startsWith("site"))
        .map(role -> new Outage(pause, role, "", atMs, untilMs))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException(victim + " is no victim; see --help"));
  }

  /** Such as "pause site-leader". */
  public String kind() {
    return (pause ? "pause " : "kill ") + nameOf(victim);
  }

  public Fault fault() {
    return new Fault(
        site.isEmpty() ? Fault.Kind.COORDINATOR : Fault.Kind.SITE_MACHINE, site, atMs, untilMs);
  }

  /** Asks a site's members, or the coordinators, for their roles, and returns the victims. */
  public List<LocalNode> chooseAmong(
      List<LocalNode> group, Client client, Consumer<LocalNode> onDown)
      throws InterruptedException {
    List<Candidate> candidates = new ArrayList<>();
    for (LocalNode node : group) {
      try {
        candidates.add(new Candidate(node, Metrics.of(client, node)));
      } catch (IOException stillDown) {
        onDown.accept(node);
      }
    }
    return choose(candidates).map(Candidate::node).toList();
  }

  private Stream<Candidate> choose(List<Candidate> all) {
    Predicate<Candidate> leads = it -> it.metrics().leads();
    Predicate<Candidate> isActive = it -> it.metrics().isActiveCoordinator();
    return switch (victim) {
      case SITE_LEADER, LOG_LEADER -> all.stream().filter(leads).limit(1);
      case SITE_FOLLOWER -> all.stream().filter(leads.negate()).limit(1);
      case ACTIVE_FIRST -> all.stream().filter(isActive).limit(1);
      case ACTIVE_LAST -> all.stream().filter(isActive).reduce((earlier, later) -> later).stream();
      case ACTIVE_LOCATION -> all.stream().filter(isActive);
      case STANDBY ->
          all.stream()
              .filter(isActive.negate())
              .sorted(Comparator.comparing(it -> !it.metrics().isStandby()))
              .limit(1);
    };
  }

  private static String nameOf(Victim victim) {
    return victim.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
