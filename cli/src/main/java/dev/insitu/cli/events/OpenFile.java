package dev.insitu.cli.events;

import dev.insitu.reference.trace.EventFile;
import dev.insitu.reference.trace.FileForm;
import dev.insitu.reference.trace.Lines;
import dev.insitu.reference.trace.TraceException;
import dev.insitu.rules.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a followed file in parcels, from where it or any file with the same lines was left. */
final class OpenFile implements Closeable {
  private static final int MOST_ROWS = 20_000;
  private static final int MOST_CHARACTERS = 2 << 20;
  private static final int COMPARED_BYTES = 1024;

  /** How the files are read. */
  record Reading(Schema stream, FileForm form, RowMaker maker, Consumer<String> notes) {}

  private final Path path;
  private final FileChannel channel;
  private final Reading reading;
  private final boolean complete;
  private EventFile rows;
  private Bookmark bookmark;
  private boolean atEnd;

  // The last bytes that were read. If they change, the file was written anew in place.
  private long readBytes;
  private ByteBuffer lastBytes = ByteBuffer.allocate(0);

  private OpenFile(Path path, FileChannel channel, Reading reading, boolean complete)
      throws IOException {
    this.path = path;
    this.channel = channel;
    this.reading = reading;
    this.complete = complete;
    rows = fromTheTop(note -> {});
    reading.maker().checkHeader(rows);
    bookmark =
        new Bookmark(
            String.valueOf(path.getFileName()), startOf(rows), Lines.Place.START, "", false, "");
  }

  /**
   * Null if it may be an unfinished copy of a file that was read further.
   *
   * @param complete whether the file's writer is taken to have finished
   */
  static @Nullable OpenFile open(
      Path path, Reading reading, boolean complete, Collection<Bookmark> bookmarks)
      throws IOException {
    FileChannel channel = FileChannel.open(path);
    boolean resumed = false;
    try {
      OpenFile file = new OpenFile(path, channel, reading, complete);
      resumed = file.resume(bookmarks);
      return resumed ? file : null;
    } finally {
      if (!resumed) {
        channel.close();
      }
    }
  }

  private EventFile fromTheTop(Consumer<String> notes) throws IOException {
    Lines lines = Lines.open(path.toString(), Channels.newInputStream(channel.position(0)));
    lines.follow(!complete);
    return EventFile.open(lines, reading.stream(), reading.form(), notes);
  }

  private static long startOf(EventFile rows) {
    while (true) {
      try {
        if (!rows.advance()) {
          return 0;
        }
        rows.appendCells(new StringBuilder(), true);
        return rows.lines().place().checksum();
      } catch (TraceException.BadRow notTelling) {
        // A row of units, say, would be the same in every file.
      }
    }
  }

  private boolean resume(Collection<Bookmark> bookmarks) throws IOException {
    List<Bookmark> candidates =
        bookmarks.stream()
            .filter(it -> hasSameStart(it) || it.name().equals(bookmark.name()))
            .sorted(
                Comparator.<Bookmark>comparingLong(it -> it.place().lines())
                    .thenComparing(this::hasSameStart)
                    .thenComparing(Bookmark::tail))
            .toList();
    rows = fromTheTop(note -> {});
    Bookmark furthest = bookmark;
    boolean knownByName = false;
    for (Bookmark candidate : candidates) {
      boolean own = hasSameStart(candidate) && candidate.name().equals(bookmark.name());
      boolean longEnough = rows.lines().skipTo(candidate.place());
      if (rows.lines().place().equals(candidate.place())) {
        furthest = candidate;
        knownByName |= own;
      } else if (!longEnough && !complete && !knownByName && hasSameStart(candidate)) {
        return false;
      } else if (own) {
        throw new IllegalArgumentException(
            ("%s has changed within the %,d lines that were read already; put the rows that are"
                    + " new or mended in a file of their own")
                .formatted(path, candidate.place().lines()));
      }
    }
    rows = fromTheTop(reading.notes());
    rows.lines().skipTo(furthest.place());
    bookmark = bookmarkAt(rows.lines().place(), furthest.tail(), furthest.tailSent(), "");
    if (!furthest.name().equals(bookmark.name())) {
      reading
          .notes()
          .accept(
              "%s: its first %,d lines were read already, in %s"
                  .formatted(path, furthest.place().lines(), furthest.name()));
    }
    noteBytesRead();
    return true;
  }

  private boolean hasSameStart(Bookmark other) {
    return other.start() == start() && start() != 0;
  }

  long start() {
    return bookmark.start();
  }

  /** Whether the last parcel took all that there was. */
  boolean isAtEnd() {
    return atEnd;
  }

  /** Whether it ends in a part of a row, or of its compressed data. */
  boolean isUnfinished() {
    return rows.lines().hasRest();
  }

  /** Whether it will find what is added after its end. */
  boolean canReadOn() {
    return !complete && !rows.lines().isCompressed() && start() != 0;
  }

  boolean wasOverwritten() throws IOException {
    return !bytesBefore(readBytes).equals(lastBytes);
  }

  /** Null if there is nothing new, or if the file {@link #wasOverwritten}. */
  @Nullable Parcel read(String stamp) throws IOException {
    List<Row> good = new ArrayList<>();
    List<Reject> bad = new ArrayList<>();
    Bookmark before = bookmark;
    long characters = 0;
    atEnd = false;
    for (int count = 0; !atEnd && count < MOST_ROWS && characters < MOST_CHARACTERS; count++) {
      atEnd = !readRow(good, bad);
      characters += rows.written().length();
    }
    boolean whole = atEnd && !isUnfinished();
    bookmark =
        bookmarkAt(bookmark.place(), bookmark.tail(), bookmark.tailSent(), whole ? stamp : "");
    if (wasOverwritten()) {
      return null;
    }
    noteBytesRead();
    good.sort(Comparator.comparingLong(row -> row.timed() ? row.timeMs() : Long.MIN_VALUE));
    String id = UUID.randomUUID().toString();
    return bookmark.equals(before)
        ? null
        : new Parcel(id, System.currentTimeMillis(), RowMaker.headerOf(rows), good, bad, bookmark);
  }

  private boolean readRow(List<Row> good, List<Reject> bad) throws IOException {
    Row row = null;
    String mistake = null;
    try {
      if (!rows.advance()) {
        return false;
      }
      row = reading.maker().of(rows);
    } catch (TraceException.BadRow refused) {
      mistake = refused.reason();
    }
    String written = rows.written();
    boolean sent = bookmark.tailSent() && written.startsWith(bookmark.tail());
    if (!written.equals(bookmark.tail())) {
      if (sent) {
        mistake =
            "its writer paused for longer than --settle, so it was sent as " + bookmark.tail();
      }
      if (mistake != null) {
        bad.add(new Reject(rows.line(), mistake, written));
      } else if (row != null) {
        sent = good.add(row);
      }
    }
    bookmark =
        rows.lines().isInLastLine()
            ? bookmarkAt(bookmark.place(), written, sent, "")
            : bookmarkAt(rows.lines().place(), "", false, "");
    return true;
  }

  private Bookmark bookmarkAt(Lines.Place place, String tail, boolean tailSent, String stamp) {
    return new Bookmark(bookmark.name(), start(), place, tail, tailSent, stamp);
  }

  private void noteBytesRead() throws IOException {
    readBytes = channel.position();
    lastBytes = bytesBefore(readBytes);
  }

  private ByteBuffer bytesBefore(long end) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(end, COMPARED_BYTES));
    channel.read(bytes, end - bytes.capacity());
    return bytes.flip();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
