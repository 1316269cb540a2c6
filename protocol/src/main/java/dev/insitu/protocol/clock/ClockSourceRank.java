package dev.insitu.protocol.clock;

/**
 * What a node's idea of cluster time rests on, from the weakest ground to the strongest. Each kind
 * of recollection is followed by a lead's proposal that was made from such estimates.
 */
enum ClockSourceRank {
  /** Only a wall clock. */
  WALL,
  PROPOSED_FROM_WALL,
  /** A wall clock, and a memory of how far it was off. Wrong if it has been set since. */
  WALL_MEMORY,
  PROPOSED_FROM_WALL_MEMORY,
  /** A memory of cluster time against a monotonic clock that has run ever since. */
  BOOT_MEMORY,
  PROPOSED_FROM_BOOT_MEMORY,
  /** Running nodes have handed it on from an authority. */
  LEARNED,
  AUTHORITY;

  /** Reads the number in a {@code Message.Pong}. */
  static ClockSourceRank of(int rank) {
    return rank >= 0 && rank < values().length ? values()[rank] : WALL;
  }

  boolean outranks(ClockSourceRank other) {
    return compareTo(other) > 0;
  }

  boolean isRecollection() {
    return this == WALL || this == WALL_MEMORY || this == BOOT_MEMORY;
  }

  boolean isLive() {
    return this == LEARNED || this == AUTHORITY;
  }

  /** The kind of recollection that this rests on. A running clock is as good as the best. */
  ClockSourceRank ground() {
    return isLive() ? BOOT_MEMORY : isRecollection() ? this : values()[ordinal() - 1];
  }

  /** The trust in a proposal that is made from this kind of recollection. */
  ClockSourceRank proposed() {
    return values()[ordinal() + 1];
  }
}
