package dev.insitu.coordinator.state;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The disk on which all shards of a coordinator keep the idle keys that its heap has no room for.
 * Safe for concurrent use.
 */
public final class SpillArea {
  final KeyDisk disk;

  private final AtomicLong tables = new AtomicLong();
  private final Map<Integer, AtomicLong> bytesBySeat = new ConcurrentHashMap<>();

  public SpillArea(KeyDisk disk) {
    this.disk = disk;
  }

  /** What the site's spilled keys would take of the heap. */
  public long bytesOf(SiteId site) {
    AtomicLong bytes = bytesBySeat.get(site.seat());
    return bytes == null ? 0 : bytes.get();
  }

  public long totalBytes() {
    return bytesBySeat.values().stream().mapToLong(AtomicLong::get).sum();
  }

  /** No number is used twice, so a shard that comes back never meets its old rows. */
  long newTable() {
    return tables.getAndIncrement();
  }

  void count(int seat, long bytes) {
    bytesBySeat.computeIfAbsent(seat, unused -> new AtomicLong()).addAndGet(bytes);
  }
}
