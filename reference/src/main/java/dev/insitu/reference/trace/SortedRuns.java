package dev.insitu.reference.trace;

import dev.insitu.ingest.TimeColumn;
import dev.insitu.ingest.file.Cells;
import dev.insitu.ingest.file.EventFile;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.ingest.file.Lines;
import dev.insitu.rules.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Turns files of events into runs, which are files in time order. A regular file in that order is a
 * run as it stands. Any other is sorted, a part at a time, into temporary files.
 */
final class SortedRuns implements Closeable {
  private static final int CHARACTERS_IN_A_RUN = 16 << 20;
  private static final FileForm PLAIN = FileForm.of(new TimeColumn(TimeColumn.Unit.MS));

  /** One of the user's files, under its name in messages. */
  record Source(int number, String name) {}

  /** A copy is a temporary file, whose rows name their {@link Origin}. */
  record Run(
      Path file,
      Source source,
      boolean isCopy,
      Schema stream,
      FileForm form,
      Consumer<String> notes,
      long firstMs) {}

  private record Row(long timeMs, String text) {}

  final List<Run> runs = new ArrayList<>();
  final Set<String> sites = new HashSet<>();
  long events;
  private final List<Path> temporary = new ArrayList<>();

  /** A file is taken to be in order if so many of its first rows are. */
  private final long checkedRows;

  SortedRuns(long checkedRows) {
    this.checkedRows = checkedRows;
  }

  void add(Path file, Schema stream, FileForm form, Consumer<String> notes) throws IOException {
    if (!Lines.isRereadable(file) || !addIfInOrder(file, stream, form, notes)) {
      try (EventFile rows = EventFile.open(Lines.open(file), stream, form, notes)) {
        sort(rows, stream);
      }
    }
  }

  private boolean addIfInOrder(Path file, Schema stream, FileForm form, Consumer<String> notes)
      throws IOException {
    try (EventFile rows = EventFile.open(Lines.open(file), stream, form, note -> {})) {
      rows.requireTimeAndSite();
      long firstMs = 0;
      long lastMs = Long.MIN_VALUE;
      long headerLine = 0;
      long count = 0;
      double characters = 0;
      for (; count < checkedRows && rows.advance(); count++) {
        characters += rows.written().length() + 1;
        sites.add(rows.site());
        long timeMs = rows.timeMs();
        if (goesBack(timeMs, lastMs, rows.headerLine() != headerLine)) {
          return false;
        }
        headerLine = rows.headerLine();
        firstMs = count == 0 ? timeMs : firstMs;
        lastMs = timeMs;
      }
      events += count < checkedRows ? count : (long) (Files.size(file) / characters * count);
      return runs.add(new Run(file, sourceOf(rows), false, stream, form, notes, firstMs));
    }
  }

  /** Joined exports that share an instant may share rows, which only a copy has room to note. */
  static boolean goesBack(long timeMs, long lastMs, boolean followsHeader) {
    return timeMs < lastMs || (timeMs == lastMs && followsHeader);
  }

  private Source sourceOf(EventFile rows) {
    return new Source(runs.size(), rows.lines().source());
  }

  private void sort(EventFile rows, Schema stream) throws IOException {
    rows.requireTimeAndSite();
    Source source = sourceOf(rows);
    List<Row> part = new ArrayList<>();
    long characters = 0;
    for (; rows.advance(); events++) {
      sites.add(rows.site());
      long timeMs = rows.timeMs();
      StringBuilder text = new StringBuilder(128).append(timeMs).append(',');
      Cells.append(text, rows.site());
      Origin.of(rows).appendTo(text.append(','));
      rows.appendCells(text, true);
      part.add(new Row(timeMs, text.toString()));
      characters += text.length();
      if (characters >= CHARACTERS_IN_A_RUN) {
        write(part, source, rows.cellNames(), stream);
        characters = 0;
      }
    }
    if (!part.isEmpty()) {
      write(part, source, rows.cellNames(), stream);
    }
  }

  private void write(List<Row> part, Source source, String cellNames, Schema stream)
      throws IOException {
    part.sort(Comparator.comparingLong(Row::timeMs));
    Path file = Files.createTempFile("insitu-sorted", ".csv");
    file.toFile().deleteOnExit();
    temporary.add(file);
    try (Writer out = Files.newBufferedWriter(file)) {
      out.write("time,site," + Origin.COLUMN + cellNames);
      for (Row row : part) {
        out.write(row.text());
      }
    }
    runs.add(new Run(file, source, true, stream, PLAIN, note -> {}, part.get(0).timeMs()));
    part.clear();
  }

  @Override
  public void close() throws IOException {
    for (Path file : temporary) {
      Files.deleteIfExists(file);
    }
  }
}
