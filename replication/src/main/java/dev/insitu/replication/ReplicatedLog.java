package dev.insitu.replication;

import dev.insitu.protocol.message.Message;
import dev.insitu.replication.election.Rank;
import dev.insitu.transport.LinkCounters;
import java.io.IOException;
import java.nio.file.Path;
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

  /** Whether it is not, only because entries have lately come faster than it has applied them. */
  default boolean isMerelyBehind() {
    return false;
  }

  /**
   * Lets the log forget the entries before this index. This is for a replica whose state is
   * whatever the remaining entries give, with what it {@linkplain Replica#saveCarried carries}
   * over. Any other calls {@link #snapshot} instead.
   */
  void trimBefore(long index);

  /**
   * Asks this member to call {@link Replica#saveSnapshot} soon, and then to forget the entries that
   * the snapshot covers. It does not wait, and does nothing while another snapshot is under way.
   */
  default void snapshot() {}

  /**
   * Whether a snapshot would make this member forget entries that another may lack. One that does
   * not lead knows only who is away, but may lead by the time that the other returns.
   */
  default boolean hasLaggard() {
    return false;
  }

  /**
   * Notes that the latest snapshot is of no use to the replica, although it matches its checksums.
   * This member replaces it with another's when it is next opened.
   */
  default void rejectSnapshot() throws IOException {}

  /** Who leads, as far as this member knows. */
  Optional<String> leader();

  /**
   * Whether an append could reach a leader that was heard within this time. A member without a vote
   * knows only what its voter has told it.
   */
  default boolean reachesLeader(long withinMs) {
    return unavailability().isEmpty();
  }

  /** If this member leads, asks another to take over. It does not wait. */
  default void handOver(String successor) {}

  /**
   * Says that a member seems dead by other evidence than the log's own. If it leads, and is silent
   * here too, the election is called sooner.
   */
  default void doubt(String member) {}

  /** Of members whose logs are equally complete, one with the highest rank stands for election. */
  default void setRank(Rank rank) {}

  /**
   * Names the one of three members that has no use for the sites' events. While this member leads,
   * that one gets {@linkplain dev.insitu.protocol.codec.Abridging abridged} entries if it can.
   */
  default void spare(Optional<String> member) {}

  /** Rises with every election. It is 0 while this member is out of service, or has no vote. */
  long term();

  /**
   * The newest version of the log's format that every member can read. No entry may be written in a
   * newer one. It is 0 for a member without a vote.
   */
  default int format() {
    return 0;
  }

  /** The totals of this member's own connections to other locations, if it has any. */
  default LinkCounters counters() {
    return new LinkCounters();
  }

  /** The random number that the log was given at its founding, or 0 if this member has none. */
  default long logId() {
    return 0;
  }

  /** Whether a member stays out because its disk holds another log than this one's. */
  default boolean knowsOfOtherLog() {
    return false;
  }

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

  /**
   * Lets this member vote although it can't prove that its disk is current, and other members are
   * absent or have lost their disks. Entries that only those held are then lost, acknowledged or
   * not, and every replica is told by {@link Replica#onGeneration}. Returns false, and does
   * nothing, if this member is not waiting for that.
   */
  default boolean forceVote() {
    return false;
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

    /**
     * The entry by which to tell all replicas that the log may have lost what followed this index,
     * because most members have started on copied or empty disks, or a vote was forced. Each of
     * those appends it before it serves, perhaps more than once. Unlike the other calls, this one
     * comes on any thread.
     */
    default Optional<byte[]> restoreEntry(long lastIndex) {
      return Optional.empty();
    }

    /** The same, for a replica that also records the losses that {@link #onGeneration} shows. */
    default Optional<byte[]> restoreEntry(long lastIndex, long generation) {
      return restoreEntry(lastIndex);
    }

    /**
     * The same if the only sign of a restore is a reboot of most members. A replica that has
     * witnesses outside the group can ask those whether anything is lost.
     */
    default Optional<byte[]> rebootEntry(long lastIndex, long generation) {
      return restoreEntry(lastIndex, generation);
    }

    /**
     * The entries that follow were written after a {@link #forceVote}, and acknowledged ones may be
     * missing before them. Every member is told at the same place in the log, and again when it
     * replays that place or starts after it. The number rises with each such event.
     */
    default void onGeneration(long generation) {}

    /**
     * A site's incarnation, from the time that its log may hold batches. Such a log gives way only
     * to one that follows an accepted loss. This call comes on any thread.
     */
    default Optional<Message.Incarnation> incarnation() {
      return Optional.empty();
    }

    /**
     * Rises while the replica gets on with a long task, which a successor would only have to begin
     * again. This call comes on any thread.
     */
    default long steps() {
      return 0;
    }

    /** Told true only once every entry of earlier leaders has been applied. */
    void onLeadership(boolean leading);

    /**
     * Writes the state into an empty folder, as plain files without subfolders. The replica may do
     * so on another thread, while entries go on being applied. The log syncs the files and sends
     * them to members that need them. It checksums them all. A file may be a link to one in the
     * previous snapshot, and must then never change.
     *
     * @return the index of the last entry that the files hold, if that was applied after this call,
     *     and otherwise any lower number. Loading them must give the state after just that entry.
     */
    default CompletableFuture<Long> saveSnapshot(Path folder) {
      return CompletableFuture.failedFuture(new UnsupportedOperationException("no snapshots"));
    }

    /**
     * Writes what it has kept of the entries that are about to be trimmed, as {@link #saveSnapshot}
     * writes its files. They may also show later entries. This call comes on any thread, and may
     * block.
     */
    default void saveCarried(Path folder) throws IOException {}

    /**
     * Takes what some member has {@linkplain #saveCarried carried} over, before the entries that
     * remain. The folder is as in {@link #loadSnapshot}. It is not called if there were no files.
     * Those of over 4 MB may not have been checked yet, so they need checksums of their own.
     */
    default void loadCarried(Path folder) {}

    /**
     * Throws if a file that a snapshot holds is damaged, as far as the file itself shows. Any
     * thread may call this.
     */
    default void checkSnapshotFile(Path file) throws IOException {}

    /**
     * The latest snapshot is damaged, and so is the state if it shares files with that. Any thread
     * may call this.
     */
    default void onSnapshotDamaged(IOException damage) {}

    /**
     * Replaces the state with a snapshot that some member saved after the entry with this index.
     * Replay goes on from the next entry. It is called at a start if this member has a snapshot,
     * and whenever it has missed entries that the leader has forgotten. The folder belongs to the
     * log and may be deleted after the call, so the replica copies what it keeps.
     */
    default void loadSnapshot(long index, Path folder) {
      throw new UnsupportedOperationException("no snapshots");
    }
  }
}
