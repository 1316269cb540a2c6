package dev.insitu.cli.events;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import dev.insitu.cli.Progress;
import dev.insitu.cli.TimeUnitOption;
import dev.insitu.cli.client.Target;
import dev.insitu.cli.rules.StreamsCommand;
import dev.insitu.ingest.BatchFormat;
import dev.insitu.ingest.TextFile;
import dev.insitu.reference.trace.EventFile;
import dev.insitu.rules.Schema;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "send", description = "Saves the events of a file at a cluster's sites.")
public final class SendCommand implements Callable<Integer> {
  @Mixin Target target;

  @Mixin Output output;

  @Mixin TimeUnitOption timeUnit;

  @Parameters(
      paramLabel = "FILE",
      description = "A CSV with a header, or a .ndjson or .jsonl file.")
  Path file;

  @Option(names = "--stream", paramLabel = "NAME", description = "Needed if there are several.")
  @Nullable String streamName;

  @Option(
      names = "--site",
      description = "The site for all events, in place of a CSV's site column.")
  @Nullable String site;

  @Option(
      names = "--only-site",
      paramLabel = "SITE",
      description = "Sends only the rows of a CSV that have this in their site column.")
  @Nullable String onlySite;

  // Lets an old recording be sent, although sites refuse events that are over an hour old. It is
  // off because it changes the events' times. Turn it on to try a rule, and never for live data.
  // The gain was not measured, and the journal has no entry on it.
  @Option(names = "--end-now", description = "Moves a CSV's times so that the latest is now.")
  boolean endNow;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (site != null && onlySite != null) {
      throw new IllegalArgumentException("give --site or --only-site, but not both");
    }
    Map<String, Long> saved = send(stream());
    if (saved.isEmpty()) {
      throw new IllegalArgumentException(
          file + " holds no events" + (onlySite == null ? "" : " of the site " + onlySite));
    }
    List<List<String>> rows = new ArrayList<>(List.of(List.of("SITE", "SAVED")));
    saved.forEach((name, count) -> rows.add(List.of(name, "%,d".formatted(count))));
    output.result(Map.of("saved", saved), () -> output.table(rows));
    return 0;
  }

  /** Whatever stops it, the user learns what is saved already. */
  private Map<String, Long> send(Schema stream) throws IOException, InterruptedException {
    boolean isJson = file.toString().matches("(?i).*\\.(ndjson|jsonl)");
    Shipment shipment =
        new Shipment(
            file,
            target,
            stream.name(),
            isJson ? BatchFormat.NDJSON : BatchFormat.CSV,
            output::note);
    try {
      if (isJson) {
        sendLines(shipment);
      } else {
        sendRows(stream, shipment);
      }
      return shipment.finish();
    } catch (IOException | RuntimeException thrown) {
      Throwable failure = Failures.unwrap(thrown);
      String message = Failures.describe(failure) + shipment.savedSoFar();
      if (Failures.isBadInput(failure)) {
        throw new IllegalArgumentException(message, thrown);
      }
      throw new IOException(message, thrown);
    }
  }

  private Schema stream() throws IOException, InterruptedException {
    List<Schema> streams = StreamsCommand.fetch(target.nodesOf(site));
    List<Schema> meant =
        streams.stream().filter(it -> streamName == null || it.name().equals(streamName)).toList();
    if (meant.size() != 1) {
      throw new IllegalArgumentException(
          "give --stream one of " + streams.stream().map(Schema::name).toList());
    }
    return meant.get(0);
  }

  private void sendLines(Shipment shipment) throws IOException, InterruptedException {
    if (endNow || timeUnit.isGiven() || onlySite != null || (site == null && target.isLocal())) {
      throw new IllegalArgumentException(
          "JSON is sent as it is, to one site: give --site, and no --end-now, --time-unit, --time-format or --only-site");
    }
    try (BufferedReader lines = new BufferedReader(new TextFile(file))) {
      long number = 0;
      for (String line; (line = lines.readLine()) != null; ) {
        number++;
        if (!line.isBlank()) {
          shipment.add(site == null ? "" : site, number, line + "\n", hasTime(line));
        }
      }
    }
  }

  /** The site says what is wrong with a line that is not JSON. */
  private static boolean hasTime(String line) {
    try {
      return line.contains("time") && Output.JSON.readTree(line).hasNonNull("time");
    } catch (JsonProcessingException malformed) {
      return false;
    }
  }

  private void sendRows(Schema stream, Shipment shipment) throws IOException, InterruptedException {
    long shiftMs = endNow ? shiftToNowMs(stream) : 0;
    try (EventFile rows = EventFile.open(file, stream, timeUnit.newColumn(), output::note);
        Progress progress = new Progress("send", Files.size(file) >> 20, " MB")) {
      if (onlySite != null || (site == null && target.isLocal())) {
        rows.require("site");
      }
      List<Integer> sent = columnsToSend(stream, rows);
      List<@Nullable String> cells = new ArrayList<>(List.of("time"));
      sent.forEach(column -> cells.add(stream.columns().get(column).name()));
      shipment.setHeader(line(cells));
      while (rows.advance()) {
        if (onlySite == null || onlySite.equals(rows.site())) {
          cells.clear();
          cells.add(rows.hasTime() ? Long.toString(rows.timeMs() + shiftMs) : null);
          sent.forEach(column -> cells.add(rows.cell(column)));
          shipment.add(siteOf(rows), rows.line(), line(cells), rows.hasTime());
          progress.reach(rows.charactersRead() >> 20);
        }
      }
    }
  }

  /**
   * A site that is cut off may not know a column yet, so none is named without need. The first is
   * always sent, or a row without values would be an empty line.
   */
  private static List<Integer> columnsToSend(Schema stream, EventFile rows) {
    return IntStream.range(0, stream.columns().size())
        .filter(column -> column == 0 || rows.has(stream.columns().get(column).name()))
        .boxed()
        .toList();
  }

  /** Empty stands for whichever site is at the given addresses. */
  private String siteOf(EventFile row) {
    return site != null ? site : row.has("site") ? row.site() : "";
  }

  /** A coordinator tells cluster time, and a site's member does not. */
  private long shiftToNowMs(Schema stream) throws IOException, InterruptedException {
    long latestMs = latestMs(stream);
    JsonNode nowMs = target.nodesOf(site).get("/v1/streams").path("now");
    return nowMs.asLong(System.currentTimeMillis()) - latestMs;
  }

  /** Rows of other sites count, so that all parts of one file keep their distances in time. */
  private long latestMs(Schema stream) throws IOException {
    EventFile.requireRereadable(file);
    long latestMs = 0;
    try (EventFile rows = EventFile.open(file, stream, timeUnit.newColumn(), note -> {})) {
      rows.require("time");
      while (rows.advance()) {
        latestMs = Math.max(latestMs, rows.timeMs());
      }
    }
    return latestMs;
  }

  /** An empty text is quoted, and a missing value is not. */
  private static String line(List<? extends @Nullable String> cells) throws IOException {
    StringWriter text = new StringWriter();
    try (CsvWriter csv =
        CsvWriter.builder().quoteStrategy(QuoteStrategies.EMPTY).bufferSize(0).build(text)) {
      csv.writeRecord(cells.toArray(String[]::new));
    }
    return text.toString();
  }
}
