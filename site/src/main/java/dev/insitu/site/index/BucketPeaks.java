package dev.insitu.site.index;

/**
 * For each few buckets of a {@link KeyTable}, one byte that bounds the heaviest of them. That
 * clears most events, and unlike the buckets it fits the processor's cache and never leaves the
 * heap.
 */
final class BucketPeaks {
  private static final int BUCKETS_PER_PEAK = 8;

  /** A peak keeps a float's exponent and two more bits. */
  private static final int DROPPED_BITS = 21;

  private static final int LOWEST = Float.floatToRawIntBits(0x1p-48f) >> DROPPED_BITS;
  private static final int UNBOUNDED = 255;

  private final byte[] peaks;

  BucketPeaks(int buckets) {
    peaks = new byte[buckets / BUCKETS_PER_PEAK + 1];
  }

  void raise(int bucket, float weight) {
    int peak = Math.min(UNBOUNDED, (Float.floatToRawIntBits(weight) >> DROPPED_BITS) + 1 - LOWEST);
    peaks[bucket / BUCKETS_PER_PEAK] = (byte) Math.max(peak, peakOf(bucket));
  }

  /** No less than any weight that the bucket was raised to. */
  double bound(int bucket) {
    int peak = peakOf(bucket);
    return peak == UNBOUNDED
        ? Double.POSITIVE_INFINITY
        : Float.intBitsToFloat((peak + LOWEST) << DROPPED_BITS);
  }

  private int peakOf(int bucket) {
    return Byte.toUnsignedInt(peaks[bucket / BUCKETS_PER_PEAK]);
  }
}
