package dev.insitu.lab.rig;

import dev.insitu.lab.cluster.shaper.Noise;
import dev.insitu.lab.field.Outage;
import dev.insitu.lab.field.Slowdown;
import dev.insitu.lab.history.Fault;
import dev.insitu.lab.traffic.CarrierDay;
import dev.insitu.lab.traffic.Mediation;
import dev.insitu.lab.traffic.Scenario;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that decides a run of the rig. Times count from the start of the measured part. */
public record RigSpec(Calls calls, Faults faults, Machines machines) {
  /** So many phones are one core's share when a location has 24 cores for 30 million. */
  public static final int PHONES_PER_CORE = 1_250_000;

  /** The same for a carrier's phones, of which such a location serves 300 million. */
  public static final int CARRIERS_PHONES_PER_CORE = 10 * PHONES_PER_CORE;

  /** Fewer sites than this have the allowances of one in so many all the same. */
  public static final int USUAL_SITES = 400;

  public RigSpec {
    for (String site : faults.sites()) {
      require(
          site.matches("s(0|[1-9]\\d{0,2})") && Integer.parseInt(site.substring(1)) < calls.sites(),
          "there is no site %s; choose from s0 to s%d".formatted(site, calls.sites() - 1));
    }
    require(
        calls.sites() - faults.hinderedSites().size() >= PlantedMatches.CALLS,
        "a planted match needs %d sites that are never cut or slow"
            .formatted(PlantedMatches.CALLS));
    require(
        faults.halvings().isEmpty() || machines.coordinatorCores() % 2 == 0,
        "only an even number of cores can be halved");
    require(
        faults.spans().allMatch(span -> span.fromMs() >= 0 && span.fromMs() < calls.spanMs()),
        "a fault must begin during the run");
  }

  /**
   * What the sites save.
   *
   * @param carrier null if each phone calls every 15 s
   * @param stormAtMs negative if the storm began in the history
   * @param callers how many phones dial the hot number
   * @param historyMs how much of the past is loaded first
   * @param historySpeed how many times faster than it happened
   */
  public record Calls(
      long seed,
      int sites,
      int phones,
      @Nullable CarrierDay carrier,
      Mediation mediation,
      Scenario storm,
      long stormAtMs,
      long hotAtMs,
      int callers,
      long historyMs,
      int historySpeed,
      long spanMs,
      int matchesPerSecond) {
    public Calls {
      require(phones >= 1 && phones <= 1_000_000_000, "phones must be from 1 to a billion");
      require(callers >= 1, "there must be a caller");
      require(historyMs >= 0 && historyMs <= 3_000_000, "the history lasts from 0 to 3000 s");
      require(historySpeed >= 1, "the history's speed is at least 1");
      require(spanMs > 0, "the run must last some time");
      require(
          matchesPerSecond >= 1 && matchesPerSecond <= 100, "plant from 1 to 100 matches a second");
    }
  }

  public record Span(long fromMs, long untilMs) {}

  /**
   * What goes wrong.
   *
   * @param cuts of sites' lines
   * @param halvings when the active coordinators have half of their cores
   * @param noise on all links, throughout the measured part
   */
  public record Faults(
      List<Outage> outages,
      List<Slowdown> slowdowns,
      List<Fault> cuts,
      List<Span> halvings,
      Noise noise) {
    public Faults {
      require(
          outages.stream().noneMatch(outage -> outage.victim() == Outage.Victim.SITE_FOLLOWER),
          "the rig's sites have no followers");
    }

    /** Those whose own matches may wait. */
    Set<String> hinderedSites() {
      return Stream.concat(cuts.stream().map(Fault::site), slowdowns.stream().map(Slowdown::site))
          .collect(Collectors.toSet());
    }

    private List<String> sites() {
      return Stream.concat(hinderedSites().stream(), outages.stream().map(Outage::site))
          .filter(site -> !site.isEmpty())
          .toList();
    }

    private Stream<Span> spans() {
      return Stream.of(
              outages.stream().map(outage -> new Span(outage.atMs(), outage.untilMs())),
              cuts.stream().map(cut -> new Span(cut.fromMs(), cut.untilMs())),
              slowdowns.stream().map(slow -> new Span(slow.atMs(), slow.untilMs())),
              halvings.stream())
          .flatMap(some -> some);
    }
  }

  /**
   * What it runs on.
   *
   * @param coordinatorCores those that the active location has to itself
   * @param members the coordinators in each of the three locations
   * @param classPath the coordinators' build
   * @param coordinatorOptions for Java, in which {@code {node}} stands for the coordinator's name
   * @param siteOptions the same for the sites' processes
   */
  public record Machines(
      int coordinatorCores,
      int members,
      int heapMb,
      int roundTripMs,
      double siteMegabits,
      String classPath,
      List<String> coordinatorOptions,
      List<String> siteOptions) {
    public Machines {
      require(coordinatorCores >= 1, "the coordinators need a core");
      require(members >= 1, "a location needs a coordinator");
      require(heapMb >= 64, "a coordinator needs a heap of at least 64 MB");
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
