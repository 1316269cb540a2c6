package dev.insitu.node.replication.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.insitu.node.replication.LogSettings;
import dev.insitu.node.replication.RatisOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A member's directory: Ratis's files and our marker under {@code raft}, and the latest damaged
 * data under {@code damaged}.
 */
public final class LogFiles {
  private static final int MARKER_BYTES = 3 * Long.BYTES;
  private static final Pattern CLOSED_SEGMENT = Pattern.compile("log_\\d+-(\\d+)");

  private final Path root;
  private final RaftGroupId group;
  private @Nullable FileTime namesSyncedAsOf;

  public LogFiles(LogSettings settings) {
    this.root = settings.directory();
    this.group =
        RaftGroupId.valueOf(
            UUID.nameUUIDFromBytes(settings.group().getBytes(StandardCharsets.UTF_8)));
  }

  public RaftGroupId group() {
    return group;
  }

  public Path storage() {
    return root.resolve("raft");
  }

  public Path segments() {
    return groupFolder().resolve("current");
  }

  /** The last entry of the last segment that is closed, or -1. */
  public long lastClosedIndex() throws IOException {
    if (Files.notExists(segments())) {
      return -1;
    }
    try (Stream<Path> paths = Files.list(segments())) {
      return paths
          .map(path -> CLOSED_SEGMENT.matcher(path.getFileName().toString()))
          .filter(Matcher::matches)
          .mapToLong(name -> Long.parseLong(name.group(1)))
          .max()
          .orElse(-1);
    }
  }

  private Path groupFolder() {
    return storage().resolve(group.getUuid().toString());
  }

  public Path damaged() {
    return root.resolve("damaged");
  }

  public Path markerFile() {
    return storage().resolve("marker");
  }

  /** Keeps other processes out until the channel is closed. Repairs need that before Ratis runs. */
  public FileChannel lock() throws IOException {
    Files.createDirectories(root);
    FileChannel channel = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException heldByThisProcess) {
      // Refused like any other holder.
    }
    channel.close();
    throw new IOException(root + " is in use by another node");
  }

  /** The last entry that was trimmed away, with index -1 if none was. */
  TermIndex readMarker() throws IOException {
    if (Files.notExists(markerFile())) {
      return TermIndex.INITIAL_VALUE;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(markerFile()));
    if (bytes.limit() != MARKER_BYTES || bytes.getLong(2 * Long.BYTES) != checksum(bytes)) {
      throw new LogRepair.Damage(markerFile(), "its checksum is wrong");
    }
    return TermIndex.valueOf(bytes.getLong(), bytes.getLong());
  }

  void writeMarker(TermIndex marker) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(MARKER_BYTES);
    bytes.putLong(marker.getTerm()).putLong(marker.getIndex()).putLong(checksum(bytes));
    try (OutputStream out = new AtomicFileOutputStream(markerFile().toFile())) {
      out.write(bytes.array());
    }
    sync(storage());
  }

  private static long checksum(ByteBuffer marker) {
    CRC32 checksum = new CRC32();
    checksum.update(marker.array(), 0, 2 * Long.BYTES);
    return checksum.getValue();
  }

  /** Makes the names of new segments durable, at no cost while there are none. */
  synchronized void syncSegmentNames() throws IOException {
    FileTime changed = Files.getLastModifiedTime(segments());
    if (!changed.equals(namesSyncedAsOf)) {
      sync(segments());
      namesSyncedAsOf = changed;
    }
  }

  /** Makes the directories that Ratis has created durable. */
  public void syncDirectories() throws IOException {
    for (Path directory : List.of(segments(), groupFolder(), storage(), root)) {
      sync(directory);
    }
  }

  /** Fails unless the disk takes a whole segment, so that a full one is not retried in vain. */
  public void proveWritable() throws IOException {
    Path probe = root.resolve("probe");
    try (FileChannel channel = FileChannel.open(probe, CREATE, WRITE)) {
      ByteBuffer block = ByteBuffer.allocate(64 << 10);
      while (channel.position() < RatisOptions.SEGMENT_SIZE.getSize()) {
        channel.write(block.clear());
      }
      channel.force(true);
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  private static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }
}
