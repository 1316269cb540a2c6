package dev.insitu.reference.trace;

import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;

/**
 * Streams the events of a CSV file in time order that has a {@code time} and a {@code site} column
 * beside its stream's. Those that are NULL or have a DEFAULT may be left out, and other columns are
 * ignored. A mistake is a {@link TraceException}.
 */
public final class Trace implements Iterator<Event>, Closeable {
  private final CsvRows rows;
  private final List<Schema.Column> columns;
  private final TimeColumn times;
  private final int timeField;
  private final int siteField;
  private final int[] valueFields;
  private final Map<String, String> sites = new HashMap<>();
  private long lastMs = Long.MIN_VALUE;
  private boolean hasRow;

  private Trace(CsvRows rows, Schema schema, TimeColumn times) {
    this.times = times;
    this.rows = rows;
    this.columns = schema.columns();
    this.timeField = rows.positionOf("time");
    this.siteField = rows.positionOf("site");
    this.valueFields = columns.stream().mapToInt(rows::positionOf).toArray();
    this.hasRow = rows.advance();
  }

  public static Trace open(Path file, Schema schema) throws IOException {
    return open(file, schema, new TimeColumn(null));
  }

  public static Trace open(Path file, Schema schema, TimeColumn times) throws IOException {
    CsvRows rows = new CsvRows(file);
    try {
      return new Trace(rows, schema, times);
    } catch (RuntimeException e) {
      rows.close();
      throw e;
    }
  }

  /** The sites that the file names, with s2 before s10. */
  public static List<String> sites(Path file) throws IOException {
    try (CsvRows rows = new CsvRows(file)) {
      int field = rows.positionOf("site");
      Set<String> sites = new HashSet<>();
      while (rows.advance()) {
        sites.add(site(rows, field));
      }
      return sites.stream()
          .map(String::intern)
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
    Event event = parse();
    if (event.time() < lastMs) {
      throw rows.mistake(
          "time falls from %d to %d; sort the trace by time".formatted(lastMs, event.time()));
    }
    lastMs = event.time();
    hasRow = rows.advance();
    return event;
  }

  private Event parse() {
    String site = sites.computeIfAbsent(site(rows, siteField), String::intern);
    String column = "time";
    try {
      long timeMs = times.read(rows.field(timeField));
      Value[] values = new Value[valueFields.length];
      for (int i = 0; i < values.length; i++) {
        column = columns.get(i).name();
        values[i] = Cells.parse(columns.get(i), rows.cell(valueFields[i]));
      }
      return new Event(timeMs, site, List.of(values));
    } catch (IllegalArgumentException e) {
      throw rows.mistake(column + ": " + e.getMessage());
    }
  }

  /** A blank or padded name would count as one more site. */
  private static String site(CsvRows rows, int field) {
    String site = rows.field(field);
    if (site.isEmpty() || !site.equals(site.strip())) {
      throw rows.mistake("site: '" + site + "' is empty or has spaces around it");
    }
    return site;
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }
}
