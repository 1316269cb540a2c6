package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.insitu.cli.Output;
import dev.insitu.host.Folders;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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

  /** Versions before 0.8.0 kept these too. */
  private static final String OUTDATED = ".*\\.(matches|version)";

  /**
   * @param rejectsBytes where its rejected rows go in the file that holds them
   */
  record Outgoing(Parcel parcel, long rejectsBytes) {}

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
    batches = folder.resolve("batches");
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
        boolean isOld = bookmark.key() == null && bookmark.keyedMs() == 0;
        bookmarks.put(
            bookmark.id(),
            bookmark.keyedAt(isOld ? Files.getLastModifiedTime(file).toMillis() : 0));
      }
    }
    removeLeftovers();
    markOldRejects();
  }

  /** Versions before 0.8.0 did not mark the rows that a site may take later. */
  private void markOldRejects() throws IOException {
    Map<Long, List<Bookmark>> byStart =
        bookmarks().stream()
            .filter(it -> it.key() == null)
            .collect(Collectors.groupingBy(Bookmark::start));
    for (List<Bookmark> ofOneFile : byStart.values()) {
      for (Bookmark named : ofOneFile) {
        List<Reject> early = earlyRejectsOf(named.name());
        for (Bookmark bookmark : ofOneFile) {
          linesOf(bookmark).markSetAside(early, bookmark);
        }
      }
    }
  }

  private List<Reject> earlyRejectsOf(String name) throws IOException {
    Path file = Reject.fileFor(rejects, name);
    List<Reject> early = new ArrayList<>();
    if (Files.exists(file)) {
      try (MappingIterator<Reject> all =
          Output.JSON.readerFor(Reject.class).readValues(file.toFile())) {
        while (all.hasNextValue()) {
          Optional.of(all.nextValue()).filter(Reject::cameTooEarly).ifPresent(early::add);
        }
      } catch (JsonProcessingException edited) {
        // The file is its user's, and a kill may have cut it short.
      }
    }
    return early;
  }

  /** Removes the files whose bookmarks were forgotten, or never entered because of a kill. */
  private void removeLeftovers() throws IOException {
    Set<Path> needed = new HashSet<>();
    Stream.concat(bookmarks().stream(), unfinished().map(it -> it.parcel().bookmark()).stream())
        .forEach(it -> needed.add(linesFileOf(it)));
    for (Path file : Folders.list(folder)) {
      if ((file.toString().endsWith(LINES) && !needed.contains(file))
          || file.toString().matches(OUTDATED)) {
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

  List<OldBatchLogs.Batch> oldBatches(String salt) throws IOException {
    return OldBatchLogs.read(batches, salt);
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
    if (Files.exists(batches)) {
      for (Path log : Folders.list(batches)) {
        Files.delete(log);
      }
      Files.delete(batches);
    }
    return outgoing;
  }

  void finish(Outgoing outgoing, List<Reject> all) throws IOException {
    List<Reject> rejected = all.stream().filter(outgoing.parcel()::isNew).toList();
    Path aside = rejectsOf(outgoing.parcel());
    if (!rejected.isEmpty() || Disk.sizeOf(aside) > outgoing.rejectsBytes()) {
      String lines = rejected.stream().map(Reject::toLine).collect(Collectors.joining());
      Disk.writeFrom(outgoing.rejectsBytes(), aside, lines.getBytes(UTF_8));
      Disk.syncWithFolder(aside);
    }
    Bookmark bookmark = bookmarkAfter(outgoing.parcel());
    linesOf(bookmark).markSetAside(all.stream().filter(Reject::isSurelyUnsaved).toList(), bookmark);
    Files.deleteIfExists(refusalOf(bookmark.name()));
    replace(folder.resolve(bookmark.id() + BOOKMARK), Output.JSON.writeValueAsBytes(bookmark));
    Bookmark replaced = bookmarks.put(bookmark.id(), bookmark);
    if (replaced != null && replaced.generation() != bookmark.generation()) {
      Files.deleteIfExists(linesFileOf(replaced));
    }
    Files.delete(outbox);
  }

  private Bookmark bookmarkAfter(Parcel parcel) {
    Bookmark bookmark = parcel.bookmark();
    boolean keyed = parcel.keyedSites() == null || !parcel.keyedSites().isEmpty();
    return bookmark.keyedAt(
        keyed
            ? System.currentTimeMillis()
            : bookmarks.getOrDefault(bookmark.id(), bookmark).keyedMs());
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
