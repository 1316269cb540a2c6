package dev.insitu.cli.lab;

import dev.insitu.cli.RulesFile;
import dev.insitu.lab.sweep.Chart;
import dev.insitu.lab.sweep.Sweep;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "sweep",
    description = "Simulates all three plans while the traffic varies, and plots their bytes.",
    showDefaultValues = true)
public final class SweepCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Mixin RulesFile rules;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Gets an SVG for each axis.")
  Path out;

  @Option(names = "--sites", paramLabel = "N", description = "Where they are not what varies.")
  int sites = 24;

  @Option(names = "--phones", paramLabel = "N", description = "Each calls every 15 s on average.")
  int phones = 600;

  @Option(names = "--minutes", paramLabel = "N", description = "The last third is measured.")
  int minutes = 90;

  @Option(names = "--seed", description = "Decides the traffic.")
  long seed = 1;

  @Mixin SimulationRuns simulations;

  @Parameters(paramLabel = "AXIS", description = "${COMPLETION-CANDIDATES}.")
  List<Sweep.Axis> axes = List.of(Sweep.Axis.values());

  @Override
  public Integer call() throws IOException, InterruptedException {
    Script script = rules.parse();
    PrintWriter table = command.commandLine().getOut();
    Files.createDirectories(out);
    table.println("axis,value,plan,bytes_per_1000_events,bytes_per_second");
    Sweep.Size size = new Sweep.Size(sites, phones, minutes, seed);
    List<Supplier<Map.Entry<Sweep.Axis, Sweep.Point>>> runs = new ArrayList<>();
    for (Sweep.Axis axis : axes) {
      Sweep.tasks(script, axis, size).forEach(task -> runs.add(() -> Map.entry(axis, task.get())));
    }
    // The longest runs, with the most sites, are the last of all, and must not start last.
    Collections.reverse(runs);
    List<Map.Entry<Sweep.Axis, Sweep.Point>> results = simulations.all("sweep", runs);
    Collections.reverse(results);
    for (Sweep.Axis axis : axes) {
      List<Sweep.Point> points =
          results.stream()
              .filter(result -> result.getKey() == axis)
              .map(Map.Entry::getValue)
              .toList();
      String name = axis.name().toLowerCase(Locale.ROOT).replace('_', '-');
      for (Sweep.Point point : points) {
        table.printf(
            Locale.ROOT,
            "%s,%.0f,%s,%.1f,%.1f%n",
            name,
            point.value(),
            point.plan().name().toLowerCase(Locale.ROOT),
            point.bytesPerThousandEvents(),
            point.bytesPerSecond());
      }
      Files.writeString(out.resolve(name + ".svg"), Chart.draw(axis, points));
    }
    return 0;
  }
}
