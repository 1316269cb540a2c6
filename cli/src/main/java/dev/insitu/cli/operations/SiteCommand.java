package dev.insitu.cli.operations;

import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "site", description = "Adds a site to a deployment, or removes one.")
public final class SiteCommand {

  @Command(
      description = "Writes a new site's files. Prints a line for each node, as 'deploy' does.")
  void add(
      @Mixin DeployedFolder where,
      @Parameters(index = "0", paramLabel = "SITE") String site,
      @Parameters(index = "1..3", arity = "3", paramLabel = "HOST") List<String> hosts)
      throws IOException {
    DeploymentFolder folder = where.folder();
    Deployment before = Deployment.read(folder.deploymentFile());
    Deployment after = folder.withNewTokens(site, before.withSite(site, hosts));
    for (String node : after.addresses().keySet()) {
      if (!before.addresses().containsKey(node)) {
        folder.enrol(node, after);
        System.out.println(folder.summary(node, after));
      }
    }
    folder.save(after);
    System.err.printf(
        "Give every machine the new %s, start these nodes, and restart one coordinator.%n"
            + "Send %s events once 'insitu status' finds all well.%n",
        folder.deploymentFile(), site);
    if (!after.topology().roster().hasShare(site)) {
      System.err.printf("No spare share was left for %s, so it will send more than most.%n", site);
    }
  }

  @Command(description = "Takes a site out, once no window that matters holds its events.")
  void remove(@Mixin DeployedFolder where, @Parameters(paramLabel = "SITE") String site)
      throws IOException {
    DeploymentFolder folder = where.folder();
    folder.save(Deployment.read(folder.deploymentFile()).withoutSite(site));
    System.err.printf(
        "Give every machine the new %s, and restart one coordinator.%n"
            + "Stop the nodes of %s when it is ready.%n",
        folder.deploymentFile(), site);
  }
}
