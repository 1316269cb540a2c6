package dev.insitu.cli.operations;

import dev.insitu.cli.RulesFile;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = "Starts a cluster, writes DIR/cluster.json, and returns when all are ready.",
    showDefaultValues = true,
    sortOptions = false)
final class ClusterUpCommand implements Callable<Integer> {
  @Mixin private ClusterCommand.Folder folder;
  @Mixin private RulesFile rules;

  @Option(
      names = "--sites",
      required = true,
      paramLabel = "N|NAME,...",
      description = "So many sites s0, s1 and so on, or their names. Each has three nodes.")
  private String sites;

  @Option(names = "--plan", paramLabel = "PLAN", description = "adaptive, even or central.")
  private Plan plan = Plan.ADAPTIVE;

  @Option(names = "--coordinators", paramLabel = "N", description = "Spread over three locations.")
  private int coordinators = ClusterSpec.DEFAULT_COORDINATORS;

  @Option(names = "--beat", paramLabel = "MS", description = "How often each site reports.")
  private int beatMs = Topology.DEFAULT_BEAT_MS;

  @Option(names = "--rtt", paramLabel = "MS", description = "The round trip between any places.")
  private int roundTripMs = ClusterSpec.DEFAULT_ROUND_TRIP_MS;

  @Option(names = "--bandwidth", paramLabel = "MBIT", description = "A site's link, in Mbit/s.")
  private double siteMegabits = ClusterSpec.DEFAULT_SITE_MEGABITS;

  // Lets a small cluster filter as a large one does, and leaves room for sites to come. It is off
  // because every site then has less allowance, and says more. See journal/changing-sites.md.
  @Option(
      names = "--spare-shares",
      paramLabel = "N",
      description = "Cuts the allowances as for so many more sites.")
  private int spareShares;

  @Override
  public Integer call() throws IOException {
    ClusterSpec spec =
        new ClusterSpec(
            sites.matches("-?[0-9]{1,9}")
                ? ClusterSpec.numbered(Integer.parseInt(sites))
                : List.of(sites.split(",", -1)),
            rules.checked(),
            plan,
            coordinators,
            beatMs,
            roundTripMs,
            siteMegabits,
            spareShares,
            ClusterSpec.DEFAULT_SITE_MEMBERS);
    LocalCluster cluster = LocalCluster.up(folder.path, spec, System.err::println);
    System.err.printf(
        "the console is at %s/, and takes the token in that file%n", cluster.node("c0").url());
    return 0;
  }
}
