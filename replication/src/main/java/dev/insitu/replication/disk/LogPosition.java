package dev.insitu.replication.disk;

/** The term and index of an entry, ordered as Raft orders logs by their last entries. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  private static final int GENERATION_SHIFT = 44;

  /** Members' wall clocks that are right differ by less. */
  private static final long SKEW_MS = 60_000;

  private static final long MOST_STEP = 1 << 24;

  /** The end of an empty log. Terms and indexes count from 1. */
  public static final LogPosition NONE = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  /** The first term of the generation after the one that this term is in. */
  public static long nextGeneration(long term) {
    return (generation(term) + 1) << GENERATION_SHIFT;
  }

  /**
   * Lets a term's low bits go on from the wall clock. Disks that were put back would otherwise
   * count through the same terms again, and Raft would take the two histories for one.
   *
   * <p>If a clock is wrong or once was, the term may be far ahead of it. The term then takes a step
   * whose length depends on the moment, so that two histories still part.
   */
  public static long freshTerm(long term, long wallMs) {
    long mostMs = 1L << (GENERATION_SHIFT - 1);
    long first = generation(term) << GENERATION_SHIFT;
    long byClock = first + Math.max(0, Math.min(wallMs, mostMs));
    return term - byClock > SKEW_MS || wallMs > mostMs
        ? Math.max(term, byClock) + Math.floorMod(wallMs, MOST_STEP)
        : Math.max(term, byClock);
  }

  /** Whether only a wall clock that was once far ahead of this one can have led to this term. */
  public static boolean isAheadOfClock(long term, long wallMs) {
    return term - (generation(term) << GENERATION_SHIFT) - wallMs > SKEW_MS;
  }

  /**
   * A term's high bits. This rises only when an operator has let the group go on without entries
   * that may have been acknowledged, so those were lost just before the first entry of a
   * generation.
   */
  public static long generation(long term) {
    return term >> GENERATION_SHIFT;
  }

  public LogPosition max(LogPosition other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
