package dev.insitu.cli.events;

import dev.insitu.reference.trace.EventFile;
import dev.insitu.reference.trace.FileForm;
import dev.insitu.reference.trace.Lines;
import dev.insitu.reference.trace.TraceException;
import dev.insitu.rules.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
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
  private final EventFile rows;
  private final LineLog.Writer log;
  private final boolean behind;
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

  private OpenFile(Source source, Recognition.Resumption resumption, Ledger ledger)
      throws IOException {
    channel = source.channel();
    reading = source.reading();
    complete = source.complete();
    behind = resumption.behind();
    bookmark = resumption.from();
    bytes = new WrittenBytes(channel, complete);
    rows = source.read(bytes, reading.notes());
    log = ledger.linesOf(bookmark).writerAfter(resumption.loggedLines());
    rows.times().resumeAfter(bookmark.lastLocalMs());
    long lines = rows.titleLines() + bookmark.loggedLines();
    do {
      logTakenLines();
    } while (rows.lines().place().lines() < lines && rows.skipLine());
    bookmark = bookmarkAt(rows.lines().place(), bookmark.tail(), bookmark.tailSent(), "");
    isEntered = resumption.loggedLines() == bookmark.loggedLines();
    if (!resumption.original().equals(bookmark.name()) && !isEntered) {
      reading
          .notes()
          .accept(
              "%s: its first %,d lines were read already, in %s"
                  .formatted(source.path(), lines, resumption.original()));
    }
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
    Recognition.Top top =
        () -> {
          WrittenBytes pass = new WrittenBytes(source.channel(), source.complete());
          passes.add(pass);
          return source.read(pass, note -> {});
        };
    Recognition.Resumption resumption =
        new Recognition(source.path(), top, ledger, source.complete()).resumption(stamp);
    OpenFile file = resumption == null ? null : new OpenFile(source, resumption, ledger);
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
    Bookmark before = bookmark;
    long characters = 0;
    atEnd = behind;
    try {
      for (int count = 0; !atEnd && count < MOST_ROWS && characters < MOST_CHARACTERS; count++) {
        atEnd = !readRow(good, bad);
        characters += rows.written().length();
      }
    } catch (TraceException unreadable) {
      damage = unreadable;
    }
    boolean whole = atEnd && !isUnfinished();
    bookmark =
        bookmarkAt(
            bookmark.place(),
            bookmark.tail(),
            bookmark.tailSent(),
            whole ? stamp : Bookmark.identityIn(stamp));
    if (bytes.wasOverwritten() || (isEntered && bookmark.equals(before))) {
      return null;
    }
    log.sync();
    isEntered = true;
    good.sort(Comparator.comparingLong(row -> row.timed() ? row.timeMs() : Long.MIN_VALUE));
    String id = UUID.randomUUID().toString();
    return new Parcel(id, System.currentTimeMillis(), RowMaker.headerOf(rows), good, bad, bookmark);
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
    if (row != null && start() == 0) {
      // The first good row has only just been written, and may be that of a known file.
      return false;
    }
    logTakenLines();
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
    return new Bookmark(bookmark.name(), start(), place, tail, tailSent, stamp, body);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
