package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.lane.KeyCoverage;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.clock.Span;

/**
 * Guesses from the log which of a loading shard's keys are near a hit, since a new owner knows
 * nothing else of them. It orders lookups, and decides no verdict.
 */
final class LookupHints {
  /** So many of a shard's slots are looked up for their many events alone. */
  private static final int BUSIEST_SLOTS = 16;

  private final int shard;
  private final ShardEnvironment environment;
  private final KeyCoverage coverage;
  private boolean hasAskedForBusiest;

  LookupHints(int shard, ShardEnvironment environment, KeyCoverage coverage) {
    this.shard = shard;
    this.environment = environment;
    this.coverage = coverage;
  }

  /**
   * No site need now tell of a light event that completes a match with these ends. So the keys of
   * which the log has most events are looked up, once in a load.
   */
  void onRisenAllowance(Span ends) {
    if (!coverage.isLoading() || coverage.isRationed() || hasAskedForBusiest) {
      return;
    }
    hasAskedForBusiest = true;
    for (int slot : environment.alertLog().sent().pushedSlots().busiest(shard, BUSIEST_SLOTS)) {
      if (!coverage.wasLookedUp(slot)) {
        coverage.deferred().addSlot(slot, ends);
        environment.output().accept(new ShardOutput.Deferred(slot, true));
      }
    }
  }
}
