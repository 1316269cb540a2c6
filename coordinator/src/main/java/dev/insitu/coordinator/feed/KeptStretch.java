package dev.insitu.coordinator.feed;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Message.Reports;
import dev.insitu.protocol.message.Message.Stretch;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message in a {@link RelayBuffer}. Packed, a claim takes a tenth of the heap.
 *
 * @param stretch lacks its statements if it has been packed, and not unpacked since
 * @param bytes what it counts for in the heap
 * @param position that of the log's blocks when it was read
 */
@SuppressWarnings("ArrayRecordComponent")
record KeptStretch(
    Stretch stretch, byte @Nullable [] statements, long bytes, long readMs, long position) {
  /** What one takes without its statements. */
  private static final int MESSAGE_BYTES = 128;

  static KeptStretch of(Stretch stretch, long heapBytes, long position, long nowMs) {
    return new KeptStretch(stretch, null, MESSAGE_BYTES + heapBytes, nowMs, position);
  }

  KeptStretch with(Stretch other) {
    return other == stretch ? this : new KeptStretch(other, statements, bytes, readMs, position);
  }

  KeptStretch packed() {
    if (!(stretch instanceof Reports reports) || reports.statements().isEmpty()) {
      return this;
    }
    byte[] packed = statements != null ? statements : pack(reports.statements());
    return new KeptStretch(
        reports.share(reports.shards(), List.of()),
        packed,
        MESSAGE_BYTES + packed.length,
        readMs,
        position);
  }

  private static byte[] pack(List<Statement> all) {
    ByteWriter out = new ByteWriter();
    Statement before = null;
    for (Statement statement : all) {
      Plain.writeStatement(out, statement, before);
      before = statement;
    }
    return out.toByteArray();
  }

  /** It counts for the same as before. */
  KeptStretch unpacked() {
    if (statements == null
        || !(stretch instanceof Reports reports)
        || !reports.statements().isEmpty()) {
      return this;
    }
    List<Statement> all = new ArrayList<>();
    for (ByteReader in = new ByteReader(statements); in.hasMore(); ) {
      all.add(Plain.readStatement(in, all.isEmpty() ? null : all.get(all.size() - 1)));
    }
    return with(reports.share(reports.shards(), all));
  }
}
