package dev.insitu.cli.rules;

import dev.insitu.cli.Rereadable;
import dev.insitu.cli.TimeUnitOption;
import dev.insitu.cli.lab.SimulationRuns;
import dev.insitu.cli.lab.TraceFiles;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.lab.simulator.Replay;
import dev.insitu.lab.simulator.Usage;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.reference.Lists;
import dev.insitu.reference.trace.Trace;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What each rule costs on a trace: all its records, the alert log's included.
 *
 * <p>The rules of a lane share claims, events and marks, and no record tells how much each of them
 * needs it. So a lane's bytes are divided in proportion to what each of its rules costs alone.
 */
final class TraceCosts {
  private final Script script;
  private final Lists lists;
  private final Plan plan;
  private final List<Trace.Part> parts = new ArrayList<>();
  private final TimeUnitOption timeUnit;

  private final List<String> sites;
  private final Map<List<Rule>, Usage> usages = new ConcurrentHashMap<>();

  TraceCosts(Script script, Lists lists, Plan plan, List<String> files, TimeUnitOption timeUnit)
      throws IOException {
    this.script = script;
    this.lists = lists;
    this.plan = plan;
    this.timeUnit = timeUnit;
    for (String file : files) {
      Trace.Part part = TraceFiles.part(file, script);
      parts.add(new Trace.Part(Rereadable.of(part.file()), part.stream()));
    }
    try (Trace trace = Trace.open(parts, FileForm.of(timeUnit.newColumn()), note -> {})) {
      this.sites = trace.sites();
    }
  }

  /** The notes are the reader's, about the file. */
  ByteShares simulate(Consumer<String> notes) throws InterruptedException {
    List<List<Rule>> lanes = Lane.group(script.rules());
    List<List<Rule>> books =
        Stream.concat(lanes.stream(), script.rules().stream().map(List::of)).distinct().toList();
    int cores = Replay.Settings.of(plan).onAllCores().threads();
    int threadsEach = Math.max(1, cores / books.size());
    List<Supplier<Usage>> runs = new ArrayList<>();
    for (List<Rule> book : books) {
      Consumer<String> ownNotes = runs.isEmpty() ? notes : note -> {};
      runs.add(() -> play(book, threadsEach, ownNotes));
    }
    long events = new SimulationRuns(cores).all("explain", runs).get(0).events;

    Map<String, Double> bytes = new TreeMap<>();
    for (List<Rule> lane : lanes) {
      double sumAlone = lane.stream().mapToLong(rule -> bytesOf(List.of(rule))).sum();
      for (Rule rule : lane) {
        double part = sumAlone == 0 ? 1.0 / lane.size() : bytesOf(List.of(rule)) / sumAlone;
        bytes.put(rule.name(), part * bytesOf(lane));
      }
    }
    return ByteShares.of(
        "all records", String.format(Locale.ROOT, "simulated, for %,d events", events), bytes);
  }

  private long bytesOf(List<Rule> book) {
    return Objects.requireNonNull(usages.get(book)).recordBytes;
  }

  private Usage play(List<Rule> book, int threads, Consumer<String> notes) {
    Replay.Settings settings = Replay.Settings.of(plan).on(threads);
    Replay replay =
        new Replay(script.with(book), script.streams().get(0), sites, settings, record -> {})
            .fill(lists);
    try (Trace trace = Trace.open(parts, FileForm.of(timeUnit.newColumn()), notes)) {
      Usage usage =
          Usage.sum(
              replay
                  .playStreams(
                      Stream.generate(() -> trace)
                          .takeWhile(Trace::hasNext)
                          .map(Trace::nextWithStream)
                          .iterator())
                  .minutes());
      usages.put(book, usage);
      return usage;
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }
}
