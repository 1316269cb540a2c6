package dev.insitu.benchmarks.micro;

import dev.insitu.benchmarks.SampleTable;
import dev.insitu.host.Folders;
import dev.insitu.protocol.proto.ListAnchors;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.server.site.ScratchPages;
import dev.insitu.site.archive.HeapStore;
import dev.insitu.site.list.SiteLists;
import dev.insitu.site.store.SharedPagedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** What a site pays to look an event up in a table of 10 million rows, on a member's own pages. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@Fork(1)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
public class LookupBenchmark {
  private static final int ROWS = 10_000_000;
  private static final int EVENTS = 500_000;
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT);
          %s
          CREATE RULE r ON calls WITHIN 1 HOUR
          HAVING SUM(LOOKUP(subs.cap, caller) + LOOKUP_PREFIX(subs.cap, caller)) > 1;
          """
              .formatted(SampleTable.SUBS.text()));

  /** How many different limits the rows have. */
  @Param({"1000000", "20"})
  public int limits;

  /** Whether the callers are in the table. All of its rows are equally likely. */
  @Param({"true", "false"})
  public boolean present;

  private final Schema stream = SCRIPT.catalogStreams().get(0);
  private final List<Event> events = new ArrayList<>();
  private Path folder;
  private ScratchPages pages;
  private SiteLists lists;

  @Setup
  public void fill() throws IOException {
    folder = Files.createTempDirectory("insitu-lookups");
    pages = ScratchPages.mapped(folder, 4 << 20);
    lists = new SiteLists(new SharedPagedLog(pages), new HeapStore());
    lists.noteIndex(0);
    lists.beginAt(ListAnchors.getDefaultInstance(), 0, 0);
    lists.setFilled(List.of("subs"));
    long bytes =
        SampleTable.send(ROWS, new TreeSet<>(), limits, update -> lists.apply(1, update, 0, 0));
    SplittableRandom random = new SplittableRandom(1);
    System.out.printf(
        "%.1f bytes a row, and %d MB of heap%n",
        (double) bytes / ROWS, lists.heldBytes() / 1_000_000);
    while (events.size() < EVENTS) {
      Value caller = new Value.Text(SampleTable.phone(random.nextInt(ROWS), present));
      events.add(new Event(0, "s0", List.of(caller, Value.ABSENT, Value.ABSENT)));
    }
  }

  @TearDown
  public void close() throws IOException {
    pages.close();
    Folders.delete(folder);
  }

  @Benchmark
  @OperationsPerInvocation(EVENTS)
  public int exact() {
    return found(1);
  }

  @Benchmark
  @OperationsPerInvocation(EVENTS)
  public int prefix() {
    return found(2);
  }

  private int found(int column) {
    int found = 0;
    for (Event event : events) {
      found += lists.answering(stream, 0, event).value(column) instanceof Value.Int ? 1 : 0;
    }
    if (found != (present ? EVENTS : 0)) {
      throw new IllegalStateException(found + " were found");
    }
    return found;
  }
}
