package dev.insitu.cli.operations;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.insitu.lab.cluster.Traffic;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "traffic",
    description = {
      "Shows the bytes that have crossed between places.",
      "Payloads are counted outside the nodes; segments and TCP/IP headers are estimated."
    })
final class ClusterTrafficCommand implements Callable<Integer> {
  @Mixin private ClusterCommand.Folder folder;

  // Lets the next count leave out all earlier bytes. It is off because looking should change
  // nothing. Turn it on at the end of a warm-up. The gain was not measured, and the journal has no
  // entry on it.
  @Option(names = "--reset", description = "Count from nothing afterwards.")
  private boolean reset;

  // Gives counts that a script can parse. It is off because a table is easier to read, so turn it
  // on in scripts. The gain was not measured, and the journal has no entry on it.
  @Option(names = "--json", description = "Print JSON in place of a table.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    Traffic traffic = reset ? folder.cluster().resetTraffic() : folder.cluster().traffic();
    if (json) {
      System.out.println(new ObjectMapper().writeValueAsString(traffic));
    } else {
      printTable(traffic);
    }
    return 0;
  }

  private static void printTable(Traffic traffic) {
    System.out.printf(
        "%-7s %-7s %-12s %13s %10s %13s %12s%n",
        "from", "to", "kind", "payload", "segments", "headers", "peak second");
    for (Traffic.Flow flow : traffic.flows()) {
      System.out.printf(
          "%-7s %-7s %-12s %,13d %,10d %,13d %,12d%n",
          flow.from(),
          flow.to(),
          flow.kind().name().toLowerCase(Locale.ROOT),
          flow.payloadBytes(),
          flow.segments(),
          flow.headerBytes(),
          flow.peakSecondBytes());
    }
    System.out.printf(
        "%n%,d bytes in %.1f s. The busiest link, %s, carried %,d bytes in its fullest second.%n",
        traffic.wireBytes(),
        traffic.elapsedMs() / 1000.0,
        traffic.busiestLink(),
        traffic.peakSecondBytes());
  }
}
