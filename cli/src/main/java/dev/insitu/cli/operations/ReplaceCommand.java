package dev.insitu.cli.operations;

import dev.insitu.node.config.Deployment;
import dev.insitu.node.config.DeploymentFolder;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "replace",
    description = {
      "Moves the nodes of a failed machine to a new one.",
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
    Deployment after = before.replacing(oldHost, newHost);

    for (String node : after.addresses().keySet()) {
      if (!after.endpointsOf(node).equals(before.endpointsOf(node))) {
        folder.certifyHost(node, after);
        System.out.println(folder.summary(node, after));
      }
    }
    folder.save(after);
    System.err.printf(
        "Give every machine the new %s, start these nodes on %s, and keep %s switched off.%n",
        folder.deploymentFile(), newHost, oldHost);
    return 0;
  }
}
