package dev.insitu.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * A small file by which a restarted member tells the very disk that it last wrote from a copy.
 *
 * <p>It is rewritten after each change to the log or the term, and before anybody is told of that
 * change. Besides the term and the last entry it holds three things that a copy can't keep: its own
 * inode, the time of the write, which must match the inode's change time, and the kernel's boot id.
 * The page cache outlives a process, and a reboot voids that proof anyway.
 *
 * <p>The last entry also shows whether the log has lost its end. For that a site syncs one copy of
 * the mark before it confirms an entry.
 */
final class WriteMark implements AutoCloseable {
  /**
   * What a mark says.
   *
   * @param trustedRun the last run whose files were known to be current, or 0 if these may be a
   *     copy
   * @param laterRuns how many runs have opened the files since that one
   * @param last an entry that was durable
   */
  record Content(long trustedRun, int laterRuns, long term, LogPosition last) {
    static final Content NONE = new Content(0, 0, 0, LogPosition.NONE);
  }

  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int CHECKED_BYTES = 5 * Long.BYTES + Integer.BYTES;
  private static final int BYTES = CHECKED_BYTES + Integer.BYTES + Long.BYTES;

  /**
   * Inodes are stamped by a clock that ticks every 10 ms at worst. The tolerance must be shorter
   * than it takes to copy a disk, stop its member and put the copy back.
   */
  private static final long STAMP_TOLERANCE_MS = 20;

  final Path path;
  private final RandomAccessFile file;
  private final long identity;

  WriteMark(Path path) throws IOException {
    this.path = path;
    this.file = new RandomAccessFile(path.toFile(), "rw");
    this.identity = identityOf(path);
    if (file.length() > BYTES) {
      file.setLength(0);
    }
  }

  synchronized void write(Content content) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(identity);
    bytes.putLong(content.trustedRun()).putInt(content.laterRuns()).putLong(content.term());
    bytes.putLong(content.last().term()).putLong(content.last().index());
    bytes.putInt(checksum(bytes));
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

  /** Whether its path still leads to the file that is open. */
  boolean isInPlace() throws IOException {
    return Files.exists(path) && identityOf(path) == identity;
  }

  void sync() throws IOException {
    file.getFD().sync();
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

  /** A mark that is missing or damaged says nothing. A copy of one names no trusted run. */
  static Content read(Path path) throws IOException {
    if (!Files.exists(path) || Files.size(path) != BYTES) {
      return Content.NONE;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
    long identity = bytes.getLong();
    long trustedRun = bytes.getLong();
    int laterRuns = bytes.getInt();
    long term = bytes.getLong();
    LogPosition last = new LogPosition(bytes.getLong(), bytes.getLong());
    if (bytes.getInt() != checksum(bytes)) {
      return Content.NONE;
    }
    boolean original =
        Files.exists(BOOT_ID)
            && identity == identityOf(path)
            && Math.abs(changedMs(path) - bytes.getLong()) <= STAMP_TOLERANCE_MS;
    return new Content(original ? trustedRun : 0, laterRuns, term, last);
  }

  private static int checksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 0, CHECKED_BYTES);
    return (int) checksum.getValue();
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
