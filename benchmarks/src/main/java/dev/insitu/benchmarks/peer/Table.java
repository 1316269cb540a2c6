package dev.insitu.benchmarks.peer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** A row of Markdown for each system: the median of its runs, and in brackets the worst. */
final class Table {
  private static final String HEAD =
      """
      | system | bytes per 1,000 events | of those, on sites' links | alert p50 (ms) \
      | slowest alert (ms) | cores at the centre | cores at all sites | alerts checked \
      | promises broken |
      | --- | --- | --- | --- | --- | --- | --- | --- | --- |
      """;

  private final Map<String, List<Outcome>> runsBySystem = new LinkedHashMap<>();

  void add(String system, Outcome run) {
    runsBySystem.computeIfAbsent(system, first -> new ArrayList<>()).add(run);
  }

  boolean keptEveryPromise() {
    return runsBySystem.values().stream()
        .flatMap(List::stream)
        .allMatch(run -> run.violations().isEmpty());
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(HEAD);
    runsBySystem.forEach((system, runs) -> text.append(row(system, runs)).append('\n'));
    return text.toString();
  }

  static String row(String name, List<Outcome> runs) {
    List<String> cells =
        List.of(
            name,
            cell(runs, "%,.0f", Outcome::bytes),
            cell(runs, "%,.0f", Outcome::siteLinkBytes),
            cell(runs, "%,.0f", run -> run.alertMs().p50()),
            cell(runs, "%,.0f", run -> run.alertMs().max()),
            cell(runs, "%.2f", Outcome::centreCores),
            cell(runs, "%.2f", Outcome::siteCores),
            Integer.toString(runs.stream().mapToInt(Outcome::alerts).sum()),
            Integer.toString(runs.stream().mapToInt(run -> run.violations().size()).sum()));
    return "| " + String.join(" | ", cells) + " |";
  }

  private static String cell(List<Outcome> runs, String format, ToDoubleFunction<Outcome> figure) {
    double[] sorted = runs.stream().mapToDouble(figure).sorted().toArray();
    int count = sorted.length;
    double median = (sorted[(count - 1) / 2] + sorted[count / 2]) / 2;
    if (Double.isNaN(median)) {
      return "not measured";
    }
    return count == 1
        ? String.format(Locale.ROOT, format, median)
        : String.format(Locale.ROOT, format + " (" + format + ")", median, sorted[count - 1]);
  }
}
