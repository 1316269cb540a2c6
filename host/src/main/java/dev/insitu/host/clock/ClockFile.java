package dev.insitu.host.clock;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.insitu.protocol.clock.ClockMemory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link ClockMemory} as one line with a checksum. The line has a fixed length and is
 * overwritten in place, which costs the disk one write and leaves the log's syncs alone.
 */
public final class ClockFile {
  private static final Logger LOG = LoggerFactory.getLogger(ClockFile.class);
  private static final int LINE_BYTES = 160;

  private final Path file;

  public ClockFile(Path file) {
    this.file = file;
  }

  /** A node can start without a memory, so a missing or damaged one is no failure. */
  public Optional<ClockMemory> read() {
    try {
      String line = Files.readString(file, US_ASCII);
      String[] words = line.split(" ", -1);
      ClockMemory memory =
          new ClockMemory(
              Long.parseLong(words[0]),
              words[1],
              Long.parseLong(words[2]),
              Long.parseLong(words[3]));
      if (line.startsWith(lineOf(memory))) {
        return Optional.of(memory);
      }
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException damage) {
      // It is reported below, like a wrong checksum.
    }
    LOG.warn("{} is damaged, so this node starts with no memory of cluster time", file);
    return Optional.empty();
  }

  void write(ClockMemory memory) throws IOException {
    boolean first = !Files.exists(file);
    if (first) {
      // A coordinator that mirrors the log keeps nothing else, so nobody has made its folder.
      Files.createDirectories(file.toAbsolutePath().getParent());
    }
    Files.writeString(file, lineOf(memory), US_ASCII, CREATE, WRITE, DSYNC);
    if (first) {
      try (FileChannel folder = FileChannel.open(file.toAbsolutePath().getParent(), READ)) {
        folder.force(true);
      }
    }
  }

  private static String lineOf(ClockMemory memory) {
    String text =
        memory.clusterMs() + " " + memory.boot() + " " + memory.bootMs() + " " + memory.wallMs();
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(US_ASCII));
    String line = text + " " + Long.toHexString(checksum.getValue());
    return line + " ".repeat(Math.max(0, LINE_BYTES - 1 - line.length())) + "\n";
  }
}
