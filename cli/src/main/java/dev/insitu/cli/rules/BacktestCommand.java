package dev.insitu.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import dev.insitu.cli.RulesText;
import dev.insitu.cli.TimeRangeOptions;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.cli.client.Target;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backtest",
    description =
        "Tries rules on the events that the sites hold, by default the last hour's, and changes nothing. Exits with 3 if a result is missing.")
final class BacktestCommand implements Callable<Integer> {
  @Mixin Target target;
  @Mixin Output output;
  @Mixin TimeRangeOptions range;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Stops after so long, and estimates from the keys so far. Default: 120.")
  private @Nullable Integer seconds;

  @Option(
      names = "--alerts",
      paramLabel = "N",
      description = "Shows up to so many alerts. Default: 20, or with --json all that were kept.")
  private @Nullable Integer mostAlerts;

  // It shows what a range that was listed since would have caught. It is off because the result is
  // then not what the rule would have raised at the time. See journal/tables.md.
  @Option(
      names = "--current-lists",
      description = "Tests every event against today's lists and tables, not those of its time.")
  boolean currentLists;

  @Parameters(index = "0", paramLabel = "FILE", description = "A rules file, or one CREATE RULE.")
  Path file;

  @Parameters(
      index = "1",
      paramLabel = "NAME",
      arity = "0..1",
      description = "Only this rule of the file.")
  private @Nullable String name;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Nodes coordinators = target.coordinators();
    Script declared = StreamsCommand.declared(coordinators);
    List<Rule> rules =
        RulesCommand.chosen(declared.streams(), declared.tables(), RulesText.read(file), name);
    int shown = mostAlerts != null ? mostAlerts : output.isJson() ? Integer.MAX_VALUE : 20;
    boolean allHaveResults = true;
    for (Rule rule : rules) {
      JsonNode outcome =
          new RemoteBacktest(
                  coordinators,
                  output,
                  rule,
                  range
                      .addTo(Query.NONE)
                      .with("seconds", seconds)
                      .with("lists", currentLists ? "current" : null))
              .run(shown);
      output.result(outcome, () -> BacktestPrinter.print(output, outcome));
      allHaveResults &= outcome.has("result");
    }
    return allHaveResults ? 0 : Failures.FOUND_WANTING;
  }
}
