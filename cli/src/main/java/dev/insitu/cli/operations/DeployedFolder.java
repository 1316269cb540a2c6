package dev.insitu.cli.operations;

import dev.insitu.host.config.DeploymentFolder;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option of the commands that change a deployment. */
final class DeployedFolder {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The folder that 'deploy' wrote.")
  private Path path;

  DeploymentFolder folder() {
    return new DeploymentFolder(path);
  }
}
