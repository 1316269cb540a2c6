package dev.insitu.site.store;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.site.log.BatchCodec;

/**
 * All of a saved batch but its rows, which lie on the tape from {@code position} on.
 *
 * @param datedBeforeMs all events of this batch and of the earlier ones are dated before it
 */
@SuppressWarnings("ArrayRecordComponent") // None is compared by equals.
record StoredBatch(
    long firstSeq,
    long firstPublicSeq,
    long savedAtMs,
    long oldestMs,
    long datedBeforeMs,
    int count,
    StreamVersions.Version version,
    byte[] head,
    int layoutOffset,
    int rowBytes,
    int mostRestBytes,
    long position) {
  /** Its record, array headers and idempotency key. */
  private static final int OVERHEAD_BYTES = 176;

  String stream() {
    return version.schema.name();
  }

  long heldBytes() {
    return OVERHEAD_BYTES + head.length;
  }

  /** No event of the batch has more by {@link EventStore#bytesOf}. */
  int mostEventBytes() {
    return Math.max(1, version.fixedBytes() + mostRestBytes);
  }

  /** So many events, at least one, surely fit in these bytes. */
  long rowsIn(long bytes) {
    return Math.max(1, bytes / mostEventBytes());
  }

  BatchCodec.Header header() {
    return BatchCodec.Header.read(new ByteReader(head));
  }
}
