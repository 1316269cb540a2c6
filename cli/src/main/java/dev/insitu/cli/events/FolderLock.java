package dev.insitu.cli.events;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@code send} and the followers of a folder take turns at each of its files, so that each
 * finds all of the other's batches in the logs. The system frees it if its holder dies.
 */
final class FolderLock implements Closeable {
  static final FolderLock NONE = new FolderLock(null);
  static final String SUFFIX = ".lock";

  private final @Nullable FileChannel channel;

  private FolderLock(@Nullable FileChannel channel) {
    this.channel = channel;
  }

  /**
   * Waits for the turn. A plain {@code send} needs none in a folder that nobody has followed.
   *
   * @param locks the folder that has a lock file for each followed one
   */
  static FolderLock take(Path locks, Path file, boolean asFollower)
      throws IOException, InterruptedException {
    String folder = file.resolveSibling(".").toRealPath().toString();
    Path lock = locks.resolve("%016x%s".formatted(Fingerprints.of(folder), SUFFIX));
    if (!asFollower && !Files.exists(lock)) {
      return NONE;
    }
    FileChannel channel = FileChannel.open(lock, CREATE, READ, WRITE);
    try {
      while (!lock(channel, Fingerprints.of(FileNames.of(file)) >>> 2, asFollower)) {
        Thread.sleep(Courier.RETRY_PAUSE_MS);
      }
      return new FolderLock(channel);
    } catch (IOException | InterruptedException failure) {
      channel.close();
      throw failure;
    }
  }

  /** Java refuses to wait for another thread of the same process. */
  private static boolean lock(FileChannel channel, long position, boolean shared)
      throws IOException {
    try {
      return channel.lock(position, 1, shared).isValid();
    } catch (OverlappingFileLockException heldHere) {
      return false;
    }
  }

  boolean isHeld() {
    return channel != null;
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
