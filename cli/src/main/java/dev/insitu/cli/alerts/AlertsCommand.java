package dev.insitu.cli.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.ShadowOption;
import dev.insitu.cli.TimeRangeOptions;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "alerts", description = "Prints or searches the alert log of a cluster.")
public final class AlertsCommand implements Callable<Integer> {
  private static final long EMPTY_LOG_PAUSE_MS = 1_000;

  @Mixin Target target;

  @Mixin Output output;
  @Mixin ShadowOption shadow;

  // Shows each alert as it comes. It is off because the command then never ends, so turn it on to
  // watch a cluster. The gain was not measured. See
  // journal/cut-off-coordinator-serves-empty-pages.md for how it fails over.
  @Option(
      names = {"-f", "--follow"},
      description = "Waits for more, through any failover, until Ctrl-C.")
  boolean follow;

  @Option(
      names = "--from",
      paramLabel = "OFFSET",
      description = "The first record; by default the oldest that is kept.")
  @Nullable Long offset;

  @Option(names = "--rule", paramLabel = "NAME", description = "Only this rule's, and all gaps.")
  @Nullable String rule;

  @Option(names = "--key", paramLabel = "KEY", description = "Only this key's, and all gaps.")
  @Nullable String key;

  @Mixin TimeRangeOptions times;

  @Option(names = "--min-probability", paramLabel = "P", description = "From 0 to 1.")
  @Nullable String leastProbability;

  @Option(names = "--max-probability", paramLabel = "P", description = "Likewise, the highest.")
  @Nullable String mostProbability;

  @Option(
      names = "--newest",
      paramLabel = "N",
      description = "Only the last N that match, newest first.")
  @Nullable Integer newest;

  @Option(
      names = "--before",
      paramLabel = "OFFSET",
      description = "With --newest, goes on before this record.")
  @Nullable Long before;

  @Option(names = "--counts", description = "Charts each rule's alerts in place of listing them.")
  boolean counts;

  @Option(names = "--csv", description = "Prints a file for a spreadsheet.")
  boolean csv;

  /** It names the last record that was read, so that a log which has lost that can say so. */
  private @Nullable String seen;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    Nodes coordinators = target.coordinators();
    if (counts) {
      JsonNode answer = coordinators.get(filters().on("/v1/alerts/counts"));
      output.result(answer, () -> CountsChart.print(answer, output));
      return 0;
    }
    RecordPrinter printer = new RecordPrinter(output, csv);
    if (newest != null) {
      readBack(coordinators, newest, printer);
    } else {
      readOn(coordinators, printer);
    }
    if (printer.printed() == 0) {
      output.note("no records");
    }
    return 0;
  }

  private void checkOptions() {
    boolean readsOn = follow || offset != null;
    if (counts && (readsOn || newest != null || csv)) {
      throw new IllegalArgumentException("--counts takes no --follow, --from, --newest or --csv");
    } else if (newest != null && readsOn) {
      throw new IllegalArgumentException("--newest takes no --follow or --from");
    } else if (newest != null && newest < 1) {
      throw new IllegalArgumentException("--newest must be at least 1");
    } else if (before != null && newest == null) {
      throw new IllegalArgumentException("--before needs --newest");
    }
  }

  private Query filters() {
    return times
        .addTo(shadow.query())
        .with("rule", rule)
        .with("key", key)
        .with("min_probability", leastProbability)
        .with("max_probability", mostProbability);
  }

  private void readBack(Nodes coordinators, int count, RecordPrinter printer)
      throws IOException, InterruptedException {
    Long next = before;
    do {
      Query query = filters().with("before", next).with("limit", count - printer.printed());
      JsonNode page = coordinators.get(query.on("/v1/alerts/search"));
      page.get("records").forEach(printer::print);
      next = page.has("next") ? page.get("next").asLong() : null;
    } while (next != null && printer.printed() < count && !output.isClosed());
    if (next != null) {
      output.note("there are older ones: add --before " + next);
    }
  }

  private void readOn(Nodes coordinators, RecordPrinter printer)
      throws IOException, InterruptedException {
    boolean more = read(coordinators, 0, printer);
    while ((more || follow) && !output.isClosed()) {
      try {
        more = read(coordinators, follow ? Nodes.LONG_POLL_MS : 0, printer);
      } catch (IOException outage) {
        if (!follow) {
          throw outage;
        }
        output.note("still trying, as " + outage.getMessage());
      } catch (Nodes.Refused refused) {
        // An emptied log jumps past every old offset once a site has reported.
        if (!follow || refused.problem.path("next").asLong(-1) != 0) {
          throw refused;
        }
        output.note("still trying, as the log has been emptied");
        Thread.sleep(EMPTY_LOG_PAUSE_MS);
      }
    }
  }

  /** Prints the next page, and returns whether it had any record. */
  private boolean read(Nodes coordinators, long waitMs, RecordPrinter printer)
      throws IOException, InterruptedException {
    String path = filters().with("wait", waitMs).with("from", offset).on("/v1/alerts");
    JsonNode page =
        seen == null
            ? coordinators.get(path)
            : coordinators.call("GET", path, "", "Last-Seen", seen);
    seen = page.path("seen").asText(seen);
    page.get("records").forEach(printer::print);
    offset = page.get("next").asLong();
    return !page.get("records").isEmpty();
  }
}
