package dev.insitu.replication.peers;

/**
 * What one member can ask of another. The ordinal goes on the wire, so new calls go at the end. A
 * member refuses a call that it does not know, which lets a release run beside the one before it.
 */
public enum Call {
  // These five are the Raft library's own messages.
  APPEND_ENTRIES,
  REQUEST_VOTE,
  TIMEOUT_NOW,
  INSTALL_SNAPSHOT,
  GET_SNAPSHOT_FILE,

  /** Exchanges the two members' statuses, for the vote gate and for elections. */
  STATUS,
  /** Has the leader append an entry. */
  FORWARD,
  /** Fetches a committed entry, to repair a damaged copy. */
  READ_ENTRY,
  /**
   * Tells the caller's log and formats. It is the first call on a connection, and may be repeated.
   */
  HELLO,
  /** Asks for the latest snapshot, or fetches a part of it. The first part has its file checked. */
  READ_SNAPSHOT,
  /**
   * Fetches a smaller part, unchecked. A member that knows this call also takes {@link BulkLines}.
   */
  READ_PIECE,
  /** A heartbeat that names no entry, and so may overtake those that are under way. */
  PULSE;

  /** That of its answer too. What decides who leads waits behind no entry. */
  Framing.Pace pace() {
    return switch (this) {
      case APPEND_ENTRIES, FORWARD -> Framing.Pace.ROUTINE;
      case STATUS, REQUEST_VOTE, PULSE -> Framing.Pace.URGENT;
      default -> Framing.Pace.RARE;
    };
  }
}
