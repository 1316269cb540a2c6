package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.memory.HeapUse;
import dev.insitu.coordinator.memory.MemoryBudget;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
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
public final class SiteQuota {
  private static final double HEAP_FOR_REPORTS = 2;

  /** All verdicts wait for a heard site's reports, so a backlog must leave them room. */
  private static final double HEAP_FOR_UNHEARD_REPORTS = 1.875;

  /** A lost report sets a scan back to its start, so the scan's pages must leave reports room. */
  private static final double HEAP_FOR_RESTATEMENTS = 1.75;

  /** The keys that a replay names stay open until they are looked up, which needs room too. */
  private static final double HEAP_FOR_REPLAYS = 1.55;

  /** Light sites with backlogs may together take so much more than any heavy site can fill. */
  private static final double MARGIN = 0.125;

  /** With less room than this, it is not worth asking a site to restate further keys. */
  private static final double LEAST_ROOM_TO_ASK = 1.0 / 32;

  /** Small keys take up to about so much heap for each byte of a scan. */
  private static final int HEAP_PER_SCANNED_BYTE = 96;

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
  public boolean hasRoomForReplay(SiteId site) {
    return roomFor(site, HEAP_FOR_REPLAYS, false) >= 0;
  }

  /** How many bytes of restatements fit if so many sites are asked at once, or else 0. */
  public int restatableBytes(SiteStream stream, long askedSites, long nowMs) {
    refund(stream.site);
    long room = roomFor(stream.site, HEAP_FOR_RESTATEMENTS, stream.maySendBacklog(nowMs));
    return room < LEAST_ROOM_TO_ASK * budgetBytes || !hasRoomOnDisk(stream.site)
        ? 0
        : (int) Math.min(room / askedSites / HEAP_PER_SCANNED_BYTE, Message.Scan.URGENT - 1);
  }

  boolean admits(SiteStream stream, Message message, long bytes, long nowMs) {
    SiteId site = stream.site;
    double forReports = stream.heard ? HEAP_FOR_REPORTS : HEAP_FOR_UNHEARD_REPORTS;
    double share = message instanceof Message.Reports ? forReports : HEAP_FOR_RESTATEMENTS;
    refund(site);
    // A report that only closes a beat takes no room, and all verdicts wait for it.
    return hasRoomOnDisk(site)
        && (bytes == 0 || bytes <= roomFor(site, share, stream.maySendBacklog(nowMs)));
  }

  private boolean hasRoomOnDisk(SiteId site) {
    return memory.spillArea().bytesOf(site) <= DISK * budgetBytes;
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

  /**
   * A site that takes less than half as much heap as another is not refused for that. But several
   * backlogs would then outgrow any heap, so they share a margin. The less of that is left, the
   * lighter a site must be to get more of it.
   */
  private long roomFor(SiteId site, double share, boolean isBacklog) {
    long own = heapBytes[site.seat()];
    double free = share * budgetBytes - totalBytes;
    double whileLight = (Arrays.stream(heapBytes).max().orElseThrow() - 1) / 2.0 - own;
    double leftOfMargin = (HEAP_FOR_REPORTS + MARGIN) * budgetBytes - totalBytes;
    double inMargin = (leftOfMargin - MARGIN * own) / (1 + MARGIN);
    return (long)
        Math.floor(Math.max(free, isBacklog ? Math.min(whileLight, inMargin) : whileLight));
  }

  /** Counts statements that are on their way to the shards. */
  void charge(SiteId site, long bytes) {
    newBytes[site.seat()] += bytes;
    heapBytes[site.seat()] += bytes;
    totalBytes += bytes;
  }

  /** All shards have done their ticks, so they have counted what came before this round. */
  void onCounted() {
    for (SiteId site : sites.all()) {
      refund(site);
      uncountedBytes[site.seat()] = 0;
      heapBytes[site.seat()] = memory.use().bytesOf(site) + newBytes[site.seat()];
    }
    totalBytes = Arrays.stream(heapBytes).sum();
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
