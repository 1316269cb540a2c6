package dev.insitu.cli.rules;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.api.console.Explanation;
import dev.insitu.cli.ListFiles;
import dev.insitu.cli.Output;
import dev.insitu.cli.RulesFile;
import dev.insitu.cli.TimeUnitOption;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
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
    description =
        "Shows the filter that is derived from a rule, the plan for watching it, and with --trace or a cluster each rule's share of the bytes.",
    showDefaultValues = true)
public final class ExplainCommand implements Callable<Integer> {
  private static final int MOST_SITES = 100_000;

  @Mixin Output output;

  @Parameters(paramLabel = "RULE", description = "The name of a rule in the file.")
  String name;

  @Option(
      names = "--rules",
      paramLabel = "FILE",
      description =
          "The streams and rules; if left out, the cluster's or those of examples/rules.sql.")
  @Nullable Path file;

  @Option(names = "--sites", paramLabel = "N", description = "How many the cluster has.")
  int sites = 400;

  @Option(names = "--plan", description = "One of adaptive, even and central.")
  Plan plan = Plan.ADAPTIVE;

  @Option(
      names = "--trace",
      paramLabel = "[STREAM=]FILE",
      description =
          "Simulates the rules on this trace, alone and together, and adds each one's share of the bytes. Repeat it for several streams.")
  @Nullable List<String> trace;

  @Mixin TimeUnitOption timeUnit;

  @Mixin ListFiles lists;

  @Mixin Target target;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (sites < 1 || sites > MOST_SITES) {
      throw new IllegalArgumentException("--sites takes a number from 1 to " + MOST_SITES);
    }
    if (trace != null && target.isGiven()) {
      throw new IllegalArgumentException("give --trace or a cluster, not both");
    }
    Script script = script();
    Rule rule = RulesFile.named(script.rules(), name);
    List<Rule> lane = script.rules().stream().filter(other -> Lane.canShare(rule, other)).toList();
    List<String> names = IntStream.range(0, sites).mapToObj(site -> "s" + site).toList();
    Explanation explanation = Explanation.of(rule, lane, plan, new Roster(names, sites));
    ByteShares shares = shares(script);
    ObjectNode json = Output.JSON.valueToTree(explanation);
    json.set("bytes", Output.JSON.valueToTree(shares));
    output.result(
        json,
        () -> {
          rule.text().lines().forEach(output::line);
          output.paragraphs(explanation.words());
          if (shares != null) {
            shares.print(output);
          } else {
            output.note("for each rule's share of the bytes, add --trace FILE, --dir or --url");
          }
        });
    return 0;
  }

  private Script script() throws IOException, InterruptedException {
    if (file != null) {
      return RulesFile.parse(file);
    }
    if (!target.isGiven()) {
      return Script.parse(RulesFile.examplesText());
    }
    Nodes coordinators = target.coordinators();
    Script declared = StreamsCommand.declared(coordinators);
    List<Schema> streams = declared.streams();
    List<TableSchema> tables = declared.tables();
    return new Script(
        streams,
        coordinators
            .get("/v1/rules")
            .get("rules")
            .valueStream()
            .map(rule -> Script.parseRule(rule.get("text").asText(), streams, tables))
            .toList());
  }

  private @Nullable ByteShares shares(Script script) throws IOException, InterruptedException {
    if (trace != null) {
      return new TraceCosts(script, lists.read(script, output::note), plan, trace, timeUnit)
          .simulate(output::note);
    }
    if (target.isGiven() && !target.isLocal()) {
      output.note("only the nodes that --url names are counted, and sites send most of the bytes");
    }
    return target.isGiven()
        ? ByteShares.ofCluster(target.allNodes(), script.rules().stream().map(Rule::name).toList())
        : null;
  }
}
