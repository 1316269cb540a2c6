package dev.insitu.lab.bench;

import java.util.List;

/**
 * What to do to a cluster under load: one harm at a time, each undone before the next.
 *
 * @param harms taken in turn; none for a run without faults
 * @param trials how many; 0 for as many as fit in the run
 * @param outageMs how long each lasts
 */
public record FaultPlan(List<Harm> harms, Aim aim, int trials, long outageMs) {
  public static final FaultPlan NONE = new FaultPlan(List.of(), Aim.ANY, 0, 0);

  public enum Harm {
    KILL,
    PAUSE,
    /** Killed, and back with nothing. */
    EMPTY_DISK,
    /** Killed, and back with a copy of its disk from seconds earlier. */
    OLD_DISK,
    /** A whole site loses its links. It takes no aim. */
    CUT
  }

  public enum Aim {
    ANY,
    SITE_LEADER,
    ACTIVE_COORDINATOR,
    /** The coordinator that leads the alert log. */
    LOG_LEADER
  }
}
