package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.lane.ParkedKeys.Tier;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PackedKeys;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.HeapUse;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.protocol.cluster.Shards;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one shard's part of the heap within the budget, by writing keys back to the disk, where
 * they count as before. An open key that only waits is first <em>parked</em>: closed, with a note
 * of its undecided ends. It is opened again in turn, or by its next statement.
 *
 * <p>Cold keys go well before the budget is used up, so only the rate of recent pushes can get a
 * source refused. Any key goes once the budget is passed by a margin, since nothing holds back a
 * backlog, a successor's fetches, or a site that ignores backpressure. That includes the keys which
 * queue for their turn, since a site with little of its own can open any number that others have
 * brought.
 */
public final class KeyEvictor {
  /** A key is old if none of its pushed events was saved within this time. */
  private static final long OLD_MS = 600_000;

  /** It is a little less than the share above which large keys stop growing. */
  private static final double SHARE_FOR_COLD = 0.7;

  /** A key takes many times as much while it is open, so those that are late anyway go early. */
  private static final double SHARE_FOR_LATE = 0.9;

  /** Sources stay refused at this share. */
  private static final double SHARE_FOR_ANY = 1.25;

  /** Above this, even the keys are parked that wait for a site which is heard. */
  private static final double SHARE_FOR_WAITING = 1.5;

  private static final double SHARE_FOR_RESUMED = 1.4;
  private static final double SHARE_SPARED = 0.125;
  private static final double SHARE_UNCOUNTED = 0.01;
  private static final int LEAST_SPARED = 2;
  private static final int MOST_RESUMED = 1024;

  private static final int RESUMED_PER_STEP = 8;
  private static final int PARTS_PER_TICK = 4;

  // A tick writes at most some thousands of keys, since urgent ones wait for it.
  private static final long OLD_BYTES_PER_TICK = 128 << 10;
  private static final long ANY_BYTES_PER_TICK = 1 << 20;
  private static final long DUE_BYTES_PER_TICK = 512 << 10;

  private final int shard;
  private final ShardEnvironment environment;
  private final Map<Integer, LaneState> lanes;
  private final LongSupplier otherBytes;
  private KeyScan resuming = new KeyScan(KeyStateStore.Selection.PARKED);
  private @Nullable KeyScan unloaded;
  private long resumedPerTick;

  /** So many of the shard's keys may be open before the next tick. */
  private long mostOpenKeys = Long.MAX_VALUE;

  /** Whether the heap has been counted in this tick, and no key parked or spilled since. */
  private boolean isCounted;

  private long countedBytes;

  /** What its keys have lately taken for being open, which grows with the rules and the sites. */
  private long openKeyBytes = HeapUse.OPEN_KEY_BYTES;

  /** The shard takes {@code otherBytes} beside its lanes. */
  public KeyEvictor(
      int shard,
      ShardEnvironment environment,
      Map<Integer, LaneState> lanes,
      LongSupplier otherBytes) {
    this.otherBytes = otherBytes;
    this.shard = shard;
    this.environment = environment;
    this.lanes = lanes;
  }

  /** Call it after each batch. The count by site is worth its time only if much has changed. */
  public void onApplied() {
    if (Math.abs(heapBytes() - countedBytes) > SHARE_UNCOUNTED * budgetBytes() / Shards.COUNT) {
      count();
    }
  }

  private long heapBytes() {
    long bytes = otherBytes.getAsLong();
    for (LaneState lane : lanes.values()) {
      bytes += lane.heapBytes();
    }
    return bytes;
  }

  /** Tells the other shards and the sites' quotas what this one holds now. It walks no keys. */
  private void count() {
    countedBytes = heapBytes();
    long[] bySeat = new long[environment.sites().seats()];
    for (LaneState lane : lanes.values()) {
      lane.addHeldBytes(bySeat);
      lane.open().addOpenBytes(bySeat);
    }
    environment.memory().use().note(shard, bySeat, countedBytes);
    isCounted = true;
  }

  /** Call it about once a second. */
  public void tick() {
    count();
    noteOpenKeyBytes();
    if (excessOver(SHARE_FOR_COLD) > 0) {
      spillDue(SHARE_FOR_COLD);
      park(Tier.COLD, excessOver(SHARE_FOR_COLD));
      spillOld();
      park(Tier.PENDING, excessOverQuota(SHARE_FOR_LATE));
      park(Tier.DOUBTFUL, excessOverQuota(SHARE_FOR_LATE));
      spillDue(SHARE_FOR_ANY);
      spillAny();
      park(Tier.PENDING, excessOver(SHARE_FOR_ANY));
      park(Tier.WAITING, excessOver(SHARE_FOR_WAITING));
      park(Tier.QUEUED, excessOverQuota(SHARE_FOR_ANY));
      spillAny();
    }
    long keys = openKeys();
    resumeSome();
    mostOpenKeys = Math.max(keys + keysIn(-excessOverQuota(SHARE_FOR_WAITING)), openKeys() + 1);
    long room = mostOpenKeys - openKeys();
    lanes.values().forEach(lane -> lane.due().allow(room));
  }

  /** It falls only slowly, since keys that have just been opened have yet to grow. */
  private void noteOpenKeyBytes() {
    long bytes = lanes.values().stream().mapToLong(lane -> lane.open().heapBytes()).sum();
    long mean = Math.max(HeapUse.OPEN_KEY_BYTES, bytes / Math.max(1, openKeys()));
    openKeyBytes = Math.max(mean, openKeyBytes - openKeyBytes / 16);
  }

  /** Windows that fall due soon go only with any key. */
  private void spillDue(double share) {
    long bytes = Math.min(excessOver(share), DUE_BYTES_PER_TICK);
    for (LaneState lane : lanes.values()) {
      long freed = bytes > 0 ? lane.due().spill(bytes, share < SHARE_FOR_ANY) : 0;
      isCounted &= freed == 0;
      bytes -= freed;
    }
  }

  private long excessOverQuota(double share) {
    return heldBytes() - (long) (share * environment.memory().quotaBytes());
  }

  /** Whether a scan, which no quota holds back, may open further keys. It may after each tick. */
  public boolean hasRoomToOpen() {
    return openKeys() < mostOpenKeys;
  }

  private long openKeys() {
    long keys = 0;
    for (LaneState lane : lanes.values()) {
      keys += lane.open().size();
    }
    return keys;
  }

  public void close() {
    lanes.values().forEach(LaneState::discard);
    environment.memory().use().forget(shard);
  }

  private void spillOld() {
    long bytes = Math.min(excessOver(SHARE_FOR_COLD), OLD_BYTES_PER_TICK);
    for (LaneState lane : lanes.values()) {
      long beat = (lane.context().nowMs() - OLD_MS) / lane.context().beatMs();
      bytes -= spill(lane, new KeyStateStore.Spill(beat, PARTS_PER_TICK, bytes));
    }
  }

  private void spillAny() {
    long bytes = Math.min(excessOver(SHARE_FOR_ANY), ANY_BYTES_PER_TICK);
    for (LaneState lane : lanes.values()) {
      bytes -= spill(lane, new KeyStateStore.Spill(Long.MAX_VALUE, PackedKeys.PARTS, bytes));
    }
  }

  private long spill(LaneState lane, KeyStateStore.Spill wanted) {
    long freed = lane.spill(wanted);
    isCounted &= freed == 0;
    return freed;
  }

  /**
   * The keys that were opened first give way, and beyond the cold ones only those of the sites that
   * hold the most. A few stay, so that no verdict is put off for memory that others have taken.
   */
  private void park(Tier tier, long bytes) {
    if (bytes <= 0 || openKeys() == 0) {
      return;
    }
    MemoryBudget memory = environment.memory();
    Set<SiteId> heaviest =
        tier == Tier.COLD ? Set.of() : memory.use().heaviest(environment.sites());
    // A few for each shard can be more than a small budget, and a cold key has no deadline.
    int least = tier == Tier.COLD && excessOver(SHARE_FOR_ANY) > 0 ? 0 : LEAST_SPARED;
    long spared = Math.max(least, keysIn((long) (SHARE_SPARED * budgetBytes())) / lanes.size());
    for (LaneState lane : lanes.values()) {
      List<OpenKey> keys =
          lane.parked()
              .candidates(tier, memory)
              .filter(key -> tier == Tier.COLD || heaviest.contains(key.state.chargedSite()))
              .limit(spared + keysToFree(bytes))
              .toList();
      for (int i = 0; i < keys.size() - spared && bytes > 0; i++) {
        OpenKey key = keys.get(i);
        bytes -= key.chargedBytes + key.state.heapBytes();
        // Only a key that may have been resumed shows that the pace was too high.
        boolean isNew = tier == Tier.COLD && (key.isUrgent() || key.awaitsLookup());
        resumedPerTick = isNew ? resumedPerTick : 0;
        lane.parked().park(key);
        isCounted = false;
      }
    }
  }

  /** No more open keys need be looked at to free so much. */
  private static long keysToFree(long bytes) {
    return bytes <= 0 ? 0 : 1 + bytes / HeapUse.OPEN_KEY_BYTES;
  }

  /** How many open keys with few events fit in one shard's part of these bytes. */
  private long keysIn(long bytes) {
    return bytes / Shards.COUNT / (openKeyBytes + 2 * KeyStateStore.OBJECT_BYTES);
  }

  /** Keys that still can't be decided are parked again, and the pace then begins anew. */
  private void resumeSome() {
    if (lanes.values().stream()
        .anyMatch(lane -> !lane.parked().isEmpty() && !lane.coverage().isRationed())) {
      long room = keysIn(-excessOver(SHARE_FOR_RESUMED));
      resumedPerTick = Math.max(1, Math.min(Math.min(room, MOST_RESUMED), 4 * resumedPerTick));
      if (resuming.advance(lanes, resumedPerTick, (lane, key) -> lane.parked().resumeIfDue(key))) {
        resuming = new KeyScan(KeyStateStore.Selection.PARKED);
      }
    }
  }

  /** Opens a few of the keys that got no lookup. Returns whether there may be more. */
  public boolean resumeUnloaded() {
    for (LaneState lane : lanes.values()) {
      if (unloaded == null && lane.parked().takeUnscanned()) {
        unloaded = new KeyScan(KeyStateStore.Selection.PARKED);
      }
    }
    if (unloaded == null) {
      return false;
    }
    if (unloaded.advance(lanes, RESUMED_PER_STEP, (lane, key) -> lane.parked().resumeIfDue(key))) {
      unloaded = null;
    }
    return true;
  }

  private long excessOver(double share) {
    return heldBytes() - (long) (share * budgetBytes());
  }

  /** By all shards. */
  private long heldBytes() {
    if (!isCounted) {
      count();
    }
    return environment.memory().use().totalBytes();
  }

  private long budgetBytes() {
    return Math.min(environment.memory().bytes(), environment.limits().mostHeapBytes());
  }
}
