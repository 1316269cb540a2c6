package dev.insitu.lab.field;

import dev.insitu.lab.cluster.JsonFiles;
import dev.insitu.lab.history.Violation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * All that some machines have to report: a few hundred kilobytes for each. Safe for concurrent use.
 *
 * @param tallies by the time from the start at which their step begins
 * @param counts totals of the whole run, by what they count
 * @param logEnds how long each coordinator's log was at the end
 * @param broken how often each promise was broken
 * @param notes what was done to the cluster, and the first violations of each kind
 */
record Journal(
    TreeMap<Long, Tally> tallies,
    TreeMap<String, Long> counts,
    TreeMap<String, Long> logEnds,
    TreeMap<Violation.Kind, Long> broken,
    List<String> notes) {

  static final long STEP_MS = 5_000;
  private static final int MOST_NOTED_OF_A_KIND = 10;

  static Journal empty() {
    return new Journal(
        new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new ArrayList<>());
  }

  synchronized void at(long timeMs, Consumer<Tally> entry) {
    long stepMs = timeMs - Math.floorMod(timeMs, STEP_MS);
    entry.accept(tallies.computeIfAbsent(stepMs, unused -> Tally.empty()));
  }

  synchronized void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  synchronized void logEnded(String coordinator, long length) {
    logEnds.put(coordinator, length);
  }

  synchronized void note(String note) {
    notes.add(note);
  }

  synchronized void violated(Violation violation) {
    if (broken.merge(violation.kind(), 1L, Long::sum) <= MOST_NOTED_OF_A_KIND) {
      notes.add(violation.toString());
    }
  }

  synchronized void add(Journal other) {
    other.tallies.forEach((stepMs, tally) -> at(stepMs, mine -> mine.add(tally)));
    other.counts.forEach(this::count);
    other.broken.forEach((kind, times) -> broken.merge(kind, times, Long::sum));
    logEnds.putAll(other.logEnds);
    notes.addAll(other.notes);
  }

  synchronized Tally between(long fromMs, long untilMs) {
    Tally total = Tally.empty();
    tallies.subMap(fromMs, untilMs).values().forEach(total::add);
    return total;
  }

  /** Writes a copy, so that nobody who makes an entry waits for the disk. */
  void save(Path file) throws IOException {
    Journal copy = empty();
    synchronized (this) {
      copy.add(this);
    }
    JsonFiles.write(file, copy);
  }
}
