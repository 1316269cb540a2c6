package dev.insitu.node.replication.disk;

/** The term and index of an entry, ordered as Raft orders logs by their last entries. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The end of an empty log. Terms and indexes count from 1. */
  public static final LogPosition NONE = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public LogPosition max(LogPosition other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
