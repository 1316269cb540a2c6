package dev.insitu.cli.operations;

import dev.insitu.lab.cluster.CoordinatorChanges;
import dev.insitu.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Runs a whole cluster on this machine, behind shaped links.",
    subcommands = {ClusterUpCommand.class, ClusterTrafficCommand.class})
public final class ClusterCommand {
  private static final String PLACE = "A site, or a location of coordinators.";

  /** The {@code --dir} option. */
  static final class Folder {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The folder for the cluster's files.")
    Path path;

    LocalCluster cluster() throws IOException {
      return LocalCluster.at(path);
    }
  }

  @Command(description = "Starts a dead node again, without waiting for it.")
  void start(@Mixin Folder folder, @Parameters(paramLabel = "NODE") String node)
      throws IOException {
    folder.cluster().start(node);
  }

  @Command(
      name = "add-coordinator",
      description = "Starts one more coordinator, and prints its name once it is ready.")
  void addCoordinator(
      @Mixin Folder folder,
      @Parameters(paramLabel = "LOCATION", description = "west, north or east.") String location)
      throws IOException {
    System.out.println(new CoordinatorChanges(folder.cluster()).add(location));
  }

  @Command(
      name = "remove-coordinator",
      description = "Drains a coordinator, stops it, and takes it out of the cluster.")
  void removeCoordinator(@Mixin Folder folder, @Parameters(paramLabel = "NODE") String node)
      throws IOException {
    new CoordinatorChanges(folder.cluster()).remove(node);
  }

  @Command(description = "Silently stops all traffic between one place and the others.")
  void cut(
      @Mixin Folder folder,
      // Tests a fault that the place itself can't see. It is off because most outages cut both
      // ways, so turn it on to try the other kind. The gain was not measured. See
      // journal/independent-check.md for runs with such cuts.
      @Option(names = "--one-way", description = "Stop only what the place sends.") boolean oneWay,
      @Parameters(paramLabel = "SITE", description = PLACE) String place)
      throws IOException {
    if (oneWay) {
      folder.cluster().cutOneWay(place);
    } else {
      folder.cluster().cut(place);
    }
  }

  @Command(description = "Ends a cut.")
  void heal(
      @Mixin Folder folder, @Parameters(paramLabel = "SITE", description = PLACE) String place)
      throws IOException {
    folder.cluster().heal(place);
  }

  @Command(description = "Stops everything, and leaves the files.")
  void down(@Mixin Folder folder) throws IOException {
    if (LocalCluster.existsAt(folder.path)) {
      folder.cluster().down();
    } else {
      System.err.println("no cluster was started in " + folder.path);
    }
  }
}
