package dev.insitu.cli.events;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@code send} and the followers of a folder take turns at its files, under any names, and at
 * their copies anywhere, so that each finds all of the other's batches in the logs. Senders of one
 * kind share a turn. The system frees it if its holder dies.
 *
 * <p>Each folder and each first row has three bytes of one lock file: a door, and one that each
 * kind holds. The folder's are always taken first.
 */
final class FolderLock implements Closeable {
  static final FolderLock NONE = new FolderLock(null, false);
  static final String SUFFIX = ".lock";

  private static final int BY_HAND = 1;
  private static final int FOLLOWERS = 2;

  private final @Nullable FileChannel channel;
  private final boolean isFollowed;

  private FolderLock(@Nullable FileChannel channel, boolean isFollowed) {
    this.channel = channel;
    this.isFollowed = isFollowed;
  }

  /**
   * Waits for the turn.
   *
   * @param locks the folder that has the lock file, and a mark for each followed folder
   * @param start as in {@link Bookmark}
   */
  static FolderLock take(Path locks, Path file, long start, boolean asFollower)
      throws IOException, InterruptedException {
    String folder = file.resolveSibling(".").toRealPath().toString();
    Path mark = locks.resolve("%016x%s".formatted(Fingerprints.of(folder), SUFFIX));
    if (asFollower && !Files.exists(mark)) {
      Files.write(mark, new byte[0]);
    }
    FileChannel channel = FileChannel.open(locks.resolve("turns" + SUFFIX), CREATE, READ, WRITE);
    try {
      enter(channel, Fingerprints.of(folder), asFollower);
      if (start != 0) {
        enter(channel, start, asFollower);
      }
      return new FolderLock(channel, Files.exists(mark));
    } catch (IOException | InterruptedException failure) {
      channel.close();
      throw failure;
    }
  }

  private static void enter(FileChannel channel, long fingerprint, boolean asFollower)
      throws IOException, InterruptedException {
    long door = fingerprint >>> 4 << 2;
    FileLock entering = lock(channel, door, false);
    lock(channel, door + (asFollower ? BY_HAND : FOLLOWERS), false).release();
    lock(channel, door + (asFollower ? FOLLOWERS : BY_HAND), true);
    entering.release();
  }

  private static FileLock lock(FileChannel channel, long position, boolean shared)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return channel.lock(position, 1, shared);
      } catch (OverlappingFileLockException heldHere) {
        // Java refuses to wait for another thread of the same process.
        Thread.sleep(Courier.RETRY_PAUSE_MS);
      }
    }
  }

  /** Whether any follower has had a turn in the file's folder. */
  boolean isFollowed() {
    return isFollowed;
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
