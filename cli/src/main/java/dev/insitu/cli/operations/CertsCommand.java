package dev.insitu.cli.operations;

import dev.insitu.cli.Output;
import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "certs",
    description = "Looks after a deployment's certificates.",
    subcommands = CertsCommand.Renew.class)
public final class CertsCommand {
  private CertsCommand() {}

  @Command(
      name = "renew",
      description = {
        "Gives the certificates of the nodes and of their authorities ten more years, with the same keys.",
        "Copy the .pem files to the machines, in any order. Running nodes take them up within seconds."
      })
  static final class Renew implements Callable<Integer> {
    private record Renewed(String file, long expiresAt) {}

    @Mixin private DeployedFolder where;

    @Mixin Output output;

    @Parameters(paramLabel = "NODE", description = "Only these nodes. The default is all.")
    private List<String> nodes = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      DeploymentFolder folder = where.folder();
      Deployment deployment = Deployment.read(folder.deploymentFile());
      folder
          .renew(nodes.isEmpty() ? deployment.addresses().keySet() : nodes, deployment)
          .forEach(this::show);
      output.note(
          "Give each machine its nodes' .pem files and authority.pem. No node needs a restart.");
      return 0;
    }

    private void show(Path file, Optional<Instant> end) {
      end.map(Instant::toEpochMilli)
          .ifPresentOrElse(
              endMs ->
                  output.result(
                      new Renewed(file.toString(), endMs),
                      () -> output.line(file + " lasts until " + Output.time(endMs))),
              () ->
                  output.note(
                      file + " is not from this deployment's authority, and was left alone."));
    }
  }
}
