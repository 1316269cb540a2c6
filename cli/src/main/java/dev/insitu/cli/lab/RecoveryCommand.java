package dev.insitu.cli.lab;

import dev.insitu.cli.Failures;
import dev.insitu.cli.RulesFile;
import dev.insitu.cli.RulesText;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.lab.simulator.PlannedChange;
import dev.insitu.lab.simulator.PlannedFault;
import dev.insitu.lab.simulator.RecoveryReport;
import dev.insitu.lab.simulator.RecoveryRun;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "recovery",
    description =
        "Simulates faults and rule changes with many keys, on limited lines and processors, and checks every alert.",
    showDefaultValues = true,
    sortOptions = false)
public final class RecoveryCommand implements Callable<Integer> {
  /** A site of a carrier with 30 million phones and 400 sites. */
  private static final int PHONES_PER_SITE = 75_000;

  /**
   * The allowances are cut for so many sites, and by default the coordinators are as busy as with
   * them.
   */
  private static final int LOADED_AS_SITES = 50;

  @Spec CommandSpec command;

  @Option(names = "--seed", description = "Decides all that is random.")
  long seed = 1;

  @Option(names = "--sites", paramLabel = "N", description = "How many sites there are.")
  int sites = 16;

  @Option(names = "--phones", paramLabel = "N", description = "Default: 75,000 for each site.")
  @Nullable Integer phones;

  @Option(names = "--seconds", paramLabel = "SECONDS", description = "When the calls end.")
  long seconds = 600;

  @Option(names = "--storm", paramLabel = "KIND", description = "mixed, storm, waves or ordinary.")
  Scenario storm = Scenario.MIXED;

  @Option(names = "--storm-at", paramLabel = "SECONDS", description = "When the storm sets in.")
  long stormAt = 60;

  @Option(names = "--hot-at", paramLabel = "SECONDS", description = "When a number is rushed.")
  @Nullable Long hotAt;

  @Option(names = "--callers", paramLabel = "N", description = "How many phones dial it.")
  int callers = 20_000;

  @Option(
      names = "--frauds",
      paramLabel = "N",
      description = "Quick frauds a minute, to time alerts by. With 0 there are the usual ones.")
  int frauds = 120;

  @Option(names = "--coordinators", paramLabel = "N", description = "In three locations.")
  int coordinators = 6;

  @Option(names = "--cores", paramLabel = "N", description = "Of each coordinator.")
  int cores = 4;

  @Option(
      names = "--slowdown",
      paramLabel = "TIMES",
      description = "Of the coordinators. Default: they are as busy as with 3.75 million phones.")
  @Nullable Double slowdown;

  // Sees work that grows with a backlog, which the profile can't. That gain was not measured; in
  // one run it gave loads of 68% and 8 to 12% where the profile gave 67% and 6 to 10%. It is off
  // because runs of one seed then differ. Turn it on, on idle cores, to check the profile. See
  // journal/simulated-takeovers.md.
  @Option(
      names = "--measured",
      description = "Charges coordinators this machine's processor time, and not by the profile.")
  boolean measured;

  @Option(
      names = "--budget",
      paramLabel = "MB",
      description = "What a coordinator may hold before it slows the sites. Default: no limit.")
  @Nullable Double budget;

  @Option(
      names = "--rtt",
      paramLabel = "MS",
      split = ",",
      defaultValue = "60,90,120",
      description = "Round trips, which are dealt out to the pairs of places.")
  List<Integer> roundTrips = List.of();

  @Option(names = "--bandwidth", paramLabel = "MBIT", description = "Of a site's line, each way.")
  double bandwidth = 1;

  @Option(
      names = "--location-bandwidth",
      paramLabel = "MBIT",
      description = "Between two locations of coordinators, each way.")
  double locationBandwidth = 10;

  @Option(
      names = "--kill",
      paramLabel = "SECONDS=VICTIM",
      split = ",",
      description = {
        "Kills a site's leader (s3) or a follower (s3-follower), the coordinator that is",
        "active-first, active-last, log-leader or standby, the active-location, or all-coordinators."
      })
  Map<Long, String> kills = new TreeMap<>();

  @Option(
      names = "--pause",
      paramLabel = "SECONDS=VICTIM",
      split = ",",
      description = "Pauses one of those.")
  Map<Long, String> pauses = new TreeMap<>();

  @Option(
      names = "--cut",
      paramLabel = "SECONDS=VICTIM",
      split = ",",
      description = "Cuts off a site (s3), or the location of one of those coordinators.")
  Map<Long, String> cuts = new TreeMap<>();

  @Option(names = "--down", paramLabel = "SECONDS", description = "How long a victim is out.")
  long down = 20;

  @Option(names = "--times", paramLabel = "N", description = "Plays all the faults so many times.")
  int times = 1;

  @Option(names = "--every", paramLabel = "SECONDS", description = "From one time to the next.")
  long every = 30;

  @Option(
      names = "--put",
      paramLabel = "SECONDS=FILE",
      split = ",",
      description = "Creates or replaces the rules of a file, on the stream of the examples.")
  Map<Long, Path> puts = new TreeMap<>();

  @Option(
      names = "--delete",
      paramLabel = "SECONDS=RULE",
      split = ",",
      description = "Deletes a rule.")
  Map<Long, String> deletions = new TreeMap<>();

  @Option(
      names = "--edit-every",
      paramLabel = "SECONDS",
      description =
          "Adds, replaces or deletes a variant of an example rule so often. With 0, never.")
  long editEvery;

  // Tells a fault's extra bytes from a storm's own changes. It is off because it plays the run
  // twice. Turn it on to count the bytes of a fault in a storm. The gain was not measured, and the
  // journal has no entry on it.
  @Option(
      names = "--control",
      description = "Also plays the run without faults, and takes the usual bytes from that.")
  boolean control;

  // Saves the memory of keeping every event. It is off because a wrong or missed alert then goes
  // unnoticed. Turn it on only for a run that is too large to check. The gain was not measured, and
  // the journal has no entry on it.
  @Option(names = "--unchecked", description = "Checks no alert, and so keeps no event for that.")
  boolean unchecked;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "For the sites. On a busy machine, 1 is faster.")
  int threads = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Override
  public Integer call() throws IOException {
    PrintWriter out = command.commandLine().getOut();
    RecoveryRun.Settings settings = settings();
    CompletableFuture<List<RecoveryReport.Step>> usual =
        CompletableFuture.supplyAsync(
            () ->
                control
                    ? new RecoveryRun(settings.control()).run(threads, step -> {}).steps()
                    : List.of(),
            RecoveryCommand::runAside);
    RecoveryRun run = new RecoveryRun(settings);
    out.println(RecoveryReport.Step.HEADING);
    RecoveryReport report =
        run.run(
            threads,
            step -> {
              out.println(step.row());
              out.flush();
            });
    out.println();
    report.summary(usual.join()).forEach(out::println);
    out.flush();
    return report.violations().isEmpty() ? 0 : Failures.FAILED;
  }

  private static void runAside(Runnable task) {
    Thread thread = new Thread(task, "control");
    thread.setDaemon(true);
    thread.start();
  }

  private RecoveryRun.Settings settings() throws IOException {
    int allPhones = Objects.requireNonNullElse(phones, sites * PHONES_PER_SITE);
    TrafficSpec spec =
        TrafficSpec.of(storm, seed, sites, allPhones, seconds * 1000)
            .withOnset(stormAt * 1000, callers);
    List<TrafficSpec> traffic = new ArrayList<>();
    traffic.add(frauds == 0 ? spec : spec.withFraudsPerMinute(frauds, 1_000));
    if (hotAt != null) {
      traffic.add(
          TrafficSpec.of(Scenario.HOT, seed, sites, allPhones, seconds * 1000)
              .withOnset(hotAt * 1000, callers));
    }
    double usualSlowdown = (double) LOADED_AS_SITES * PHONES_PER_SITE / allPhones;
    Script script = Script.parse(RulesFile.examplesText());
    return new RecoveryRun.Settings(
        script,
        traffic,
        LOADED_AS_SITES,
        coordinators,
        new Hardware(
            bandwidth,
            locationBandwidth,
            roundTrips,
            cores,
            Objects.requireNonNullElse(slowdown, usualSlowdown),
            measured,
            true),
        budget == null ? Long.MAX_VALUE : Math.round(budget * 1e6),
        faults(),
        changes(script),
        !unchecked);
  }

  private List<PlannedChange> changes(Script script) throws IOException {
    List<PlannedChange> changes = new ArrayList<>();
    if (editEvery > 0) {
      changes.addAll(PlannedChange.routine(script, editEvery * 1000, seconds * 1000));
    }
    for (Map.Entry<Long, Path> put : puts.entrySet()) {
      for (Rule rule : RulesText.read(put.getValue()).rulesFor(script.streams(), script.tables())) {
        changes.add(PlannedChange.put(put.getKey() * 1000, rule));
      }
    }
    deletions.forEach((at, name) -> changes.add(PlannedChange.delete(at * 1000, name)));
    if (changes.stream().anyMatch(change -> change.atMs() < 0 || change.atMs() >= seconds * 1000)) {
      throw new IllegalArgumentException("a rule must change while there are calls; see --seconds");
    }
    return changes;
  }

  private List<PlannedFault> faults() {
    List<PlannedFault> faults = new ArrayList<>();
    plan(PlannedFault.Action.KILL, kills, faults);
    plan(PlannedFault.Action.PAUSE, pauses, faults);
    plan(PlannedFault.Action.CUT, cuts, faults);
    faults.sort(Comparator.comparingLong(PlannedFault::atMs));
    if (faults.stream().anyMatch(fault -> fault.atMs() >= seconds * 1000)) {
      throw new IllegalArgumentException("a fault comes after the calls end; raise --seconds");
    }
    return faults;
  }

  private void plan(PlannedFault.Action action, Map<Long, String> victims, List<PlannedFault> all) {
    victims.forEach(
        (at, victim) -> {
          for (int time = 0; time < times; time++) {
            all.add(new PlannedFault(action, victim, (at + time * every) * 1000, down * 1000));
          }
        });
  }
}
