package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.insitu.cli.Output;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What the follower of a folder keeps on disk. A parcel is written down before it leaves, and every
 * later step can be repeated. So after a crash it is simply sent and entered again.
 */
final class Ledger implements Closeable {
  private static final String BOOKMARK = ".bookmark";

  /**
   * @param rejectsBytes where its rejected rows go in the file that holds them
   */
  record Outgoing(Parcel parcel, long rejectsBytes) {}

  private final Path rejects;
  private final Path folder;
  private final Path outbox;
  private final FileChannel lock;
  private final Map<String, Bookmark> bookmarks = new HashMap<>();

  Ledger(Path rejects) throws IOException {
    this.rejects = rejects;
    folder = Files.createDirectories(rejects.resolve(".insitu-watch"));
    outbox = folder.resolve("outbox");
    lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another 'insitu send --watch' uses " + rejects);
    }
    sync(rejects);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*" + BOOKMARK)) {
      for (Path file : files) {
        Bookmark bookmark = read(file, Bookmark.class);
        bookmarks.put(bookmark.id(), bookmark);
      }
    }
  }

  Collection<Bookmark> bookmarks() {
    return bookmarks.values();
  }

  Optional<Outgoing> unfinished() throws IOException {
    return Files.exists(outbox) ? Optional.of(read(outbox, Outgoing.class)) : Optional.empty();
  }

  /** Any thread may do this, the slow part of {@link #begin}. */
  static byte[] encode(Parcel parcel) throws IOException {
    return Output.JSON.writeValueAsBytes(parcel);
  }

  Outgoing begin(Parcel parcel, byte[] encoded) throws IOException {
    Outgoing outgoing = new Outgoing(parcel, rejectsOf(parcel).toFile().length());
    String start = "{\"rejects_bytes\":" + outgoing.rejectsBytes() + ",\"parcel\":";
    replace(outbox, start.getBytes(UTF_8), encoded, "}".getBytes(UTF_8));
    return outgoing;
  }

  void finish(Outgoing outgoing, List<Reject> rejected) throws IOException {
    Path aside = rejectsOf(outgoing.parcel());
    if (!rejected.isEmpty() || aside.toFile().length() > outgoing.rejectsBytes()) {
      String lines = rejected.stream().map(Reject::toLine).collect(Collectors.joining());
      writeFrom(outgoing.rejectsBytes(), aside, lines.getBytes(UTF_8));
      sync(rejects);
    }
    Bookmark bookmark = outgoing.parcel().bookmark();
    Files.deleteIfExists(refusalOf(bookmark.name()));
    replace(folder.resolve(bookmark.id() + BOOKMARK), Output.JSON.writeValueAsBytes(bookmark));
    bookmarks.put(bookmark.id(), bookmark);
    Files.delete(outbox);
  }

  void forget(Bookmark bookmark) throws IOException {
    Files.deleteIfExists(folder.resolve(bookmark.id() + BOOKMARK));
    bookmarks.remove(bookmark.id());
  }

  /** Says why the rest of a file can't be read. */
  void refuse(String name, String reason) throws IOException {
    Files.write(refusalOf(name), (reason + "\n").getBytes(UTF_8));
  }

  private Path refusalOf(String name) {
    return rejects.resolve(name + ".refused.txt");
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
    writeFrom(0, draft, parts);
    Files.move(draft, file, ATOMIC_MOVE);
    sync(folder);
  }

  private static void writeFrom(long offset, Path file, byte[]... parts) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.truncate(offset).position(channel.size());
      for (byte[] part : parts) {
        Channels.newOutputStream(channel).write(part);
      }
      channel.force(false);
    }
  }

  private static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
