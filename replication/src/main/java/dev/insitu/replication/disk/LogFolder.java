package dev.insitu.replication.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** A member's directory: the files in use under {@code raft}, and those that were set aside. */
public class LogFolder {
  private final Path root;

  public LogFolder(Path root) {
    this.root = root;
  }

  public Path current() {
    return root.resolve("raft");
  }

  public Path snapshots() {
    return current().resolve("snapshots");
  }

  public Path damaged() {
    return root.resolve("damaged");
  }

  /** Holds the files of another member's snapshot, until they have all come. */
  public Path incoming() {
    return root.resolve("incoming");
  }

  /** Where those become a snapshot that can replace a damaged one. */
  public Path mending() {
    return root.resolve("mending");
  }

  Path intactMark() {
    return current().resolve("intact");
  }

  Path forcedMark() {
    return root.resolve("forced");
  }

  void syncRoot() throws IOException {
    sync(root);
  }

  /** Keeps other processes out until the channel is closed. */
  public FileChannel lock() throws IOException {
    Files.createDirectories(root);
    FileChannel channel = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException heldByThisProcess) {
      // It is refused like any other holder.
    }
    channel.close();
    throw new IOException(root + " is in use by another node");
  }

  /** Makes the folders that are missing, and makes their names durable. */
  public void create() throws IOException {
    Files.createDirectories(snapshots());
    for (Path folder : List.of(current(), root, root.toAbsolutePath().getParent())) {
      sync(folder);
    }
  }

  /** Moves all files to {@link #damaged}, in place of what was there. */
  public void setAside() throws IOException {
    clearDamaged();
    Files.move(current(), damaged());
    create();
  }

  /** Keeps all files, which are of a log that the group has left, in a folder of their own. */
  public Path keepSuperseded() throws IOException {
    Path kept = moveToSuperseded(current());
    create();
    return kept;
  }

  /** Until the member has caught up, what it set aside may be the only copy of a batch. */
  private void clearDamaged() throws IOException {
    if (Files.exists(intactMark())) {
      FileUtils.deleteDirectory(damaged().toFile());
    } else if (Files.exists(damaged())) {
      moveToSuperseded(damaged());
    }
  }

  private Path moveToSuperseded(Path folder) throws IOException {
    Path parent = Files.createDirectories(root.resolve("superseded"));
    int number = 1;
    while (Files.exists(parent.resolve(Integer.toString(number)))) {
      number++;
    }
    Path kept = Files.move(folder, parent.resolve(Integer.toString(number)));
    sync(parent);
    return kept;
  }

  /** Copies one file to {@link #damaged}, in place of what was there. */
  void keepCopy(Path file) throws IOException {
    clearDamaged();
    Files.copy(file, Files.createDirectories(damaged()).resolve(file.getFileName()));
  }

  /** Where snapshots that are being replaced can be kept, in place of what was there. */
  public Path placeForDamagedSnapshots() throws IOException {
    clearDamaged();
    return Files.createDirectories(damaged()).resolve(snapshots().getFileName());
  }

  /** Fails unless the disk takes a whole segment, so that a full one is not retried in vain. */
  public void proveWritable() throws IOException {
    Path probe = root.resolve("probe");
    try {
      sync(Files.write(probe, new byte[SegmentedLog.SEGMENT_BYTES]));
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  /** Tests hold this object's monitor to make the disk hang. */
  synchronized void sync(Segment segment) throws IOException {
    segment.sync();
  }

  /** Tests override it to learn what a power cut would leave of the mark. */
  void sync(WriteMark mark) throws IOException {
    mark.sync();
  }

  /** Syncs a file, or the names in a folder. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  /** A folder's content, sorted by name. */
  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.sorted().toList();
    }
  }
}
