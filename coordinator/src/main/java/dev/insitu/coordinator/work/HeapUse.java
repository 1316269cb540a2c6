package dev.insitu.coordinator.work;

import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.cluster.Shards;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How much heap each site's keys take in each shard, with the work that is open on them. A shard
 * notes its part after each batch and tick, and the others see that at once. Safe for concurrent
 * use.
 */
public final class HeapUse {
  /** About what an open key takes beside the key's state, if it waits under one rule. */
  public static final int OPEN_KEY_BYTES = 1280;

  private record Part(long[] bySeat, long bytes) {
    static final Part NONE = new Part(new long[0], 0);
  }

  private final AtomicReferenceArray<Part> parts = new AtomicReferenceArray<>(Shards.COUNT);

  HeapUse() {
    IntStream.range(0, Shards.COUNT).forEach(this::forget);
  }

  /** The shard takes so many bytes, of which the array has the sites' own parts. */
  public void note(int shard, long[] bySeat, long bytes) {
    layOnHeaviest(bySeat, bytes - Arrays.stream(bySeat).sum());
    parts.set(shard, new Part(bySeat, bytes));
  }

  /** What belongs to no site is laid on the one that holds the most. */
  public static void layOnHeaviest(long[] bySeat, long bytes) {
    int heaviest = 0;
    for (int seat = 0; seat < bySeat.length; seat++) {
      heaviest = bySeat[seat] > bySeat[heaviest] ? seat : heaviest;
    }
    if (bySeat.length > 0) {
      bySeat[heaviest] += bytes;
    }
  }

  /** About what it takes to open a key that has no state yet. */
  public static long bytesToOpen(String key) {
    return OPEN_KEY_BYTES + KeyStateStore.OBJECT_BYTES + (long) Character.BYTES * key.length();
  }

  public void forget(int shard) {
    parts.set(shard, Part.NONE);
  }

  public long totalBytes() {
    long bytes = 0;
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      bytes += parts.get(shard).bytes();
    }
    return bytes;
  }

  public long bytesOf(SiteId site) {
    return IntStream.range(0, Shards.COUNT)
        .mapToObj(shard -> parts.get(shard).bySeat())
        .mapToLong(bySeat -> site.seat() < bySeat.length ? bySeat[site.seat()] : 0)
        .sum();
  }

  /** The sites that take at least half as much as any other. */
  public Set<SiteId> heaviest(SiteIds sites) {
    long most = sites.all().stream().mapToLong(this::bytesOf).max().orElse(0);
    return sites.all().stream()
        .filter(site -> 2 * bytesOf(site) >= most)
        .collect(Collectors.toSet());
  }
}
