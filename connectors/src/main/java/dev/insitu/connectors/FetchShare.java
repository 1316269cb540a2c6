package dev.insitu.connectors;

/**
 * The heap that one source may take for a backlog. Kafka's own limit is for each consumer and
 * broker, so it does not bound the sum.
 */
record FetchShare(long bytes) {
  /** All sources together get a part of so many of the heap for what they have fetched. */
  private static final int PARTS_OF_HEAP = 16;

  /** Records and events take about so many times the room of their bytes. */
  private static final int GROWTH_IN_DECODING = 4;

  private static final int FEWEST_BYTES = 16 << 10;

  static FetchShare ofOneAmong(int sources) {
    return new FetchShare(Runtime.getRuntime().maxMemory() / PARTS_OF_HEAP / Math.max(1, sources));
  }

  /** What one of these brokers is asked for. It sends a producer's batch whole all the same. */
  long bytesFromOneOf(long brokers) {
    return Math.max(FEWEST_BYTES, bytes / Math.max(1, brokers));
  }

  /** How much is unpacked before it is saved. */
  long bytesToUnpack() {
    return Math.max(FEWEST_BYTES, Math.min(PartitionBatch.MAX_BYTES, bytes / GROWTH_IN_DECODING));
  }
}
