package dev.insitu.coordinator.work;

import dev.insitu.coordinator.state.InMemoryKeyDisk;
import dev.insitu.coordinator.state.KeyDisk;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PageStore;
import dev.insitu.coordinator.state.SpillArea;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * The heap that a coordinator may fill with what it knows of keys. Sources are refused once it is
 * all used by recent keys, and the {@code KeyEvictor} moves others to the disk. Large keys stop
 * growing well before that, so that they are never the reason.
 *
 * <p>What counts against it is estimated. If the real heap fills all the same, the budget shrinks
 * until that has room, and then grows back slowly. Safe for concurrent use.
 */
public final class MemoryBudget {
  /** Large keys grow only while less than this share of the budget is used. */
  private static final double SHARE_FOR_GROWTH = 0.75;

  /** A number that a crowd of thousands dials has fewer events than this, and never waits. */
  private static final int LARGE_EVENTS = 1 << 14;

  /** One evaluation copies the references to a key's events, so there are never more. */
  private static final int MOST_EVENTS = 1 << 20;

  /** A store that had no room is tried again after so many updates, which are a second apart. */
  private static final int UPDATES_PER_TRIAL = 30;

  private static final int TRIAL_BYTES = 16 << 10;

  /** What a coordinator without keys takes of its heap, and as much again for the collector. */
  private static final long FIXED_BYTES = 48 << 20;

  /** With a smaller one, a single honest message might never fit. */
  public static final long LEAST_QUOTA_BYTES = 32 << 20;

  /** A full heap shrinks the budget to no less than one part in so many. */
  private static final int MOST_SHRINKING = 16;

  /** It grows back within so many updates, and so is slow to fill the heap again. */
  private static final int UPDATES_TO_GROW = 256;

  private final long wholeBytes;
  private volatile long bytes;
  private volatile BooleanSupplier isHeapFull = () -> false;
  private final int eventsOfOneKey;
  private final SpillArea spillArea;
  private final PageStore store;

  private volatile long leastQuotaBytes = LEAST_QUOTA_BYTES;

  /** Whether the store had no room when it was last tried. */
  private volatile boolean isStoreFull;

  private final AtomicInteger updatesUntilTrial = new AtomicInteger();

  /** Between updates it is corrected, so that not all large keys are paused or resumed at once. */
  private final AtomicLong heldBytes = new AtomicLong();

  private final HeapUse use = new HeapUse();

  /** With a simulated disk. */
  public MemoryBudget(long bytes) {
    this(bytes, new InMemoryKeyDisk(), PageStore.SIMULATED);
  }

  /** With a simulated disk. */
  public MemoryBudget(long bytes, int eventsOfOneKey) {
    this(bytes, eventsOfOneKey, new InMemoryKeyDisk(), PageStore.SIMULATED);
  }

  /** One key may take a quarter of it. The events of a larger one go to the store. */
  public MemoryBudget(long bytes, KeyDisk disk, PageStore store) {
    this(
        bytes,
        (int)
            Math.max(
                2 * LARGE_EVENTS, Math.min(MOST_EVENTS, bytes / 4 / KeyStateStore.OBJECT_BYTES)),
        disk,
        store);
  }

  public MemoryBudget(long bytes, int eventsOfOneKey, KeyDisk disk, PageStore store) {
    this.spillArea = new SpillArea(disk);
    this.wholeBytes = bytes;
    this.bytes = bytes;
    this.store = store;
    this.eventsOfOneKey = eventsOfOneKey;
  }

  /**
   * The budget for a heap of this size. Light sources may add half as much again, and costly
   * verdicts take up to a quarter of the heap. The rest is for alerts and the collector. A backlog
   * may take twice the budget, which in a small heap must still leave the fixed part.
   */
  private static long bytesFor(long heapBytes) {
    return Math.min(heapBytes / 5 * 2, Math.max(heapBytes / 4, (heapBytes - FIXED_BYTES) / 2));
  }

  /**
   * For a real heap. Twice the usual least quota, and the fixed part, would not fit a small one.
   */
  public static MemoryBudget forHeap(long heapBytes, KeyDisk disk, PageStore store) {
    return new MemoryBudget(bytesFor(heapBytes), disk, store).withLeastQuota(LEAST_QUOTA_BYTES / 2);
  }

  /** The test tells whether the real heap is nearly full. */
  public MemoryBudget shrinkingWhile(BooleanSupplier test) {
    isHeapFull = test;
    return this;
  }

  /** What it is now. */
  public long bytes() {
    return bytes;
  }

  /** The budget by which the sites' messages are refused. */
  public long quotaBytes() {
    return Math.max(leastQuotaBytes, bytes);
  }

  /** The same unless it has shrunk. Credit that has been granted by it must be honoured. */
  public long wholeQuotaBytes() {
    return Math.max(leastQuotaBytes, wholeBytes);
  }

  /** Call it before the budget is used. */
  public MemoryBudget withLeastQuota(long quotaBytes) {
    leastQuotaBytes = quotaBytes;
    return this;
  }

  /** Notes what all shards hold now. Call it about once a second, from one thread. */
  public void update(List<ShardStats> shards) {
    // With twice the budget in use, every key that can leave the heap does.
    bytes =
        isHeapFull.getAsBoolean()
            ? Math.max(wholeBytes / MOST_SHRINKING, Math.min(bytes, use.totalBytes() / 2))
            : bytes + Math.min(wholeBytes - bytes, 1 + wholeBytes / UPDATES_TO_GROW);
    heldBytes.set(shards.stream().mapToLong(ShardStats::totalHeldBytes).sum());
    updatesUntilTrial.updateAndGet(left -> Math.max(0, left - 1));
  }

  public SpillArea spillArea() {
    return spillArea;
  }

  public HeapUse use() {
    return use;
  }

  public boolean isLarge(KeyState key) {
    return key.isPaged() || isLarge(key.heldEvents());
  }

  private boolean isLarge(int events) {
    return events >= Math.min(LARGE_EVENTS, eventsOfOneKey / 2);
  }

  /** Whether a key that holds so many events may keep them, and gather more. */
  public boolean mayHold(int events) {
    return !isLarge(events)
        || events < eventsOfOneKey && heldBytes.get() < SHARE_FOR_GROWTH * bytes;
  }

  /** Whether a key may gather a quarter more, in the heap or else in the store. */
  public boolean mayGrow(KeyState key) {
    return mayHold(key.heldEvents() + key.heldEvents() / 4) || hasRoomInStore();
  }

  /** Whether the store has taken a page since it last refused one. It may be given one to try. */
  public boolean hasRoomInStore() {
    if (isStoreFull && updatesUntilTrial.compareAndSet(0, UPDATES_PER_TRIAL)) {
      isStoreFull = store.write(new byte[TRIAL_BYTES]) == null;
    }
    return !isStoreFull;
  }

  /** Moves some of a key's events to the store, and returns whether that had room. */
  public boolean page(KeyState key) {
    int before = key.heldEvents();
    // Each worker may be evaluating such a key.
    boolean written = key.page(store, Math.max(1, eventsOfOneKey / 8));
    if (!written) {
      updatesUntilTrial.set(UPDATES_PER_TRIAL);
      isStoreFull = true;
    }
    release(before - key.heldEvents());
    return written;
  }

  /** Whether a key that was paused with so many events may have another try in the heap. */
  public boolean mayRetry(int events) {
    return events < eventsOfOneKey;
  }

  public void release(int events) {
    heldBytes.addAndGet(-(long) KeyStateStore.OBJECT_BYTES * events);
  }

  /**
   * Takes room for another try of a key that was paused with so many events, if there is room for
   * twice as many. One that has had all that a key may have gets none.
   */
  public boolean reserveRetry(int events) {
    long wanted = (long) KeyStateStore.OBJECT_BYTES * Math.min(2 * events, eventsOfOneKey);
    boolean fits = mayRetry(events) && heldBytes.get() + wanted < SHARE_FOR_GROWTH * bytes;
    heldBytes.addAndGet(fits ? wanted : 0);
    return fits;
  }
}
