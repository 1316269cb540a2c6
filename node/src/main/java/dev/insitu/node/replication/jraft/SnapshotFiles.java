package dev.insitu.node.replication.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import dev.insitu.node.replication.disk.DamagedFileException;
import dev.insitu.node.replication.disk.LogFolder;
import dev.insitu.node.replication.disk.LogPosition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Adds a manifest to each snapshot, with its position and the size and checksum of each of the
 * replica's files. The library neither syncs nor checks those files.
 */
public final class SnapshotFiles {
  private static final String MANIFEST = "log.manifest";

  /** A store's big files are links that cost nothing to save, and would cost much to read. */
  private static final int LARGEST_CHECKED_BYTES = 1 << 20;

  static {
    ProcessSetup.setProperties();
  }

  private SnapshotFiles() {}

  /** Checks the latest snapshot before the library opens it, and returns its last entry. */
  public static LogPosition checkLatest(LogFolder folder) throws IOException {
    var storage = new LocalSnapshotStorage(folder.snapshots().toString(), "", new RaftOptions());
    if (!storage.init(null)) {
      throw new IOException("can't use " + folder.snapshots());
    } else if (storage.getLastSnapshotIndex() == 0) {
      return LogPosition.NONE;
    }
    try (SnapshotReader reader = storage.open()) {
      if (reader == null) {
        throw new DamagedFileException(folder.snapshots(), "the list of its files is unreadable");
      }
      return check(reader);
    } catch (RuntimeException | OutOfMemoryError e) {
      // The library believes any length that it finds in that list.
      throw new DamagedFileException(folder.snapshots(), "the list of its files is nonsense");
    }
  }

  static LogPosition check(SnapshotReader reader) throws IOException {
    Path folder = Path.of(reader.getPath());
    SnapshotMeta meta = reader.load();
    var position = new LogPosition(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
    Path manifest = folder.resolve(MANIFEST);
    if (Files.notExists(manifest)
        || !Files.readString(manifest, StandardCharsets.ISO_8859_1)
            .equals(manifestOf(folder, position))) {
      throw new DamagedFileException(folder, "it does not match its manifest");
    }
    return position;
  }

  /** Makes the files that the replica has written durable, and tells the library of them. */
  static void finish(SnapshotWriter writer, LogPosition position) throws IOException {
    Path folder = Path.of(writer.getPath());
    Files.writeString(folder.resolve(MANIFEST), manifestOf(folder, position));
    for (Path file : LogFolder.list(folder)) {
      LogFolder.sync(file);
      writer.addFile(file.getFileName().toString());
    }
  }

  static List<Path> replicaFiles(Path folder) throws IOException {
    List<String> ours = List.of(MANIFEST, Snapshot.JRAFT_SNAPSHOT_META_FILE);
    return LogFolder.list(folder).stream()
        .filter(file -> !ours.contains(file.getFileName().toString()))
        .toList();
  }

  private static String manifestOf(Path folder, LogPosition position) throws IOException {
    StringBuilder text = new StringBuilder(position.term() + " " + position.index() + "\n");
    for (Path file : replicaFiles(folder)) {
      CRC32C checksum = new CRC32C();
      if (Files.size(file) <= LARGEST_CHECKED_BYTES) {
        checksum.update(Files.readAllBytes(file));
      }
      text.append(
          "%s %d %d\n".formatted(file.getFileName(), Files.size(file), checksum.getValue()));
    }
    return text.toString();
  }
}
