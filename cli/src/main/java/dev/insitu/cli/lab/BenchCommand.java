package dev.insitu.cli.lab;

import dev.insitu.cli.Failures;
import dev.insitu.lab.bench.Bench;
import dev.insitu.lab.bench.BenchReport;
import dev.insitu.lab.bench.FaultPlan;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    description = {
      "Loads a fresh local cluster with calls, measures it, and checks every promise.",
      "Exits with 1 if one is broken. It needs up to 2 kB of memory an event."
    },
    showDefaultValues = true,
    sortOptions = false)
public final class BenchCommand implements Callable<Integer> {
  private static final long FRAUD_PACE_MS = 1_000;

  @Option(names = "--dir", required = true, description = "The running cluster's folder.")
  Path dir;

  @Option(names = "--rate", paramLabel = "N", description = "Events a second at the mean site.")
  int rate = 5_000;

  @Option(names = "--seconds", description = "How long to measure.")
  long seconds = 60;

  @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Played before measuring.")
  long warmUpSeconds = 15;

  @Option(names = "--history", paramLabel = "SECONDS", description = "Loaded first, as the past.")
  long historySeconds;

  @Option(names = "--scenario", description = "${COMPLETION-CANDIDATES}. Sets in with measuring.")
  Scenario scenario = Scenario.ORDINARY;

  @Option(
      names = "--frauds",
      paramLabel = "N",
      description = "Quick frauds a minute, to time alerts by: 12, or 180 with faults.")
  @Nullable Double fraudsPerMinute;

  @Option(
      names = "--faults",
      arity = "0..1",
      split = ",",
      paramLabel = "HARM",
      fallbackValue = "kill,pause,empty_disk,old_disk,cut",
      description = "Inflicts these in turn; all if none is named: ${FALLBACK-VALUE}.")
  @Nullable List<FaultPlan.Harm> harms;

  @Option(names = "--aim", description = "Which node to harm: ${COMPLETION-CANDIDATES}.")
  FaultPlan.Aim aim = FaultPlan.Aim.ANY;

  @Option(names = "--trials", paramLabel = "N", description = "So many faults, however long.")
  int trials;

  @Option(names = "--outage", paramLabel = "SECONDS", description = "How long a fault lasts.")
  long outageSeconds = 5;

  @Option(names = "--put", paramLabel = "FILE", description = "Puts these rules while measuring.")
  @Nullable Path newRules;

  @Option(names = "--put-every", paramLabel = "MS", description = "The time between two puts.")
  long putEveryMs = 500;

  // Gives figures that a script can compare. It is off because a table is easier to read, so turn
  // it on to collect several runs. The gain was not measured, and the journal has no entry on it.
  @Option(names = "--json", description = "Prints the figures as JSON.")
  boolean json;

  @Mixin TrafficOptions options;

  @Spec private CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (seconds <= 0 || warmUpSeconds < 0 || historySeconds < 0 || historySeconds > 3000) {
      throw new IllegalArgumentException("spans must be positive, and the history at most 3000 s");
    }
    if (harms == null && (trials != 0 || aim != FaultPlan.Aim.ANY)) {
      throw new IllegalArgumentException("--aim and --trials need --faults, such as --faults=kill");
    }
    LocalCluster cluster = LocalCluster.at(dir);
    FaultPlan faults =
        harms == null ? FaultPlan.NONE : new FaultPlan(harms, aim, trials, outageSeconds * 1000);
    Bench.Spec spec =
        new Bench.Spec(
            traffic(cluster),
            historySeconds * 1000,
            warmUpSeconds * 1000,
            seconds * 1000,
            faults,
            newRules == null ? List.of() : Script.parse(Files.readString(newRules)).rules(),
            putEveryMs);
    BenchReport report = Bench.run(cluster, spec, System.err::println);
    command.commandLine().getOut().println(json ? report.toJson() : report.toText());
    return report.violations().isEmpty() ? 0 : Failures.FAILED;
  }

  private TrafficSpec traffic(LocalCluster cluster) throws IOException {
    int sites =
        (int)
            cluster.nodes().stream()
                .map(LocalNode::site)
                .filter(Objects::nonNull)
                .distinct()
                .count();
    int phones = TrafficSpec.phonesFor(sites * (double) rate / options.harmless);
    TrafficSpec usual = options.usual(scenario, sites, phones, Time.MAX_TIME);
    double frauds = Objects.requireNonNullElse(fraudsPerMinute, harms == null ? 12.0 : 180.0);
    return options.adjust(
        usual
            .withOnset((historySeconds + warmUpSeconds) * 1000, usual.callers())
            .withFraudsPerMinute(frauds, FRAUD_PACE_MS));
  }
}
