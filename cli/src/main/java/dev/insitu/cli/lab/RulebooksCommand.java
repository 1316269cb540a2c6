package dev.insitu.cli.lab;

import dev.insitu.cli.Failures;
import dev.insitu.lab.sweep.RulebookCheck;
import dev.insitu.lab.traffic.CarrierRules;
import dev.insitu.lab.traffic.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "rulebooks",
    description =
        "Simulates random rulebooks, and checks that none costs over 1.1 times its rules alone, or centralizing.",
    showDefaultValues = true)
public final class RulebooksCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Parameters(arity = "0..1", paramLabel = "SCENARIO", description = "${COMPLETION-CANDIDATES}.")
  Scenario scenario = Scenario.ORDINARY;

  @Option(names = "--count", paramLabel = "N", description = "Each has 2 to 12 rules.")
  int count = 100;

  @Option(names = "--sites", paramLabel = "N", description = "How many sites are simulated.")
  int sites = 24;

  @Option(names = "--phones", paramLabel = "N", description = "Each calls every 15 s on average.")
  int phones = 600;

  @Option(names = "--minutes", paramLabel = "N", description = "The last third is measured.")
  int minutes = 90;

  @Option(
      names = "--write",
      paramLabel = "DIR",
      description = "Only writes the rulebooks there, as 0.sql, 1.sql and so on.")
  @Nullable Path folder;

  @Option(names = "--print", paramLabel = "N", description = "Only prints one file of N rules.")
  @Nullable Integer printed;

  @Mixin TrafficOptions options;

  @Mixin SimulationRuns simulations;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (printed != null) {
      command
          .commandLine()
          .getOut()
          .print(CarrierRules.file(CarrierRules.of(options.seed, printed)));
      command.commandLine().getOut().flush();
      return 0;
    }
    if (count < 1) {
      throw new IllegalArgumentException("--count must be at least 1");
    }
    RulebookCheck check =
        new RulebookCheck(
            options.adjust(options.usual(scenario, sites, phones, minutes * 60_000L)), count);
    if (folder != null) {
      Files.createDirectories(folder);
      for (int i = 0; i < count; i++) {
        Files.writeString(folder.resolve(i + ".sql"), CarrierRules.file(check.rulebooks().get(i)));
      }
      return 0;
    }
    simulations.all("rulebooks", check.runs());
    List<RulebookCheck.Result> results = check.results();
    PrintWriter table = command.commandLine().getOut();
    table.println("rulebook,together,sum_alone,ratio,central,saving,each_alone");
    for (int i = 0; i < count; i++) {
      RulebookCheck.Result result = results.get(i);
      table.printf(
          Locale.ROOT,
          "%d,%.1f,%.1f,%.2f,%.1f,%.1f,%s%n",
          i,
          result.together(),
          result.sumAlone(),
          result.ratio(),
          result.central(),
          result.saving(),
          eachAlone(result));
    }
    long over = results.stream().filter(one -> one.ratio() > RulebookCheck.MOST_RATIO).count();
    command
        .commandLine()
        .getErr()
        .printf(
            Locale.ROOT,
            "%d of %d rulebooks cost over %.1f times their rules alone, and the worst %.2f times;"
                + " on average a rulebook costs %,.0f bytes per 1,000 events%n",
            over,
            count,
            RulebookCheck.MOST_RATIO,
            results.stream().mapToDouble(RulebookCheck.Result::ratio).max().orElse(0),
            results.stream().mapToDouble(RulebookCheck.Result::together).average().orElse(0));
    double[] savings =
        results.stream().mapToDouble(RulebookCheck.Result::saving).sorted().toArray();
    command
        .commandLine()
        .getErr()
        .printf(
            Locale.ROOT,
            "Centralizing costs %.1f times as much in the median, and %.1f times at least%n",
            savings[count / 2],
            savings[0]);
    return over == 0 && savings[0] * RulebookCheck.MOST_RATIO >= 1 ? 0 : Failures.FAILED;
  }

  private static String eachAlone(RulebookCheck.Result result) {
    return IntStream.range(0, result.rules().size())
        .mapToObj(i -> result.rules().get(i).name() + "=" + Math.round(result.alone().get(i)))
        .collect(Collectors.joining(" "));
  }
}
