package dev.insitu.cli.events;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import dev.insitu.cli.Progress;
import dev.insitu.cli.TimeUnitOption;
import dev.insitu.cli.client.Target;
import dev.insitu.cli.rules.StreamsCommand;
import dev.insitu.ingest.BatchFormat;
import dev.insitu.ingest.CsvRow;
import dev.insitu.ingest.TextFile;
import dev.insitu.reference.trace.TimeColumn;
import dev.insitu.rules.Schema;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.Callable;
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

  /** Whatever stops it, the user learns what is saved already, as a second run saves that again. */
  private Map<String, Long> send(Schema stream) throws IOException, InterruptedException {
    boolean isJson = file.toString().matches(".*\\.(ndjson|jsonl)");
    Shipment shipment =
        new Shipment(
            file, target, stream.name(), isJson ? BatchFormat.NDJSON : BatchFormat.CSV, "");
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
          "JSON is sent as it is, to one site: give --site, and no --end-now, --time-unit or --only-site");
    }
    try (BufferedReader lines = new BufferedReader(new TextFile(file))) {
      long number = 0;
      for (String line; (line = lines.readLine()) != null; ) {
        number++;
        if (!line.isBlank()) {
          shipment.add(site == null ? "" : site, number, line + "\n");
        }
      }
    }
  }

  /** Only the stream's columns are sent, so a file may have others. */
  private static List<String> header(List<Schema.Column> columns) {
    List<String> header = new ArrayList<>(List.of("time"));
    columns.forEach(column -> header.add(column.name()));
    return header;
  }

  private void sendRows(Schema stream, Shipment shipment) throws IOException, InterruptedException {
    List<Schema.Column> sent = new ArrayList<>();
    long shiftMs = endNow ? System.currentTimeMillis() - latestMs() : 0;
    TimeColumn times = timeUnit.newColumn();
    try (Progress progress = new Progress("send", Files.size(file) >> 20, " MB")) {
      eachRow(
          row -> {
            if (onlySite != null && !onlySite.equals(row.get("site"))) {
              return;
            }
            if (shipment.characters() == 0) {
              checkLeftOut(row.header(), header(stream.columns()));
              sent.addAll(columnsToSend(stream, row.header()));
              shipment.setHeader(line(header(sent)));
            }
            List<@Nullable String> cells = new ArrayList<>();
            String time = row.find("time").orElse("");
            cells.add(time.isEmpty() ? null : Long.toString(times.read(time) + shiftMs));
            sent.forEach(column -> cells.add(row.cell(column)));
            shipment.add(siteOf(row), row.line(), line(cells));
            progress.reach(shipment.characters() >> 20);
          });
    }
  }

  /**
   * A site that is cut off may not know a column yet, so none is named without need. The first is
   * always sent, or a row without values would be an empty line.
   */
  private static List<Schema.Column> columnsToSend(Schema stream, List<String> inFile) {
    return stream.columns().stream()
        .filter(
            column ->
                column.isRequired()
                    || inFile.contains(column.name())
                    || column.equals(stream.columns().get(0)))
        .toList();
  }

  /** A misspelt time or site would be replaced by a default, and no error would show it. */
  private void checkLeftOut(List<String> inFile, List<String> sent) {
    List<String> leftOut =
        inFile.stream().filter(name -> !sent.contains(name) && !name.equals("site")).toList();
    for (String name : leftOut) {
      String plain = name.strip().toLowerCase(Locale.ROOT);
      String meant = plain.matches(".*(time|date).*|ts") ? "time" : plain;
      if (!inFile.contains(meant) && (sent.contains(meant) || meant.equals("site"))) {
        throw new IllegalArgumentException(
            "the header has '%s' but no '%s'; rename or remove it".formatted(name, meant));
      }
    }
    if (!leftOut.isEmpty()) {
      output.note("left out, as the stream has no such columns: " + String.join(", ", leftOut));
    }
  }

  /** Empty stands for whichever site is at the given addresses. */
  private String siteOf(NamedRow row) {
    if (site != null || !(target.isLocal() || row.find("site").isPresent())) {
      return site == null ? "" : site;
    }
    if (row.get("site").isEmpty()) {
      throw new IllegalArgumentException("the site is empty");
    }
    return row.get("site");
  }

  private long latestMs() throws IOException, InterruptedException {
    long[] latestMs = {0};
    TimeColumn times = timeUnit.newColumn();
    // Rows of other sites count, so that all parts of one file keep their distances in time.
    eachRow(row -> latestMs[0] = Math.max(latestMs[0], times.read(row.get("time"))));
    return latestMs[0];
  }

  private interface RowAction {
    void accept(NamedRow row) throws IOException, InterruptedException;
  }

  private void eachRow(RowAction action) throws IOException, InterruptedException {
    long line = 1;
    try (CsvReader<CsvRow> rows = CsvRow.reader().build(CsvRow.parser(), new TextFile(file))) {
      for (NamedRow row : NamedRow.afterHeader(rows.iterator())) {
        line = row.line();
        action.accept(row);
      }
    } catch (Shipment.Rejected placed) {
      throw placed;
    } catch (CsvParseException malformed) {
      throw new IllegalArgumentException(
          "%s, after line %d: a row does not fit the header".formatted(file, line));
    } catch (IllegalArgumentException | NoSuchElementException mistake) {
      throw new IllegalArgumentException(
          "%s, line %d: %s".formatted(file, line, mistake.getMessage()));
    }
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
