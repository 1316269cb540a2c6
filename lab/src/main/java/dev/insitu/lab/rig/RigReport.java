package dev.insitu.lab.rig;

import dev.insitu.lab.history.Checker;
import dev.insitu.lab.history.Violation;
import dev.insitu.protocol.clock.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The outcome of a run. */
public final class RigReport {
  /** If sites are slower than this, alerts may be late for that reason alone. */
  private static final long TOLERABLE_LAG_MS = 400;

  private static final int SHOWN = 3;

  private final List<String> lines = new ArrayList<>();
  private final List<String> failures;

  RigReport(
      Timetable timetable,
      List<Row> allRows,
      long lateMatches,
      int unseenMatches,
      Set<String> namedSites,
      List<RigSpec.Span> loads,
      List<RigSpec.Span> warmings,
      List<String> seenFailures,
      KeySample.Verdict verdict) {
    List<Row> rows =
        allRows.stream().filter(row -> row.atMs() - row.spent().spanMs() / 2 > 0).toList();
    describeCosts(
        rows.stream()
            .filter(
                row -> row.atMs() - row.spent().spanMs() / 2 < timetable.spec().calls().spanMs())
            .toList());
    List<Long> planted = rows.stream().flatMap(row -> row.alertsMs().stream()).toList();
    add("planted matches: %s; %d late, %d never seen", delays(planted), lateMatches, unseenMatches);
    add(
        "checked, one key in %d with %,d calls: %s",
        verdict.oneIn(),
        verdict.calls(),
        delays(verdict.delays().stream().map(Checker.Delay::latencyMs).toList()));
    add("first page of the pending list: at most %,d ms", highest(rows, Row::pendingMs));
    add("healthy sites named: %d %s", namedSites.size(), namedSites.stream().limit(10).toList());
    loads.forEach(load -> describe("the load", load, timetable));
    warmings.forEach(warming -> describe("the warming of a standby", warming, timetable));
    long lagMs = highest(rows, Row::lagMs);
    add(
        "the sites and the network lagged by at most %,d ms%s",
        lagMs, lagMs > TOLERABLE_LAG_MS ? ", so this machine was too busy for the run" : "");
    long stallMs =
        highest(allRows.stream().filter(row -> !rows.contains(row)).toList(), Row::stallMs);
    if (stallMs > TOLERABLE_LAG_MS) {
      add("before second 0 they stalled for up to %,d ms, which can get them named", stallMs);
    }
    double foreignCores =
        (double) sum(rows, row -> row.spent().foreignMs())
            / Math.max(1, sum(rows, row -> row.spent().spanMs()));
    add("other programs took %.2f of the same cores", foreignCores);
    failures = new ArrayList<>(seenFailures);
    verdict.violations().stream()
        .collect(Collectors.groupingBy(Violation::kind, TreeMap::new, Collectors.toList()))
        .values()
        .forEach(
            alike ->
                failures.add(
                    "%d in the sample, such as %s"
                        .formatted(alike.size(), alike.subList(0, Math.min(SHOWN, alike.size())))));
  }

  private void describe(String what, RigSpec.Span span, Timetable timetable) {
    String took =
        span.untilMs() == Time.MAX_TIME
            ? "never ended"
            : "took %,d ms".formatted(span.untilMs() - span.fromMs());
    add("%s from second %d %s", what, (span.fromMs() - timetable.startMs()) / 1000, took);
  }

  private void describeCosts(List<Row> rows) {
    double seconds = Math.max(1, sum(rows, row -> row.spent().spanMs())) / 1e3;
    long events = sum(rows, row -> row.news().get(SiteNews.Count.EVENTS));
    long claims = sum(rows, row -> row.news().get(SiteNews.Count.CLAIMS));
    long pushes = sum(rows, row -> row.news().get(SiteNews.Count.PUSHES));
    double processorSeconds = sum(rows, row -> row.spent().coordinatorMs()) / 1e3;
    add(
        "%,d events in %.0f s, with %,d claims and %,d pushes; %,d batches refused",
        events,
        seconds,
        claims,
        pushes,
        sum(rows, row -> row.news().get(SiteNews.Count.REFUSED_BATCHES)));
    add(
        "wire bytes per 1,000 events: %,d",
        1000 * sum(rows, row -> row.spent().wireBytes()) / Math.max(1, events));
    add("%s", Row.describeBytes(rows));
    add(
        "active coordinators: %.1f s of processor time, %.2f cores; at most %,d MB of heap in use",
        processorSeconds,
        processorSeconds / seconds,
        highest(rows, row -> row.gauges().heapBytes()) >> 20);
    add("the standby: %.2f cores", sum(rows, row -> row.spent().standbyMs()) / 1e3 / seconds);
  }

  private static String delays(List<Long> delaysMs) {
    return "%d alerts timed, median %s ms, p99 %s ms, slowest %s ms"
        .formatted(
            delaysMs.size(),
            Row.percentile(delaysMs, 50),
            Row.percentile(delaysMs, 99),
            Row.percentile(delaysMs, 100));
  }

  private static long sum(List<Row> rows, ToLongFunction<Row> figure) {
    return rows.stream().mapToLong(figure).sum();
  }

  private static long highest(List<Row> rows, ToLongFunction<Row> figure) {
    return rows.stream().mapToLong(figure).max().orElse(0);
  }

  private void add(String format, Object... values) {
    lines.add(String.format(Locale.ROOT, format, values));
  }

  /** Empty if every promise held. */
  public List<String> failures() {
    return List.copyOf(failures);
  }

  @Override
  public String toString() {
    Stream<String> verdict =
        failures.isEmpty()
            ? Stream.of("every promise held")
            : failures.stream().map(it -> "FAILED: " + it);
    return Stream.concat(lines.stream(), verdict).collect(Collectors.joining("\n"));
  }
}
