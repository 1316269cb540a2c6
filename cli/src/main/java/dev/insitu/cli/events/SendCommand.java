package dev.insitu.cli.events;

import dev.insitu.cli.Failures;
import dev.insitu.cli.FileFormOptions;
import dev.insitu.cli.Output;
import dev.insitu.cli.Progress;
import dev.insitu.cli.Rereadable;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import dev.insitu.cli.rules.StreamsCommand;
import dev.insitu.ingest.file.EventFile;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.ingest.file.Lines;
import dev.insitu.ingest.file.TraceException;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Schema;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "send", description = "Saves the events of files at a cluster's sites.")
public final class SendCommand implements Callable<Integer> {
  @Mixin Target target;

  @Mixin Output output;

  @Mixin FileFormOptions formOptions;

  @Parameters(
      paramLabel = "FILE",
      description = "CSV or lines of JSON, plain or in gzip. - is standard input.")
  List<Path> files = new ArrayList<>();

  @Option(
      names = "--watch",
      paramLabel = "DIR",
      description = "In place of files: follows this folder until it is stopped. Needs --rejects.")
  @Nullable Path watched;

  @Option(
      names = "--rejects",
      paramLabel = "DIR",
      description = "Sets bad rows aside here, with their reasons, and goes on.")
  @Nullable Path rejects;

  @Option(
      names = "--settle",
      paramLabel = "SECONDS",
      description =
          "How long --watch waits for the end of a file's last line. Default: ${DEFAULT-VALUE}.")
  int settleSeconds = 60;

  @Option(names = "--stream", paramLabel = "NAME", description = "Needed if there are several.")
  @Nullable String streamName;

  @Option(
      names = "--only-site",
      paramLabel = "SITE",
      description = "Sends only the rows that have this in their site column.")
  @Nullable String onlySite;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "Counts a row as a repeat only if it was sent under this name.")
  String source = "";

  // Lets an old recording be sent, although sites refuse events that are over an hour old. It is
  // off because it changes the events' times. Turn it on to try a rule, and never for live data.
  // The gain was not measured, and the journal has no entry on it.
  @Option(names = "--end-now", description = "Moves all times so that the latest is now.")
  boolean endNow;

  private @Nullable Nodes nodes;
  private boolean hasUntimedRow;

  /** What the pipes held, if they have to be read twice. */
  private final Map<Path, Path> copies = new HashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    FileForm form = formOptions.form();
    if (form.site() != null && onlySite != null) {
      throw new IllegalArgumentException("give --site or --only-site, but not both");
    } else if (files.isEmpty() == (watched == null)) {
      throw new IllegalArgumentException("give either files, or a folder with --watch");
    } else if (watched != null) {
      watch(watched, form);
      return 0;
    }
    warnOfEarlierVersion();
    try (Tally tally =
        new Tally(rejects == null ? null : Files.createDirectories(rejects), output::note)) {
      sendAll(stream(form), form, tally);
      return report(tally);
    }
  }

  /** Versions before 0.8.0 logged there what they sent, and gave no ids. */
  private void warnOfEarlierVersion() {
    String state =
        System.getenv().getOrDefault("XDG_STATE_HOME", System.getenv("HOME") + "/.local/state");
    long changedMs = new File(state, "insitu/sent").lastModified();
    if (System.currentTimeMillis() - changedMs < Time.KEPT_MS) {
      output.note(
          "warning: an earlier version has sent rows from here within the last hour; those that are"
              + " not counted as repeats now are saved again, if these files have them");
    }
  }

  private int report(Tally tally) {
    if (tally.saved.isEmpty() && tally.rejected == 0) {
      throw new IllegalArgumentException(
          (files.size() == 1 ? Lines.nameOf(files.get(0)) + " holds" : "the files hold")
              + " no events"
              + (onlySite == null ? "" : " of the site " + onlySite));
    }
    List<List<String>> rows = new ArrayList<>(List.of(List.of("SITE", "SAVED", "REPEATS")));
    tally.saved.forEach(
        (name, count) ->
            rows.add(
                List.of(name, "%,d".formatted(count), "%,d".formatted(tally.repeats.get(name)))));
    output.result(
        Map.of(
            "saved", tally.saved, "repeats", Tally.sum(tally.repeats), "rejected", tally.rejected),
        () -> output.table(rows));
    if (tally.rejected == 0) {
      return 0;
    } else if (rejects == null) {
      throw new IllegalArgumentException(
          tally.summary() + "; see --time-zone, --end-now and --rejects");
    }
    output.note(tally.summary());
    return Failures.FOUND_WANTING;
  }

  /** Whatever stops it, the user learns what is saved already. */
  private void sendAll(Schema stream, FileForm form, Tally tally)
      throws IOException, InterruptedException {
    try {
      OptionalLong shiftMs =
          endNow ? OptionalLong.of(shiftToNowMs(stream, form)) : OptionalLong.empty();
      RowMaker maker =
          new RowMaker(
              new Sites(target, stream.name()), onlySite, source, shiftMs, rejects != null);
      for (Path file : files) {
        tally.begin(Lines.nameOf(file));
        try (EventFile rows = EventFile.open(open(file), stream, form, output::note);
            RowIds ids = maker.idsForAFile();
            Progress progress = new Progress("send", sizeOf(file, rows) >> 20, " MB")) {
          send(rows, ids, maker, tally, progress);
        }
      }
    } catch (IOException | RuntimeException thrown) {
      Throwable failure = Failures.unwrap(thrown);
      String message = "%s%n  %s".formatted(Failures.describe(failure), tally.summary());
      if (Failures.isBadInput(failure)) {
        throw new IllegalArgumentException(message, thrown);
      }
      throw new IOException(message + "; one more batch may be saved", thrown);
    }
  }

  /** Negative if it is not known. */
  private static long sizeOf(Path file, EventFile rows) throws IOException {
    return Lines.isRereadable(file) && !rows.lines().isCompressed() ? Files.size(file) : -1;
  }

  private void send(EventFile rows, RowIds ids, RowMaker maker, Tally tally, Progress progress)
      throws IOException, InterruptedException {
    maker.checkHeader(rows);
    ExecutorService sender = Executors.newSingleThreadExecutor();
    Shipment shipment =
        new Shipment(new FileRoutes(maker, RowMaker.headerOf(rows), tally, output::note), sender);
    try {
      addAll(rows, ids, maker, shipment, tally, progress);
      shipment.flush();
    } catch (RuntimeException mistake) {
      // The rows above it count, and so does their own mistake.
      shipment.await();
      throw mistake;
    } finally {
      sender.shutdownNow();
    }
  }

  private void addAll(
      EventFile rows, RowIds ids, RowMaker maker, Shipment shipment, Tally tally, Progress progress)
      throws IOException, InterruptedException {
    for (long characters = 0; ; characters += rows.written().length() + 1) {
      progress.reach(characters >> 20);
      try {
        if (!rows.advance()) {
          break;
        }
        Row row = maker.of(rows, ids.next(rows));
        if (row != null) {
          noteIfUntimed(row, rows);
          shipment.add(row);
        }
      } catch (TraceException.BadRow bad) {
        if (rejects == null) {
          throw bad;
        }
        tally.onRejected(new Reject(rows.line(), bad.reason(), rows.written()));
      }
    }
  }

  private void noteIfUntimed(Row row, EventFile rows) {
    if (!row.timed() && !hasUntimedRow) {
      hasUntimedRow = true;
      output.note(
          "%s, line %d: the event has no time, so it is dated by its arrival, like any other without one"
              .formatted(rows.lines().source(), row.line()));
    }
  }

  private void watch(Path folder, FileForm form) throws IOException, InterruptedException {
    if (rejects == null || endNow || settleSeconds < 1) {
      throw new IllegalArgumentException(
          "--watch needs --rejects DIR, no --end-now, and a --settle of at least 1");
    } else if (!Files.isDirectory(folder)) {
      throw new IllegalArgumentException(folder + " is no folder");
    } else if (Files.isSameFile(folder, Files.createDirectories(rejects))) {
      throw new IllegalArgumentException("--rejects must be another folder than --watch");
    }
    try (Ledger ledger = new Ledger(rejects)) {
      Schema stream = awaitStream(form, onlySite == null ? form.site() : onlySite);
      streamName = stream.name();
      Sites sites = new Sites(target, stream.name());
      RowMaker maker = new RowMaker(sites, onlySite, source, OptionalLong.empty(), true);
      try (Courier courier = new Courier(sites, ledger, output);
          FolderWatch watch =
              new FolderWatch(
                  folder,
                  Duration.ofSeconds(settleSeconds),
                  new OpenFile.Reading(stream, form, maker, output::note),
                  () -> awaitStream(form, null),
                  ledger,
                  courier)) {
        output.note("following " + folder);
        watch.run();
      }
    }
  }

  /**
   * @param site is confirmed too, as a slip in its name would have every row set aside
   */
  private Schema awaitStream(FileForm form, @Nullable String site)
      throws IOException, InterruptedException {
    nodes(form);
    while (true) {
      try {
        Schema stream = stream(form);
        if (site != null) {
          new Sites(target, stream.name()).confirm(site);
        }
        return stream;
      } catch (IOException unreachable) {
        output.note("warning: " + Failures.describe(unreachable) + "; trying again");
        if (form.site() == null && target.isLocal()) {
          // Sites go on saving without the coordinators, and know the stream too.
          nodes = target.allNodes();
        }
        Thread.sleep(Courier.RETRY_PAUSE_MS);
      }
    }
  }

  private Nodes nodes(FileForm form) throws IOException {
    if (nodes == null) {
      nodes = target.nodesOf(form.site());
    }
    return nodes;
  }

  private Schema stream(FileForm form) throws IOException, InterruptedException {
    List<Schema> streams = StreamsCommand.fetch(nodes(form));
    List<Schema> meant =
        streams.stream().filter(it -> streamName == null || it.name().equals(streamName)).toList();
    if (meant.size() != 1) {
      throw new IllegalArgumentException(
          "give --stream one of " + streams.stream().map(Schema::name).toList());
    }
    return meant.get(0);
  }

  private Lines open(Path file) throws IOException {
    if (!endNow || Lines.isRereadable(file)) {
      return Lines.open(file);
    }
    Path copy = copies.get(file);
    if (copy == null) {
      copy = Rereadable.of(file);
      copies.put(file, copy);
    }
    return Lines.open(Lines.nameOf(file), Files.newInputStream(copy));
  }

  /** Rows of other sites count, so that all parts of one file keep their distances in time. */
  private long shiftToNowMs(Schema stream, FileForm form) throws IOException, InterruptedException {
    long latestMs = 0;
    for (Path file : files) {
      try (EventFile rows = EventFile.open(open(file), stream, form, note -> {})) {
        form.timeColumns().forEach(rows::require);
        latestMs = Math.max(latestMs, latestMs(rows));
      }
    }
    // A coordinator tells cluster time, and a site's member does not.
    return nodes(form).get("/v1/streams").path("now").asLong(System.currentTimeMillis()) - latestMs;
  }

  private long latestMs(EventFile rows) {
    for (long latestMs = 0; ; ) {
      try {
        if (!rows.advance()) {
          return latestMs;
        }
        latestMs = Math.max(latestMs, rows.timeMs());
      } catch (TraceException.BadRow bad) {
        if (rejects == null) {
          throw bad;
        }
      }
    }
  }
}
