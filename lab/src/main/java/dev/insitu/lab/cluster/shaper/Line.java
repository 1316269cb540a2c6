package dev.insitu.lab.cluster.shaper;

/** One direction of a place's link to the world, which all of its connections share. */
final class Line {
  final Meter meter = new Meter();
  private final double nanosPerByte;
  private long freeAtNanos = System.nanoTime();
  private boolean cut;

  Line(double megabitsPerSecond) {
    nanosPerByte = 8_000 / megabitsPerSecond;
  }

  /** Queues bytes behind those that came before, and returns when the last of them has passed. */
  long reserve(int bytes, long nowNanos) {
    freeAtNanos = Math.max(freeAtNanos, nowNanos) + (long) (bytes * nanosPerByte);
    return freeAtNanos;
  }

  double bytesIn(long nanos) {
    return nanos / nanosPerByte;
  }

  boolean isCut() {
    return cut;
  }

  void setCut(boolean cut) {
    this.cut = cut;
  }
}
