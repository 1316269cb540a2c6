package dev.insitu.coordinator.memory;

import dev.insitu.coordinator.state.InMemoryKeyDisk;
import dev.insitu.coordinator.state.KeyDisk;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.SpillArea;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The heap that a coordinator may fill with what it knows of keys. Sources are refused once it is
 * all used by recent keys, and the {@link KeyEvictor} moves others to the disk. Large keys are
 * paged well before that, so that they are never the reason. Safe for concurrent use.
 */
public final class MemoryBudget {
  /** Large keys and old ones stay on the heap only while less than this share is used. */
  static final double SHARE_FOR_COLD = 0.7;

  /** A number that a crowd of thousands dials has fewer events than this, and never waits. */
  private static final int LARGE_EVENTS = 1 << 14;

  /** One evaluation copies the references to a key's events, so there are never more. */
  private static final int MOST_EVENTS = 1 << 20;

  /**
   * A coordinator that has run out of room stays out for so many ticks, so that another takes over.
   */
  private static final int TICKS_OUT = 3;

  /** What a coordinator without keys takes of its heap, and as much again for the collector. */
  private static final long FIXED_BYTES = 48 << 20;

  /** With a smaller one, a single honest message might never fit. */
  public static final long LEAST_QUOTA_BYTES = 32 << 20;

  private final long bytes;
  private final int eventsOfOneKey;
  private final SpillArea spillArea;
  private final KeyDisk disk;

  private volatile long leastQuotaBytes = LEAST_QUOTA_BYTES;

  /** Whether the disk has refused a page, and taken none since. */
  private volatile boolean isDiskFull;

  private final AtomicBoolean hasGivenUp = new AtomicBoolean();
  private final AtomicInteger ticksOut = new AtomicInteger();

  private final HeapUse use = new HeapUse();

  /** With a simulated disk. */
  public MemoryBudget(long bytes) {
    this(bytes, new InMemoryKeyDisk());
  }

  /** One key may take a quarter of it. The events of a larger one go to the disk. */
  public MemoryBudget(long bytes, KeyDisk disk) {
    this(
        bytes,
        (int)
            Math.max(
                2 * LARGE_EVENTS, Math.min(MOST_EVENTS, bytes / 4 / KeyStateStore.OBJECT_BYTES)),
        disk);
  }

  public MemoryBudget(long bytes, int eventsOfOneKey, KeyDisk disk) {
    this.spillArea = new SpillArea(disk);
    this.bytes = bytes;
    this.disk = disk;
    this.eventsOfOneKey = eventsOfOneKey;
  }

  /**
   * The budget for a heap of this size. Light sources may add half as much again, and costly
   * verdicts take up to a quarter of the heap. The rest is for alerts and the collector. A backlog
   * may take twice the budget, which in a small heap must still leave the fixed part.
   */
  public static long bytesFor(long heapBytes) {
    return Math.min(heapBytes / 5 * 2, Math.max(heapBytes / 4, (heapBytes - FIXED_BYTES) / 2));
  }

  /**
   * For a real heap. Twice the usual least quota, and the fixed part, would not fit a small one.
   */
  public static MemoryBudget forHeap(long heapBytes, KeyDisk disk) {
    return new MemoryBudget(bytesFor(heapBytes), disk).withLeastQuota(LEAST_QUOTA_BYTES / 2);
  }

  public long bytes() {
    return bytes;
  }

  /** The budget by which the sites' messages are refused. */
  public long quotaBytes() {
    return Math.max(leastQuotaBytes, bytes);
  }

  /** Call it before the budget is used. */
  public MemoryBudget withLeastQuota(long quotaBytes) {
    leastQuotaBytes = quotaBytes;
    return this;
  }

  /** Call it about once a second. */
  public void tick() {
    ticksOut.updateAndGet(left -> Math.max(0, left - 1));
    if (isDiskFull && disk.keep(new byte[1]) != null) {
      isDiskFull = false;
      hasGivenUp.set(false);
    }
  }

  /** If so, the coordinator takes no shards from teammates that serve without it. */
  public boolean isDiskFull() {
    return isDiskFull;
  }

  /** Whether a key has just fitted neither the heap nor the disk, so that the shards must go. */
  public boolean isOutOfRoom() {
    return ticksOut.get() > 0;
  }

  public SpillArea spillArea() {
    return spillArea;
  }

  public HeapUse use() {
    return use;
  }

  public boolean isLarge(KeyState key) {
    return key.isPaged() || key.heldEvents() >= Math.min(LARGE_EVENTS, eventsOfOneKey / 2);
  }

  /** Whether a key may keep all its events on the heap. */
  public boolean mayHold(KeyState key) {
    return !isLarge(key) || !key.isPaged() && key.heldEvents() < eventsOfOneKey && hasRoom();
  }

  public boolean hasRoom() {
    return use.totalBytes() < SHARE_FOR_COLD * bytes;
  }

  /** Moves some of a key's events to the disk, and returns whether that had room. */
  public boolean page(KeyState key) {
    // Each worker may be evaluating such a key.
    boolean written = key.page(disk, Math.max(1, eventsOfOneKey / 8));
    if (!written) {
      isDiskFull = true;
    }
    return written;
  }

  /**
   * Call it if a verdict needs events that fit nowhere. The shards go only once for each time that
   * the disk fills up, since they come back only if no other coordinator has room either.
   */
  public void onNoRoomForKey() {
    if (!hasGivenUp.getAndSet(true)) {
      ticksOut.set(TICKS_OUT);
    }
  }
}
