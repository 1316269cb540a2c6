package dev.insitu.cli.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.TimeUnitOption;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import dev.insitu.protocol.message.Command.Gap;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "alerts", description = "Prints the alert log of a cluster.")
public final class AlertsCommand implements Callable<Integer> {
  /** The widths are fixed, as rows are printed before the next ones are known. */
  private static final String ROW = "%-7s %-20s %-9s %-20s %-18s %-12s %s";

  private static final long EMPTY_LOG_PAUSE_MS = 1_000;

  @Mixin Target target;

  @Mixin Output output;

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

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Only windows that end then or later: ISO 8601, or an epoch time.")
  @Nullable String since;

  @Option(names = "--until", paramLabel = "TIME", description = "Likewise, the latest end.")
  @Nullable String until;

  @Mixin TimeUnitOption timeUnit;

  private boolean found;
  private boolean headed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Nodes coordinators = target.coordinators();
    boolean more = read(coordinators, 0);
    while ((more || follow) && !output.isClosed()) {
      try {
        more = read(coordinators, follow ? Nodes.LONG_POLL_MS : 0);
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
    if (!found) {
      output.note("no records");
    }
    return 0;
  }

  /** Prints the next page, and returns whether it had any record. */
  private boolean read(Nodes coordinators, long waitMs) throws IOException, InterruptedException {
    JsonNode page =
        coordinators.get(
            "/v1/alerts?wait="
                + waitMs
                + parameter("from", offset)
                + parameter("rule", rule)
                + parameter("key", key)
                + parameter("since", timeMs(since))
                + parameter("until", timeMs(until)));
    for (JsonNode record : page.get("records")) {
      found = true;
      output.result(record, () -> print(record));
    }
    offset = page.get("next").asLong();
    return !page.get("records").isEmpty();
  }

  private @Nullable Long timeMs(@Nullable String text) {
    return text == null ? null : timeUnit.newColumn().read(text);
  }

  private static String parameter(String name, @Nullable Object value) {
    return value == null ? "" : "&" + name + "=" + Nodes.segment(value.toString());
  }

  private void print(JsonNode record) {
    if (!headed) {
      headed = true;
      output.line(ROW.formatted("OFFSET", "END", "TYPE", "RULE", "KEY", "PROBABILITY", "UNHEARD"));
    }
    String type = record.get("type").asText();
    if (type.equals("gap")) {
      output.line(
          (record.has("rule")
                  ? "%1$-7s %2$-20s %3$-9s matches of %6$s since %5$s may be missing"
                  : record.get("site").asText().equals(Gap.ALL_SITES)
                      ? "%1$-7s %2$-20s %3$-9s the log was restored or emptied; records since %5$s may be lost"
                      : "%-7s %-20s %-9s matches at %s since %s may be missing")
              .formatted(
                  record.get("offset"),
                  Output.time(record.get("until").asLong()),
                  type,
                  record.get("site").asText(),
                  Output.time(record.get("from").asLong()),
                  record.path("rule").asText()));
      return;
    }
    List<String> unheard = record.get("unheard").valueStream().map(JsonNode::asText).toList();
    output.line(
        ROW.formatted(
                record.get("offset"),
                Output.time(record.get("end").asLong()),
                type,
                record.get("rule").asText(),
                record.get("key").asText(),
                "%.4f".formatted(record.get("probability").asDouble()),
                String.join(" ", unheard))
            .stripTrailing());
  }
}
