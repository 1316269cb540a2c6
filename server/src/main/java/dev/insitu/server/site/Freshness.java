package dev.insitu.server.site;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tells whether this member has applied all that its site had committed a second ago. It goes by
 * barriers and its own monotonic clock, so that holds also for a deposed leader or after a pause.
 * It appends nothing while nobody asks. Any thread may use it.
 */
final class Freshness {
  static final long MOST_BEHIND_MS = 1_000;

  /** A steady stream of questions so never waits for a barrier. */
  private static final long RENEW_AFTER_MS = 250;

  private static final CompletableFuture<Boolean> FRESH = CompletableFuture.completedFuture(true);
  private static final CompletableFuture<Boolean> STALE = CompletableFuture.completedFuture(false);

  private final Supplier<CompletableFuture<?>> barrier;
  private final LongSupplier monotonicMs;

  /** When the last barrier that has been passed was asked for. */
  private volatile long confirmedMs;

  private CompletableFuture<Boolean> renewal = STALE;
  private long askedMs;

  Freshness(Supplier<CompletableFuture<?>> barrier, LongSupplier monotonicMs) {
    this.barrier = barrier;
    this.monotonicMs = monotonicMs;
    confirmedMs = monotonicMs.getAsLong() - MOST_BEHIND_MS - 1;
    askedMs = confirmedMs;
  }

  /** It is complete at once, unless a barrier that is under way can still tell. */
  CompletableFuture<Boolean> check() {
    long nowMs = monotonicMs.getAsLong();
    long ageMs = nowMs - confirmedMs;
    CompletableFuture<Boolean> latest = ageMs < RENEW_AFTER_MS ? FRESH : renew(nowMs);
    return ageMs <= MOST_BEHIND_MS ? FRESH : latest;
  }

  /** Only the first questions after a rest wait. Later ones are better put to another member. */
  private synchronized CompletableFuture<Boolean> renew(long nowMs) {
    if (nowMs - askedMs >= RENEW_AFTER_MS) {
      boolean hasRested = askedMs == confirmedMs || nowMs - askedMs > MOST_BEHIND_MS;
      askedMs = nowMs;
      CompletableFuture<Boolean> passed =
          barrier.get().handle((result, failure) -> failure == null && confirm(nowMs));
      renewal =
          hasRested
              ? passed.copy().completeOnTimeout(false, MOST_BEHIND_MS, TimeUnit.MILLISECONDS)
              : STALE;
    }
    return renewal;
  }

  private synchronized boolean confirm(long asOfMs) {
    confirmedMs = Math.max(confirmedMs, asOfMs);
    return monotonicMs.getAsLong() - asOfMs <= MOST_BEHIND_MS;
  }
}
