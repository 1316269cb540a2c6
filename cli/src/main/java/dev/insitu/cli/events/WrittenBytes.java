package dev.insitu.cli.events;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * The bytes of a followed file, without the zeros at the end of one that was given its length in
 * advance. It goes on when the writer has filled more of it. Closing it leaves the file open.
 */
final class WrittenBytes extends InputStream {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int COMPARED_BYTES = 1024;
  private static final short GZIP_MARK = 0x1f8b;
  private static final short UTF_16LE_MARK = (short) 0xfffe;
  private static final int UTF_32LE_MARK = 0xfffe0000;

  private final FileChannel channel;
  private final boolean complete;
  private final boolean compressed;

  /** In these encodings, a character may end in zeros. */
  private final int unitBytes;

  private long position;
  private long holeEnd;
  final ReadChecksum checksum;

  /** If these change, the file was written anew in place, and what follows them is no sequel. */
  private final ByteBuffer lastBytes = ByteBuffer.allocate(COMPARED_BYTES).limit(0);

  /**
   * @param complete whether the writer has finished. Until then, a long run of zeros is taken for
   *     the end without reading all of it.
   */
  WrittenBytes(FileChannel channel, boolean complete) throws IOException {
    this.channel = channel;
    this.complete = complete;
    checksum = new ReadChecksum(channel);
    ByteBuffer mark = bytesAt(0, Integer.BYTES).clear();
    compressed = mark.getShort(0) == GZIP_MARK;
    unitBytes = mark.getInt(0) == UTF_32LE_MARK ? 4 : mark.getShort(0) == UTF_16LE_MARK ? 2 : 1;
  }

  @Override
  public int read() throws IOException {
    byte[] one = readNBytes(1);
    return one.length == 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    int count = Math.max(0, channel.read(ByteBuffer.wrap(into, offset, length), position));
    int written = count;
    while (!compressed && written > 0 && into[offset + written - 1] == 0) {
      written--;
    }
    written += Math.floorMod(-(position + written), unitBytes);
    if (written < count) {
      count = (int) Math.min(count, Math.max(written, endOfHole(position + written) - position));
    }
    if (count == 0 || wasOverwritten()) {
      return -1;
    }
    position += count;
    checksum.add(into, offset, count);
    int kept = Math.min(count, COMPARED_BYTES);
    lastBytes.position(Math.max(0, lastBytes.limit() + kept - COMPARED_BYTES));
    lastBytes.compact().put(into, offset + count - kept, kept).flip();
    return count;
  }

  /** Where the zeros from here on end, or 0 if nothing follows them. */
  private long endOfHole(long from) throws IOException {
    if (from >= holeEnd) {
      long end = firstNonZero(from);
      // The second look shows whether the writer has filled the zeros meanwhile.
      holeEnd = end == 0 ? 0 : firstNonZero(from);
    }
    return holeEnd;
  }

  private long firstNonZero(long from) throws IOException {
    long size = channel.size();
    ByteBuffer last = bytesAt(Math.max(0, size - unitBytes), unitBytes);
    boolean endsInZeros = last.equals(ByteBuffer.allocate(unitBytes));
    long until = endsInZeros && !complete ? from + BLOCK_BYTES : size;
    for (long start = from; start < until; start += BLOCK_BYTES) {
      for (ByteBuffer block = bytesAt(start, BLOCK_BYTES); block.hasRemaining(); ) {
        if (block.get() != 0) {
          return start + block.position() - 1;
        }
      }
    }
    return 0;
  }

  /** Whether the file is longer than what was read. */
  boolean hasRoomLeft() throws IOException {
    return channel.size() > position;
  }

  /** A writer that fills a mapped file changes neither its size nor, at once, its date. */
  boolean hasMore() throws IOException {
    return bytesAt(position, Integer.BYTES).clear().getInt() != 0;
  }

  boolean wasOverwritten() throws IOException {
    return !bytesAt(position - lastBytes.limit(), lastBytes.limit()).equals(lastBytes);
  }

  private ByteBuffer bytesAt(long offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    channel.read(bytes, offset);
    return bytes.flip();
  }
}
