package dev.insitu.protocol.codec.link;

/** The earliest and the latest event that a site has been shown with. */
record Numbering(long firstMs, long firstSeq, long lastMs, long lastSeq) {
  /** A site saves at a fairly even rate, so an event's time tells much of its number. */
  long guessSeq(long timeMs) {
    double rate = lastMs == firstMs ? 0 : (double) (lastSeq - firstSeq) / (lastMs - firstMs);
    return lastSeq + (long) (rate * (timeMs - lastMs));
  }

  Numbering with(long timeMs, long seq) {
    if (timeMs > lastMs) {
      return new Numbering(firstMs, firstSeq, timeMs, seq);
    }
    return timeMs < firstMs ? new Numbering(timeMs, seq, lastMs, lastSeq) : this;
  }
}
