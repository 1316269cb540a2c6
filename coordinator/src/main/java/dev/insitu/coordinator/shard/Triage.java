package dev.insitu.coordinator.shard;

/**
 * How much is known of a key that waits for its turn. The stages of a class are served side by
 * side, so a cheap step or a match never waits for the evaluations of a storm.
 */
enum Triage {
  /**
   * It must be looked up first. Asking for that costs less than a statement, and is never put off.
   */
  INCOMPLETE,
  /** Its known events make a hit. */
  HIT,
  UNWEIGHED,
  /** Its weight has left it in doubt. */
  DOUBTFUL
}
