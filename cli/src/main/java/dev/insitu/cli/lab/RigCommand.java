package dev.insitu.cli.lab;

import dev.insitu.cli.Failures;
import dev.insitu.cli.RulesFile;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.Daemon;
import dev.insitu.lab.cluster.shaper.Noise;
import dev.insitu.lab.history.Fault;
import dev.insitu.lab.rig.Rig;
import dev.insitu.lab.rig.RigReport;
import dev.insitu.lab.rig.RigSpec;
import dev.insitu.lab.traffic.CarrierDay;
import dev.insitu.lab.traffic.Mediation;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.protocol.clock.Time;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "rig",
    description = {
      "Loads real coordinators with hundreds of sites on this machine, and checks the promises.",
      "Its size follows the cores that it may use. Times count from the end of the warm-up."
    },
    showDefaultValues = true,
    sortOptions = false)
public final class RigCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(names = "--seconds", paramLabel = "SECONDS", description = "When the calls end.")
  private long seconds = 60;

  @Option(names = "--seed", description = "Decides the calls.")
  private long seed = 1;

  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "Up to 1,000. Fewer than 400 have the allowances of one in 400.")
  private int sites = RigSpec.USUAL_SITES;

  @Option(
      names = "--phones",
      paramLabel = "N",
      description =
          "If left out, 1,250,000 for each of the coordinators' cores, and ten times that with --carrier.")
  private @Nullable Integer phones;

  @Mixin private CarrierOptions carrier;

  @Option(
      names = "--rules",
      paramLabel = "FILE",
      description = "In place of the examples' rules, whose stream and first rule it must have.")
  private @Nullable Path rulesFile;

  @Option(
      names = "--history",
      paramLabel = "SECONDS",
      description = "Loads so much of the past first. With 0, the start is cold.")
  private long history = 600;

  @Option(
      names = "--history-speed",
      paramLabel = "TIMES",
      description = "How much faster than it happened.")
  private int historySpeed = 4;

  @Option(
      names = "--storm",
      paramLabel = "KIND",
      description = "mixed, storm, waves, or ordinary for none.")
  private Scenario storm = Scenario.MIXED;

  @Option(
      names = "--storm-at",
      paramLabel = "SECONDS",
      description = "When the storm sets in. Before 0, it is in the history.")
  private long stormAt = -600;

  @Option(
      names = "--hot-at",
      paramLabel = "SECONDS",
      description = "When a number is rushed, if ever.")
  private @Nullable Long hotAt;

  @Option(names = "--callers", paramLabel = "N", description = "How many phones dial it.")
  private int callers = 100_000;

  @Option(
      names = "--matches",
      paramLabel = "N",
      description = "Planted in each second, to time alerts by.")
  private int matches = 4;

  @Mixin private OutageOptions outages;

  @Option(
      names = "--cut",
      paramLabel = "SECONDS=SITE",
      split = ",",
      description = "Cuts a site, or several such as s20-s29, off for as long as a victim is out.")
  private Map<Long, String> cuts = new TreeMap<>();

  @Option(
      names = "--lose",
      paramLabel = "SECONDS=SITE",
      split = ",",
      description = "Cuts a site off for the rest of the run.")
  private Map<Long, String> losses = new TreeMap<>();

  @Option(
      names = "--halve",
      paramLabel = "FROM=UNTIL",
      split = ",",
      description = "Halves the coordinators' cores between these seconds.")
  private Map<Long, Long> halvings = new TreeMap<>();

  @Option(
      names = "--cores",
      paramLabel = "N",
      description =
          "Those of the active team, and as many for the standby if that leaves as many again. If left out, a quarter of all.")
  private @Nullable Integer cores;

  @Option(
      names = "--members",
      paramLabel = "N",
      description = "The coordinators in a location. If left out, one for each core, up to 3.")
  private @Nullable Integer members;

  @Option(
      names = "--heap",
      paramLabel = "MB",
      description =
          "Of each coordinator. If left out, 512 and 1,000 for each million of its phones, or each ten million with --carrier.")
  private @Nullable Integer heapMb;

  @Option(names = "--rtt", paramLabel = "MS", description = "The round trip between any places.")
  private int roundTripMs = ClusterSpec.DEFAULT_ROUND_TRIP_MS;

  @Option(
      names = "--loss",
      paramLabel = "PERCENT",
      description = "The packets that each link loses.")
  private double lossPercent;

  @Option(
      names = "--jitter",
      paramLabel = "MS",
      description = "Each packet takes up to so much longer.")
  private int jitterMs;

  @Option(names = "--bandwidth", paramLabel = "MBIT", description = "A site's line, in Mbit/s.")
  private double siteMegabits = 1;

  @Option(
      names = "--build",
      paramLabel = "DIR",
      description = "Runs the coordinators of another built checkout or unpacked release.")
  private @Nullable Path build;

  @Option(
      names = "--java-option",
      paramLabel = "OPTION",
      description = "For each coordinator's Java. {node} stands for its name.")
  private List<String> coordinatorOptions = new ArrayList<>();

  @Option(
      names = "--site-java-option",
      paramLabel = "OPTION",
      description = "The same for the sites' processes.")
  private List<String> siteOptions = new ArrayList<>();

  @Option(names = "--stop-at-failure", description = "Ends the run at the first failure.")
  private boolean stopsAtFailure;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where the logs stay. If left out, a temporary folder.")
  private @Nullable Path folder;

  @Override
  public Integer call() throws IOException, InterruptedException {
    RigSpec spec = spec();
    Path root =
        folder == null ? Files.createTempDirectory("insitu-rig-") : Files.createDirectories(folder);
    Path rules =
        Files.writeString(
            root.resolve("examples.sql"),
            rulesFile == null ? RulesFile.examplesText() : Files.readString(rulesFile));
    PrintWriter out = command.commandLine().getOut();
    Rig rig = new Rig(root, rules, spec, out::println);
    // Coordinators would outlive an interrupted command.
    Thread onInterrupt = new Thread(() -> cleanUp(rig));
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    try {
      RigReport report = rig.run(stopsAtFailure);
      out.println(report);
      return report.failures().isEmpty() ? 0 : Failures.FAILED;
    } finally {
      cleanUp(rig);
      Runtime.getRuntime().removeShutdownHook(onInterrupt);
    }
  }

  private static void cleanUp(Rig rig) {
    try {
      rig.close();
      rig.deleteData();
    } catch (IOException failure) {
      System.err.println("insitu: " + failure.getMessage());
    }
  }

  private RigSpec spec() throws IOException {
    int ownCores =
        Objects.requireNonNullElse(
            cores, Math.max(1, Runtime.getRuntime().availableProcessors() / 4));
    CarrierDay day = carrier.day();
    int perCore = day == null ? RigSpec.PHONES_PER_CORE : RigSpec.CARRIERS_PHONES_PER_CORE;
    int ownPhones = Objects.requireNonNullElse(phones, ownCores * perCore);
    int teamSize = Objects.requireNonNullElse(members, Math.min(3, ownCores));
    List<Fault> allCuts = new ArrayList<>();
    cuts.forEach((at, site) -> allCuts.addAll(cuts(site, at * 1000, at * 1000 + outages.downMs())));
    losses.forEach((at, site) -> allCuts.addAll(cuts(site, at * 1000, Time.MAX_TIME)));
    return new RigSpec(
        new RigSpec.Calls(
            seed,
            sites,
            ownPhones,
            day,
            new Mediation(carrier.longestLagMs(), false),
            storm,
            stormAt * 1000,
            Objects.requireNonNullElse(hotAt, seconds) * 1000,
            callers,
            history * 1000,
            historySpeed,
            seconds * 1000,
            matches),
        new RigSpec.Faults(
            outages.planned(),
            outages.slowdowns(),
            allCuts,
            halvings.entrySet().stream()
                .map(span -> new RigSpec.Span(span.getKey() * 1000, span.getValue() * 1000))
                .toList(),
            new Noise(lossPercent, jitterMs)),
        new RigSpec.Machines(
            ownCores,
            teamSize,
            Objects.requireNonNullElse(
                heapMb, 512 + (int) (1250L * ownPhones / perCore / Math.max(1, teamSize))),
            roundTripMs,
            siteMegabits,
            build == null ? Daemon.CLASS_PATH : classPathOf(build),
            coordinatorOptions,
            siteOptions));
  }

  /** Of one site, or of a range such as s320-s399. */
  private static List<Fault> cuts(String sites, long fromMs, long untilMs) {
    Matcher range = Pattern.compile("s(\\d{1,3})-s(\\d{1,3})").matcher(sites);
    List<String> names =
        range.matches()
            ? IntStream.rangeClosed(
                    Integer.parseInt(range.group(1)), Integer.parseInt(range.group(2)))
                .mapToObj(number -> "s" + number)
                .toList()
            : List.of();
    return (names.isEmpty() ? List.of(sites) : names)
        .stream().map(site -> new Fault(Fault.Kind.SITE_CUT, site, fromMs, untilMs)).toList();
  }

  /** A release has its jars in lib, and a checkout in a folder for each build. */
  private static String classPathOf(Path root) throws IOException {
    try (Stream<Path> jars =
        Files.find(root, 5, (file, attributes) -> file.endsWith("insitu-cli.jar"))) {
      return jars.map(jar -> jar.toAbsolutePath().resolveSibling("."))
          .filter(jarFolder -> !Files.exists(jarFolder.resolve("classes")))
          .max(Comparator.comparingLong(jarFolder -> jarFolder.toFile().lastModified()))
          .map(jarFolder -> jarFolder.normalize() + "/*")
          .orElseThrow(
              () -> new IllegalArgumentException(root + " holds no build; run its insitu once"));
    }
  }
}
