package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.insitu.cli.Output;
import dev.insitu.host.Folders;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the follower of a folder keeps on disk. A parcel is written down before it leaves, and every
 * later step can be repeated. So after a crash it is simply sent and entered again.
 */
final class Ledger implements Closeable {
  private static final String BOOKMARK = ".bookmark";
  private static final String LINES = ".lines";
  private static final String MATCHES = ".matches";
  private static final String VERSION = ".version";

  /**
   * @param rejectsBytes where its rejected rows go in the file that holds them
   */
  record Outgoing(Parcel parcel, long rejectsBytes) {}

  /** What a file's rows have matched of those sent by hand, without and with its last parcel. */
  record Matched(
      String parcel, Map<String, SentRows.Matches> before, Map<String, SentRows.Matches> after) {}

  private final Path rejects;
  private final Path folder;
  private final Path outbox;
  private final Path batches;
  private final FileChannel lock;
  private final Map<String, Bookmark> bookmarks = new HashMap<>();

  Ledger(Path rejects) throws IOException {
    this.rejects = rejects;
    folder = Files.createDirectories(rejects.resolve(".insitu-watch"));
    outbox = folder.resolve("outbox");
    batches = Files.createDirectories(folder.resolve("batches"));
    lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    try {
      load();
    } catch (IOException | RuntimeException failure) {
      lock.close();
      throw failure;
    }
  }

  private void load() throws IOException {
    if (lock.tryLock() == null) {
      throw new IOException("another 'insitu send --watch' uses " + rejects);
    }
    Disk.sync(rejects);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*" + BOOKMARK)) {
      for (Path file : files) {
        Bookmark bookmark = read(file, Bookmark.class);
        bookmarks.put(bookmark.id(), bookmark);
      }
    }
    removeLeftovers();
  }

  /** Removes the files whose bookmarks were forgotten, or never entered because of a kill. */
  private void removeLeftovers() throws IOException {
    Set<Path> needed = new HashSet<>();
    Stream.concat(bookmarks().stream(), unfinished().map(it -> it.parcel().bookmark()).stream())
        .forEach(it -> needed.addAll(List.of(linesFileOf(it), matchesFileOf(it))));
    for (Path file : Folders.list(folder)) {
      if (((file.toString().endsWith(LINES) || file.toString().endsWith(MATCHES))
              && !needed.contains(file))
          || (file.toString().endsWith(VERSION)
              && !bookmarks.containsKey(Files.readString(file)))) {
        Files.delete(file);
      }
    }
  }

  Collection<Bookmark> bookmarks() {
    return bookmarks.values();
  }

  LineLog linesOf(Bookmark bookmark) {
    return new LineLog(linesFileOf(bookmark));
  }

  /** With the generation in its name, a new file's log never overwrites one that still counts. */
  private Path linesFileOf(Bookmark bookmark) {
    return folder.resolve(bookmark.id() + "-" + bookmark.generation() + LINES);
  }

  /** Notes that a file with another first row is a changed version of the bookmark's file. */
  void onChangedVersion(long start, Bookmark original) throws IOException {
    if (originalOf(start).isEmpty()) {
      replace(folder.resolve(start + VERSION), original.id().getBytes(UTF_8));
    }
  }

  Optional<Bookmark> originalOf(long start) throws IOException {
    Path note = folder.resolve(start + VERSION);
    return Optional.ofNullable(Files.exists(note) ? bookmarks.get(Files.readString(note)) : null);
  }

  private Path matchesFileOf(Bookmark bookmark) {
    return folder.resolve(bookmark.start() + MATCHES);
  }

  /** By site, what the file's parcels before this one have matched. */
  Map<String, SentRows.Matches> matchesBefore(Parcel parcel) throws IOException {
    Path file = matchesFileOf(parcel.bookmark());
    if (!Files.exists(file)) {
      return Map.of();
    }
    Matched matched = read(file, Matched.class);
    return matched.parcel().equals(parcel.id()) ? matched.before() : matched.after();
  }

  void onMatched(Parcel parcel, Map<String, SentRows.Matches> after) throws IOException {
    Map<String, SentRows.Matches> before = matchesBefore(parcel);
    if (!after.equals(before)) {
      Matched matched = new Matched(parcel.id(), before, after);
      replace(matchesFileOf(parcel.bookmark()), Output.JSON.writeValueAsBytes(matched));
    }
  }

  /** What was sent of the parcel that is under way. */
  SentFiles sentBatches() throws IOException {
    return SentFiles.in(batches);
  }

  Optional<Outgoing> unfinished() throws IOException {
    return Files.exists(outbox) ? Optional.of(read(outbox, Outgoing.class)) : Optional.empty();
  }

  /** Any thread may do this, the slow part of {@link #begin}. */
  static byte[] encode(Parcel parcel) throws IOException {
    return Output.JSON.writeValueAsBytes(parcel);
  }

  Outgoing begin(Parcel parcel, byte[] encoded) throws IOException {
    Outgoing outgoing = new Outgoing(parcel, Disk.sizeOf(rejectsOf(parcel)));
    String start = "{\"rejects_bytes\":" + outgoing.rejectsBytes() + ",\"parcel\":";
    replace(outbox, start.getBytes(UTF_8), encoded, "}".getBytes(UTF_8));
    // Only now is the last parcel's outbox sure to be gone from the disk.
    for (Path log : Folders.list(batches)) {
      Files.delete(log);
    }
    return outgoing;
  }

  void finish(Outgoing outgoing, List<Reject> rejected) throws IOException {
    Path aside = rejectsOf(outgoing.parcel());
    if (!rejected.isEmpty() || Disk.sizeOf(aside) > outgoing.rejectsBytes()) {
      String lines = rejected.stream().map(Reject::toLine).collect(Collectors.joining());
      Disk.writeFrom(outgoing.rejectsBytes(), aside, lines.getBytes(UTF_8));
      Disk.syncWithFolder(aside);
    }
    Bookmark bookmark = outgoing.parcel().bookmark();
    Files.deleteIfExists(refusalOf(bookmark.name()));
    replace(folder.resolve(bookmark.id() + BOOKMARK), Output.JSON.writeValueAsBytes(bookmark));
    Bookmark replaced = bookmarks.put(bookmark.id(), bookmark);
    if (replaced != null && replaced.generation() != bookmark.generation()) {
      Files.deleteIfExists(linesFileOf(replaced));
    }
    Files.delete(outbox);
  }

  void forget(Bookmark bookmark) throws IOException {
    Files.deleteIfExists(folder.resolve(bookmark.id() + BOOKMARK));
    Files.deleteIfExists(linesFileOf(bookmark));
    bookmarks.remove(bookmark.id());
  }

  /** Says why the rest of a file can't be read. */
  void refuse(String name, String reason) throws IOException {
    Files.write(refusalOf(name), (reason + "\n").getBytes(UTF_8));
  }

  private Path refusalOf(String name) {
    return FileNames.in(rejects, name, ".refused.txt");
  }

  private Path rejectsOf(Parcel parcel) {
    return Reject.fileFor(rejects, parcel.bookmark().name());
  }

  private static <T> T read(Path file, Class<T> type) throws IOException {
    try {
      return Output.JSON.readValue(file.toFile(), type);
    } catch (JsonProcessingException damaged) {
      throw new IOException(file + " is damaged; without it, rows may be saved twice", damaged);
    }
  }

  private void replace(Path file, byte[]... parts) throws IOException {
    Path draft = folder.resolve("draft");
    Disk.writeFrom(0, draft, parts);
    Disk.sync(draft);
    Files.move(draft, file, ATOMIC_MOVE);
    Disk.sync(folder);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
