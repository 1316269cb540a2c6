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

  @Option(names = "--reset", description = "Count from nothing afterwards.")
  private boolean reset;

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
