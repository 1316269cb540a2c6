package dev.insitu.ingest.file;

import dev.insitu.ingest.ColumnNames;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of a user's file, as cells under names. A mistake is a {@link TraceException}. */
interface Table {
  /** The header is looked for in so many characters. */
  int START_CHARACTERS = 16_000;

  /**
   * @param expected the columns that it may have, which it may spell as a person would
   */
  static Table of(Lines lines, FileForm form, List<String> expected, Consumer<String> notes) {
    String start = lines.peek(START_CHARACTERS);
    boolean isJson =
        lines.source().matches("(?i).*\\.(ndjson|jsonl?)(\\.gz)?")
            || (form.columns().isEmpty() && start.stripLeading().startsWith("{"));
    return isJson
        ? new JsonTable(lines, form, expected, notes)
        : new CsvTable(lines, CsvLayout.of(lines.source(), start, form, expected), form, expected);
  }

  CsvLayout layout();

  /** The names of the columns, with the expected ones in their expected spelling. */
  List<String> header();

  /** The same for the header by which the row is read. */
  default List<String> latestHeader() {
    return header();
  }

  /** The lines above the header. */
  default List<String> title() {
    return List.of();
  }

  /** Moves to the next row, if there is one. */
  boolean advance();

  /**
   * Gives each of the row's values but its time, expected or not, in the order of their labels.
   * Sites store digests of these, so neither labels nor order may ever change.
   */
  void forEachValue(BiConsumer<String, String> action);

  /** What stands for a column's name as the file has it, however that is spelt. */
  static String labelOf(String written) {
    String plain = ColumnNames.plain(written);
    return plain.isEmpty() ? written.strip() : plain;
  }

  /** The line of the header by which the row is read. */
  long headerLine();

  /** Whether a column that is not expected has been met. */
  boolean hasOtherColumns();

  /** Gives the name and the cell of each of the row's values in such a column. */
  void forEachOther(BiConsumer<String, String> action);

  /** Null if the value is missing, or the position is negative. */
  @Nullable String cell(int position);

  /** The cell of a column of texts, which is not missing, as a site would take it in a CSV. */
  String text(int position, boolean uncertain);

  default String field(int position) {
    return Objects.requireNonNullElse(cell(position), "");
  }

  /** The line on which the row begins. */
  long line();

  /** The row as the file has it. */
  String written();
}
