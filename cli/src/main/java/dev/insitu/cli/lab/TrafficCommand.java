package dev.insitu.cli.lab;

import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.reference.trace.Trace;
import dev.insitu.rules.Event;
import java.io.FileDescriptor;
import java.io.FileWriter;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "traffic",
    description = "Writes a carrier's calls, made from a seed, as a trace.",
    showDefaultValues = true)
public final class TrafficCommand implements Callable<Integer> {
  @Parameters(arity = "0..1", paramLabel = "SCENARIO", description = "${COMPLETION-CANDIDATES}.")
  Scenario scenario = Scenario.ORDINARY;

  @Option(names = "--sites", paramLabel = "N", description = "Named s0, s1 and so on.")
  int sites = 400;

  @Option(names = "--phones", paramLabel = "N", description = "Each calls every 15 s on average.")
  int phones = 100_000;

  @Option(names = "--minutes", description = "How long the trace lasts.")
  double minutes = 30;

  @Option(names = "--site", paramLabel = "NAME", description = "Only the calls at this site.")
  @Nullable String site;

  @Option(names = "--caller", paramLabel = "NUMBER", description = "Only this phone's calls.")
  @Nullable String caller;

  @Option(names = "--out", paramLabel = "FILE", description = "In place of standard output.")
  @Nullable Path out;

  @Mixin TrafficOptions options;

  @Override
  public Integer call() throws IOException {
    long spanMs = Math.round(minutes * 60_000);
    Iterator<Event> events =
        chosen(new Traffic(options.adjust(options.usual(scenario, sites, phones, spanMs))));
    try (Writer writer =
        out == null ? new FileWriter(FileDescriptor.out) : Files.newBufferedWriter(out)) {
      System.err.printf("%,d events%n", Trace.write(writer, Traffic.CALLS, events));
    }
    return 0;
  }

  private Iterator<Event> chosen(Traffic traffic) {
    if (site == null) {
      return caller == null ? traffic.all() : traffic.byCaller(caller);
    }
    if (caller != null) {
      throw new IllegalArgumentException("give --site or --caller, not both");
    }
    if (!traffic.sites().contains(site)) {
      throw new IllegalArgumentException("the sites are s0 to s" + (sites - 1) + ", not " + site);
    }
    return traffic.atSite(traffic.sites().indexOf(site), 0);
  }
}
