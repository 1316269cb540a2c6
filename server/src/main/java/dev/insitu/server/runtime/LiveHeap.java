package dev.insitu.server.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Measures the heap that outlives collections, as a check on what a node counts for itself.
 *
 * <p>What a usual collection leaves includes old garbage, so it is only an upper bound. If that
 * stays near the limit, a full collection settles the question. Only its result makes the heap
 * {@linkplain #isFull full}. One thread polls, and any thread may ask.
 */
public final class LiveHeap {
  static final long POLL_MS = 100;

  /** G1 clears old garbage before it reaches this share of the heap, unless it falls behind. */
  private static final double SUSPECT = 0.85;

  /** With more than this share alive, the collector has too little room for a burst. */
  private static final double FULL = 0.75;

  /** The collector gets about as long to make room by itself as a full collection would take. */
  private static final long GRACE_BYTES_PER_MS = 1 << 20;

  /** Full collections take at most one part in so many of the time. */
  private static final int REST_PER_PAUSE = 30;

  private static final long LEAST_REST_MS = 2_000;

  private final long limitBytes;
  private final LongSupplier survivingBytes;
  private final Runnable collectFully;
  private final LongSupplier monotonicMs;

  private long roomyMs;
  private long restUntilMs = Long.MIN_VALUE;
  private volatile long bytes;
  private volatile boolean full;

  LiveHeap(
      long limitBytes,
      LongSupplier survivingBytes,
      Runnable collectFully,
      LongSupplier monotonicMs) {
    this.limitBytes = limitBytes;
    this.survivingBytes = survivingBytes;
    this.collectFully = collectFully;
    this.monotonicMs = monotonicMs;
    roomyMs = monotonicMs.getAsLong();
  }

  public static LiveHeap ofThisProcess(LongSupplier monotonicMs) {
    List<MemoryPoolMXBean> pools =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .toList();
    return new LiveHeap(
        Runtime.getRuntime().maxMemory(),
        () -> pools.stream().mapToLong(LiveHeap::survivingBytes).sum(),
        ManagementFactory.getMemoryMXBean()::gc,
        monotonicMs);
  }

  /** Only the old generation supports a threshold, and most collections skip its own figure. */
  private static long survivingBytes(MemoryPoolMXBean pool) {
    MemoryUsage usage =
        pool.isUsageThresholdSupported() ? pool.getUsage() : pool.getCollectionUsage();
    return usage == null ? 0 : usage.getUsed();
  }

  void poll() {
    long nowMs = monotonicMs.getAsLong();
    bytes = survivingBytes.getAsLong();
    if (bytes <= limitBytes * (full ? FULL : SUSPECT)) {
      full = false;
      roomyMs = nowMs;
    } else if (nowMs - roomyMs >= limitBytes / GRACE_BYTES_PER_MS && nowMs >= restUntilMs) {
      collectFully.run();
      long endMs = monotonicMs.getAsLong();
      restUntilMs = endMs + Math.max(LEAST_REST_MS, REST_PER_PAUSE * (endMs - nowMs));
      bytes = survivingBytes.getAsLong();
      full = bytes > limitBytes * FULL;
    }
  }

  /** No more than this was alive at the last collection. It may include old garbage. */
  public long bytes() {
    return bytes;
  }

  /** Whether the node must take on nothing that it can refuse, whatever it has counted. */
  public boolean isFull() {
    return full;
  }

  /**
   * Whether so much more can be taken now. It measures anew, and collects fully before it says no.
   * So ask only for what might not fit.
   */
  public boolean hasRoomFor(long moreBytes) {
    if (survivingBytes.getAsLong() + moreBytes <= limitBytes * SUSPECT) {
      return true;
    }
    collectFully.run();
    return survivingBytes.getAsLong() + moreBytes <= limitBytes * FULL;
  }

  Optional<String> warning() {
    return full
        ? Optional.of("over three quarters of its heap stay in use after a full collection")
        : Optional.empty();
  }
}
