package dev.insitu.cli.events;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;

/**
 * The checksum of all that was read of a file from its top, which shows a change anywhere in that.
 * A large file is compared a part at a time, so that its new rows need not wait.
 */
final class ReadChecksum {
  private static final int BLOCK_BYTES = 64 << 10;

  private final FileChannel channel;
  private final CRC32C read = new CRC32C();
  private long readBytes;

  // The comparison under way: what had been read when it began, and what it has found so far.
  private long expected;
  private long expectedBytes;
  private final CRC32C found = new CRC32C();
  private long foundBytes;

  ReadChecksum(FileChannel channel) {
    this.channel = channel;
  }

  void add(byte[] bytes, int offset, int length) {
    read.update(bytes, offset, length);
    readBytes += length;
  }

  void beginComparison() {
    expected = read.getValue();
    expectedBytes = readBytes;
    found.reset();
    foundBytes = 0;
  }

  /** Reads about so many more bytes again. Returns whether the comparison has ended. */
  boolean compare(long mostBytes) throws IOException {
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    for (long left = mostBytes; left > 0 && foundBytes < expectedBytes; left -= BLOCK_BYTES) {
      block.clear().limit((int) Math.min(BLOCK_BYTES, expectedBytes - foundBytes));
      if (channel.read(block, foundBytes) < 0) {
        return true;
      }
      foundBytes += block.position();
      found.update(block.flip());
    }
    return foundBytes == expectedBytes;
  }

  /** Of a comparison that has ended. */
  boolean differs() {
    return foundBytes != expectedBytes || found.getValue() != expected;
  }
}
