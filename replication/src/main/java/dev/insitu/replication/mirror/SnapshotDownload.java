package dev.insitu.replication.mirror;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.insitu.host.Folders;
import dev.insitu.protocol.message.Message;
import dev.insitu.replication.ReplicatedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Fetches a voter's snapshot part by part, and has the mirror's replica load it. */
final class SnapshotDownload {
  private final Path folder;
  private final ReplicatedLog.Replica replica;
  private final Consumer<Message> toVoter;
  private long id;
  private int nextPart;
  private int parts;

  /** Whether a part has come since the voter last offered the snapshot. */
  private boolean progressed;

  SnapshotDownload(Path folder, ReplicatedLog.Replica replica, Consumer<Message> toVoter) {
    this.folder = folder;
    this.replica = replica;
    this.toVoter = toVoter;
  }

  /** The voter repeats its offer with every heartbeat, which makes up for a lost part. */
  void onOffer(long offeredId) {
    if (offeredId != id) {
      id = offeredId;
      nextPart = 0;
      parts = 1;
      progressed = false;
    }
    if (!progressed && nextPart < parts) {
      toVoter.accept(new Message.FetchSnapshot(id, nextPart));
    }
    progressed = false;
  }

  /** Returns whether this part was the last, so that the replica now has the snapshot. */
  boolean take(Message.SnapshotPart part) {
    if (part.id() != id || part.number() != nextPart) {
      return false;
    }
    progressed = true;
    parts = part.parts();
    if (++nextPart < parts) {
      toVoter.accept(new Message.FetchSnapshot(id, nextPart));
    }
    try {
      write(part);
      if (nextPart == parts) {
        load();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return nextPart == parts;
  }

  private void write(Message.SnapshotPart part) throws IOException {
    if (part.number() == 0) {
      Folders.delete(folder);
      Files.createDirectories(folder);
    }
    Path file = folder.resolve(part.file()).normalize();
    if (!folder.normalize().equals(file.getParent())) {
      throw new IOException("a snapshot can't have a file named " + part.file());
    }
    Files.write(file, part.bytes().array(), CREATE, APPEND);
  }

  /** The files become the mirror's store, which it opens again after a loss of power. */
  private void load() throws IOException {
    for (Path file : Folders.list(folder)) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.force(false);
      }
      replica.checkSnapshotFile(file);
    }
    // The snapshot itself says how far it reaches.
    replica.loadSnapshot(EntryTail.START, folder);
    Folders.delete(folder);
  }
}
