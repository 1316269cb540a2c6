package dev.insitu.replication.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Rereads files that never change, round and round, at a pace that leaves the disk free. */
public final class FileScrubber {
  /** At a step a second, one round of 10 GB takes about 20 minutes. */
  private static final long STEP_BYTES = 8 << 20;

  /** The files, any of which may be deleted at any time. */
  public interface Source {
    List<Path> list() throws IOException;
  }

  /** Reads a whole file, and throws if it is damaged. */
  public interface Check {
    void run(Path file) throws IOException;
  }

  private final Source source;
  private final Check check;
  private final Queue<Path> round = new ArrayDeque<>();

  /** It is below 0 after a large file, until enough steps have paid for that. */
  private long creditBytes;

  public FileScrubber(Source source, Check check) {
    this.source = source;
    this.check = check;
  }

  /** Checks the next few files, and throws if one is damaged. Returns whether a round has ended. */
  public boolean step() throws IOException {
    creditBytes = Math.min(creditBytes, 0) + STEP_BYTES;
    try {
      if (round.isEmpty()) {
        round.addAll(source.list());
      }
    } catch (NoSuchFileException replaced) {
      return false;
    }
    while (creditBytes > 0 && !round.isEmpty()) {
      checkUnlessDeleted(round.remove());
    }
    return round.isEmpty();
  }

  private void checkUnlessDeleted(Path file) throws IOException {
    try {
      creditBytes -= Files.size(file);
      check.run(file);
    } catch (IOException failure) {
      if (Files.exists(file)) {
        throw failure;
      }
    }
  }
}
