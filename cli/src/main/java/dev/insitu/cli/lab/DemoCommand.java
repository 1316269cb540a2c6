package dev.insitu.cli.lab;

import dev.insitu.cli.Progress;
import dev.insitu.cli.RulesFile;
import dev.insitu.host.Folders;
import dev.insitu.lab.bench.Demo;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.protocol.catalog.Plan;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Starts a small cluster, plays calls with planted frauds, and shows the alerts.",
    showDefaultValues = true)
public final class DemoCommand implements Callable<Integer> {
  private static final boolean SMALL_MACHINE = Runtime.getRuntime().availableProcessors() <= 4;

  @Option(names = "--seconds", description = "Stops after so long, in place of at Ctrl-C.")
  @Nullable Long seconds;

  @Option(names = "--sites", paramLabel = "N", description = "Each is three processes.")
  int sites = SMALL_MACHINE ? 3 : 4;

  @Option(names = "--rate", paramLabel = "N", description = "Calls a second at the mean site.")
  int rate = SMALL_MACHINE ? 1_000 : 5_000;

  @Override
  public Integer call() throws IOException {
    CompletableFuture<Void> cleanedUp = new CompletableFuture<>();
    Thread player = Thread.currentThread();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (!cleanedUp.isDone()) {
                    player.interrupt();
                    cleanedUp.join();
                  }
                }));
    try {
      playIn(Files.createTempDirectory("insitu-demo-"));
    } finally {
      cleanedUp.complete(null);
    }
    return 0;
  }

  static String barring(String rules) {
    return "CREATE LIST barred;\n"
        + rules.replaceFirst(
            "(RULE premium_roaming[^;]*);", "$1\nTHEN ADD KEY TO LIST barred FOR 1 DAY;");
  }

  private void playIn(Path folder) throws IOException {
    DemoScreen screen = new DemoScreen(System.out, Progress.isTerminal(1));
    try {
      Path rules = folder.resolve("rules.sql");
      Files.writeString(rules, barring(RulesFile.examplesText()));
      ClusterSpec spec = new ClusterSpec(sites, rules, Plan.ADAPTIVE);
      screen.introduce(spec);
      LocalCluster cluster = LocalCluster.up(folder, spec, screen::note);
      screen.begin(cluster.node("c0").url(), cluster.token());
      screen.note("warming up; alerts and bytes are shown once the sites keep pace");
      new Demo(cluster, screen).play(rate, seconds == null ? Long.MAX_VALUE : seconds * 1000);
    } catch (InterruptedException | InterruptedIOException controlC) {
      // That is how the demo usually ends.
    } finally {
      Thread.interrupted();
      screen.sumUp();
      if (LocalCluster.existsAt(folder)) {
        LocalCluster.at(folder).down();
      }
      Folders.delete(folder);
      screen.note("the cluster is stopped, and its files are gone");
    }
  }
}
