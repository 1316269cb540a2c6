package dev.insitu.lab.simulator;

import java.util.List;
import java.util.Locale;

/**
 * A fault that strikes whichever machines have some role at its time.
 *
 * @param victim a site such as {@code s3}, which means its leader unless it is cut, one of its
 *     followers such as {@code s3-follower}, or one of {@link #COORDINATOR_ROLES}
 * @param downMs how long it is until the victims are started, resumed or connected again
 */
public record PlannedFault(Action action, String victim, long atMs, long downMs) {
  public static final List<String> COORDINATOR_ROLES =
      List.of(
          "active-first",
          "active-last",
          "active-location",
          "log-leader",
          "standby",
          "all-coordinators");

  public enum Action {
    KILL,
    PAUSE,
    /** The victims' site or location loses its links to all others. */
    CUT
  }

  public PlannedFault {
    if (!victim.matches("s\\d+(-follower)?") && !COORDINATOR_ROLES.contains(victim)) {
      throw new IllegalArgumentException(victim + " is no victim; see --help");
    }
    if (atMs < 0 || downMs <= 0) {
      throw new IllegalArgumentException("a fault must come after the start, and last some time");
    }
  }

  /** Empty if the victims are coordinators. */
  String site() {
    return COORDINATOR_ROLES.contains(victim) ? "" : victim.replace("-follower", "");
  }

  boolean stopsAllCoordinators() {
    return victim.equals("all-coordinators");
  }

  @Override
  public String toString() {
    return action.name().toLowerCase(Locale.ROOT) + " " + victim;
  }
}
