package dev.insitu.reference.trace;

import dev.insitu.ingest.TimeColumn;
import dev.insitu.ingest.file.Cells;
import dev.insitu.ingest.file.EventFile;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.ingest.file.Lines;
import dev.insitu.ingest.file.TraceException;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams the events of any number of {@link EventFile}s in time order. Events of one instant keep
 * the order of the files and their rows, and repeats are left out as a site would. A mistake is a
 * {@link TraceException}.
 */
public final class Trace implements Iterator<Event>, Closeable {
  private static final int TELLING_ROWS = 10_000;

  /** A file that was taken to be in time order is not. */
  public static final class OutOfOrder extends IllegalArgumentException {
    private OutOfOrder(Path file) {
      super(file + " has changed while it was read, and is no longer in time order");
    }
  }

  /** A file, and the stream of its events. */
  public record Part(Path file, Schema stream) {}

  /** A run's next row. Its file is open only from its first event to its last. */
  private static final class Cursor {
    final SortedRuns.Run run;
    final int rank;
    long timeMs;
    long headerLine = -1;
    @Nullable EventFile rows;

    Cursor(SortedRuns.Run run, int rank) {
      this.run = run;
      this.rank = rank;
      this.timeMs = run.firstMs();
    }
  }

  private final SortedRuns sorted;
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(
          Comparator.<Cursor>comparingLong(it -> it.timeMs).thenComparingInt(it -> it.rank));

  private final UniqueIds uniqueIds = new UniqueIds();
  private final EqualRows equalRows = new EqualRows();
  private final Consumer<String> notes;
  private @Nullable StreamEvent next;
  private long untoldRepeats;

  private Trace(SortedRuns sorted, Consumer<String> notes) {
    this.notes = notes;
    this.sorted = sorted;
    sorted.runs.forEach(run -> cursors.add(new Cursor(run, cursors.size())));
  }

  public static Trace open(Path file, Schema schema) throws IOException {
    return open(file, schema, new TimeColumn(null), note -> {});
  }

  public static Trace open(Path file, Schema schema, TimeColumn times, Consumer<String> notes)
      throws IOException {
    return open(List.of(new Part(file, schema)), FileForm.of(times), notes);
  }

  public static Trace open(List<Part> parts, FileForm form, Consumer<String> notes)
      throws IOException {
    return open(parts, form, notes, new SortedRuns(Long.MAX_VALUE));
  }

  /**
   * Reads a long file only once if it begins in time order, and throws {@link OutOfOrder} where it
   * goes back. The sites may then be incomplete, and the size is an estimate. Beside a pipe, which
   * the caller could not open again, it checks all files first.
   */
  public static Trace openHopefully(List<Part> parts, FileForm form, Consumer<String> notes)
      throws IOException {
    boolean canStartOver = parts.stream().map(Part::file).allMatch(Lines::isRereadable);
    return open(parts, form, notes, new SortedRuns(canStartOver ? TELLING_ROWS : Long.MAX_VALUE));
  }

  private static Trace open(
      List<Part> parts, FileForm form, Consumer<String> notes, SortedRuns sorted)
      throws IOException {
    try {
      for (Part part : parts) {
        sorted.add(part.file(), part.stream(), form, notes);
      }
      return new Trace(sorted, notes);
    } catch (IOException | RuntimeException failure) {
      sorted.close();
      throw failure;
    }
  }

  /** The sites that the events name, with s2 before s10. */
  public List<String> sites() {
    return sorted.sites.stream()
        .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
        .toList();
  }

  /** The number of all its rows. */
  public long size() {
    return sorted.events;
  }

  /** Writes a trace that {@link #open} reads back exactly, and returns the number of events. */
  public static long write(Writer out, Schema schema, Iterator<Event> events) throws IOException {
    StringBuilder text = new StringBuilder("time,site");
    schema.columns().forEach(column -> text.append(',').append(column.name()));
    text.append('\n');
    long count = 0;
    for (; events.hasNext(); count++) {
      Event event = events.next();
      Cells.append(text.append(event.time()).append(','), event.site());
      event.values().forEach(value -> Cells.append(text.append(','), value));
      if (text.append('\n').length() > 1 << 16) {
        out.append(text);
        text.setLength(0);
      }
    }
    out.append(text).flush();
    return count;
  }

  @Override
  public boolean hasNext() {
    while (next == null && !cursors.isEmpty()) {
      Cursor first = cursors.remove();
      try {
        next = first.rows == null ? null : read(first, first.rows);
      } catch (RuntimeException mistake) {
        // Its file is still to be closed.
        cursors.add(first);
        throw mistake;
      }
      advance(first);
    }
    if (next == null && untoldRepeats > 0) {
      notes.accept("left out as repeats: %,d rows".formatted(untoldRepeats));
      untoldRepeats = 0;
    }
    return next != null;
  }

  /** The cursor's row, unless that is a repeat. */
  private @Nullable StreamEvent read(Cursor cursor, EventFile rows) {
    SortedRuns.Run run = cursor.run;
    StreamEvent row = new StreamEvent(run.stream(), rows.eventAt(cursor.timeMs));
    boolean isNew = true;
    if (!run.stream().unique().isEmpty()) {
      isNew =
          uniqueIds.isNew(
              run.stream(),
              row.event(),
              reason ->
                  new TraceException(run.source().name(), originOf(run, rows).line(), reason));
    } else if (run.isCopy()
        || equalRows.hasRowsAt(cursor.timeMs)
        || (!cursors.isEmpty() && cursors.element().timeMs == cursor.timeMs)) {
      isNew = equalRows.isNew(row, run.source().number(), originOf(run, rows));
    }
    untoldRepeats += isNew ? 0 : 1;
    return isNew ? row : null;
  }

  private static Origin originOf(SortedRuns.Run run, EventFile rows) {
    return run.isCopy() ? Origin.parse(rows.field(Origin.COLUMN)) : Origin.of(rows);
  }

  @Override
  public Event next() {
    return nextWithStream().event();
  }

  public StreamEvent nextWithStream() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    StreamEvent event = Objects.requireNonNull(next);
    next = null;
    return event;
  }

  private void advance(Cursor cursor) {
    SortedRuns.Run run = cursor.run;
    try {
      if (cursor.rows == null) {
        cursor.rows = EventFile.open(Lines.open(run.file()), run.stream(), run.form(), run.notes());
      }
      if (cursor.rows.advance()) {
        long timeMs = cursor.rows.timeMs();
        long headerLine = cursor.rows.headerLine();
        boolean followsHeader = cursor.headerLine >= 0 && headerLine != cursor.headerLine;
        if (SortedRuns.goesBack(timeMs, cursor.timeMs, followsHeader)) {
          cursor.rows.close();
          throw new OutOfOrder(run.file());
        }
        cursor.timeMs = timeMs;
        cursor.headerLine = headerLine;
        cursors.add(cursor);
      } else {
        cursor.rows.close();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() throws IOException {
    try (sorted) {
      for (Cursor cursor : cursors) {
        if (cursor.rows != null) {
          cursor.rows.close();
        }
      }
    }
  }
}
