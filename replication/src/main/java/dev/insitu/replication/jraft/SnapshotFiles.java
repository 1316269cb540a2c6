package dev.insitu.replication.jraft;

import static dev.insitu.replication.transfer.ListedFile.MANIFEST;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import dev.insitu.replication.disk.DamagedFileException;
import dev.insitu.replication.disk.FileScrubber;
import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.transfer.ListedFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Adds a manifest to each snapshot, with its position and the size and checksum of each of the
 * replica's files. The library neither syncs nor checks those files.
 */
public final class SnapshotFiles {
  private static final String UNCHECKED = "unchecked";
  private static final String REJECTED = "rejected";
  private static final long SMALL_BYTES = 4 << 20;

  /** The file that tells a marker with files from a whole state. */
  static final String MARKER = "log.marker";

  static {
    ProcessSetup.setProperties();
  }

  private SnapshotFiles() {}

  /**
   * Checks the latest snapshot before the library opens it, and returns its last entry.
   *
   * <p>The large files of a marker are left to the scrubber, as they may have gigabytes. If the
   * last run ended before that had read them all, damage may be why, and they are read now.
   */
  public static LogPosition checkLatest(LogFolder folder) throws IOException {
    if (Files.exists(folder.current().resolve(REJECTED))) {
      throw new DamagedFileException(folder.snapshots(), "it does not hold all that it should");
    }
    boolean defers =
        !Files.exists(folder.current().resolve(UNCHECKED))
            && Files.isDirectory(folder.snapshots())
            && Files.exists(new LatestSnapshot(folder).folder().resolve(MARKER));
    if (defers) {
      Files.createFile(folder.current().resolve(UNCHECKED));
    }
    return checkLatestIn(folder.snapshots(), defers ? SMALL_BYTES : Long.MAX_VALUE);
  }

  /** Makes {@link #checkLatest} fail until a {@link SnapshotMender} has cleared that. */
  public static void reject(LogFolder folder) throws IOException {
    Files.writeString(folder.current().resolve(REJECTED), "");
  }

  static void clearRejection(LogFolder folder) throws IOException {
    Files.deleteIfExists(folder.current().resolve(REJECTED));
  }

  /** The scrubber has read all files of the latest snapshot. */
  public static void markChecked(LogFolder folder) throws IOException {
    Files.deleteIfExists(folder.current().resolve(UNCHECKED));
  }

  static LogPosition checkLatestIn(Path snapshots, long mostBytes) throws IOException {
    var storage = new LocalSnapshotStorage(snapshots.toString(), "", new RaftOptions());
    if (!storage.init(null)) {
      throw new IOException("can't use " + snapshots);
    } else if (storage.getLastSnapshotIndex() == 0) {
      return LogPosition.NONE;
    }
    try (SnapshotReader reader = storage.open()) {
      if (reader == null) {
        throw new DamagedFileException(snapshots, "the list of its files is unreadable");
      }
      return check(reader, mostBytes);
    } catch (RuntimeException | OutOfMemoryError e) {
      // The library believes any length that it finds in that list.
      throw new DamagedFileException(snapshots, "the list of its files is nonsense");
    }
  }

  /** Of a file with more bytes than this, only the size is checked. */
  private static LogPosition check(SnapshotReader reader, long mostBytes) throws IOException {
    Path folder = Path.of(reader.getPath());
    SnapshotMeta meta = reader.load();
    var position = new LogPosition(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
    List<String> lines = new ArrayList<>(List.of(headOf(position)));
    List<String> manifest = readManifest(folder.resolve(MANIFEST));
    for (Path file : replicaFiles(folder)) {
      long bytes = Files.size(file);
      Optional<String> unread =
          manifest.stream()
              .filter(
                  line ->
                      bytes > mostBytes && line.startsWith(file.getFileName() + " " + bytes + " "))
              .findAny();
      lines.add(unread.isPresent() ? unread.get() : lineOf(file));
    }
    if (!manifest.equals(lines)) {
      throw new DamagedFileException(folder, "it does not match its manifest");
    }
    return position;
  }

  /**
   * Makes the files that the replica has written durable, and tells the library of them. A file
   * keeps its first checksum for as long as snapshots link to it, so that each is read only once
   * and later damage is never taken for its content. The replica's own check rules out earlier
   * damage.
   */
  static void finish(
      SnapshotWriter writer, LogPosition position, Path previous, FileScrubber.Check ownCheck)
      throws IOException {
    Path folder = Path.of(writer.getPath());
    List<String> earlierLines = readManifest(previous.resolve(MANIFEST));
    List<String> lines = new ArrayList<>(List.of(headOf(position)));
    for (Path file : replicaFiles(folder)) {
      Optional<String> earlier = earlierLineOf(file, previous, earlierLines);
      if (earlier.isPresent()) {
        lines.add(earlier.get());
      } else {
        lines.add(lineOf(file));
        ownCheck.run(file);
      }
    }
    Files.write(folder.resolve(MANIFEST), lines, StandardCharsets.ISO_8859_1);
    for (Path file : LogFolder.list(folder)) {
      LogFolder.sync(file);
      writer.addFile(file.getFileName().toString());
    }
  }

  static List<Path> replicaFiles(Path folder) throws IOException {
    return LogFolder.list(folder).stream().filter(SnapshotFiles::isOfReplica).toList();
  }

  /** Throws if this is one of the replica's files, and does not match its snapshot's manifest. */
  static void checkFile(Path file) throws IOException {
    if (isOfReplica(file) && !readManifest(file.resolveSibling(MANIFEST)).contains(lineOf(file))) {
      throw new DamagedFileException(file, "it does not match its snapshot's manifest");
    }
  }

  private static boolean isOfReplica(Path file) {
    return !List.of(MANIFEST, Snapshot.JRAFT_SNAPSHOT_META_FILE)
        .contains(file.getFileName().toString());
  }

  private static List<String> readManifest(Path manifest) throws IOException {
    return Files.exists(manifest)
        ? Files.readAllLines(manifest, StandardCharsets.ISO_8859_1)
        : List.of();
  }

  private static String headOf(LogPosition position) {
    return position.term() + " " + position.index();
  }

  private static String lineOf(Path file) throws IOException {
    return ListedFile.of(file).line();
  }

  /** The line that the previous snapshot has for a file, if the two share it by a link. */
  private static Optional<String> earlierLineOf(Path file, Path previous, List<String> lines)
      throws IOException {
    Path earlier = previous.resolve(file.getFileName());
    return Files.exists(earlier) && Files.isSameFile(earlier, file)
        ? lines.stream().filter(line -> line.startsWith(file.getFileName() + " ")).findAny()
        : Optional.empty();
  }
}
