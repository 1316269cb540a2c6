package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PackedKeys;
import java.util.Arrays;
import java.util.Collection;

/**
 * Moves one shard's idle keys from the heap to the disk, where they count as before.
 *
 * <p>Old keys go well before the budget is used up, so only the rate of recent pushes can get a
 * source refused. All others go once the budget is passed by a margin, since nothing holds back a
 * backlog, a successor's fetches, or a site that ignores backpressure.
 */
final class KeySpiller {
  /** A key is old if none of its pushed events was saved within this time. */
  private static final long OLD_MS = 600_000;

  /** It is a little less than the share above which large keys stop growing. */
  private static final double SHARE_FOR_OLD = 0.7;

  /** Sources stay refused at this share. */
  private static final double SHARE_FOR_ANY = 1.25;

  private static final int PARTS_PER_TICK = 4;

  // A tick writes at most some thousands of keys, since urgent ones wait for it.
  private static final long OLD_BYTES_PER_TICK = 128 << 10;
  private static final long ANY_BYTES_PER_TICK = 1 << 20;

  private final int shard;
  private final ShardEnvironment environment;
  private final Collection<LaneState> lanes;

  KeySpiller(int shard, ShardEnvironment environment, Collection<LaneState> lanes) {
    this.shard = shard;
    this.environment = environment;
    this.lanes = lanes;
  }

  /** Call it about once a second. */
  void tick() {
    if (excessOver(SHARE_FOR_OLD) > 0) {
      spillOld();
      spillAny();
    }
  }

  void close() {
    lanes.forEach(LaneState::discard);
    environment.memory().noteHeld(shard, 0);
  }

  private void spillOld() {
    long bytes = Math.min(excessOver(SHARE_FOR_OLD), OLD_BYTES_PER_TICK);
    for (LaneState lane : lanes) {
      long beat = (lane.context().nowMs() - OLD_MS) / lane.context().beatMs();
      bytes -=
          lane.spill(new KeyStateStore.Spill(beat, PARTS_PER_TICK, bytes), environment.memory());
    }
  }

  private void spillAny() {
    long bytes = Math.min(excessOver(SHARE_FOR_ANY), ANY_BYTES_PER_TICK);
    for (LaneState lane : lanes) {
      bytes -=
          lane.spill(
              new KeyStateStore.Spill(Long.MAX_VALUE, PackedKeys.PARTS, bytes),
              environment.memory());
    }
    noteHeld();
  }

  private long excessOver(double share) {
    return noteHeld() - (long) (share * environment.memory().bytes());
  }

  /** Returns what all shards hold. */
  private long noteHeld() {
    long[] bySeat = new long[environment.sites().seats()];
    lanes.forEach(lane -> lane.addHeldBytes(bySeat));
    return environment.memory().noteHeld(shard, Arrays.stream(bySeat).sum());
  }
}
