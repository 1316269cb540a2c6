package dev.insitu.connectors;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/**
 * Unpacks the records of a batch, and keeps of each only what a source can use: the start of its
 * key and of its value, and no headers. The rest is skipped as it is unpacked, and never held.
 */
final class RecordTrimmer implements CloseableIterator<Record> {
  /** One byte more than a source takes, so that it still sees that the value was too long. */
  static final int MOST_VALUE_BYTES = PartitionBatch.MAX_BYTES + 1;

  private final DefaultRecordBatch batch;
  private final InputStream in;
  private int recordsLeft;

  /** What is yet to be read of the present record. */
  private long bytesLeft;

  RecordTrimmer(DefaultRecordBatch batch, BufferSupplier buffers) {
    this.batch = batch;
    this.in = batch.recordInputStream(buffers);
    this.recordsLeft = batch.countOrNull();
  }

  @Override
  public boolean hasNext() {
    return recordsLeft > 0;
  }

  @Override
  public Record next() {
    recordsLeft--;
    try {
      boolean stamped = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
      return DefaultRecord.readFrom(
          trimNext(),
          batch.baseOffset(),
          batch.baseTimestamp(),
          batch.baseSequence(),
          stamped ? batch.maxTimestamp() : null);
    } catch (IOException corrupt) {
      throw new KafkaException("a record can't be unpacked", corrupt);
    }
  }

  /** A record is its size, a byte, its time, its offset, its key, its value and its headers. */
  private ByteBuffer trimNext() throws IOException {
    bytesLeft = ByteUtils.readVarint(in);
    skip(1);
    long timeDelta = readNumber();
    int offsetDelta = (int) readNumber();
    ByteBuffer key = readStart(PartitionBatch.MAX_KEY_BYTES);
    ByteBuffer value = readStart(MOST_VALUE_BYTES);
    skip(bytesLeft);
    var trimmed =
        new ByteArrayOutputStream(
            DefaultRecord.sizeInBytes(offsetDelta, timeDelta, key, value, Record.EMPTY_HEADERS));
    DefaultRecord.writeTo(
        new DataOutputStream(trimmed), offsetDelta, timeDelta, key, value, Record.EMPTY_HEADERS);
    return ByteBuffer.wrap(trimmed.toByteArray());
  }

  /**
   * A producer may write a number in more bytes than it needs, so they are counted as they come.
   */
  private long readNumber() throws IOException {
    long zigzag = 0;
    for (int shift = 0, last = 0x80; last >= 0x80; shift += 7) {
      last = in.read();
      if (last < 0) {
        throw new EOFException();
      }
      bytesLeft--;
      zigzag |= (long) (last & 0x7f) << shift;
    }
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  private @Nullable ByteBuffer readStart(int mostBytes) throws IOException {
    long length = readNumber();
    if (length < 0) {
      return null;
    }
    byte[] start = new byte[(int) Math.min(length, mostBytes)];
    int read = in.readNBytes(start, 0, start.length);
    bytesLeft -= read;
    skip(length - read);
    return ByteBuffer.wrap(start);
  }

  private void skip(long bytes) throws IOException {
    in.skipNBytes(bytes);
    bytesLeft -= bytes;
  }

  @Override
  public void close() {
    try {
      in.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
