package dev.insitu.cli.events;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.insitu.cli.Failures;
import dev.insitu.host.Folders;
import dev.insitu.protocol.clock.Time;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A folder with a {@link BatchLog} for each time that a file was lately sent to a site. */
final class SentFiles {
  /** A log is of no use once the sites have forgotten its keys. */
  private static final long KEPT_MS = 2 * Time.KEPT_MS;

  private static final int UNENDED_ROW_BYTES = 3 * Long.BYTES + Integer.BYTES;
  private static final Pattern NAME =
      Pattern.compile(
          "\\d+-(\\p{XDigit}{16})-(\\p{XDigit}{16})-(\\d{1,18})-(\\p{XDigit}{16})-.+\\.batches");

  /**
   * One sending of one file.
   *
   * @param source the fingerprint of the file's path and its site
   * @param firstRow the fingerprint of its first good row
   * @param firstLine the line of that row
   * @param firstText the fingerprint of that row as it was sent, without the columns left out
   */
  record Sending(long source, long firstRow, long firstLine, long firstText, BatchLog log) {}

  /** A last row without a line break, which its writer may not have finished. */
  record UnendedRow(long line, long fingerprint, int length, long text) {
    boolean isStartOf(Row row) {
      return row.line() == line
          && row.written().length() > length
          && Fingerprints.of(row.written().substring(0, length)) == text;
    }
  }

  private final @Nullable Path folder;
  private final List<Sending> sendings = new ArrayList<>();

  private SentFiles(@Nullable Path folder) {
    this.folder = folder;
  }

  static SentFiles none() {
    return new SentFiles(null);
  }

  static SentFiles in(Path folder) throws IOException {
    SentFiles sent = new SentFiles(Files.createDirectories(folder));
    if (!Files.isWritable(folder)) {
      throw new IOException(folder + " can't be written");
    }
    for (Path file : Folders.list(folder)) {
      Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
      if (System.currentTimeMillis() - file.toFile().lastModified() > KEPT_MS) {
        Files.deleteIfExists(file);
      } else if (name.matches()) {
        sent.sendings.add(
            new Sending(
                HexFormat.fromHexDigitsToLong(name.group(1)),
                HexFormat.fromHexDigitsToLong(name.group(2)),
                Long.parseLong(name.group(3)),
                HexFormat.fromHexDigitsToLong(name.group(4)),
                new BatchLog(file)));
      }
    }
    return sent;
  }

  /** The user's own folder, or for a user without a home, one in the rejects folder. */
  static SentFiles ofUser(
      Map<String, String> environment, @Nullable Path rejects, Consumer<String> notes)
      throws IOException {
    String given = environment.getOrDefault("XDG_STATE_HOME", "");
    String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
    Path state = given.isEmpty() ? Path.of(home, ".local", "state") : Path.of(given);
    try {
      return in(state.resolve("insitu/sent"));
    } catch (IOException unusable) {
      if (rejects != null) {
        return in(rejects.resolve(".insitu-sent"));
      }
      notes.accept(
          "warning: %s; set XDG_STATE_HOME, or a file that is changed and sent again may be saved twice"
              .formatted(Failures.describe(unusable)));
      return none();
    }
  }

  /** The oldest first. */
  List<Sending> all() {
    return sendings;
  }

  /** Those that were sent from this path, by their lines. */
  Map<Long, UnendedRow> unendedRowsOf(String path) throws IOException {
    Map<Long, UnendedRow> rows = new HashMap<>();
    if (folder != null) {
      ByteBuffer all = Disk.read(unendedRowsIn(folder, path), 0, Integer.MAX_VALUE);
      while (all.remaining() >= UNENDED_ROW_BYTES) {
        UnendedRow row = new UnendedRow(all.getLong(), all.getLong(), all.getInt(), all.getLong());
        rows.put(row.line(), row);
      }
    }
    return rows;
  }

  void onUnended(String path, Row row, long fingerprint) throws IOException {
    if (folder != null) {
      ByteBuffer entry = ByteBuffer.allocate(UNENDED_ROW_BYTES).putLong(row.line());
      entry.putLong(fingerprint).putInt(row.written().length());
      entry.putLong(Fingerprints.of(row.written()));
      Files.write(unendedRowsIn(folder, path), entry.array(), CREATE, APPEND);
    }
  }

  private static Path unendedRowsIn(Path folder, String path) {
    return folder.resolve("%016x.unended".formatted(Fingerprints.of(path)));
  }

  /** Null if nothing is kept. */
  @Nullable BatchLog begin(long source, long firstRow, long firstLine, long firstText) {
    if (folder == null) {
      return null;
    }
    String name =
        "%d-%016x-%016x-%d-%016x-%s.batches"
            .formatted(
                System.currentTimeMillis(),
                source,
                firstRow,
                firstLine,
                firstText,
                UUID.randomUUID());
    BatchLog log = new BatchLog(folder.resolve(name));
    sendings.add(new Sending(source, firstRow, firstLine, firstText, log));
    return log;
  }
}
