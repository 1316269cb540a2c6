package dev.insitu.coordinator.dispatch;

import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.HeapUse;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.protocol.message.Credits;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a site can make an owner hold, for when the shards can't move keys to the disk as
 * fast as they come. A site without room is granted no more {@link Credits}, and what it sends on
 * those that it has is still taken. Only a message beyond that is dropped: it counts as lost, and
 * only its events are logged. A site that goes on so is soon left out as stalled.
 *
 * <p>A site takes what the shards hold of it, which they count after each batch, and what its
 * statements may need until they are applied. All limits are multiples of the budget.
 */
public final class SiteQuota {
  private static final double HEAP_FOR_REPORTS = 2;

  /**
   * All verdicts wait for a heard site's reports, so backlogs and restatements must leave them
   * room.
   */
  private static final double HEAP_FOR_OTHERS = 1.875;

  /** Restatements are asked for only up to this, so that those on their way still fit. */
  private static final double HEAP_FOR_ASKING = 1.75;

  /** The keys that a replay names stay open until they are looked up, which needs room too. */
  private static final double HEAP_FOR_REPLAYS = 1.55;

  /** Light sites with backlogs may together take so much more than any heavy site can fill. */
  private static final double MARGIN = 0.125;

  /** With less room than this, it is not worth asking a site to restate further keys. */
  private static final double LEAST_ROOM_TO_ASK = 1.0 / 32;

  /** Small keys take up to about so much heap for each byte of a scan. */
  private static final int HEAP_PER_SCANNED_BYTE = 96;

  // One site's credit, and that of all together unless they would each get very little.
  private static final double CREDIT_OF_A_SITE = 1.0 / 16;
  private static final double CREDIT_OF_ALL = 0.25;
  private static final long LEAST_CREDIT_BYTES = 1 << 20;
  private static final long MOST_CREDIT_BYTES = 64 << 20;

  /** A site's last report may overdraw its credit by about this. */
  private static final long LARGEST_REPORT_BYTES = 3 << 20;

  /** Credit stops at most so far below a limit, as the shards make room only down to some point. */
  private static final double MOST_RESERVE = 0.25;

  private static final double LOAD_WINDOW = 1.0 / 1024;
  private static final long MOST_LOAD_WINDOW_BYTES = 3 << 20;

  private static final double HEAP_FOR_EARLY = 0.125;
  private static final double DISK_FOR_HEAVY_SOURCES = 16;
  private static final double DISK = 32;

  private final MemoryBudget memory;
  private final SiteIds sites;
  private final double budgetBytes;

  // What the statements may need that the shards have yet to apply, by seat and in all.
  private final AtomicLongArray unappliedBytes;
  private final AtomicLong allUnappliedBytes = new AtomicLong();

  /** The site that was last found to take the most. */
  private @Nullable SiteId heaviest;

  SiteQuota(MemoryBudget memory, SiteIds sites) {
    this.memory = memory;
    this.sites = sites;
    this.budgetBytes = memory.wholeQuotaBytes();
    this.unappliedBytes = new AtomicLongArray(sites.seats());
  }

  /** About the most heap that the shards need for these statements. */
  public static long bytesOf(List<? extends Statement> statements) {
    long bytes = 0;
    String lastKey = null;
    for (Statement statement : statements) {
      bytes += KeyStateStore.OBJECT_BYTES * unitsOf(statement);
      Statement.OfKey ofKey = statement.ofKey();
      if (ofKey != null && !ofKey.key().equals(lastKey)) {
        lastKey = ofKey.key();
        bytes += Credits.isFirstClaim(statement) ? lastKey.length() : HeapUse.bytesToOpen(lastKey);
      }
    }
    return bytes;
  }

  /** About the heap that these statements take while they wait. */
  public static long bytesToKeep(List<Statement> statements) {
    long bytes = 0;
    for (Statement statement : statements) {
      bytes += KeyStateStore.OBJECT_BYTES * unitsOf(statement);
      Statement.OfKey ofKey = statement.ofKey();
      bytes += ofKey != null ? ofKey.key().length() : 0;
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
  public boolean mayWait(long bytes) {
    return bytes <= HEAP_FOR_EARLY * budgetBytes;
  }

  /** Whether a further piece of a copy fits. */
  public boolean hasRoomForCopy() {
    return freeBytes(HEAP_FOR_REPLAYS) >= 0;
  }

  /** Whether the site's replay may name further keys. */
  public boolean hasRoomForReplay(SiteId site) {
    return freeBytes(HEAP_FOR_REPLAYS) >= 0 || roomFor(site, HEAP_FOR_REPLAYS, false) >= 0;
  }

  /** How many bytes of restatements fit if so many sites are asked at once, or else 0. */
  public int restatableBytes(SiteStream stream, long askedSites, long nowMs) {
    long room = roomFor(stream.site, HEAP_FOR_ASKING, stream.maySendBacklog(nowMs));
    return room < LEAST_ROOM_TO_ASK * memory.quotaBytes() || !hasRoomOnDisk(stream.site)
        ? 0
        : (int) Math.min(room / askedSites / HEAP_PER_SCANNED_BYTE, Message.Scan.URGENT - 1);
  }

  /** A full heap is loaded in a few hundred such windows, whatever its size. */
  public long loadWindowBytes() {
    return Math.min(MOST_LOAD_WINDOW_BYTES, (long) (LOAD_WINDOW * budgetBytes));
  }

  public long creditWindow(int owners) {
    double evenShare = CREDIT_OF_ALL * budgetBytes * owners / Math.max(1, sites.all().size());
    double most = Math.min(CREDIT_OF_A_SITE * budgetBytes, MOST_CREDIT_BYTES);
    return (long) Math.min(most, Math.max(LEAST_CREDIT_BYTES, evenShare)) / Credits.HEAP_BYTES;
  }

  /** Whether the site may be granted further credit. */
  public boolean hasRoomFor(SiteStream stream, long nowMs) {
    boolean hasRoom = grantableBytes(stream, nowMs) > 0;
    stream.overdraftBytes = hasRoom ? 0 : stream.overdraftBytes;
    return hasRoom;
  }

  public boolean admits(SiteStream stream, Message.Stretch message, long bytes, long nowMs) {
    if (bytes == 0) {
      return true;
    } else if (!(message instanceof Message.Reports)) {
      return hasRoomOnDisk(stream.site)
          && (bytes <= freeBytes(HEAP_FOR_OTHERS)
              || bytes <= roomFor(stream.site, HEAP_FOR_OTHERS, stream.maySendBacklog(nowMs)));
    }
    long excess = Math.max(0, bytes - grantableBytes(stream, nowMs));
    boolean admitted = stream.overdraftBytes + excess <= mostOverdraftBytes();
    stream.overdraftBytes += admitted ? excess : 0;
    return admitted;
  }

  /** The limits of a preview need no credit, since their reports may be waiting for that. */
  public boolean admitsAhead(SiteId site, List<Statement> limits) {
    return hasRoomOnDisk(site) && bytesOf(limits) <= freeBytes(HEAP_FOR_REPORTS + MARGIN);
  }

  /** Whether most of what the shards have yet to apply is this site's. */
  public boolean fillsMailboxes(SiteId site) {
    return 2 * unappliedBytes.get(site.seat()) > allUnappliedBytes.get();
  }

  /** A teammate may have renewed the site's credit once more before it hears that room is short. */
  double mostOverdraftBytes() {
    return 2 * CREDIT_OF_A_SITE * budgetBytes + LARGEST_REPORT_BYTES;
  }

  private long grantableBytes(SiteStream stream, long nowMs) {
    double reserve = Math.min(MOST_RESERVE, mostOverdraftBytes() / budgetBytes);
    double share = stream.heard ? HEAP_FOR_REPORTS : HEAP_FOR_OTHERS;
    if (!hasRoomOnDisk(stream.site)) {
      return 0;
    }
    double free = freeBytes(share - reserve);
    return free >= mostOverdraftBytes()
        ? (long) free
        : Math.max(0, roomFor(stream.site, share, reserve, stream.maySendBacklog(nowMs)));
  }

  private boolean hasRoomOnDisk(SiteId site) {
    return memory.spillArea().bytesOf(site) <= DISK * budgetBytes;
  }

  private double freeBytes(double share) {
    return share * memory.quotaBytes() - memory.use().totalBytes() - allUnappliedBytes.get();
  }

  private long bytesOf(SiteId site) {
    return memory.use().bytesOf(site) + unappliedBytes.get(site.seat());
  }

  /**
   * A site that takes less than half as much heap as another is not refused for that. But several
   * backlogs would then outgrow any heap, so they share a margin. The less of that is left, the
   * lighter a site must be to get more of it.
   */
  private long roomFor(SiteId site, double share, boolean isBacklog) {
    return roomFor(site, share, 0, isBacklog);
  }

  private long roomFor(SiteId site, double share, double reserve, boolean isBacklog) {
    long own = bytesOf(site);
    long most = heaviest == null ? 0 : bytesOf(heaviest);
    heaviest = own > most ? site : heaviest;
    double whileLight = (Math.max(own, most) - 1) / 2.0 - own;
    double inMargin =
        (freeBytes(HEAP_FOR_REPORTS + MARGIN - reserve) - MARGIN * own) / (1 + MARGIN);
    return (long)
        Math.floor(
            Math.max(
                freeBytes(share - reserve),
                isBacklog ? Math.min(whileLight, inMargin) : whileLight));
  }

  /** Counts statements that are on their way to a shard. */
  void charge(SiteId site, long bytes) {
    unappliedBytes.addAndGet(site.seat(), bytes);
    allUnappliedBytes.addAndGet(bytes);
  }

  /** Their shard has applied or dropped them. Any thread may call this. */
  void release(SiteId site, long bytes) {
    charge(site, -bytes);
  }

  /** Call it about once a second. */
  void startRound(BiConsumer<SiteId, Message> send) {
    long most = 0;
    for (SiteId site : sites.all()) {
      long bytes = bytesOf(site);
      heaviest = bytes > most ? site : heaviest;
      most = Math.max(most, bytes);
      if (memory.spillArea().bytesOf(site) > DISK_FOR_HEAVY_SOURCES * budgetBytes) {
        send.accept(site, Message.Backpressure.MEMORY_SHORT);
      }
    }
  }
}
