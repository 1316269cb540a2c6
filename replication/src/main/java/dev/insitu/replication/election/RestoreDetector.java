package dev.insitu.replication.election;

import dev.insitu.replication.disk.LogPosition;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Tells a starting member whether its group may have lost committed entries. Each of those is on a
 * majority of the disks, so none is lost if a majority of the members are intact: they have the
 * very files on which they once caught up, and their machines have not been rebooted since. Safe
 * for concurrent use.
 *
 * <p>Only a member that is not intact itself needs to look, and it hears from the others before it
 * starts Raft. They can't start without hearing from it either, so the status with which it first
 * meets them shows the log as it was left.
 */
public final class RestoreDetector {
  private final int majority;
  private final boolean intact;
  private final LogPosition ownLastEntry;
  private final Map<String, MemberStatus> firstOfRun = new HashMap<>();

  RestoreDetector(int majority, boolean intact, LogPosition ownLastEntry) {
    this.majority = majority;
    this.intact = intact;
    this.ownLastEntry = ownLastEntry;
  }

  synchronized void meet(String member, MemberStatus status) {
    firstOfRun.merge(member, status, (first, later) -> first.run() == later.run() ? first : later);
  }

  /**
   * Whether a majority would be intact but for a reboot. Their disks are then either their own, or
   * snapshots of them, and no voter can tell which.
   */
  public synchronized boolean looksLikeReboot(boolean ownOnlyRebooted) {
    long others =
        firstOfRun.values().stream().filter(it -> it.intact() || it.onlyRebooted()).count();
    return others + (ownOnlyRebooted ? 1 : 0) >= majority;
  }

  /**
   * The index at which the log now ends, if it may once have been longer. Ask when this member may
   * start Raft. If all disks are empty there is no answer, since a new group looks just the same.
   *
   * @param forced whether the operator has let it start without hearing from everyone. An absent
   *     member may then hold entries that are on no other disk, however intact those look.
   */
  public synchronized OptionalLong restoredAt(boolean forced) {
    boolean complete =
        intact || firstOfRun.values().stream().filter(MemberStatus::intact).count() >= majority;
    LogPosition last =
        firstOfRun.values().stream()
            .map(MemberStatus::lastEntry)
            .reduce(ownLastEntry, LogPosition::max);
    return (complete && !forced) || last.equals(LogPosition.NONE)
        ? OptionalLong.empty()
        : OptionalLong.of(last.index());
  }
}
