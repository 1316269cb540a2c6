package dev.insitu.cli.events;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** One file of a followed folder. It knows when to look, and is open only while the file grows. */
final class FollowedFile implements Closeable {
  private final Path path;
  private final Duration settle;
  private String stamp;
  private long changedNanos = System.nanoTime();
  private boolean hasGrown;
  private boolean settled;
  private long start;
  private boolean leavesOutColumns;
  private @Nullable OpenFile open;

  /** The stamp under which there was nothing more to read. */
  private String readStamp = "";

  /** Whether something is left for when the file has settled. */
  private boolean unfinished;

  /**
   * @param stamp changes whenever the file does
   * @param settle after so long without a change, its writer is taken to have finished
   */
  FollowedFile(Path path, String stamp, Duration settle, Collection<Bookmark> bookmarks) {
    this.path = path;
    this.stamp = stamp;
    this.settle = settle;
    for (Bookmark bookmark : bookmarks) {
      // A file with a bookmark of 0.4.0 is opened once, so that its lines are logged.
      if (bookmark.stamp().equals(stamp) && bookmark.body() != null) {
        readStamp = stamp;
        start = bookmark.start();
      }
    }
  }

  String name() {
    return FileNames.of(path);
  }

  /** As in {@link Bookmark}. */
  long start() {
    return start;
  }

  /** Whether a bookmark with its name may be its own. */
  boolean mayNeed(Bookmark bookmark) {
    return (start == 0 || start == bookmark.start())
        && (bookmark.key() == null || Stamp.areOfOneFile(bookmark.stamp(), stamp));
  }

  void onSeen(String latestStamp) throws IOException {
    if (!latestStamp.equals(stamp) || (open != null && !isDue() && open.bytes().hasMore())) {
      stamp = latestStamp;
      readStamp = "";
      changedNanos = System.nanoTime();
      hasGrown = true;
      settled = false;
    } else if (!settled && !isDue() && System.nanoTime() - changedNanos >= settle.toNanos()) {
      boolean isDue = unfinished || (open != null && open.readPart().showsChangeWithoutStamp());
      close();
      settled = true;
      readStamp = isDue ? "" : stamp;
    }
  }

  boolean isDue() {
    return !readStamp.equals(stamp);
  }

  /** Whether the last parcel may lack values, because the stream had no columns for them. */
  boolean leavesOutColumns() {
    return leavesOutColumns;
  }

  /** Has it read again from its bookmark, as its last parcel was not sent. */
  void rewind() throws IOException {
    readStamp = "";
    close();
  }

  boolean isOpen() {
    return open != null;
  }

  /**
   * Null if there is nothing new. After a failure, {@link #close} or {@link #giveUp} must follow.
   */
  @Nullable Parcel read(OpenFile.Reading reading, Ledger ledger) throws IOException {
    if (open != null && (open.bytes().wasOverwritten() || open.readPart().showsChange(stamp))) {
      close();
      return null;
    }
    if (open == null) {
      open = OpenFile.open(path, stamp, reading, settled, ledger);
    }
    OpenFile file = open;
    if (file == null) {
      readStamp = stamp;
      unfinished = true;
      return null;
    }
    start = file.start();
    Parcel parcel = file.read(stamp);
    leavesOutColumns = file.leavesOutColumns();
    if (file.bytes().wasOverwritten()) {
      close();
    } else if (file.isAtEnd()) {
      readStamp = file.readPart().isIntactAt(stamp) ? stamp : "";
      unfinished = file.isUnfinished();
      if (!(hasGrown || file.bytes().hasRoomLeft()) || !file.canReadOn()) {
        close();
      }
    }
    return parcel;
  }

  /** Leaves the file until it changes, or has settled. */
  void giveUp() throws IOException {
    readStamp = stamp;
    unfinished = true;
    close();
  }

  @Override
  public void close() throws IOException {
    if (open != null) {
      open.close();
      open = null;
    }
  }
}
