package dev.insitu.cli.events;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The columns of one site's batches. A site that is cut off may not know the newest ones yet. */
final class BatchColumns {
  private final String header;
  private final List<String> names;
  private final BitSet unknown = new BitSet();

  BatchColumns(String header) {
    this.header = header;
    names = cellsOf(header);
  }

  /** Returns whether a refusal names one more column that the site lacks. */
  boolean learnFrom(Refusal refusal) {
    int before = unknown.cardinality();
    IntStream.range(0, names.size())
        .filter(column -> refusal.isOfUnknownColumn(names.get(column)))
        .forEach(unknown::set);
    return unknown.cardinality() > before;
  }

  /** Rejects a row that has a value in a column that the site lacks. */
  Optional<Reject> rejectIfUnknown(Row row) {
    if (unknown.isEmpty()) {
      return Optional.empty();
    }
    List<String> cells = cellsOf(row.text());
    return unknown.stream()
        .filter(it -> !cells.get(it).isEmpty())
        .mapToObj(
            it ->
                row.rejected("its site has not learned of the column '" + names.get(it) + "' yet"))
        .findFirst();
  }

  String header() {
    return cut(header);
  }

  /** A line of a batch without the columns that the site lacks. */
  String cut(String line) {
    if (unknown.isEmpty()) {
      return line;
    }
    List<String> cells = cellsOf(line);
    return IntStream.range(0, cells.size())
        .filter(column -> !unknown.get(column))
        .mapToObj(cells::get)
        .collect(Collectors.joining(",", "", "\n"));
  }

  /** The cells with their quotes, which a parser would take off. */
  private static List<String> cellsOf(String line) {
    List<String> cells = new ArrayList<>();
    boolean quoted = false;
    for (int start = 0, i = 0; i < line.length(); i++) {
      quoted ^= line.charAt(i) == '"';
      if (!quoted && (line.charAt(i) == ',' || line.charAt(i) == '\n')) {
        cells.add(line.substring(start, i));
        start = i + 1;
      }
    }
    return cells;
  }
}
