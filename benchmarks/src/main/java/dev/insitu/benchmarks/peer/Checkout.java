package dev.insitu.benchmarks.peer;

import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Locale;

/** Another version's sources. Only its nodes run: the load and the check remain this version's. */
record Checkout(Path root) {

  LocalCluster up(Path place, ClusterSpec spec) throws IOException, InterruptedException {
    Process up =
        new ProcessBuilder(
                root.resolve("insitu").toAbsolutePath().toString(),
                "cluster",
                "up",
                "--dir=" + place,
                "--sites=" + spec.sites(),
                "--rules=" + spec.rules(),
                "--plan=" + spec.plan().name().toLowerCase(Locale.ROOT),
                "--coordinators=" + spec.coordinators(),
                "--beat=" + spec.beatMs(),
                "--rtt=" + spec.roundTripMs(),
                "--bandwidth=" + spec.siteMegabits())
            .redirectErrorStream(true)
            .start();
    String said = new String(up.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (up.waitFor() != 0) {
      throw new IOException("the cluster of " + root + " did not start: " + said.strip());
    }
    return LocalCluster.at(place);
  }
}
