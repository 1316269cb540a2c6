package dev.insitu.cli.operations;

import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.Placement;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "replace",
    description = {
      "Moves the nodes of a failed machine to a new one, and ends the old one's certificates.",
      "Prints a line for each node that moved, as 'deploy' does."
    })
public final class ReplaceCommand implements Callable<Integer> {
  @Mixin private DeployedFolder where;

  @Parameters(index = "0", paramLabel = "OLD_HOST")
  private String oldHost;

  @Parameters(index = "1", paramLabel = "NEW_HOST")
  private String newHost;

  @Override
  public Integer call() throws IOException {
    DeploymentFolder folder = where.folder();
    Deployment before = Deployment.read(folder.deploymentFile());
    Deployment after = folder.replace(oldHost, newHost);

    for (String node : new Placement(before.addresses()).nodesOn(oldHost)) {
      System.out.println(folder.summary(node, after));
    }
    System.err.printf(
        "Give every machine the new %s, and start these nodes on %s, with their new keys.%n",
        folder.deploymentFile(), newHost);
    return 0;
  }
}
