package dev.insitu.node.replication;

import dev.insitu.node.config.Address;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What one member must know to join its group.
 *
 * @param directory holds this log and nothing else
 * @param members every member, this one included, with the address at which this member dials it.
 *     The names must be the same on every member and never change; the addresses may differ, and
 *     are asked for again and again, since a member may move.
 */
public record LogSettings(
    String group,
    String self,
    Path directory,
    InetSocketAddress listen,
    Map<String, Supplier<Address>> members,
    Optional<Tls> tls,
    Profile profile) {

  public LogSettings {
    members = Map.copyOf(members);
    if (!members.containsKey(self)) {
      throw new IllegalArgumentException(self + " is not among the members of " + group);
    }
  }

  /** PEM files. A certificate names its member as both common name and DNS name. */
  public record Tls(Path certificate, Path key, Path authority) {}

  /** How far apart the members are, and the timing that suits it. */
  public enum Profile {
    /** A site: messages are free, but a busy leader must not be taken for a dead one. */
    LOCAL(100, 250, false, 1 << 20, 4, 2000),
    /** The coordinators: every byte counts, and readers wait on followers. */
    WIDE(250, 325, true, 128 << 10, 8, 500);

    /** The longest that a leader leaves a follower without a message. */
    public final long heartbeatMs;

    /** After this much silence a follower asks the others whether they still hear the leader. */
    public final long suspectAfterMs;

    /** Whether a commit gets a message of its own, or waits for the next entry or heartbeat. */
    public final boolean announcesCommits;

    /** A message to a follower takes no further entry once it has reached this size. */
    public final int batchBytes;

    public final int batchesInFlight;

    /** A disk that takes longer puts its member out of service. A judge can't afford to wait. */
    public final long diskPatienceMs;

    Profile(
        long heartbeatMs,
        long suspectAfterMs,
        boolean announcesCommits,
        int batchBytes,
        int batchesInFlight,
        long diskPatienceMs) {
      this.heartbeatMs = heartbeatMs;
      this.suspectAfterMs = suspectAfterMs;
      this.announcesCommits = announcesCommits;
      this.batchBytes = batchBytes;
      this.batchesInFlight = batchesInFlight;
      this.diskPatienceMs = diskPatienceMs;
    }
  }

  /** Where a member is now. */
  public Address addressOf(String member) {
    return Objects.requireNonNull(members.get(member), member).get();
  }

  public List<String> others() {
    return members.keySet().stream().filter(name -> !name.equals(self)).sorted().toList();
  }

  public int majority() {
    return members.size() / 2 + 1;
  }
}
