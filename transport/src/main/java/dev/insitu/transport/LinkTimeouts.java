package dev.insitu.transport;

/** The spans of time that links go by. None of them is on an alert's path while links work. */
public final class LinkTimeouts {
  /**
   * A path that brings nothing for this long is taken for blocked. It is longer than the slowest
   * heartbeat, and than one repeated SYN with its round trip.
   */
  static final int SILENCE_MS = 1_500;

  /**
   * What could not be delivered for this long is given up, with its connection. TCP doubles its
   * wait with each retry, so a new connection is quicker by then, and the cores repeat what
   * matters.
   */
  public static final int DELIVERY_MS = 2_500;

  /** For each step in opening or retiring a connection, even when dozens of nodes start at once. */
  static final int HANDSHAKE_MS = 10_000;

  /** The longest wait before another dial while messages wait. It bounds the time to heal. */
  public static final int REDIAL_MS = 1_000;

  /** How often a path is tested when nothing depends on it: by a dial, or by a datagram. */
  static final int PROBE_MS = 60_000;

  private LinkTimeouts() {}
}
