package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import dev.insitu.replication.disk.DamagedFileException;
import dev.insitu.replication.disk.LogFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Finds and checks the files of a member's latest snapshot, which a newer one may replace. */
public final class LatestSnapshot {
  private static final String PREFIX = Snapshot.JRAFT_SNAPSHOT_PREFIX;

  private final Path snapshots;

  public LatestSnapshot(LogFolder folder) {
    snapshots = folder.snapshots();
  }

  static String nameOf(long index) {
    return PREFIX + index;
  }

  /** The index of its last entry, or 0 if there is no snapshot. */
  long index() throws IOException {
    return LogFolder.list(snapshots).stream()
        .map(folder -> folder.getFileName().toString())
        .filter(name -> name.matches(PREFIX + "\\d{1,18}"))
        .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
        .reduce(0, Math::max);
  }

  Path folder() throws IOException {
    return folderOf(index());
  }

  Path folderOf(long index) {
    return snapshots.resolve(nameOf(index));
  }

  public List<Path> replicaFiles() throws IOException {
    return index() == 0 ? List.of() : SnapshotFiles.replicaFiles(folder());
  }

  /** Throws if the file is damaged. One whose snapshot has been replaced no longer matters. */
  public void check(Path file) throws IOException {
    try {
      SnapshotFiles.checkFile(file);
    } catch (IOException failure) {
      if (Files.exists(file) && folder().equals(file.getParent())) {
        throw new DamagedFileException(file, "it does not match its snapshot's manifest");
      }
    }
  }
}
