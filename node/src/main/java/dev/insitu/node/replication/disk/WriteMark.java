package dev.insitu.node.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * A small file by which a restarted member tells the very disk that it last wrote from a copy.
 *
 * <p>It is rewritten after each change to the log or the term, and before anybody is told of that
 * change. Besides the term and the last entry it holds three things that a copy can't keep: its own
 * inode, the time of the write, which must match the inode's change time, and the kernel's boot id.
 * It is never synced, since the page cache outlives a process and a reboot voids it anyway.
 */
final class WriteMark implements AutoCloseable {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int BYTES = 6 * Long.BYTES;
  private static final int LAST_ENTRY_OFFSET = 3 * Long.BYTES;

  /**
   * Inodes are stamped by a clock that ticks every 10 ms at worst. The tolerance must be shorter
   * than it takes to copy a disk, stop its member and put the copy back.
   */
  private static final long STAMP_TOLERANCE_MS = 20;

  private final RandomAccessFile file;
  private final long identity;

  WriteMark(Path path) throws IOException {
    this.file = new RandomAccessFile(path.toFile(), "rw");
    this.identity = identityOf(path);
  }

  synchronized void write(long run, long term, LogPosition last) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(identity).putLong(run).putLong(term);
    bytes.putLong(last.term()).putLong(last.index());
    // A write that was held up proves nothing, so it gets a second try.
    for (int attempt = 0; attempt < 2; attempt++) {
      long nowMs = System.currentTimeMillis();
      file.seek(0);
      file.write(bytes.putLong(BYTES - Long.BYTES, nowMs).array());
      if (System.currentTimeMillis() - nowMs < STAMP_TOLERANCE_MS) {
        return;
      }
    }
  }

  /**
   * Whether the mark was restored together with its modification time. Tools that skip unchanged
   * files do that, and so leave the {@link IntactMark} valid. Our own writes set both of the
   * inode's times alike, and a power cut keeps or loses them together.
   */
  static boolean wasPutBack(Path path) throws IOException {
    return Files.exists(path)
        && changedMs(path) - Files.getLastModifiedTime(path).toMillis() > STAMP_TOLERANCE_MS;
  }

  /** Whether the mark names a later entry than this one, which was therefore once durable. */
  static boolean isAhead(Path path, LogPosition last) throws IOException {
    if (!Files.exists(path) || Files.size(path) != BYTES) {
      return false;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path)).position(LAST_ENTRY_OFFSET);
    return new LogPosition(bytes.getLong(), bytes.getLong()).compareTo(last) > 0;
  }

  /**
   * Deletes the mark. Returns the run that wrote it, if it is no copy and the member's files still
   * hold all that it names.
   */
  static OptionalLong consume(Path path, long term, LogPosition last) throws IOException {
    try {
      if (!Files.exists(BOOT_ID) || !Files.exists(path) || Files.size(path) != BYTES) {
        return OptionalLong.empty();
      }
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
      long identity = bytes.getLong();
      long run = bytes.getLong();
      return identity == identityOf(path)
              && bytes.getLong() <= term
              && new LogPosition(bytes.getLong(), bytes.getLong()).compareTo(last) <= 0
              && Math.abs(changedMs(path) - bytes.getLong()) <= STAMP_TOLERANCE_MS
          ? OptionalLong.of(run)
          : OptionalLong.empty();
    } finally {
      Files.deleteIfExists(path);
    }
  }

  private static long changedMs(Path path) throws IOException {
    return ((FileTime) Files.getAttribute(path, "unix:ctime")).toMillis();
  }

  static String bootId() throws IOException {
    return Files.exists(BOOT_ID) ? Files.readString(BOOT_ID) : "";
  }

  private static long identityOf(Path path) throws IOException {
    String identity = bootId() + Files.getAttribute(path, "fileKey");
    return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).getMostSignificantBits();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
