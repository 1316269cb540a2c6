package dev.insitu.coordinator.work;

/**
 * How much is known of a key that waits for its turn. The stages of a class are served side by
 * side, so a cheap step or a match never waits for the evaluations of a storm.
 */
public enum Triage {
  /**
   * It must be looked up first. Asking for that costs less than a statement, and is never put off.
   */
  INCOMPLETE(1),
  /** Its known events make a hit. */
  HIT(8),
  /** Its turn also pays for the evaluation of any hit that it finds. */
  UNWEIGHED(8),
  /** Its weight has left it in doubt. */
  DOUBTFUL(1);

  /** Its part of the work of a class, where any other job has 1. */
  public final int weight;

  Triage(int weight) {
    this.weight = weight;
  }
}
