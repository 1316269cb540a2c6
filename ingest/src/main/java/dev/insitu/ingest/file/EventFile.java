package dev.insitu.ingest.file;

import dev.insitu.ingest.BadValue;
import dev.insitu.ingest.ColumnNames;
import dev.insitu.ingest.ExtraCells;
import dev.insitu.ingest.NumberCells;
import dev.insitu.ingest.RowReader;
import dev.insitu.ingest.TimeColumn;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A user's file of one stream's events, row by row. Every command reads such a file through this
 * class. Columns that are NULL or have a DEFAULT may be left out, and other columns are named in a
 * note and ignored. A mistake is a {@link TraceException}.
 */
public final class EventFile implements Closeable {
  private final String source;
  private final Lines lines;
  private final Table table;
  private final Schema stream;
  private final FileForm form;
  private final List<Schema.Column> columns;
  private final TimeColumn times;
  private final Consumer<String> notes;
  private RowReader values;
  private final int[] timeFields;
  private final int siteField;
  private final int[] valueFields;
  private final int[] namedColumns;
  private final List<String> expected = new ArrayList<>();
  private final Set<String> leftOut = new HashSet<>();
  private final List<TextDoubts> doubts;
  private final Map<String, String> sites = new HashMap<>();
  private UnaryOperator<String> edit = cell -> cell;

  /** The line of the last header under which a row was read. */
  private long usedHeaderLine = -1;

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
      Consumer<String> notes) {
    this(new Lines(source, text, false), stream, others, FileForm.of(times), notes);
  }

  EventFile(
      Lines lines, Schema stream, List<String> others, FileForm form, Consumer<String> notes) {
    this.source = lines.source();
    this.lines = lines;
    this.stream = stream;
    this.form = form;
    this.columns = stream.columns();
    this.times = form.times().forAnotherFile();
    this.notes = notes;
    this.values = new RowReader(stream);
    this.doubts = columns.stream().map(column -> new TextDoubts()).toList();
    boolean hasEvents = !form.timeColumns().isEmpty();
    expected.addAll(hasEvents ? List.of("site") : List.of());
    columns.forEach(column -> expected.add(column.name()));
    expected.addAll(others);
    expected.addAll(form.timeColumns().stream().filter(it -> !expected.contains(it)).toList());
    table = Table.of(lines, form, expected, notes);
    List<String> header = table.header();
    List<String> unknown = takeUnknownColumns();
    columns.stream().filter(Schema.Column::isRequired).forEach(it -> require(it.name()));
    if (!form.timeColumns().equals(List.of("time"))) {
      form.timeColumns().forEach(this::require);
    }
    timeFields = form.timeColumns().stream().mapToInt(header::indexOf).toArray();
    siteField = header.indexOf("site");
    valueFields = columns.stream().map(Schema.Column::name).mapToInt(header::indexOf).toArray();
    namedColumns =
        IntStream.range(0, columns.size())
            .filter(column -> column == 0 || has(columns.get(column).name()))
            .toArray();
    TitleCheck.refuseRows(source, table, stream, form);
    noteTitle();
    noteLeftOut(unknown);
  }

  /** It closes the lines, also if it fails. */
  public static EventFile open(Lines lines, Schema stream, FileForm form, Consumer<String> notes)
      throws IOException {
    try {
      return new EventFile(lines, stream, List.of(), form, notes);
    } catch (RuntimeException mistake) {
      lines.close();
      throw mistake;
    }
  }

  /** Checks and gives the names in the latest header that no earlier one has left out. */
  private List<String> takeUnknownColumns() {
    List<String> unknown =
        table.latestHeader().stream()
            .filter(name -> !expected.contains(name) && !leftOut.contains(name))
            .toList();
    leftOut.addAll(unknown);
    expected.stream().filter(it -> !has(it)).forEach(it -> checkLookalikes(unknown, it));
    return unknown;
  }

  private void checkLookalikes(List<String> unknown, String column) {
    for (String name : unknown) {
      if (isMeantFor(name, column)) {
        throw badHeader(misnamed(name, column));
      }
      lookalike(name, column).ifPresent(notes);
    }
  }

  /** Whether a column that is left out surely stands for one that is missing. */
  static boolean isMeantFor(String name, String column) {
    return !column.equals("site")
        && (ColumnNames.isSameWords(name, column)
            || (column.equals("time") && ColumnNames.meansTime(name)));
  }

  /** A file for one site needs no such column, and may well have one named "size". */
  static Optional<String> lookalike(String name, String column) {
    return column.equals("site") || !ColumnNames.looksLike(name, column)
        ? Optional.empty()
        : Optional.of(
            "warning: there is %s but no '%s'; if they are the same, say so with --rename"
                .formatted(BadValue.quote(name), column));
  }

  static String misnamed(String name, String column) {
    return "%s but no '%s'; remove it, or name it with %s"
        .formatted(
            BadValue.quote(name), column, column.equals("time") ? "--time-column" : "--rename");
  }

  private TraceException badHeader(String complaint) {
    String header = form.columns().isEmpty() ? "the header" : "--columns";
    String cause =
        lines.beginsWithZeros()
            ? "the file begins with zero bytes, as when it is truncated under its writer, and "
            : "";
    return new TraceException(
        source,
        Math.max(table.layout().headerLine(), table.headerLine()),
        cause + header + " has " + complaint);
  }

  private void noteTitle() {
    if (table.layout().headerLine() > 1) {
      notes.accept(
          "%s: the header is on line %d, and the lines above it are left out"
              .formatted(source, table.layout().headerLine()));
    }
  }

  private void noteLeftOut(List<String> unknown) {
    List<String> named = unknown.stream().filter(name -> !name.isEmpty()).toList();
    if (!named.isEmpty()) {
      notes.accept(
          "left out, as the %s has no such columns: %s"
              .formatted(form.holder(), String.join(", ", named)));
    }
  }

  public boolean has(String column) {
    return table.header().contains(column);
  }

  /** Refuses a file without this column. */
  public void require(String column) {
    if (!has(column)) {
      String option =
          column.equals("site") && stream.indexOf(column) < 0
              ? "--site, --rename"
              : form.timeColumns().contains(column) ? "--time-column" : "--rename";
      throw badHeader(
          "no column '%s'; it reads %s (see %s, --separator and --columns)"
              .formatted(column, BadValue.quote(String.join(", ", table.header())), option));
    }
  }

  public void requireTimeAndSite() {
    form.timeColumns().forEach(this::require);
    if (form.site() == null) {
      require("site");
    }
  }

  /** Moves to the next row, if there is one. */
  public boolean advance() {
    edit = cell -> cell;
    boolean found = table.advance();
    if (found && table.headerLine() != usedHeaderLine) {
      usedHeaderLine = table.headerLine();
      noteLeftOut(takeUnknownColumns());
      if (timeFields.length > 0 && timeFields[0] < 0) {
        refuseTimesUnderAnotherName();
      }
    }
    return found;
  }

  /** The line of the nearest header above the row. */
  public long headerLine() {
    return table.headerLine();
  }

  /** The number of lines above the header. */
  public long titleLines() {
    return table.layout().headerLine() - 1;
  }

  /** Its lines from the header on, in place of its rows. They must have been kept from the top. */
  public Lines linesFromHeader() {
    lines.rewind();
    lines.skipTo(titleLines());
    return lines;
  }

  /** Whether a column that the stream lacks has been met. */
  public boolean leavesOutColumns() {
    return table.hasOtherColumns();
  }

  public TimeColumn times() {
    return times;
  }

  /**
   * The row's time and all its values as written. It depends neither on the stream's columns, nor
   * on the order, quotes and separators with which the file was saved.
   */
  public String content() {
    StringBuilder content = new StringBuilder(256);
    appendCounted(content, timeText());
    table.forEachValue(
        (label, value) -> {
          if (!value.isEmpty()) {
            appendCounted(content, label);
            appendCounted(content, NestedValues.plain(value));
          }
        });
    return content.toString();
  }

  private static void appendCounted(StringBuilder to, String text) {
    to.append(text.length()).append(' ').append(text);
  }

  /** Dating all events by their arrival would squeeze days into one window. */
  private void refuseTimesUnderAnotherName() {
    for (String name : table.latestHeader()) {
      if (leftOut.contains(name)
          && TimeColumn.seemsTime(name, table.field(table.header().indexOf(name)))) {
        throw badHeader(misnamed(name, "time"));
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
    return !timeText().isEmpty();
  }

  /** Empty if the row has no time. */
  public String timeText() {
    String text = field(timeFields[0]).strip();
    for (int i = 1; i < timeFields.length; i++) {
      text = (text + " " + field(timeFields[i]).strip()).strip();
    }
    return text;
  }

  public long timeMs() {
    try {
      boolean hadGuessed = times.hasGuessed();
      long timeMs = times.read(timeText());
      if (times.hasGuessed() && !hadGuessed) {
        notes.accept(
            ("warning: %s, line %d: %s came twice, as the clocks went back; such a time is read as"
                    + " the one nearer to the row before")
                .formatted(source, line(), timeText()));
      }
      return timeMs;
    } catch (IllegalArgumentException unreadable) {
      throw mistake("time: " + unreadable.getMessage());
    }
  }

  /** Whether the row is meant to name its site. */
  public boolean hasSite() {
    return form.site() != null
        || (table instanceof JsonTable ? table.cell(siteField) != null : siteField >= 0);
  }

  public String site() {
    return form.site() != null
        ? form.site()
        : sites.computeIfAbsent(field(siteField), this::checkedSite);
  }

  /** A blank or padded name would count as one more site. */
  private String checkedSite(String site) {
    if (site.isEmpty() || !site.equals(site.strip())) {
      throw mistake("site: " + BadValue.quote(site) + " is empty or has spaces around it");
    }
    return site.intern();
  }

  /** The cell of the stream's column at this position, as a site takes it, or null if missing. */
  private @Nullable String cell(int column) {
    String written = table.cell(valueFields[column]);
    if (written == null) {
      return null;
    }
    Schema.Column declared = columns.get(column);
    if (declared.type() == Schema.Type.TEXT || declared.type() == Schema.Type.UNCERTAIN_TEXT) {
      String text =
          edit.apply(table.text(valueFields[column], declared.type() != Schema.Type.TEXT));
      noteDoubt(column, text);
      return text;
    }
    String cell = edit.apply(written);
    try {
      return NumberCells.plain(declared, cell, table.layout().separator());
    } catch (BadValue ambiguous) {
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
    return eventAt(timeMs());
  }

  public Event eventAt(long timeMs) {
    return new Event(timeMs, site(), valuesOf(cells()));
  }

  /** Throws the row's mistake, if its time or its values have one. */
  public void check() {
    if (timeFields.length > 0 && hasTime()) {
      timeMs();
    }
    values();
  }

  /** The row's values alone, in the order of the columns. */
  List<Value> values() {
    return valuesOf(cells());
  }

  private @Nullable String[] cells() {
    @Nullable String[] cells = new String[valueFields.length];
    for (int column : namedColumns) {
      cells[column] = cell(column);
    }
    return cells;
  }

  private List<Value> valuesOf(@Nullable String[] cells) {
    try {
      for (int column = 0; column < cells.length; column++) {
        values.setCell(column, cells[column]);
      }
      return values.endRow();
    } catch (BadValue bad) {
      values = new RowReader(stream);
      throw mistake(Objects.requireNonNull(bad.getMessage()));
    }
  }

  /**
   * The end of a header for {@link #appendCells}. A site that is cut off may not know a column yet,
   * so none is named without need. The first always is, or a row might be an empty line.
   */
  public String cellNames() {
    StringBuilder names = new StringBuilder();
    for (int column : namedColumns) {
      Cells.append(names.append(','), columns.get(column).name());
    }
    return names.append('\n').toString();
  }

  /** Ends a line of CSV with the row's values as a site takes them, each after a comma. */
  public void appendCells(StringBuilder line, boolean checked) {
    @Nullable String[] cells = cells();
    if (checked || hasSurrogate(cells)) {
      valuesOf(cells);
    }
    for (int column : namedColumns) {
      String cell = cells[column];
      line.append(',');
      if (cell != null) {
        Cells.append(line, cell);
      }
    }
    line.append('\n');
  }

  /** The row's {@link ExtraCells}, or null if it has none. */
  public @Nullable String extraCells() {
    if (!table.hasOtherColumns()) {
      return null;
    }
    ExtraCells.Writer extra = new ExtraCells.Writer(table.layout().separator());
    table.forEachOther(extra);
    return extra.finish();
  }

  /** A site could not find half of a pair, since UTF-8 has no way to send it. */
  private static boolean hasSurrogate(@Nullable String[] cells) {
    for (String cell : cells) {
      for (int i = 0; cell != null && i < cell.length(); i++) {
        if (Character.isSurrogate(cell.charAt(i))) {
          return true;
        }
      }
    }
    return false;
  }

  public Lines lines() {
    return lines;
  }

  public long line() {
    return table.line();
  }

  /** The row as the file has it. */
  public String written() {
    return table.written();
  }

  /** Blames the present row. */
  public TraceException mistake(String reason) {
    return new TraceException.BadRow(source, line(), reason);
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }
}
