package dev.insitu.reference.trace;

import dev.insitu.ingest.BadValue;
import dev.insitu.ingest.ColumnNames;
import dev.insitu.ingest.RowReader;
import dev.insitu.ingest.TextFile;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A user's CSV of one stream's events, row by row. Every command reads such a file through this
 * class. Columns that are NULL or have a DEFAULT may be left out, and other columns are named in a
 * note and ignored. A mistake is a {@link TraceException}.
 */
public final class EventFile implements Closeable {
  private static final Pattern NAME_OF_TIME = Pattern.compile("(?i).*(time|date|stamp).*");

  /** A date in digits, with or without separators, or a recent epoch time in any unit. */
  private static final Pattern VALUE_OF_TIME =
      Pattern.compile(
          "(\\d{4}[-/.]\\d\\d?[-/.]\\d\\d?|\\d\\d?[-/.]\\d\\d?[-/.]\\d{4}).*"
              + "|20\\d\\d[01]\\d[0-3]\\d\\d{4,6}|1[6-9]\\d{8}(\\d{3}){0,3}(\\.\\d+)?");

  private final String source;
  private final CsvTable table;
  private final List<Schema.Column> columns;
  private final TimeColumn times;
  private final Consumer<String> notes;
  private final RowReader values;
  private final int timeField;
  private final int siteField;
  private final int[] valueFields;
  private final List<String> leftOut;
  private final List<TextDoubts> doubts;
  private final Map<String, String> sites = new HashMap<>();
  private UnaryOperator<String> edit = cell -> cell;
  private boolean hasReadRow;

  /**
   * @param source names the text in messages
   * @param others the columns that the caller reads by {@link #field}
   * @param notes gets what the user should know of how the file is read
   */
  public EventFile(
      String source,
      Reader text,
      Schema stream,
      List<String> others,
      TimeColumn times,
      Consumer<String> notes)
      throws IOException {
    this.source = source;
    this.columns = stream.columns();
    this.times = times;
    this.notes = notes;
    this.values = new RowReader(stream);
    this.doubts = columns.stream().map(column -> new TextDoubts()).toList();
    List<String> expected = new ArrayList<>(List.of("time", "site"));
    columns.forEach(column -> expected.add(column.name()));
    expected.addAll(others);
    table = new CsvTable(source, text, expected);
    List<String> header = table.header();
    leftOut = header.stream().filter(name -> !expected.contains(name)).toList();
    expected.stream().filter(column -> !has(column)).forEach(this::refuseMisspellingOf);
    columns.stream().filter(Schema.Column::isRequired).forEach(it -> require(it.name()));
    timeField = header.indexOf("time");
    siteField = header.indexOf("site");
    valueFields = columns.stream().map(Schema.Column::name).mapToInt(header::indexOf).toArray();
    noteLayout();
  }

  public static EventFile open(Path file, Schema stream, TimeColumn times, Consumer<String> notes)
      throws IOException {
    Reader text = new TextFile(file);
    try {
      return new EventFile(file.toString(), text, stream, List.of(), times, notes);
    } catch (IOException | RuntimeException mistake) {
      text.close();
      throw mistake;
    }
  }

  /** For a caller that reads the file twice, which would find a pipe empty the second time. */
  public static void requireRereadable(Path file) {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IllegalArgumentException(
          file + " has to be read twice, so it must be a regular file and not a pipe");
    }
  }

  private void refuseMisspellingOf(String column) {
    for (String name : leftOut) {
      // A file for one site needs no such column, and may well have one named "size".
      if (!column.equals("site") && ColumnNames.isMisspelling(name, column)) {
        throw misnamed(name, column);
      }
    }
  }

  private TraceException misnamed(String name, String column) {
    return new TraceException(
        source,
        table.layout().headerLine(),
        "the header has %s but no '%s'; rename or remove it"
            .formatted(BadValue.quote(name), column));
  }

  private void noteLayout() {
    if (table.layout().headerLine() > 1) {
      notes.accept(
          "%s: the header is on line %d, and the lines above it are left out"
              .formatted(source, table.layout().headerLine()));
    }
    List<String> named = leftOut.stream().filter(name -> !name.isEmpty()).toList();
    if (!named.isEmpty()) {
      notes.accept("left out, as the stream has no such columns: " + String.join(", ", named));
    }
  }

  public boolean has(String column) {
    return table.header().contains(column);
  }

  /** Refuses a file without this column. */
  public void require(String column) {
    table.require(column);
  }

  /** Moves to the next row, if there is one. */
  public boolean advance() {
    edit = cell -> cell;
    boolean found = table.advance();
    if (found && !hasReadRow && timeField < 0) {
      refuseTimesUnderAnotherName();
    }
    hasReadRow = true;
    return found;
  }

  /** Dating all events by their arrival would squeeze days into one window. */
  private void refuseTimesUnderAnotherName() {
    List<String> header = table.header();
    for (int i = 0; i < header.size(); i++) {
      if (leftOut.contains(header.get(i))
          && (NAME_OF_TIME.matcher(header.get(i)).matches()
              || VALUE_OF_TIME.matcher(table.field(i).strip()).matches())) {
        throw misnamed(header.get(i), "time");
      }
    }
  }

  /** Has the cells of this row pass through a function before they are read. */
  public void editCells(UnaryOperator<String> edit) {
    this.edit = edit;
  }

  /** The row's text in this column, which is empty if either has none. */
  public String field(String column) {
    return field(table.header().indexOf(column));
  }

  private String field(int position) {
    return edit.apply(table.field(position));
  }

  public boolean hasTime() {
    return !field(timeField).isBlank();
  }

  public long timeMs() {
    try {
      return times.read(field(timeField).strip());
    } catch (IllegalArgumentException unreadable) {
      throw mistake("time: " + unreadable.getMessage());
    }
  }

  public String site() {
    return sites.computeIfAbsent(field(siteField), name -> checkedSite(name, table));
  }

  /** A blank or padded name would count as one more site. */
  static String checkedSite(String site, CsvTable table) {
    if (site.isEmpty() || !site.equals(site.strip())) {
      throw table.mistake("site: " + BadValue.quote(site) + " is empty or has spaces around it");
    }
    return site.intern();
  }

  /** The cell of the stream's column at this position, as a site takes it, or null if missing. */
  public @Nullable String cell(int column) {
    String written = table.cell(valueFields[column]);
    if (written == null) {
      return null;
    }
    String cell = edit.apply(written);
    Schema.Column declared = columns.get(column);
    if (declared.type() == Schema.Type.TEXT || declared.type() == Schema.Type.UNCERTAIN_TEXT) {
      noteDoubt(column, cell);
      return cell;
    }
    try {
      // A program that quotes every cell writes a missing number as "".
      return cell.isBlank() ? null : NumberCells.plain(declared, cell, table.layout().separator());
    } catch (IllegalArgumentException ambiguous) {
      throw mistake(Objects.requireNonNull(ambiguous.getMessage()));
    }
  }

  private void noteDoubt(int column, String text) {
    Optional<String> doubt = doubts.get(column).check(text);
    if (doubt.isPresent()) {
      notes.accept(
          "warning: %s, line %d: %s %s %s"
              .formatted(
                  source, line(), columns.get(column).name(), BadValue.quote(text), doubt.get()));
    }
  }

  /** The row as an event, for which it needs a time and a site. */
  public Event event() {
    String site = site();
    long timeMs = timeMs();
    try {
      for (int column = 0; column < valueFields.length; column++) {
        values.setCell(column, cell(column));
      }
      return new Event(timeMs, site, values.endRow());
    } catch (BadValue bad) {
      throw mistake(Objects.requireNonNull(bad.getMessage()));
    }
  }

  public long line() {
    return table.line();
  }

  /** Close to the bytes read, for showing progress. */
  public long charactersRead() {
    return table.charactersRead();
  }

  /** Blames the present row. */
  public TraceException mistake(String reason) {
    return table.mistake(reason);
  }

  @Override
  public void close() throws IOException {
    table.close();
  }
}
