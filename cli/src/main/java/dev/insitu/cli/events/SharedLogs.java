package dev.insitu.cli.events;

import dev.insitu.cli.Failures;
import dev.insitu.cli.events.Destination.Held;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What the follower of a folder and a plain {@code send} of the same user tell each other, so that
 * neither saves a row that the other has saved.
 */
final class SharedLogs {
  /** Only a log that is no longer written to expires. */
  private static final Duration RENEWAL = Duration.ofMinutes(10);

  private final Sites sites;
  private final Path followed;
  private final Path rejects;
  private final Consumer<String> notes;
  private final Map<String, BatchLog> logs = new HashMap<>();
  private SentFiles byHand = SentFiles.none();
  private SentFiles own = SentFiles.none();
  private long renewalNanos = System.nanoTime();

  SharedLogs(Sites sites, Path followed, Path rejects, Consumer<String> notes) {
    this.sites = sites.forAnotherThread();
    this.followed = followed;
    this.rejects = rejects;
    this.notes = notes;
  }

  /**
   * Waits until no {@code send} has a file of the folder, or a copy of the parcel's. The follower
   * does not need these logs itself, so it goes on without.
   */
  synchronized FolderLock turnAt(Parcel parcel) throws IOException, InterruptedException {
    try {
      if (System.nanoTime() - renewalNanos >= 0) {
        renewalNanos = System.nanoTime() + RENEWAL.toNanos();
        logs.clear();
        byHand = SentFiles.ofUser(System.getenv(), rejects, notes);
        own = byHand.ofFollowers();
      }
      noteUnendedRow(parcel);
      return own.turnToFollow(fileOf(parcel.bookmark()), parcel.bookmark().start());
    } catch (IOException failure) {
      goOnWithoutLogs(failure);
      return FolderLock.NONE;
    }
  }

  private Path fileOf(Bookmark file) {
    return FileNames.in(followed, file.name(), "");
  }

  private void noteUnendedRow(Parcel parcel) throws IOException {
    Bookmark end = parcel.bookmark();
    for (Row row : end.tailSent() ? parcel.rows() : List.<Row>of()) {
      if (row.line() > end.place().lines()) {
        String path = SentFiles.pathOf(fileOf(parcel.bookmark()));
        byHand.onUnended(path, new FileTop(sites, end).origin(), row, row.line());
      }
    }
  }

  /** What has been sent of the parcel by hand, as of now. */
  synchronized SentByHand sentByHand(Parcel parcel, Map<String, SentRows.Matches> before)
      throws IOException {
    byHand.readAgain();
    return new SentByHand(
        parcel, SentFiles.pathOf(fileOf(parcel.bookmark())), byHand, sites, before);
  }

  synchronized void onSending(Bookmark file, String key, List<Held> batch) throws IOException {
    try {
      BatchLog log = logs.get(file.id());
      if (log == null) {
        long path = Fingerprints.of(SentFiles.pathOf(fileOf(file)));
        log = own.begin(file.start(), 0, 0, path, new FileTop(sites, file).origin());
        logs.put(file.id(), log);
      }
      if (log != null) {
        long[] rows = batch.stream().mapToLong(held -> held.row().fingerprint()).toArray();
        log.append(key, Fingerprints.of(sites.addresses()), rows);
      }
    } catch (IOException failure) {
      goOnWithoutLogs(failure);
    }
  }

  synchronized void onSaved(Bookmark file, String site) throws IOException {
    BatchLog log = logs.get(file.id());
    try {
      if (log != null && !site.isEmpty()) {
        log.nameSite(site);
      }
    } catch (IOException failure) {
      goOnWithoutLogs(failure);
    }
  }

  /** A sender that is being stopped must not send what it could not log. */
  private void goOnWithoutLogs(IOException failure) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw failure;
    }
    logs.clear();
    own = SentFiles.none();
    notes.accept(
        "warning: %s; a followed file that is also sent by hand may be saved twice"
            .formatted(Failures.describe(failure)));
  }
}
