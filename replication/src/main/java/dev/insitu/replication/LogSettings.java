package dev.insitu.replication;

import dev.insitu.host.config.Address;
import dev.insitu.host.config.AddressBook;
import dev.insitu.host.config.TlsFiles;
import dev.insitu.protocol.cluster.ShardSecret;
import dev.insitu.protocol.cluster.Topology;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What one member must know to join its group.
 *
 * @param directory holds this log and nothing else
 * @param members every member, this one included, with the address at which this member dials it.
 *     The names must be the same on every member and never change; the addresses may differ, and
 *     are asked for again and again, since a member may move.
 * @param isMirror whether a node that is no member may fetch this one's snapshot
 * @param certifiedFrom as {@link AddressBook#certifiedFrom}
 * @param shardSecret a member with another one is refused, as it would misread what is replicated
 * @param beatMs the same holds for this
 */
public record LogSettings(
    String self,
    Path directory,
    InetSocketAddress listen,
    Map<String, Supplier<Address>> members,
    Predicate<String> isMirror,
    TlsFiles tls,
    Profile profile,
    Function<String, Instant> certifiedFrom,
    ShardSecret shardSecret,
    int beatMs) {

  /** For a group in which no machine has been replaced. */
  public LogSettings(
      String self,
      Path directory,
      InetSocketAddress listen,
      Map<String, Supplier<Address>> members,
      TlsFiles tls,
      Profile profile) {
    this(
        self,
        directory,
        listen,
        members,
        node -> false,
        tls,
        profile,
        member -> Instant.MIN,
        ShardSecret.NONE,
        Topology.DEFAULT_BEAT_MS);
  }

  public LogSettings {
    members = Map.copyOf(members);
    if (!members.containsKey(self)) {
      throw new IllegalArgumentException(self + " is not among " + members.keySet());
    }
  }

  /**
   * After about this long, a leader that hears no majority steps down, and the Raft library calls
   * an election by itself. A failover is normally called much sooner.
   */
  public static final int ELECTION_TIMEOUT_MS = 1500;

  /** How far apart the members are, and the timing that suits it. */
  public enum Profile {
    /** A site: messages are free, but a busy leader must not be taken for a dead one. */
    LOCAL(100, 250, false, 1 << 20, 4, 2000),
    /** The coordinators: every byte counts, and readers wait on followers. */
    WIDE(250, 325, true, 32 << 10, 32, 500);

    /** The longest that a leader leaves a follower without a message. */
    public final long heartbeatMs;

    /** After this much silence a follower asks the others whether they still hear the leader. */
    public final long suspectAfterMs;

    /** Whether heartbeats are held back while the link is in use, and commits announced instead. */
    public final boolean savesBytes;

    /** A message to a follower takes no further entry once it has reached this size. */
    public final int batchBytes;

    public final int batchesInFlight;

    /** A disk that takes longer puts its member out of service. */
    public final long stallLimitMs;

    Profile(
        long heartbeatMs,
        long suspectAfterMs,
        boolean savesBytes,
        int batchBytes,
        int batchesInFlight,
        long stallLimitMs) {
      this.heartbeatMs = heartbeatMs;
      this.suspectAfterMs = suspectAfterMs;
      this.savesBytes = savesBytes;
      this.batchBytes = batchBytes;
      this.batchesInFlight = batchesInFlight;
      this.stallLimitMs = stallLimitMs;
    }

    /**
     * A leader steps down once no majority has answered a call that the library made within this
     * time. The library does not know for how long a heartbeat is held back, so that is added.
     */
    public int leaseMs() {
      return ELECTION_TIMEOUT_MS * 9 / 10 + (savesBytes ? 2 * (int) heartbeatMs : 0);
    }

    /** Where bytes are saved, a heartbeat asks for no answer within so long of one that got it. */
    public long answerLastsMs() {
      return heartbeatMs * 7 / 4;
    }
  }

  /** Where a member is now. */
  public Address addressOf(String member) {
    return Objects.requireNonNull(members.get(member), member).get();
  }

  /** Two members can work together only if they have the same. */
  public long sharding() {
    return shardSecret.fingerprint() + beatMs - Topology.DEFAULT_BEAT_MS;
  }

  public List<String> others() {
    return members.keySet().stream().filter(name -> !name.equals(self)).sorted().toList();
  }

  public int majority() {
    return members.size() / 2 + 1;
  }
}
