package dev.insitu.cli.events;

import dev.insitu.host.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * Reads what a follower of 0.5.0 to 0.7.0 noted of the parcel that it had under way.
 *
 * <p>A log begins with the name of a site, padded with zeros. An entry has a key, a long, the
 * number of rows as an int, and for each row its line plus the fingerprint of the keys' salt.
 */
final class OldBatchLogs {
  private static final int NAME_BYTES = 256;
  private static final int KEY_BYTES = 32;
  private static final int HEAD_BYTES = KEY_BYTES + Long.BYTES + Integer.BYTES;

  /** A batch that was tried. Only its site knows whether it was saved. */
  record Batch(String key, List<Long> lines) {}

  private OldBatchLogs() {}

  /** Those of another salt have lines that the parcel lacks. */
  static List<Batch> read(Path folder, String salt) throws IOException {
    long base = Fingerprints.of(salt);
    List<Batch> batches = new ArrayList<>();
    for (Path file : Files.isDirectory(folder) ? Folders.list(folder) : List.<Path>of()) {
      ByteBuffer log = ByteBuffer.wrap(Files.readAllBytes(file));
      log.position(Math.min(NAME_BYTES, log.limit()));
      while (log.remaining() >= HEAD_BYTES) {
        int start = log.position();
        int count = log.position(start + KEY_BYTES + Long.BYTES).getInt();
        if (count <= 0 || count > log.remaining() / Long.BYTES) {
          break;
        }
        List<Long> lines = new ArrayList<>();
        while (lines.size() < count) {
          lines.add(log.getLong() - base);
        }
        batches.add(
            new Batch(HexFormat.of().formatHex(log.array(), start, start + KEY_BYTES), lines));
      }
    }
    return batches;
  }
}
