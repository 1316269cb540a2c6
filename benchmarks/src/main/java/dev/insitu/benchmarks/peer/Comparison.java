package dev.insitu.benchmarks.peer;

import dev.insitu.lab.bench.Bench;
import dev.insitu.lab.bench.FaultPlan;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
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
    BASELINE,
    ADAPTIVE,
    CENTRAL,
    FLINK
  }

  @Option(names = "--dir", required = true, description = "A new folder for logs and data.")
  private Path dir;

  @Option(
      names = "--baseline",
      paramLabel = "CHECKOUT",
      description = "Another version of Insitu, to run as well with its adaptive plan.")
  private Path baseline;

  @Option(names = "--rules", description = "Rules on calls, keyed by caller or callee.")
  private Path rules = Path.of("examples/rules.sql");

  @Option(names = "--only", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  private Set<Contender> chosen = EnumSet.allOf(Contender.class);

  @Option(names = "--seed", description = "Of the first round's calls. Each round takes the next.")
  private long seed = 1;

  @Option(names = "--rounds", description = "How often each is run.")
  private int rounds = 3;

  @Option(names = "--sites", description = "How many.")
  private int sites = 4;

  @Option(names = "--rate", description = "Events a second at the mean site.")
  private int rate = 5_000;

  @Option(names = "--history", paramLabel = "SECONDS", description = "Loaded first, as the past.")
  private long historySeconds;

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
    Set<Contender> contenders =
        EnumSet.range(baseline == null ? Contender.ADAPTIVE : Contender.BASELINE, Contender.FLINK);
    contenders.retainAll(chosen);
    Table table = new Table();
    for (int round = 1; round <= rounds; round++) {
      Bench.Spec spec = spec(seed + round - 1);
      for (Contender contender : contenders) {
        String name = contender.name().toLowerCase(Locale.ROOT);
        Outcome outcome = run(contender, spec, dir.resolve(name + "-" + round));
        outcome.violations().stream().limit(5).forEach(System.err::println);
        System.err.println(Table.row(name + ", round " + round, List.of(outcome)));
        table.add(name, outcome);
      }
    }
    System.out.print(table);
    return table.keptEveryPromise() ? 0 : 1;
  }

  private Bench.Spec spec(long roundSeed) {
    TrafficSpec usual =
        TrafficSpec.of(
            scenario,
            roundSeed,
            sites,
            TrafficSpec.phonesFor((double) sites * rate),
            Time.MAX_TIME);
    TrafficSpec traffic =
        usual
            .withOnset((historySeconds + warmUpSeconds) * 1000, usual.callers())
            .withFraudsPerMinute(frauds, FRAUD_PACE_MS);
    return new Bench.Spec(
        traffic, historySeconds * 1000, warmUpSeconds * 1000, seconds * 1000, FaultPlan.NONE);
  }

  private Outcome run(Contender contender, Bench.Spec spec, Path place)
      throws IOException, InterruptedException {
    return switch (contender) {
      case BASELINE -> bench(new Checkout(baseline).up(place, cluster(Plan.ADAPTIVE)), spec);
      case ADAPTIVE -> bench(LocalCluster.up(place, cluster(Plan.ADAPTIVE), step -> {}), spec);
      case CENTRAL -> bench(LocalCluster.up(place, cluster(Plan.CENTRAL), step -> {}), spec);
      case FLINK -> new FlinkTrial(cluster(Plan.CENTRAL), spec).run(parallelism, place);
    };
  }

  private ClusterSpec cluster(Plan plan) {
    return new ClusterSpec(
        sites,
        rules,
        plan,
        ClusterSpec.DEFAULT_COORDINATORS,
        Topology.DEFAULT_BEAT_MS,
        ClusterSpec.DEFAULT_ROUND_TRIP_MS,
        megabits);
  }

  private static Outcome bench(LocalCluster running, Bench.Spec spec)
      throws IOException, InterruptedException {
    try (running) {
      return Outcome.of(Bench.run(running, spec, step -> {}));
    }
  }
}
