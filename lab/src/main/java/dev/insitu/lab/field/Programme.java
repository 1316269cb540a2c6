package dev.insitu.lab.field;

import dev.insitu.lab.history.Fault;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import java.util.List;

/**
 * What is played in a field test. Every machine is given the same, and can work out all the rest.
 *
 * @param startMs the instant, on the machines' own clocks, from which the other times count
 * @param callers how many phones dial the hot number
 */
public record Programme(
    long seed,
    int phones,
    long startMs,
    long stormAtMs,
    long hotAtMs,
    int callers,
    long spanMs,
    List<Kill> kills) {

  /** The log is watched for so long after the last call. */
  static final long AFTERMATH_MS = 10_000;

  /** A killed node is started again after this. */
  static final long DOWN_MS = 20_000;

  /**
   * The death of a site's leader, or of a coordinator of the active team.
   *
   * @param site empty for a coordinator
   */
  public record Kill(String site, long atMs) {}

  Traffic traffic(int sites) {
    return new Traffic(
        TrafficSpec.of(Scenario.STORM, seed, sites, phones, spanMs).withOnset(stormAtMs, callers),
        TrafficSpec.of(Scenario.HOT, seed, sites, phones, spanMs).withOnset(hotAtMs, callers));
  }

  long endMs() {
    return spanMs + AFTERMATH_MS;
  }

  List<Fault> faults() {
    return kills.stream()
        .map(
            kill ->
                new Fault(
                    kill.site().isEmpty() ? Fault.Kind.COORDINATOR : Fault.Kind.SITE_MACHINE,
                    kill.site(),
                    kill.atMs(),
                    kill.atMs() + DOWN_MS))
        .toList();
  }
}
