package dev.insitu.lab.field;

import dev.insitu.lab.history.Fault;
import dev.insitu.lab.simulator.PlannedChange;
import dev.insitu.lab.traffic.CarrierDay;
import dev.insitu.lab.traffic.Mediation;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is played in a field test. Every machine is given the same, and can work out all the rest.
 *
 * @param startMs the instant, on the machines' own clocks, from which the other times count
 * @param quickFrauds how many frauds of a few seconds there are a minute, or 0 for the usual ones
 * @param callers how many phones dial the hot number
 * @param carrier null if each phone calls every 15 s
 * @param editEveryMs the time between two changes of rules, or 0 for none
 */
public record Programme(
    long seed,
    int phones,
    @Nullable CarrierDay carrier,
    Mediation mediation,
    int quickFrauds,
    long startMs,
    Scenario storm,
    long stormAtMs,
    long hotAtMs,
    int callers,
    long spanMs,
    List<Outage> outages,
    List<Slowdown> slowdowns,
    long editEveryMs) {

  /** The log is watched for so long after the last call. */
  static final long AFTERMATH_MS = 10_000;

  public Traffic traffic(int sites) {
    TrafficSpec everyday = everyday(sites);
    double busyness = everyday.busyness();
    TrafficSpec spec =
        quickFrauds == 0
            ? everyday.withFrauds(everyday.fraudShare() / busyness, everyday.fraudPaceMs())
            : everyday.withFraudsPerMinute(quickFrauds / busyness, 1_000);
    TrafficSpec rush = plot(Scenario.HOT, sites, hotAtMs, (int) (callers / busyness));
    return carrier == null
        ? new Traffic(spec, rush)
        : new Traffic(spec, carrier, plot(storm, sites, stormAtMs, callers), rush);
  }

  /** About how many calls there are in all. */
  public long calls() {
    TrafficSpec spec = everyday(1);
    return spanMs * phones / spec.callGapMs() + (carrier == null ? 0 : carrier.calls(spec));
  }

  private TrafficSpec everyday(int sites) {
    return plot(carrier == null ? storm : Scenario.CARRIER, sites, stormAtMs, callers);
  }

  private TrafficSpec plot(Scenario scenario, int sites, long onsetMs, int crowd) {
    return TrafficSpec.of(scenario, seed, sites, phones, spanMs).withOnset(onsetMs, crowd);
  }

  List<PlannedChange> changes(Script script) {
    return editEveryMs == 0 ? List.of() : PlannedChange.routine(script, editEveryMs, spanMs);
  }

  long endMs() {
    return spanMs + AFTERMATH_MS;
  }

  List<Fault> faults() {
    return Stream.concat(
            outages.stream().map(Outage::fault), slowdowns.stream().map(Slowdown::fault))
        .toList();
  }
}
