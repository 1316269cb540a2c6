package dev.insitu.replication.disk;

import java.nio.ByteBuffer;

/**
 * Tells one log from another. Raft takes two entries with the same term and index for the same,
 * which holds only within one log.
 *
 * @param id drawn at random when the log was founded, or 0 on a disk that has joined no log yet
 * @param restoredTerm the last term before the log went on from disks that may have been old. What
 *     a disk holds of that term or earlier ones may be no part of the log any more.
 * @param usedSinceMs 0 until a site's log may hold batches, and then the start of its incarnation
 * @param followsLoss whether an operator has accepted the loss of what was saved before that
 */
public record LogIdentity(long id, long restoredTerm, long usedSinceMs, boolean followsLoss) {
  public static final LogIdentity NONE = of(0);
  public static final int BYTES = 3 * Long.BYTES + 1;

  public static LogIdentity of(long id) {
    return new LogIdentity(id, 0, 0, false);
  }

  public boolean isUsed() {
    return usedSinceMs != 0;
  }

  public boolean isOtherThan(LogIdentity other) {
    return id != 0 && other.id != 0 && id != other.id;
  }

  /** Whether an operator has accepted a loss since the other log came into use. */
  public boolean supersedes(LogIdentity other) {
    return followsLoss && usedSinceMs > other.usedSinceMs;
  }

  /** Adds what another member knows of the same log. */
  public LogIdentity and(LogIdentity same) {
    return restoredIn(same.restoredTerm).usedSince(same.usedSinceMs, same.followsLoss);
  }

  public LogIdentity restoredIn(long term) {
    return new LogIdentity(id, Math.max(restoredTerm, term), usedSinceMs, followsLoss);
  }

  public LogIdentity usedSince(long sinceMs, boolean afterLoss) {
    return sinceMs > usedSinceMs ? new LogIdentity(id, restoredTerm, sinceMs, afterLoss) : this;
  }

  public ByteBuffer writeTo(ByteBuffer bytes) {
    bytes.putLong(id).putLong(restoredTerm).putLong(usedSinceMs);
    return bytes.put((byte) (followsLoss ? 1 : 0));
  }

  public static LogIdentity readFrom(ByteBuffer bytes) {
    return new LogIdentity(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.get() != 0);
  }
}
