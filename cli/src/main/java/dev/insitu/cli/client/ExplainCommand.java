package dev.insitu.cli.client;

import dev.insitu.cli.Output;
import dev.insitu.cli.RulesFile;
import dev.insitu.node.console.Explanation;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Roster;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "explain",
    description = "Shows the filter that is derived from a rule, and the plan for watching it.",
    showDefaultValues = true)
public final class ExplainCommand implements Callable<Integer> {
  private static final int MOST_SITES = 100_000;

  @Mixin Output output;

  @Parameters(paramLabel = "RULE", description = "The name of a rule in the file.")
  String name;

  @Option(
      names = "--rules",
      paramLabel = "FILE",
      description = "The streams and rules; those of examples/rules.sql if left out.")
  @Nullable Path file;

  @Option(names = "--sites", paramLabel = "N", description = "How many the cluster has.")
  int sites = 400;

  @Option(names = "--plan", description = "One of adaptive, even and central.")
  Plan plan = Plan.ADAPTIVE;

  @Override
  public Integer call() throws IOException {
    if (sites < 1 || sites > MOST_SITES) {
      throw new IllegalArgumentException("--sites takes a number from 1 to " + MOST_SITES);
    }
    Script script = file == null ? Script.parse(RulesFile.examplesText()) : RulesFile.parse(file);
    Rule rule = RulesFile.named(script.rules(), name);
    List<Rule> lane =
        Lane.group(script.rules()).stream().filter(it -> it.contains(rule)).findAny().orElseThrow();
    List<String> names = IntStream.range(0, sites).mapToObj(site -> "s" + site).toList();
    Explanation explanation = Explanation.of(rule, lane, plan, new Roster(names, sites));
    output.result(
        explanation,
        () -> {
          rule.text().lines().forEach(output::line);
          output.paragraphs(explanation.words());
        });
    return 0;
  }
}
