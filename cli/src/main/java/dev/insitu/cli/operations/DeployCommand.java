package dev.insitu.cli.operations;

import dev.insitu.cli.RulesFile;
import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.HostList;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "deploy",
    description = {
      "Writes the configuration and certificates for a list of machines.",
      "Prints a line for each node: its machine, its name, its URL and its configuration file."
    },
    showDefaultValues = true)
public final class DeployCommand implements Callable<Integer> {
  @Mixin private RulesFile rules;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where to write.")
  private Path root;

  @Option(names = "--plan", paramLabel = "PLAN", description = "adaptive, even or central.")
  private Plan plan = Plan.ADAPTIVE;

  @Option(names = "--beat", paramLabel = "MS", description = "How often each site reports.")
  private int beatMs = Topology.DEFAULT_BEAT_MS;

  // Spares clients the authority's certificate and the token files. It is off because tokens and
  // events then cross the network in the clear. Turn it on only for a trial with made-up data on a
  // closed network. The gain was not measured, and the journal has no entry on it; see
  // docs/security.md.
  @Option(
      names = "--insecure",
      description = "For trials: serve plain HTTP, and put the main token in deployment.json.")
  private boolean insecure;

  // Keeps traffic low once sites are added. With 10 simulated sites, one site without a share
  // raised the records from 9.2 to 84.5 per 1,000 events. It is off because spare shares make
  // everyone's smaller: ten of them raised the records to 14.3. Turn it on if the cluster may grow.
  // See journal/changing-sites.md.
  @Option(
      names = "--spare-shares",
      paramLabel = "N",
      description = "Keeps a share of the allowances for so many sites to come.")
  private int spareShares;

  @Parameters(
      paramLabel = "HOSTS",
      description = "A file of lines 'site NAME HOST HOST HOST' and 'team LOCATION HOST...'.")
  private Path hostsFile;

  @Override
  public Integer call() throws IOException {
    DeploymentFolder folder = new DeploymentFolder(root);
    if (Files.exists(folder.deploymentFile())) {
      throw new IllegalArgumentException(
          root + " already holds a deployment, whose nodes would refuse new certificates");
    }
    if (beatMs < 10 || beatMs > 10_000) {
      throw new IllegalArgumentException("a beat lasts from 10 to 10000 ms");
    }
    if (spareShares < 0 || spareShares > 10_000) {
      throw new IllegalArgumentException("keep from 0 to 10000 spare shares");
    }
    HostList hosts = new HostList(hostsFile);
    Topology topology = hosts.topology(beatMs, spareShares);
    Deployment deployment =
        insecure
            ? folder.create(rules.checked(), plan, topology, hosts.addresses())
            : folder.createGuarded(rules.checked(), plan, topology, hosts.addresses());
    hosts
        .addresses()
        .keySet()
        .forEach(node -> System.out.println(folder.summary(node, deployment)));
    System.err.printf(
        "Give each machine the files at the top of %s and the folders of its own nodes,%n"
            + "and start each node there with 'insitu node --config FILE'.%n"
            + "Keep %s to yourself: it holds the tokens and the authorities' keys.%n",
        root, folder.vault().folder());
    if (!insecure) {
      System.err.printf(
          "Clients use HTTPS, and should trust %s. (For plain HTTP, deploy with --insecure.)%n",
          folder.httpsAuthority());
    }
    return 0;
  }
}
