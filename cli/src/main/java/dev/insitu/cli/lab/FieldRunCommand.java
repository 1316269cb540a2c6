package dev.insitu.cli.lab;

import dev.insitu.lab.field.Performance;
import dev.insitu.lab.field.Programme;
import dev.insitu.lab.traffic.Mediation;
import dev.insitu.lab.traffic.Scenario;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    description = "Plays this machine's part of a run, and measures it. Times are from the start.",
    showDefaultValues = true)
final class FieldRunCommand implements Callable<Integer> {
  @Mixin private FieldCommand.Machine machine;

  @Option(
      names = "--start",
      required = true,
      paramLabel = "EPOCH_SECONDS",
      description = "The same on all machines, and at least 10 s ahead.")
  private long start;

  @Option(names = "--seed", description = "Decides all that is random.")
  private long seed = 1;

  @Option(
      names = "--phones",
      paramLabel = "N",
      description = "Without --carrier, each calls every 15 s on average.")
  private int phones = 30_000_000;

  @Mixin private CarrierOptions carrier;

  @Option(
      names = "--repeats",
      description =
          "1%% of the records come twice. The stream needs a last column `record INT` that is UNIQUE.")
  private boolean repeats;

  @Option(
      names = "--frauds",
      paramLabel = "N",
      description = "Quick frauds a minute, to time alerts by, in place of the usual ones.")
  private int frauds;

  @Option(names = "--storm", paramLabel = "KIND", description = "storm, mixed or waves.")
  private Scenario storm = Scenario.STORM;

  @Option(names = "--storm-at", paramLabel = "SECONDS", description = "When the storm sets in.")
  private long stormAt = 780;

  @Option(names = "--hot-at", paramLabel = "SECONDS", description = "When a number is rushed.")
  private long hotAt = 1500;

  @Option(names = "--callers", paramLabel = "N", description = "How many phones dial it.")
  private int callers = 100_000;

  @Option(names = "--seconds", paramLabel = "SECONDS", description = "When the calls end.")
  private long seconds = 1620;

  @Mixin private OutageOptions outages;

  @Option(
      names = "--edit-every",
      paramLabel = "SECONDS",
      description =
          "Adds, replaces or deletes a variant of one of the rules so often. With 0, never.")
  private long editEvery;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Programme programme =
        new Programme(
            seed,
            phones,
            carrier.day(),
            new Mediation(carrier.longestLagMs(), repeats),
            frauds,
            start * 1000,
            storm,
            stormAt * 1000,
            hotAt * 1000,
            callers,
            seconds * 1000,
            outages.planned(),
            outages.slowdowns(),
            editEvery * 1000);
    new Performance(machine.host(), programme).give();
    System.err.println("played to the end");
    return 0;
  }
}
