package dev.insitu.site.log;

import org.jspecify.annotations.Nullable;

/**
 * Tells a saved batch from any that has its number in another history of the site's log. The time
 * alone would not, since it stands still for a while at a site that restarts without coordinators.
 *
 * @param digest of its size and its idempotency key, in {@link #DIGEST_BITS} bits
 */
public record SavedBatch(long firstSeq, long savedAtMs, int digest) {
  /** So that the time and the digest fit in 64 bits. */
  public static final int DIGEST_BITS = 20;

  public static SavedBatch of(Receipt.Saved receipt, Batch.@Nullable Identity identity) {
    long mixed = receipt.count() + (identity == null ? 0 : identity.keyLow() ^ identity.body());
    return new SavedBatch(
        receipt.firstSeq(), receipt.savedAtMs(), Math.floorMod(mixed, 1 << DIGEST_BITS));
  }
}
