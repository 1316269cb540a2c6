package dev.insitu.cli.events;

import dev.insitu.ingest.file.EventFile;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.ingest.file.Lines;
import dev.insitu.ingest.file.TraceException;
import dev.insitu.rules.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a followed file in parcels, from where it or any file with the same lines was left. */
final class OpenFile implements Closeable {
  private static final int MOST_ROWS = 20_000;
  private static final int MOST_CHARACTERS = 2 << 20;

  /** How the files are read. */
  record Reading(Schema stream, FileForm form, RowMaker maker, Consumer<String> notes) {}

  private final FileChannel channel;
  private final Reading reading;
  private final boolean complete;
  private final WrittenBytes bytes;
  private final ReadPart readPart;
  private final EventFile rows;
  private final LineLog.Writer log;
  private final boolean behind;
  private final Optional<String> cutFrom;
  private final BitSet retried;
  private final RowIds ids;

  /** The rows up to this line have left before. They are only counted, for the ids of others. */
  private final long readLines;

  private Bookmark bookmark;
  private boolean isEntered;
  private boolean atEnd;

  /** Why no more can be read. It is thrown once the rows before it have left. */
  private @Nullable TraceException damage;

  /** A file that can be read from its top any number of times. */
  private record Source(
      Path path, FileChannel channel, Reading reading, boolean complete, long soundBytes) {

    EventFile read(WrittenBytes bytes, Consumer<String> notes) throws IOException {
      Lines lines = Lines.open(path.toString(), bytes, soundBytes);
      lines.follow(!complete);
      lines.keepTaken();
      EventFile rows = EventFile.open(lines, reading.stream(), reading.form(), notes);
      reading.maker().checkHeader(rows);
      return rows;
    }
  }

  private OpenFile(
      Source source, String stamp, List<WrittenBytes> passes, Resumption.Point point, Ledger ledger)
      throws IOException {
    channel = source.channel();
    reading = source.reading();
    complete = source.complete();
    behind = point.behind();
    cutFrom = point.cutFrom();
    retried = point.retried();
    bookmark = point.from();
    bytes = new WrittenBytes(channel, complete);
    readPart =
        new ReadPart(
            Stream.concat(passes.stream(), Stream.of(bytes)).map(it -> it.checksum).toList(),
            stamp);
    rows = source.read(bytes, reading.notes());
    ids = reading.maker().idsForAFile();
    log = ledger.linesOf(bookmark).writerAfter(point.loggedLines());
    rows.times().resumeAfter(bookmark.lastLocalMs());
    readLines = rows.titleLines() + bookmark.loggedLines();
    isEntered = point.loggedLines() == bookmark.loggedLines();
    passTakenLines();
  }

  /**
   * Null if the file must grow or settle before it can be told from one that was read further.
   *
   * @param complete whether the file's writer is taken to have finished
   */
  static @Nullable OpenFile open(
      Path path, String stamp, Reading reading, boolean complete, Ledger ledger)
      throws IOException {
    FileChannel channel = FileChannel.open(path);
    OpenFile file = null;
    try {
      Stamp.requireSameFile(path, stamp);
      long soundBytes = Lines.soundBytes(new WrittenBytes(channel, complete));
      file = resume(new Source(path, channel, reading, complete, soundBytes), stamp, ledger);
      return file;
    } finally {
      if (file == null) {
        channel.close();
      }
    }
  }

  private static @Nullable OpenFile resume(Source source, String stamp, Ledger ledger)
      throws IOException {
    List<WrittenBytes> passes = new ArrayList<>();
    Resumption.Top top =
        () -> {
          WrittenBytes pass = new WrittenBytes(source.channel(), source.complete());
          passes.add(pass);
          return source.read(pass, note -> {});
        };
    Resumption.Point point =
        new Resumption(source.path(), stamp, top, ledger)
            .find(source.complete(), source.reading().notes());
    OpenFile file = point == null ? null : new OpenFile(source, stamp, passes, point, ledger);
    for (WrittenBytes pass : passes) {
      if (pass.wasOverwritten()) {
        return null;
      }
    }
    return file;
  }

  long start() {
    return bookmark.start();
  }

  /** Whether the last parcel took all that there was. */
  boolean isAtEnd() {
    return atEnd;
  }

  /** Whether it ends in a part of a row or of its compressed data, or has room left to fill. */
  boolean isUnfinished() throws IOException {
    return behind ? !complete : rows.lines().hasRest() || (!complete && bytes.hasRoomLeft());
  }

  /** Whether it will find what is added after its end. */
  boolean canReadOn() {
    return !complete && !behind && !rows.lines().isCompressed() && start() != 0;
  }

  WrittenBytes bytes() {
    return bytes;
  }

  ReadPart readPart() {
    return readPart;
  }

  boolean leavesOutColumns() {
    return rows.leavesOutColumns();
  }

  /** Null if there is nothing new, or if the file was overwritten. */
  @Nullable Parcel read(String stamp) throws IOException {
    if (damage != null) {
      throw damage;
    }
    List<Row> good = new ArrayList<>();
    List<Reject> bad = new ArrayList<>();
    Set<Long> retriedLines = new HashSet<>();
    Bookmark before = bookmark;
    long characters = 0;
    atEnd = false;
    try {
      for (int count = 0; !atEnd && count < MOST_ROWS && characters < MOST_CHARACTERS; ) {
        atEnd = !readRow(good, bad);
        if (!atEnd && isRetried()) {
          retriedLines.add(rows.line());
        }
        if (isWanted()) {
          count++;
          characters += rows.written().length();
        }
      }
    } catch (TraceException unreadable) {
      damage = unreadable;
    }
    if (rows.lines().place().lines() < readLines && retriedLines.isEmpty()) {
      if (damage != null) {
        throw damage;
      }
      // The file has lost lines since it was compared, or its last row is not whole yet.
      atEnd = true;
      return null;
    }
    boolean whole = atEnd && !isUnfinished() && readPart.isIntactAt(stamp);
    bookmark =
        bookmarkAt(
            bookmark.place(),
            bookmark.tail(),
            bookmark.tailSent(),
            whole ? stamp : Stamp.placeIn(stamp));
    if (bytes.wasOverwritten() || (isEntered && bookmark.equals(before))) {
      return null;
    }
    log.sync();
    isEntered = true;
    good.sort(Comparator.comparingLong(row -> row.timed() ? row.timeMs() : Long.MIN_VALUE));
    String id = UUID.randomUUID().toString();
    return new Parcel(
        id,
        System.currentTimeMillis(),
        RowMaker.headerOf(rows),
        good,
        bad,
        0,
        bookmark,
        Set.of(),
        retriedLines);
  }

  private boolean readRow(List<Row> good, List<Reject> bad) throws IOException {
    Row row = null;
    String mistake = null;
    try {
      if (!rows.advance()) {
        return false;
      }
      RowIds.Id id = ids.next(rows);
      row = isWanted() ? reading.maker().of(rows, id) : null;
    } catch (TraceException.BadRow refused) {
      mistake = refused.reason();
    }
    if (rows.lines().place().lines() <= readLines) {
      if (row != null) {
        good.add(row);
      } else if (mistake != null && isRetried()) {
        bad.add(new Reject(rows.line(), mistake, rows.written()));
      }
      passTakenLines();
      return true;
    } else if (cutFrom.isPresent() && rows.lines().isInLastLine()) {
      throw new TraceException(
          rows.lines().source(),
          rows.line(),
          "the file ends within this line, like a copy of %s that is cut short; if the line is whole, end it with a break"
              .formatted(cutFrom.get()));
    } else if (behind) {
      // It has grown since it was compared, and may go on as its original does.
      return false;
    }
    if (row != null && start() == 0) {
      // The first good row has only just been written, and may be that of a known file.
      return false;
    }
    logTakenLines();
    String written = rows.written();
    boolean sent = bookmark.tailSent() && written.startsWith(bookmark.tail());
    if (!written.equals(bookmark.tail())) {
      if (sent) {
        mistake = Reject.SENT_UNFINISHED + bookmark.tail();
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

  private boolean isWanted() {
    return rows.lines().place().lines() > readLines || isRetried();
  }

  private boolean isRetried() {
    return retried.get(
        (int) Math.min(Integer.MAX_VALUE, Math.max(0, rows.line() - rows.titleLines())));
  }

  private void passTakenLines() {
    logTakenLines();
    bookmark = bookmarkAt(rows.lines().place(), bookmark.tail(), bookmark.tailSent(), "");
  }

  private void logTakenLines() {
    rows.lines().drainTaken(rows.titleLines(), log::add);
  }

  private Bookmark bookmarkAt(Lines.Place place, String tail, boolean tailSent, String stamp) {
    Bookmark.Body body =
        new Bookmark.Body(
            place.lines() - rows.titleLines(),
            bookmark.startLine(),
            bookmark.startText(),
            bookmark.generation(),
            rows.times().lastLocalMs());
    return new Bookmark(
        bookmark.key(),
        bookmark.name(),
        start(),
        place,
        tail,
        tailSent,
        stamp,
        body,
        bookmark.keyedMs());
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      ids.close();
    }
  }
}
