package dev.insitu.reference.trace;

import dev.insitu.ingest.TextFile;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Streams the events of an {@link EventFile} in time order that has a {@code time} and a {@code
 * site} column. A mistake is a {@link TraceException}.
 */
public final class Trace implements Iterator<Event>, Closeable {
  private final EventFile rows;
  private long lastMs = Long.MIN_VALUE;
  private boolean hasRow;

  private Trace(EventFile rows) {
    this.rows = rows;
    rows.require("time");
    rows.require("site");
    this.hasRow = rows.advance();
  }

  public static Trace open(Path file, Schema schema) throws IOException {
    return open(file, schema, new TimeColumn(null), note -> {});
  }

  public static Trace open(Path file, Schema schema, TimeColumn times, Consumer<String> notes)
      throws IOException {
    EventFile rows = EventFile.open(file, schema, times, notes);
    try {
      return new Trace(rows);
    } catch (RuntimeException e) {
      rows.close();
      throw e;
    }
  }

  /** The sites that the file names, with s2 before s10. The caller is about to read it again. */
  public static List<String> sites(Path file) throws IOException {
    EventFile.requireRereadable(file);
    try (Reader text = new TextFile(file);
        CsvTable rows = new CsvTable(file.toString(), text, List.of("time", "site"))) {
      int field = rows.require("site");
      Set<String> sites = new HashSet<>();
      while (rows.advance()) {
        if (!sites.contains(rows.field(field))) {
          sites.add(EventFile.checkedSite(rows.field(field), rows));
        }
      }
      return sites.stream()
          .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
          .toList();
    }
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

  /** Close to the bytes read, for showing progress. */
  public long charactersRead() {
    return rows.charactersRead();
  }

  @Override
  public boolean hasNext() {
    return hasRow;
  }

  @Override
  public Event next() {
    if (!hasRow) {
      throw new NoSuchElementException();
    }
    Event event = rows.event();
    if (event.time() < lastMs) {
      throw rows.mistake(
          "time falls from %d to %d; sort the trace by time".formatted(lastMs, event.time()));
    }
    lastMs = event.time();
    hasRow = rows.advance();
    return event;
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }
}
