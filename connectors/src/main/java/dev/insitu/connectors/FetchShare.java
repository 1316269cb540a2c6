package dev.insitu.connectors;

import java.util.function.IntSupplier;

/**
 * The heap that one source may take for a backlog. Kafka's own limit is for each consumer and
 * broker, so it does not bound the sum.
 *
 * @param sources how many the node runs at present
 */
record FetchShare(IntSupplier sources) {
  /** All sources together get a part of so many of the heap for what they have fetched. */
  private static final int PARTS_OF_HEAP = 16;

  /** Records and events take about so many times the room of their bytes. */
  private static final int GROWTH_IN_DECODING = 4;

  private static final int FEWEST_BYTES = 16 << 10;

  private long bytes() {
    return Runtime.getRuntime().maxMemory() / PARTS_OF_HEAP / Math.max(1, sources.getAsInt());
  }

  /** What one of these brokers is asked for. It sends a producer's batch whole all the same. */
  long bytesFromOneOf(long brokers) {
    return Math.max(FEWEST_BYTES, bytes() / Math.max(1, brokers));
  }

  /** How much is unpacked before it is saved. */
  long bytesToUnpack() {
    return Math.max(FEWEST_BYTES, Math.min(PartitionBatch.MAX_BYTES, bytes() / GROWTH_IN_DECODING));
  }
}
