package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.shard.HeapUse;
import dev.insitu.coordinator.shard.MemoryBudget;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The last bound on what a site can make an owner hold, for when the shards can't move keys to the
 * disk as fast as they come. A message that is refused, and can't wait ({@link RefusedReports}),
 * counts as lost. So an honest site says it again once there is room, and one that goes on flooding
 * is soon left out as stalled.
 *
 * <p>All limits are multiples of the budget.
 */
final class SiteQuota {
  private static final double HEAP_FOR_REPORTS = 2;

  /** All verdicts wait for a heard site's reports, so a backlog must leave them room. */
  private static final double HEAP_FOR_UNHEARD_REPORTS = 1.875;

  /** A lost report sets a scan back to its start, so the scan's pages must leave reports room. */
  private static final double HEAP_FOR_RESTATEMENTS = 1.75;

  /** The keys that a replay names stay open until they are looked up, which needs room too. */
  private static final double HEAP_FOR_REPLAYS = 1.55;

  private static final double HEAP_FOR_EARLY = 0.125;
  private static final double DISK_FOR_HEAVY_SOURCES = 16;
  private static final double DISK = 32;

  private final MemoryBudget memory;
  private final SiteIds sites;
  private final double budgetBytes;

  // By seat: the heap that a site takes or may yet take, what it has sent in this round, and what
  // it had sent before that which the shards may not have counted.
  private final long[] heapBytes;
  private final long[] newBytes;
  private final long[] uncountedBytes;

  private long totalBytes;

  SiteQuota(MemoryBudget memory, SiteIds sites) {
    this.memory = memory;
    this.sites = sites;
    this.budgetBytes = memory.quotaBytes();
    this.heapBytes = new long[sites.seats()];
    this.newBytes = new long[sites.seats()];
    this.uncountedBytes = new long[sites.seats()];
  }

  /** About the most heap that the shards need for these statements. */
  static long bytesOf(List<Statement> statements) {
    long bytes = 0;
    String lastKey = null;
    for (Statement statement : statements) {
      bytes += KeyStateStore.OBJECT_BYTES * unitsOf(statement);
      if (statement instanceof Statement.OfKey ofKey && !ofKey.key().equals(lastKey)) {
        lastKey = ofKey.key();
        bytes += HeapUse.bytesToOpen(lastKey);
      }
    }
    return bytes;
  }

  /** About the heap that these statements take while they wait. */
  static long bytesToKeep(List<Statement> statements) {
    long bytes = 0;
    for (Statement statement : statements) {
      bytes += KeyStateStore.OBJECT_BYTES * unitsOf(statement);
      bytes += statement instanceof Statement.OfKey ofKey ? ofKey.key().length() : 0;
    }
    return bytes;
  }

  private static long unitsOf(Statement statement) {
    if (statement instanceof Statement.Push push) {
      return PushedEvent.unitsOf(push.values());
    } else if (statement instanceof Statement.Restate restate) {
      return KeyStateStore.unitsOf(restate.terms());
    } else if (statement instanceof Statement.Release release) {
      return 1L + release.exceptions().size();
    }
    return statement instanceof Statement.Allowance allowance
        ? 1 + allowance.level().size() * (long) Long.BYTES / KeyStateStore.OBJECT_BYTES
        : 1;
  }

  /** Whether messages of so many bytes may wait, for the alert log or for room. */
  boolean mayWait(long bytes) {
    return bytes <= HEAP_FOR_EARLY * budgetBytes;
  }

  /** Whether the site's replay may name further keys. */
  boolean hasRoomForReplay(SiteId site) {
    return hasRoom(site, HEAP_FOR_REPLAYS, 0);
  }

  boolean admits(SiteId site, boolean heard, Message message, long bytes) {
    double forReports = heard ? HEAP_FOR_REPORTS : HEAP_FOR_UNHEARD_REPORTS;
    double share = message instanceof Message.Reports ? forReports : HEAP_FOR_RESTATEMENTS;
    refund(site);
    // A report that only closes a beat takes no room, and all verdicts wait for it.
    return memory.spillArea().bytesOf(site) <= DISK * budgetBytes
        && (bytes == 0 || hasRoom(site, share, bytes));
  }

  /** Answers to pulls and lookups are mostly on keys that are open, and counted, already. */
  private void refund(SiteId site) {
    int seat = site.seat();
    long bytes =
        Math.min(memory.use().takeUnneededBytes(site), uncountedBytes[seat] + newBytes[seat]);
    long ofOlder = Math.min(bytes, uncountedBytes[seat]);
    uncountedBytes[seat] -= ofOlder;
    newBytes[seat] -= bytes - ofOlder;
    heapBytes[seat] -= bytes;
    totalBytes -= bytes;
  }

  /** A site that takes less than half as much heap as another is not refused for that. */
  private boolean hasRoom(SiteId site, double share, long bytes) {
    return totalBytes + bytes <= share * budgetBytes
        || 2 * (heapBytes[site.seat()] + bytes) < Arrays.stream(heapBytes).max().orElseThrow();
  }

  /** Counts statements that are on their way to the shards. */
  void charge(SiteId site, long bytes) {
    newBytes[site.seat()] += bytes;
    heapBytes[site.seat()] += bytes;
    totalBytes += bytes;
  }

  /**
   * Call it just before the shards' ticks.
   *
   * @param counted whether all shards have done their earlier ticks
   */
  void startRound(boolean counted, BiConsumer<SiteId, Message> send) {
    for (SiteId site : sites.all()) {
      refund(site);
      int seat = site.seat();
      uncountedBytes[seat] = newBytes[seat] + (counted ? 0 : uncountedBytes[seat]);
      newBytes[seat] = 0;
      heapBytes[seat] = memory.use().bytesOf(site) + uncountedBytes[seat];
      if (memory.spillArea().bytesOf(site) > DISK_FOR_HEAVY_SOURCES * budgetBytes) {
        send.accept(site, Message.Backpressure.MEMORY_SHORT);
      }
    }
    totalBytes = Arrays.stream(heapBytes).sum();
  }
}
