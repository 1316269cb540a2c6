package dev.insitu.replication.mirror;

import dev.insitu.host.Folders;
import dev.insitu.protocol.message.Message;
import dev.insitu.replication.ReplicatedLog;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A snapshot that a voter has made for one mirror, cut into parts that the mirror asks for. The
 * voter does not need it, so nothing here throws: a snapshot that can't be saved or read is {@link
 * #failure failed}.
 */
final class SnapshotUpload {
  static final int PART_BYTES = 256 << 10;

  private record Part(Path file, long position, int length, boolean endsFile) {}

  private final long id = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final Path folder;
  private final ReplicatedLog.Replica replica;
  private CompletableFuture<List<Part>> parts;

  SnapshotUpload(Path parent, ReplicatedLog.Replica replica) {
    this.replica = replica;
    folder = parent.resolve(Long.toHexString(id));
    try {
      parts = replica.saveSnapshot(Files.createDirectories(folder)).thenApply(saved -> cut());
    } catch (IOException | UncheckedIOException failure) {
      parts = CompletableFuture.failedFuture(failure);
    }
  }

  private List<Part> cut() {
    List<Part> all = new ArrayList<>();
    try {
      for (Path file : Folders.list(folder)) {
        long size = Files.size(file);
        for (long position = 0; position == 0 || position < size; position += PART_BYTES) {
          int length = (int) Math.min(PART_BYTES, size - position);
          all.add(new Part(file, position, length, position + length == size));
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return all;
  }

  /** Its id while it can be read, and otherwise 0. */
  long idIfReady() {
    return savedParts().isEmpty() ? 0 : id;
  }

  Optional<Throwable> failure() {
    return parts.handle((saved, failure) -> Optional.ofNullable(failure)).getNow(Optional.empty());
  }

  private List<Part> savedParts() {
    return parts.isDone() && !parts.isCompletedExceptionally() ? parts.join() : List.of();
  }

  Optional<Message.SnapshotPart> read(int number) {
    List<Part> all = savedParts();
    if (number < 0 || number >= all.size()) {
      return Optional.empty();
    }
    Part part = all.get(number);
    byte[] bytes = new byte[part.length];
    try (RandomAccessFile file = new RandomAccessFile(part.file.toFile(), "r")) {
      file.seek(part.position);
      file.readFully(bytes);
      // Checking a file after its last part was read covers all its parts.
      if (part.endsFile) {
        replica.checkSnapshotFile(part.file);
      }
    } catch (IOException failure) {
      parts = CompletableFuture.failedFuture(failure);
      return Optional.empty();
    }
    return Optional.of(
        new Message.SnapshotPart(
            id, number, all.size(), part.file.getFileName().toString(), ByteBuffer.wrap(bytes)));
  }

  /** What this fails to delete goes with the voter's next start. */
  void discard() {
    parts.whenComplete(
        (saved, failure) -> {
          try {
            Folders.delete(folder);
          } catch (IOException undeleted) {
            throw new UncheckedIOException(undeleted);
          }
        });
  }
}
