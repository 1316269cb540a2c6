package dev.insitu.node.replication;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One member's handle on a log that a group replicates. Safe for concurrent use. */
public interface ReplicatedLog extends AutoCloseable {
  /**
   * Appends an entry, by way of the leader if this member is not. Completes with what the leader's
   * {@link Replica#apply} returned, once a majority has fsynced the entry. If it fails, the entry
   * may or may not have been appended. It is never appended twice.
   */
  CompletableFuture<byte[]> append(byte[] entry);

  /** Like {@link #append}, but fails at once unless this member leads. */
  CompletableFuture<byte[]> appendAsLeader(byte[] entry);

  /** Completes once this member has applied every entry that was committed before the call. */
  CompletableFuture<Void> barrier();

  /** Whether this member has caught up since it started, and may vote and answer. */
  boolean isCaughtUp();

  /** Lets the log forget the entries before this index. */
  void trimBefore(long index);

  /** Who leads, as far as this member knows. */
  Optional<String> leader();

  /** Rises with every election. It is 0 while this member is out of service, or has no vote. */
  long term();

  /** Why this member is out of service, if it is. */
  Optional<String> failure();

  /**
   * Why an append at this member can't succeed now, and what an operator can do about it. It is
   * empty while the member is caught up and its group has a working majority.
   */
  default Optional<String> unavailability() {
    if (failure().isPresent()) {
      return failure();
    } else if (!isCaughtUp()) {
      return Optional.of("this node is catching up with the others of its group");
    }
    return leader().isPresent() ? Optional.empty() : Optional.of("this node's group has no leader");
  }

  @Override
  void close();

  /**
   * The state that a log feeds. Calls come on the executor given with it, which must keep order.
   */
  interface Replica {
    /** Takes a committed entry. After a start, replay begins at the oldest entry that is kept. */
    byte[] apply(long index, byte[] entry);

    /** Entries were missed for good: forget everything, as replay begins anew further on. */
    void reset();

    /** Told true only once every entry of earlier leaders has been applied. */
    void onLeadership(boolean leading);
  }
}
