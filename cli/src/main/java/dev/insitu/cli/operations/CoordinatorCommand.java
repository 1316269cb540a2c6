package dev.insitu.cli.operations;

import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.Placement;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "coordinator",
    description = "Adds a coordinator to a running deployment, or removes one.")
public final class CoordinatorCommand {
  @Command(
      description = "Writes a new coordinator's files. Prints a line for it, as 'deploy' does.")
  void add(
      @Mixin DeployedFolder where,
      @Parameters(index = "0", paramLabel = "TEAM") String team,
      @Parameters(index = "1", paramLabel = "HOST") String host)
      throws IOException {
    DeploymentFolder folder = where.folder();
    Deployment before = Deployment.read(folder.deploymentFile());
    String name = before.nextCoordinator();
    Placement placement = new Placement(before.addresses());
    Deployment after = before.withCoordinator(name, team, placement.place(name, host));
    folder.enrol(name, after);
    folder.save(after);
    System.out.println(folder.summary(name, after));
    System.err.printf(
        "Give every machine the new %s, and only then start %s. Nothing needs a restart.%n",
        folder.deploymentFile(), name);
  }

  @Command(description = "Has a coordinator hand its shards and sites to the rest of its team.")
  void drain(@Mixin DeployedFolder where, @Parameters(paramLabel = "NODE") String node)
      throws IOException {
    DeploymentFolder folder = where.folder();
    folder.save(Deployment.read(folder.deploymentFile()).draining(node));
    System.err.printf(
        "Give every machine the new %s. When 'insitu status' says that %s is drained, stop it and"
            + " run 'insitu coordinator remove'.%n",
        folder.deploymentFile(), node);
  }

  @Command(description = "Takes a coordinator out for good, once it is drained or dead.")
  void remove(
      @Mixin DeployedFolder where,
      // Skips the draining, which a dead node can't do. It is off because a running node would lose
      // its work without a handover. Turn it on only for a node that is gone for good. The gain was
      // not measured, and the journal has no entry on it.
      @Option(names = "--dead", description = "It no longer runs, so it need not be drained.")
          boolean dead,
      @Parameters(paramLabel = "NODE") String node)
      throws IOException {
    DeploymentFolder folder = where.folder();
    Deployment before = Deployment.read(folder.deploymentFile());
    Deployment after = before.withoutCoordinator(node);
    if (!dead && !before.topology().membership().seatOf(node).draining()) {
      throw new IllegalArgumentException(
          "run 'insitu coordinator drain' for %s first, or add --dead if it no longer runs"
              .formatted(node));
    }
    folder.save(after);
    System.err.printf(
        "Give every machine the new %s. From then on they refuse the links of %s.%n",
        folder.deploymentFile(), node);
  }
}
