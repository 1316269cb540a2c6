package dev.insitu.replication.disk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * One entry as it is stored: a CRC32C of all that follows, the payload's length, the term, the
 * index, a flag and the payload.
 *
 * @param listsMembers true for the entry with which each leader begins, false for a replica's
 */
public record LogRecord(LogPosition position, boolean listsMembers, ByteBuffer payload) {
  private static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES + 1;
  private static final int INDEX_OFFSET = 2 * Integer.BYTES + Long.BYTES;

  int size() {
    return HEADER_BYTES + payload.remaining();
  }

  byte[] encode() {
    ByteBuffer bytes = ByteBuffer.allocate(size()).putInt(0).putInt(payload.remaining());
    bytes.putLong(position.term()).putLong(position.index()).put((byte) (listsMembers ? 1 : 0));
    bytes.put(payload.duplicate());
    return bytes.putInt(0, checksum(bytes.array(), 0, size())).array();
  }

  /** The record at this offset, if it is whole, sound and has this index. It shares the array. */
  static Optional<LogRecord> decode(byte[] bytes, int offset, long index) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(offset);
    if (buffer.remaining() < HEADER_BYTES) {
      return Optional.empty();
    }
    int checksum = buffer.getInt();
    int length = buffer.getInt();
    LogPosition position = new LogPosition(buffer.getLong(), buffer.getLong());
    boolean listsMembers = buffer.get() != 0;
    if (length < 0
        || length > buffer.remaining()
        || position.index() != index
        || checksum != checksum(bytes, offset, HEADER_BYTES + length)) {
      return Optional.empty();
    }
    return Optional.of(
        new LogRecord(position, listsMembers, buffer.slice(buffer.position(), length)));
  }

  /** The same for the next record of a stream that has so many bytes left. */
  static Optional<LogRecord> read(InputStream in, long left, long index) throws IOException {
    byte[] header = in.readNBytes(HEADER_BYTES);
    int length = header.length < HEADER_BYTES ? -1 : ByteBuffer.wrap(header).getInt(Integer.BYTES);
    if (length < 0 || length > left - HEADER_BYTES) {
      return Optional.empty();
    }
    byte[] bytes = Arrays.copyOf(header, HEADER_BYTES + length);
    return in.readNBytes(bytes, HEADER_BYTES, length) < length
        ? Optional.empty()
        : decode(bytes, 0, index);
  }

  /** Whether a sound record starts at this offset, which could follow the one with this index. */
  static boolean startsAt(byte[] bytes, int offset, long earlierIndex) {
    if (bytes.length - offset < HEADER_BYTES) {
      return false;
    }
    long index = ByteBuffer.wrap(bytes).getLong(offset + INDEX_OFFSET);
    return index >= earlierIndex
        && index - earlierIndex < bytes.length
        && decode(bytes, offset, index).isPresent();
  }

  private static int checksum(byte[] bytes, int offset, int size) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset + Integer.BYTES, size - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
