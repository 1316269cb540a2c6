package dev.insitu.cli.events;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads and writes the files in which a sender keeps its progress. A missing file is empty. */
final class Disk {
  private Disk() {}

  static long sizeOf(Path file) throws IOException {
    try {
      return Files.size(file);
    } catch (NoSuchFileException missing) {
      return 0;
    }
  }

  /** Gives fewer bytes only if the file ends first. */
  static ByteBuffer read(Path file, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return read(channel, offset, length);
    } catch (NoSuchFileException missing) {
      return ByteBuffer.allocate(0);
    }
  }

  static ByteBuffer read(FileChannel channel, long offset, int length) throws IOException {
    return ByteBuffer.wrap(Channels.newInputStream(channel.position(offset)).readNBytes(length));
  }

  /** Replaces all that the file has from the offset on. */
  static void writeFrom(long offset, Path file, byte[]... parts) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.truncate(offset).position(channel.size());
      for (byte[] part : parts) {
        Channels.newOutputStream(channel).write(part);
      }
    }
  }

  static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }

  static void syncWithFolder(Path file) throws IOException {
    sync(file);
    sync(file.resolveSibling("."));
  }
}
