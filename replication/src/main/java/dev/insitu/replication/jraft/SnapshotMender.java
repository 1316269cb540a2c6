package dev.insitu.replication.jraft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.insitu.host.Folders;
import dev.insitu.replication.LogSettings;
import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.disk.LogStore;
import dev.insitu.replication.disk.SegmentedLog;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import dev.insitu.transport.LinkCounters;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a damaged snapshot with another member's, while this member is out of service. A
 * snapshot holds only committed entries, so this needs no consensus. The member keeps its log and
 * its votes, and gives up the damaged files only once it has sound ones.
 */
public final class SnapshotMender {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotMender.class);
  private static final int PART_BYTES = 1 << 20;
  private static final long RETRY_MS = 500;

  /**
   * Asks for the bytes of a file in the snapshot that ends at this index. Without a file, it asks
   * for the index and the files of the latest snapshot, which must not end before this index.
   */
  private record Request(long index, long offset, String file) {
    byte[] encode() {
      byte[] name = file.getBytes(UTF_8);
      ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES + name.length);
      return bytes.putLong(index).putLong(offset).put(name).array();
    }

    static Request decode(byte[] body) {
      ByteBuffer bytes = ByteBuffer.wrap(body);
      return new Request(bytes.getLong(), bytes.getLong(), UTF_8.decode(bytes).toString());
    }
  }

  private final LogSettings settings;
  private final LogFolder folder;
  private final CountDownLatch stopping;

  public SnapshotMender(LogSettings settings, LogFolder folder, CountDownLatch stopping) {
    this.settings = settings;
    this.folder = folder;
    this.stopping = stopping;
  }

  /**
   * Returns once the snapshot is replaced, or the member is stopping.
   *
   * @param keepsDamaged whether the old files go to {@link LogFolder#damaged}, or are deleted
   */
  public void mend(LinkCounters counters, boolean keepsDamaged)
      throws IOException, InterruptedException {
    SnapshotFiles.clearRejection(folder);
    Path fetched = folder.mending();
    Folders.delete(fetched);
    Files.createDirectories(fetched);
    long leastIndex =
        SegmentedLog.firstIndexIn(folder).orElse(new LatestSnapshot(folder).index() + 1) - 1;
    // A log that was never trimmed needs no snapshot.
    if (leastIndex == 0 || fetchFromAny(leastIndex, counters)) {
      LogFolder.sync(fetched);
      Path damaged = folder.current().resolve("snapshots.damaged");
      Folders.delete(damaged);
      Files.move(folder.snapshots(), keepsDamaged ? folder.placeForDamagedSnapshots() : damaged);
      Files.move(fetched, folder.snapshots());
      LogFolder.sync(folder.current());
      Folders.delete(damaged);
    }
  }

  private boolean fetchFromAny(long leastIndex, LinkCounters counters)
      throws IOException, InterruptedException {
    try (Peers peers =
        new Peers(settings, ForkJoinPool.commonPool(), CompactFrameCodec::new, counters)) {
      peers.setLogId(LogStore.identityIn(folder).id());
      peers.open((caller, call, body) -> Peers.refuse("this member's snapshot is damaged"));
      // The replica may reject a peer's snapshot too, so the next mending must be able to take
      // another.
      List<String> others = new ArrayList<>(settings.others());
      Collections.shuffle(others);
      while (!stopping.await(RETRY_MS, TimeUnit.MILLISECONDS)) {
        for (String other : others) {
          try {
            fetch(peers, other, leastIndex);
            LOG.info("{}: has fetched a sound snapshot from {}", settings.self(), other);
            return true;
          } catch (IOException | CompletionException failure) {
            LOG.debug("{} has given no sound snapshot: {}", other, failure.getMessage());
          }
        }
      }
      return false;
    }
  }

  private void fetch(Peers peers, String other, long leastIndex) throws IOException {
    byte[] offer = ask(peers, other, new Request(leastIndex, 0, ""));
    List<String> lines = new String(offer, UTF_8).lines().toList();
    long index = Long.parseLong(lines.get(0));
    Folders.delete(folder.mending());
    Path target = Files.createDirectories(folder.mending().resolve(LatestSnapshot.nameOf(index)));
    for (String name : lines.subList(1, lines.size())) {
      Path file = fileIn(target, name);
      byte[] part;
      long offset = 0;
      do {
        part = ask(peers, other, new Request(index, offset, name));
        Files.write(file, part, CREATE, APPEND);
        offset += part.length;
      } while (part.length == PART_BYTES);
      LogFolder.sync(file);
    }
    LogFolder.sync(target);
    SnapshotFiles.checkLatestIn(folder.mending(), Long.MAX_VALUE);
  }

  private byte[] ask(Peers peers, String other, Request request) throws IOException {
    if (stopping.getCount() == 0) {
      throw new IOException("the log is closed");
    }
    return peers.call(other, Call.READ_SNAPSHOT, request.encode()).join();
  }

  /**
   * Answers {@link Call#READ_SNAPSHOT}.
   *
   * @param onTooOld is run if the caller needs a newer snapshot than the latest
   * @param onRead is run if the caller is in the middle of fetching it
   */
  public static byte[] answer(
      LatestSnapshot latest, byte[] body, Runnable onTooOld, Runnable onRead) throws IOException {
    Request request = Request.decode(body);
    if (!request.file().isEmpty()) {
      onRead.run();
      return read(
          latest, fileIn(latest.folderOf(request.index()), request.file()), request.offset());
    }
    long index = latest.index();
    if (index < request.index()) {
      onTooOld.run();
      throw new IOException("this member's snapshot is too old");
    }
    return LogFolder.list(latest.folderOf(index)).stream()
        .map(file -> file.getFileName().toString())
        .collect(Collectors.joining("\n", index + "\n", ""))
        .getBytes(UTF_8);
  }

  private static byte[] read(LatestSnapshot latest, Path path, long offset) throws IOException {
    if (offset == 0) {
      latest.check(path);
    }
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      byte[] part = new byte[(int) Math.min(PART_BYTES, file.length() - offset)];
      file.seek(offset);
      file.readFully(part);
      return part;
    }
  }

  private static Path fileIn(Path snapshot, String name) throws IOException {
    Path file = snapshot.resolve(name).normalize();
    if (!snapshot.normalize().equals(file.getParent())) {
      throw new IOException("a snapshot can't have a file named " + name);
    }
    return snapshot.resolve(name);
  }
}
