package dev.insitu.benchmarks.peer;

import dev.insitu.lab.bench.Bench;
import dev.insitu.lab.bench.FaultPlan;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

@CommandLine.Command(
    name = "benchmarks/run compare",
    description = "Runs Insitu, its central plan and Flink in turn on the same calls and links.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class Comparison implements Callable<Integer> {
  private static final long FRAUD_PACE_MS = 1_000;

  private enum Contender {
    ADAPTIVE,
    CENTRAL,
    FLINK
  }

  @Option(names = "--dir", required = true, description = "A new folder for logs and data.")
  private Path dir;

  @Option(names = "--rules", description = "Rules on calls, keyed by caller or callee.")
  private Path rules = Path.of("examples/rules.sql");

  @Option(names = "--rounds", description = "How often each is run.")
  private int rounds = 3;

  @Option(names = "--sites", description = "How many.")
  private int sites = 4;

  @Option(names = "--rate", description = "Events a second at the mean site.")
  private int rate = 5_000;

  @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Played before measuring.")
  private long warmUpSeconds = 20;

  @Option(names = "--seconds", description = "How long to measure.")
  private long seconds = 40;

  @Option(names = "--frauds", description = "Quick frauds a minute, to time alerts by.")
  private double frauds = 12;

  @Option(names = "--scenario", description = "Sets in with measuring.")
  private Scenario scenario = Scenario.ORDINARY;

  @Option(names = "--megabits", description = "Of a site's link.")
  private double megabits = 1;

  @Option(names = "--parallelism", description = "Of Flink's rule operators.")
  private int parallelism = 1;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Comparison())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(
                (failure, command, parsed) -> {
                  command.getErr().println("compare: " + failure);
                  return 1;
                })
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Files.createDirectory(dir);
    TrafficSpec usual =
        TrafficSpec.of(
            scenario, 1, sites, TrafficSpec.phonesFor((double) sites * rate), Time.FOREVER);
    TrafficSpec traffic =
        usual
            .withOnset(warmUpSeconds * 1000, usual.callers())
            .withFraudsPerMinute(frauds, FRAUD_PACE_MS);
    Bench.Spec spec =
        new Bench.Spec(traffic, 0, warmUpSeconds * 1000, seconds * 1000, FaultPlan.NONE);
    System.out.println(
        """
        | round | system | bytes per 1,000 events | alert p50, max (ms) | cores at the centre \
        | cores at sites | alerts checked | promises broken |
        | --- | --- | --- | --- | --- | --- | --- | --- |""");
    int broken = 0;
    for (int round = 1; round <= rounds; round++) {
      for (Contender contender : Contender.values()) {
        String name = contender.name().toLowerCase(Locale.ROOT);
        Outcome outcome = run(contender, spec, dir.resolve(name + "-" + round));
        print(round, name, outcome);
        broken += outcome.violations().size();
      }
    }
    return broken == 0 ? 0 : 1;
  }

  private Outcome run(Contender contender, Bench.Spec spec, Path place)
      throws IOException, InterruptedException {
    ClusterSpec cluster =
        new ClusterSpec(
            sites,
            rules,
            contender == Contender.ADAPTIVE ? Plan.ADAPTIVE : Plan.CENTRAL,
            ClusterSpec.DEFAULT_COORDINATORS,
            Topology.DEFAULT_BEAT_MS,
            ClusterSpec.DEFAULT_ROUND_TRIP_MS,
            megabits);
    if (contender == Contender.FLINK) {
      return new FlinkTrial(cluster, spec).run(parallelism, place);
    }
    try (LocalCluster running = LocalCluster.up(place, cluster, step -> {})) {
      return Outcome.of(Bench.run(running, spec, step -> {}));
    }
  }

  private static void print(int round, String name, Outcome outcome) {
    outcome.violations().stream().limit(5).forEach(System.err::println);
    System.out.printf(
        "| %d | %s | %,.0f | %,d, %,d | %.2f | %s | %d | %d |%n",
        round,
        name,
        outcome.bytes(),
        outcome.alertMs().p50(),
        outcome.alertMs().max(),
        outcome.centreCores(),
        Double.isNaN(outcome.siteCores()) ? "not measured" : "%.2f".formatted(outcome.siteCores()),
        outcome.alerts(),
        outcome.violations().size());
  }
}
