package dev.insitu.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the {@link WriteMark} in the machine's shared memory.
 *
 * <p>A file system that is rolled back in place looks just as it would after a crash. This copy
 * outlives the process and is no part of any snapshot, so it still names the entries that are gone.
 */
public final class MemoryMark {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryMark.class);
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  /** Beside each mark lies a link to its log, by which those of deleted logs are found. */
  private static final String LINK_SUFFIX = ".log";

  private MemoryMark() {}

  /** Another volume under the same path has a mark of its own. */
  public static Path fileOf(LogFolder log) throws IOException {
    String name = log.current().toRealPath() + " " + Files.getAttribute(log.current(), "fileKey");
    return SHARED_MEMORY
        .resolve("insitu-" + ownUser())
        .resolve(UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString());
  }

  /** There is none on a machine without shared memory that this process can use. */
  static Optional<WriteMark> open(LogFolder log) {
    try {
      Path file = fileOf(log);
      Path folder = file.resolveSibling("");
      createPrivately(folder);
      deleteOrphans(folder);
      Path link = Path.of(file + LINK_SUFFIX);
      if (Files.notExists(link, NOFOLLOW_LINKS)) {
        Files.createSymbolicLink(link, log.current().toRealPath());
      }
      if (Files.notExists(file) || Files.size(file) == 0) {
        // This takes its page, so no later write can fail for want of room.
        Files.write(file, new byte[1]);
      }
      return Optional.of(new WriteMark(file));
    } catch (IOException failure) {
      LOG.info(
          "{} can't be used, so only other nodes can notice a rollback of this disk: {}",
          SHARED_MEMORY,
          failure.toString());
      return Optional.empty();
    }
  }

  private static Object ownUser() throws IOException {
    return Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }

  private static void createPrivately(Path folder) throws IOException {
    try {
      Files.createDirectory(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (FileAlreadyExistsException earlier) {
      if (!Files.getAttribute(folder, "unix:uid", NOFOLLOW_LINKS).equals(ownUser())) {
        throw new IOException(folder + " belongs to another user", earlier);
      }
    }
  }

  private static void deleteOrphans(Path folder) throws IOException {
    for (Path mark : LogFolder.list(folder)) {
      Path link = Path.of(mark + LINK_SUFFIX);
      if (Files.isSymbolicLink(link) && Files.notExists(link)) {
        Files.deleteIfExists(mark);
        Files.deleteIfExists(link);
      }
    }
  }
}
