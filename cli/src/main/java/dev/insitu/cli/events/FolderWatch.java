package dev.insitu.cli.events;

import dev.insitu.cli.Failures;
import dev.insitu.rules.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows a folder. Its files take turns, the oldest first, to give a parcel to the courier. */
final class FolderWatch implements Closeable {
  private static final Duration ROUND = Duration.ofMillis(100);

  /** For so long, a copy of a file that has gone is read on from where that was left. */
  private static final Duration REMEMBER = Duration.ofHours(2);

  /** The names under which programs write a file before they give it its own. */
  private static final Pattern DRAFT =
      Pattern.compile("(?is)\\..*|.*(~|\\.(tmp|temp|part|partial|filepart|crdownload))");

  /** Asks the cluster for the stream, which may have gained a column, until it answers. */
  interface Streams {
    Schema fetch() throws IOException, InterruptedException;
  }

  private record Listed(Path path, BasicFileAttributes attributes) {
    String identity() {
      return path.getFileName() + " " + attributes.fileKey();
    }
  }

  private final Path folder;
  private final Duration settle;
  private final Streams streams;
  private final Ledger ledger;
  private final Courier courier;
  private OpenFile.Reading reading;
  private Map<String, FollowedFile> files = new LinkedHashMap<>();
  private final Map<FollowedFile, String> refusals = new HashMap<>();

  /** Those that went in this round. One that is open is still read to its end. */
  private List<FollowedFile> leaving = List.of();

  private boolean streamIsFresh;
  private Set<Bookmark> orphans = Set.of();
  private long sweptNanos = System.nanoTime();

  FolderWatch(
      Path folder,
      Duration settle,
      OpenFile.Reading reading,
      Streams streams,
      Ledger ledger,
      Courier courier) {
    this.folder = folder;
    this.settle = settle;
    this.reading = reading;
    this.streams = streams;
    this.ledger = ledger;
    this.courier = courier;
  }

  /** Ends only by an exception. */
  void run() throws IOException, InterruptedException {
    courier.resume();
    while (true) {
      long nextRoundNanos = System.nanoTime() + ROUND.toNanos();
      streamIsFresh = false;
      leaving = list();
      for (FollowedFile gone : leaving) {
        for (boolean more = true; more && gone.isOpen(); ) {
          more = step(gone);
        }
        gone.close();
        refusals.remove(gone);
      }
      // Two copies of one file would each have to pass over what the other has just read.
      Set<Long> started = new HashSet<>();
      for (FollowedFile file : files.values()) {
        if (file.isDue() && (file.start() == 0 || !started.contains(file.start())) && step(file)) {
          started.add(file.start());
        }
      }
      if (started.isEmpty()) {
        courier.await();
        TimeUnit.NANOSECONDS.sleep(nextRoundNanos - System.nanoTime());
      }
      if (System.nanoTime() - sweptNanos > REMEMBER.toNanos()) {
        sweep();
      }
    }
  }

  /** Brings the files up to date, and returns those that have gone. */
  private List<FollowedFile> list() throws IOException, InterruptedException {
    List<Listed> listing = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
      for (Path path : entries) {
        try {
          listing.add(new Listed(path, Files.readAttributes(path, BasicFileAttributes.class)));
        } catch (IOException goneOrBrokenLink) {
          // It is looked at again in the next round.
        }
      }
    }
    listing.removeIf(
        it ->
            !it.attributes().isRegularFile()
                || it.attributes().size() == 0
                || DRAFT.matcher(String.valueOf(it.path().getFileName())).matches());
    listing.sort(
        Comparator.comparing((Listed it) -> it.attributes().lastModifiedTime())
            .thenComparing(Listed::path));
    Map<String, FollowedFile> before = files;
    files = new LinkedHashMap<>();
    BasicFileAttributes ofFolder = Files.readAttributes(folder, BasicFileAttributes.class);
    for (Listed listed : listing) {
      String stamp = Stamp.of(listed.path(), listed.attributes(), ofFolder);
      FollowedFile file = before.remove(listed.identity());
      if (file == null) {
        courier.await();
        file = new FollowedFile(listed.path(), stamp, settle, ledger.bookmarks());
      }
      file.onSeen(stamp);
      files.put(listed.identity(), file);
    }
    return List.copyOf(before.values());
  }

  /** Returns whether the file had something new. */
  private boolean step(FollowedFile file) throws IOException, InterruptedException {
    Parcel parcel = read(file);
    if (parcel == null) {
      return false;
    }
    if (file.leavesOutColumns()) {
      // Asked after the rows were read, so the answer has any column that their writer knew of.
      courier.await();
      if (refreshStream()) {
        file.rewind();
        return false;
      }
    }
    courier.deliver(parcel);
    refusals.remove(file);
    for (FollowedFile other : Stream.concat(files.values().stream(), leaving.stream()).toList()) {
      if (!other.equals(file) && other.start() == file.start()) {
        other.close();
      }
    }
    return true;
  }

  private @Nullable Parcel read(FollowedFile file) throws IOException, InterruptedException {
    if (!file.isOpen()) {
      courier.await();
      if (!streamIsFresh) {
        refreshStream();
      }
    }
    try {
      return file.read(reading, ledger);
    } catch (NoSuchFileException renamed) {
      file.close();
    } catch (IOException | UncheckedIOException unreadable) {
      file.close();
      refuse(file, unreadable);
    } catch (IllegalArgumentException mistake) {
      file.giveUp();
      refuse(file, mistake);
    }
    return null;
  }

  /** Returns whether the stream has changed. The open files are then opened anew. */
  private boolean refreshStream() throws IOException, InterruptedException {
    streamIsFresh = true;
    Schema stream = streams.fetch();
    if (stream.equals(reading.stream())) {
      return false;
    }
    reading = new OpenFile.Reading(stream, reading.form(), reading.maker(), reading.notes());
    for (FollowedFile file : files.values()) {
      file.close();
    }
    return true;
  }

  private void refuse(FollowedFile file, Exception failure)
      throws IOException, InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    String reason = Failures.describe(Failures.unwrap(failure));
    if (!reason.equals(refusals.put(file, reason))) {
      reading.notes().accept("warning: " + reason);
      courier.await();
      ledger.refuse(file.name(), reason);
    }
  }

  /** Forgets the bookmarks whose files were gone at the last sweep too. */
  private void sweep() throws IOException, InterruptedException {
    courier.await();
    sweptNanos = System.nanoTime();
    Map<String, FollowedFile> byName = new HashMap<>();
    files.values().forEach(file -> byName.put(file.name(), file));
    Set<Bookmark> earlier = orphans;
    orphans = new HashSet<>();
    for (Bookmark bookmark : List.copyOf(ledger.bookmarks())) {
      FollowedFile file = byName.get(bookmark.name());
      if (file == null || !file.mayNeed(bookmark)) {
        orphans.add(bookmark);
        if (earlier.contains(bookmark)) {
          ledger.forget(bookmark);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (FollowedFile file : files.values()) {
      file.close();
    }
  }
}
