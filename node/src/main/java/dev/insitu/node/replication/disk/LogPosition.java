package dev.insitu.node.replication.disk;

/** The term and index of an entry, ordered as Raft orders logs by their last entries. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  private static final int GENERATION_SHIFT = 32;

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
   * A term's high half. It rises only when an operator has let the group go on without entries that
   * may have been acknowledged, so those were lost just before the first entry of a generation.
   */
  public static long generation(long term) {
    return term >> GENERATION_SHIFT;
  }

  public LogPosition max(LogPosition other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
