package dev.insitu.ingest.file;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import dev.insitu.ingest.BadValue;
import dev.insitu.ingest.ColumnNames;
import dev.insitu.ingest.CsvRow;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file in any {@link CsvLayout}. A stray quote spoils only the line that has it. Files that
 * were joined have several headers, and each row is read by the nearest one above it.
 */
final class CsvTable implements Table {
  // A quote must be closed within so many characters. In a growing file, lines that would be whole
  // rows without it wait only for the second number.
  private static final int LONGEST_ROW = 300_000;
  private static final int LONGEST_AWAITED_ROW = 4_000;

  private record Label(String text, int position) {}

  private final Lines lines;
  private final CsvLayout layout;
  private final List<String> title = new ArrayList<>();
  private final boolean hasHeader;
  private final List<@Nullable String> headerCells;
  private final List<String> header = new ArrayList<>();
  private final FileForm form;
  private final List<String> expected;

  /** The plain names of the expected columns in the first header, by which a later one is known. */
  private final Set<String> headerWords = new HashSet<>();

  // The latest header: its names, where it has each column of the first, and why it is of no use.
  private List<String> names = List.of();
  private int[] positions = {};
  private int[] otherPositions = {};
  private @Nullable String headerFlaw;
  private List<Label> labels = List.of();
  private boolean padded;
  private CsvReader.CsvReaderBuilder parser;
  private long headerLine;

  private boolean hasOtherColumns;
  private List<@Nullable String> cells = List.of();
  private final PlainCells plainCells = new PlainCells();
  private long line;
  private String written = "";

  CsvTable(Lines lines, CsvLayout layout, FileForm form, List<String> expected) {
    this.lines = lines;
    this.layout = layout;
    this.form = form;
    this.expected = expected;
    this.padded = layout.padded();
    this.parser = layout.reader();
    this.hasHeader = form.columns().isEmpty();
    while (title.size() < layout.headerLine() - 1) {
      title.add(Objects.requireNonNullElse(lines.nextText(), ""));
    }
    if (hasHeader && !read()) {
      throw new TraceException(lines.source(), 1, "it is empty, and has no header");
    }
    headerCells = new ArrayList<>(hasHeader ? cells : form.columns());
    header.addAll(namesIn(headerCells));
    header.stream().filter(expected::contains).map(ColumnNames::plain).forEach(headerWords::add);
    readBy(headerCells);
    for (String column : expected) {
      if (header.indexOf(column) != header.lastIndexOf(column)) {
        throw mistake("the header has the column '" + column + "' twice");
      }
    }
  }

  private List<String> namesIn(List<@Nullable String> row) {
    List<String> given = new CsvRow(line, row).names().stream().map(this::nameOf).toList();
    return given.stream().map(name -> spelling(name, given, expected)).toList();
  }

  /** A file that was joined to another brings its byte order mark along. */
  private String nameOf(String cell) {
    return form.nameOf(cell.replace("\ufeff", ""));
  }

  private void readBy(List<@Nullable String> row) {
    List<String> latest = namesIn(row);
    names = latest;
    headerLine = line;
    labels =
        IntStream.range(0, latest.size())
            .filter(position -> !form.timeColumns().contains(latest.get(position)))
            .mapToObj(position -> labelAt(position, row.get(position)))
            .sorted(Comparator.comparing(Label::text))
            .toList();
    otherPositions =
        IntStream.range(0, latest.size())
            .filter(at -> !latest.get(at).isEmpty() && !expected.contains(latest.get(at)))
            .toArray();
    hasOtherColumns |= otherPositions.length > 0;
    positions =
        latest.equals(header)
            ? IntStream.range(0, header.size()).toArray()
            : header.stream().mapToInt(latest::indexOf).toArray();
    headerFlaw =
        expectedAmong(latest).equals(expectedAmong(header))
            ? null
            : "the header on line %d has other columns than the first; put its rows in a file of their own"
                .formatted(line);
  }

  /** Names that an option gives may change from run to run, so they are no part of a label. */
  private Label labelAt(int position, @Nullable String cell) {
    String name = hasHeader && cell != null ? Table.labelOf(cell.replace("\ufeff", "")) : "";
    return new Label(name.isEmpty() ? "#" + position : name, position);
  }

  private List<String> expectedAmong(List<String> columns) {
    return columns.stream().filter(expected::contains).sorted().toList();
  }

  private static String spelling(String name, List<String> written, List<String> expected) {
    return expected.contains(name)
        ? name
        : expected.stream()
            .filter(column -> !written.contains(column) && ColumnNames.isSameWords(name, column))
            .findFirst()
            .orElse(name);
  }

  @Override
  public CsvLayout layout() {
    return layout;
  }

  @Override
  public List<String> header() {
    return header;
  }

  @Override
  public List<String> latestHeader() {
    return names;
  }

  @Override
  public List<String> title() {
    return title;
  }

  /** Passes over the empty rows that a spreadsheet leaves, and over further headers. */
  @Override
  public boolean advance() {
    while (read()) {
      if (!isEmptyRow() && !takeAsHeader()) {
        if (headerFlaw != null) {
          throw mistake(headerFlaw);
        } else if (cells.size() != names.size()) {
          throw mistake(
              "%d fields, but %s has %d: %s"
                  .formatted(
                      cells.size(),
                      hasHeader ? "the header" : "--columns",
                      names.size(),
                      BadValue.quote(written)));
        }
        return true;
      }
    }
    return false;
  }

  /** Spares most rows a closer look, as they begin with a time or another number. */
  private boolean mayBeHeader(String row) {
    int first = row.startsWith("\"") ? 1 : 0;
    return header.size() > 1
        && row.length() > first
        && (!Character.isDigit(row.charAt(first))
            || row.startsWith(String.valueOf(headerCells.get(0)), first));
  }

  private boolean takeAsHeader() {
    boolean isHeader =
        mayBeHeader(written) && (cells.equals(headerCells) || (hasHeader && namesMostColumns()));
    if (isHeader) {
      readBy(new ArrayList<>(cells));
      padded = hasHeader ? CsvLayout.isPadded(cells) : padded;
      parser = new CsvLayout(layout.separator(), line, padded).reader();
    }
    return isHeader;
  }

  /** A row with a number is none, even if its texts happen to be the names of columns. */
  private boolean namesMostColumns() {
    for (String cell : cells) {
      if (cell != null
          && !cell.isEmpty()
          && Character.isDigit(cell.charAt(0))
          && !headerCells.contains(cell)) {
        return false;
      }
    }
    Set<String> missing = new HashSet<>(headerWords);
    for (String cell : cells) {
      if (cell != null) {
        missing.remove(ColumnNames.plain(nameOf(cell)));
      }
    }
    return headerWords.size() - missing.size() > Math.max(1, missing.size());
  }

  @Override
  public void forEachValue(BiConsumer<String, String> action) {
    // No other row has a say in what identifies this one.
    boolean strips = hasHeader ? padded : CsvLayout.isPadded(cells);
    for (Label label : labels) {
      action.accept(label.text(), Objects.requireNonNullElse(cellAt(label.position(), strips), ""));
    }
  }

  @Override
  public long headerLine() {
    return headerLine;
  }

  @Override
  public boolean hasOtherColumns() {
    return hasOtherColumns;
  }

  @Override
  public void forEachOther(BiConsumer<String, String> action) {
    for (int position : otherPositions) {
      String cell = cellAt(position, padded);
      if (cell != null) {
        action.accept(names.get(position), cell);
      }
    }
  }

  private boolean isEmptyRow() {
    if (Character.isLetterOrDigit(written.charAt(0))) {
      return false;
    }
    for (String cell : cells) {
      if (cell != null && (!cell.isBlank() || (cell.isEmpty() && header.size() == 1))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public @Nullable String cell(int position) {
    return position < 0 ? null : cellAt(positions[position], padded);
  }

  private @Nullable String cellAt(int position, boolean strips) {
    String cell = position < 0 ? null : cells.get(position);
    if (cell == null || cell.isEmpty() || !strips) {
      return cell;
    }
    return cell.isBlank() ? null : cell.strip();
  }

  @Override
  public String text(int position, boolean uncertain) {
    return field(position);
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public String written() {
    return written;
  }

  private TraceException mistake(String reason) {
    return new TraceException.BadRow(lines.source(), line, reason);
  }

  private boolean read() {
    Lines.Line first = lines.next();
    while (first != null && first.text().isEmpty()) {
      first = lines.next();
    }
    if (first == null) {
      return false;
    }
    line = first.end().lines();
    written = first.text();
    if (first.flaw() != null) {
      throw mistake(first.flaw());
    }
    return split(written) || readOnFrom(first);
  }

  /** Reads a row with line breaks between quotes. False if the rest may yet be written. */
  private boolean readOnFrom(Lines.Line first) {
    List<Lines.Line> more = new ArrayList<>();
    StringBuilder row = new StringBuilder(written);
    boolean open = hasOddQuotes(written);
    while (open && row.length() < LONGEST_ROW) {
      Lines.Line next = lines.next();
      if (next == null
          && lines.isGrowing()
          && (row.length() < LONGEST_AWAITED_ROW || !areMostlyRows(more))) {
        more.add(0, first);
        lines.giveBack(more);
        return false;
      } else if (next == null) {
        break;
      }
      more.add(next);
      row.append(next.before()).append(next.text());
      open = !hasOddQuotes(next.text());
    }
    if (open || !split(row.toString()) || (!names.isEmpty() && cells.size() != names.size())) {
      lines.giveBack(more);
      throw mistake("a quote is never closed, or is out of place");
    }
    written = row.toString();
    for (Lines.Line part : more) {
      if (part.flaw() != null) {
        throw mistake(part.flaw());
      }
    }
    return true;
  }

  private boolean areMostlyRows(List<Lines.Line> following) {
    long rows =
        following.stream().filter(it -> split(it.text()) && cells.size() == names.size()).count();
    return 2 * rows > following.size();
  }

  private static boolean hasOddQuotes(String text) {
    return text.chars().filter(next -> next == '"').count() % 2 == 1;
  }

  /** False if its quotes make no whole row. Most rows have none, and need no parser. */
  private boolean split(String row) {
    if (row.indexOf('"') >= 0) {
      try {
        List<CsvRow> rows = parser.build(CsvRow.parser(), row).stream().toList();
        cells = rows.get(0).cells();
        return rows.size() == 1;
      } catch (CsvParseException malformed) {
        return false;
      }
    }
    cells = plainCells.of(row, layout.separator());
    return true;
  }

  /** The cells of a row without quotes. Each is cut out only if it is asked for. */
  private static final class PlainCells extends AbstractList<@Nullable String> {
    private String row = "";
    private int[] starts = new int[16];
    private int size;

    PlainCells of(String next, char separator) {
      row = next;
      size = 0;
      while (starts[size] <= row.length()) {
        int end = row.indexOf(separator, starts[size++]);
        starts = size < starts.length ? starts : Arrays.copyOf(starts, 2 * size);
        starts[size] = (end < 0 ? row.length() : end) + 1;
      }
      return this;
    }

    @Override
    public @Nullable String get(int position) {
      int end = starts[position + 1] - 1;
      return starts[position] == end ? null : row.substring(starts[position], end);
    }

    @Override
    public int size() {
      return size;
    }
  }
}
