package dev.insitu.replication.jraft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.transfer.FileRequest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.stream.Collectors;

/**
 * Answers {@link Call#READ_SNAPSHOT} and {@link Call#READ_PIECE}.
 *
 * @param onTooOld is run if the caller needs a newer snapshot than the latest
 * @param onRead is run if the caller is in the middle of fetching it
 */
public record SnapshotServer(LatestSnapshot latest, Runnable onTooOld, Runnable onRead) {
  public byte[] answer(Call call, byte[] body) throws IOException {
    FileRequest request = FileRequest.decode(body);
    if (request.file().isEmpty()) {
      return offer(request.index());
    }
    onRead.run();
    Path path = fileIn(latest.folderOf(request.index()), request.file());
    if (call == Call.READ_SNAPSHOT && request.offset() == 0) {
      latest.check(path);
    }
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      long left = Math.max(0, file.length() - request.offset());
      byte[] part = new byte[(int) Math.min(FileRequest.bytesOf(call), left)];
      file.seek(request.offset());
      file.readFully(part);
      return part;
    }
  }

  private byte[] offer(long leastIndex) throws IOException {
    long index = latest.index();
    if (index < leastIndex) {
      onTooOld.run();
      throw new IOException("this member's snapshot is too old");
    }
    return LogFolder.list(latest.folderOf(index)).stream()
        .map(file -> file.getFileName().toString())
        .collect(Collectors.joining("\n", index + "\n", ""))
        .getBytes(UTF_8);
  }

  private static Path fileIn(Path snapshot, String name) throws IOException {
    Path file = snapshot.resolve(name).normalize();
    if (!snapshot.normalize().equals(file.getParent())) {
      throw new IOException("a snapshot can't have a file named " + name);
    }
    return snapshot.resolve(name);
  }
}
