package dev.insitu.coordinator.liveness;

/** The times on an alert's path. docs/timing.md adds them up. */
public final class Timeouts {
  /** An alert is due this long after the acknowledgement that completed its match. */
  public static final long ALERT_DEADLINE_MS = 2_000;

  /** The matches that an outage of under a minute has held back are due so long after it. */
  public static final long CATCH_UP_MS = 5_000;

  /** The longest round trip that is planned for, with the time to answer. */
  public static final long ROUND_TRIP_MS = 200;

  /** How often coordinators in one location, and the active location, send heartbeats. */
  public static final long HEARTBEAT_INTERVAL_MS = 100;

  /** After this much silence, such a sender is taken for dead. */
  public static final long SESSION_TIMEOUT_MS = 400;

  /**
   * How long a site that is alive may owe something. That is longer than it takes to replace a
   * leader, a gateway or a path.
   */
  public static final long PATIENCE_MS = 5 * ALERT_DEADLINE_MS / 2;

  /** A voter that has not heard the alert log's leader for so long says that it can't commit. */
  public static final long LOG_SILENCE_MS = 750;

  /** A location that is not active has nothing urgent to say, so its times are this much longer. */
  static final int IDLE_FACTOR = 10;

  private Timeouts() {}
}
