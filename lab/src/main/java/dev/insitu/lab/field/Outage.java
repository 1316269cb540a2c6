package dev.insitu.lab.field;

import dev.insitu.lab.history.Fault;
import java.util.Arrays;
import java.util.Locale;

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
    /** The member of another location that is ready to take over the most shards. */
    STANDBY
  }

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
  String kind() {
    return (pause ? "pause " : "kill ") + nameOf(victim);
  }

  Fault fault() {
    return new Fault(
        site.isEmpty() ? Fault.Kind.COORDINATOR : Fault.Kind.SITE_MACHINE, site, atMs, untilMs);
  }

  private static String nameOf(Victim victim) {
    return victim.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
