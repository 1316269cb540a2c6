package dev.insitu.cli.events;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.insitu.cli.Failures;
import dev.insitu.host.Folders;
import dev.insitu.protocol.clock.Time;
import dev.insitu.reference.trace.Lines;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A folder with a {@link BatchLog} for each time that a file was lately sent to a site. */
final class SentFiles {
  /** A log is of no use once the sites have forgotten its keys. */
  private static final long KEPT_MS = 2 * Time.KEPT_MS;

  /** They take 4 MB. Once most are set, they no longer spare a new file the reading of all logs. */
  private static final int MARKS = 1 << 25;

  private static final String FOLLOWERS = "followed";
  private static final int UNENDED_ROW_BYTES = 3 * Long.BYTES + Integer.BYTES;
  private static final Pattern NAME =
      Pattern.compile(
          "\\d+-(\\p{XDigit}{16})-(\\p{XDigit}{16})-(\\d{1,18})-(\\p{XDigit}{16})"
              + "(?:-(\\p{XDigit}{16})-(\\p{XDigit}{16})-(\\d{1,18}))?-.+\\.batches");

  /**
   * One sending of one file.
   *
   * @param source the fingerprint of the file's path and its site, or a followed file's start
   * @param firstRow the fingerprint of the site's first row with a time
   * @param firstLine the line of that row
   * @param firstText the fingerprint of the site's first row as it was sent, without the columns
   *     left out. A follower's log has that of its file's path here.
   */
  record Sending(
      long source,
      long firstRow,
      long firstLine,
      long firstText,
      FileTop.Origin origin,
      BatchLog log) {
    boolean wasFollowedAt(long path) {
      return firstRow == 0 && firstText == path;
    }
  }

  /**
   * A last row without a line break, which its writer may not have finished.
   *
   * @param place its line, or the fingerprint of the row before it. It is noted under both.
   */
  record UnendedRow(long place, long fingerprint, int length, long text) {
    /** The beginning of this row, if that is among those of {@link #unendedRowsOf}. */
    static Optional<UnendedRow> startOf(Row row, long rowBefore, Map<Long, UnendedRow> noted) {
      return Optional.ofNullable(noted.getOrDefault(rowBefore, noted.get(row.line())))
          .filter(cut -> cut.isStartOf(row));
    }

    Reject rejection(Row grown) {
      return grown.rejected(
          "it was sent before its writer had finished it, as "
              + grown.written().substring(0, length));
    }

    private boolean isStartOf(Row row) {
      return row.written().length() > length
          && Fingerprints.of(row.written().substring(0, length)) == text;
    }
  }

  private final @Nullable Path folder;
  private final List<Sending> sendings = new ArrayList<>();
  private final Set<Path> known = new HashSet<>();

  /** For each row of so many of the first sendings, the bit that its fingerprint ends in. */
  private BitSet marks = new BitSet();

  private int marked;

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
      if (!file.endsWith(FOLLOWERS)
          && !file.toString().endsWith(FolderLock.SUFFIX)
          && System.currentTimeMillis() - file.toFile().lastModified() > KEPT_MS) {
        Files.deleteIfExists(file);
      } else {
        sent.add(file);
      }
    }
    return sent;
  }

  private void add(Path file) {
    if (!known.add(file)) {
      return;
    }
    Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
    if (name.matches()) {
      IntToLongFunction hex = group -> HexFormat.fromHexDigitsToLong(name.group(group));
      sendings.add(
          new Sending(
              hex.applyAsLong(1),
              hex.applyAsLong(2),
              Long.parseLong(name.group(3)),
              hex.applyAsLong(4),
              name.group(5) == null
                  ? FileTop.Origin.UNKNOWN
                  : new FileTop.Origin(
                      hex.applyAsLong(5), hex.applyAsLong(6), Long.parseLong(name.group(7))),
              new BatchLog(file)));
    }
  }

  /** Where senders that follow folders have their logs, of which there may be very many. */
  SentFiles ofFollowers() throws IOException {
    return folder == null ? none() : in(folder.resolve(FOLLOWERS));
  }

  SentFiles withThoseOfFollowers() throws IOException {
    SentFiles followers = ofFollowers();
    sendings.addAll(0, followers.sendings);
    known.addAll(followers.known);
    return this;
  }

  /** Learns what a plain {@code send} has logged meanwhile. */
  void readAgain() throws IOException {
    addNewLogs(folder);
    marked = 0;
  }

  private void addNewLogs(@Nullable Path logs) throws IOException {
    if (logs != null && Files.isReadable(logs)) {
      Folders.list(logs).forEach(this::add);
    }
  }

  /**
   * Waits until no follower is sending from its folder or from a file that begins alike, and learns
   * what those have logged.
   */
  FolderLock turnToSend(Path file, long start) throws IOException, InterruptedException {
    FolderLock turn = FolderLock.NONE;
    if (folder != null && Lines.isRereadable(file)) {
      try {
        turn = FolderLock.take(folder.resolve(FOLLOWERS), file, start, false);
      } catch (IOException hasNoLocks) {
        // Only a follower needs them, and that warns of it.
      }
      addNewLogs(folder.resolve(FOLLOWERS));
      if (turn.isFollowed()) {
        marked = 0;
      }
    }
    markNewRows();
    return turn;
  }

  /**
   * Waits until no plain {@code send} has a file of its folder or one that begins alike. These must
   * be the followers' logs.
   */
  FolderLock turnToFollow(Path file, long start) throws IOException, InterruptedException {
    return folder == null ? FolderLock.NONE : FolderLock.take(folder, file, start, true);
  }

  void markNewRows() throws IOException {
    for (; marked < sendings.size(); marked++) {
      if (marks.size() < MARKS) {
        marks = new BitSet(MARKS);
      }
      sendings.get(marked).log().showNewRows(row -> marks.set(markOf(row)));
    }
  }

  private static int markOf(long row) {
    return (int) row & (MARKS - 1);
  }

  /** No more of these rows than so many were in the logs at the last {@link #markNewRows}. */
  long mostKnownOf(long[] rows) {
    return Arrays.stream(rows).filter(row -> marks.get(markOf(row))).count();
  }

  /** The path by which a file is known. */
  static String pathOf(Path file) {
    return file.toAbsolutePath().normalize().toString();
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

  /** Those that were sent from this path, or from a file with this first row, by their places. */
  Map<Long, UnendedRow> unendedRowsOf(String path, FileTop.Origin origin) throws IOException {
    Map<Long, UnendedRow> rows = new HashMap<>();
    for (Path file : filesOfUnendedRows(path, origin)) {
      ByteBuffer all = Disk.read(file, 0, Integer.MAX_VALUE);
      while (all.remaining() >= UNENDED_ROW_BYTES) {
        UnendedRow row = new UnendedRow(all.getLong(), all.getLong(), all.getInt(), all.getLong());
        rows.put(row.place(), row);
      }
    }
    return rows;
  }

  void onUnended(String path, FileTop.Origin origin, Row row, long rowBefore) throws IOException {
    ByteBuffer entries = ByteBuffer.allocate(2 * UNENDED_ROW_BYTES);
    for (long place : List.of(row.line(), rowBefore)) {
      entries.putLong(place).putLong(row.fingerprint()).putInt(row.written().length());
      entries.putLong(Fingerprints.of(row.written()));
    }
    for (Path file : filesOfUnendedRows(path, origin)) {
      Files.write(file, entries.array(), CREATE, APPEND);
    }
  }

  private List<Path> filesOfUnendedRows(String path, FileTop.Origin origin) {
    return folder == null
        ? List.of()
        : Stream.of(Fingerprints.of(path), origin.start())
            .map("%016x.unended"::formatted)
            .map(folder::resolve)
            .toList();
  }

  /** Null if nothing is kept. */
  @Nullable BatchLog begin(
      long source, long firstRow, long firstLine, long firstText, FileTop.Origin origin)
      throws IOException {
    if (folder == null) {
      return null;
    }
    String name =
        "%d-%016x-%016x-%d-%016x-%016x-%016x-%d-%s.batches"
            .formatted(
                System.currentTimeMillis(),
                source,
                firstRow,
                firstLine,
                firstText,
                origin.stream(),
                origin.start(),
                origin.line(),
                UUID.randomUUID());
    BatchLog log = new BatchLog(folder.resolve(name));
    log.nameSite("");
    known.add(folder.resolve(name));
    sendings.add(new Sending(source, firstRow, firstLine, firstText, origin, log));
    return log;
  }
}
