package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.Evidence;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What verdicts in one lane can rest on at the moment.
 *
 * @param asOfBeat the last beat that every reachable site has closed, or {@link #NOT_YET}
 * @param unreachable the lane's sites that can't be heard
 */
record Standpoint(long nowMs, long asOfBeat, long asOfMs, Set<SiteView> unreachable) {
  static final long NOT_YET = Long.MIN_VALUE;

  static Standpoint of(Board board, Topology topology, long nowMs) {
    long asOfBeat = topology.beatOf(nowMs + Time.EARLIEST_MS);
    Set<SiteView> unreachable = new LinkedHashSet<>();
    for (SiteView site : board.covered()) {
      if (site.reachable) {
        asOfBeat = Math.min(asOfBeat, board.isOpenAt(site) ? site.closedBeat : NOT_YET);
      } else {
        unreachable.add(site);
      }
    }
    return new Standpoint(
        nowMs, asOfBeat, asOfBeat == NOT_YET ? Time.DAWN : topology.timeOf(asOfBeat), unreachable);
  }

  /** Windows that ended before this instant are no longer judged. It leaves a minute to spare. */
  long horizonMs() {
    return nowMs - Time.JUDGED_MS - 60_000;
  }

  List<String> unheard() {
    return unreachable.stream().map(site -> site.name).toList();
  }

  boolean hears(SiteView site) {
    return site.reachable || !unreachable.contains(site);
  }

  /** The standpoint of an earlier beat, at which these unreachable sites were still heard. */
  Standpoint before(List<SiteView> lost, Topology topology) {
    long beat = lost.stream().mapToLong(site -> site.closedBeat).reduce(asOfBeat, Math::min);
    Set<SiteView> rest = new LinkedHashSet<>(unreachable);
    lost.forEach(rest::remove);
    return new Standpoint(nowMs, beat, topology.timeOf(beat), rest);
  }

  /** The events of a window that a verdict counts. */
  List<Sighting> counted(List<Sighting> window) {
    return window.stream()
        .filter(sighting -> sighting.savedBeat() <= asOfBeat && hears(sighting.site()))
        .toList();
  }

  static List<Event> events(List<Sighting> sightings) {
    return sightings.stream().map(Sighting::event).toList();
  }

  Command.Alert alert(
      boolean revision,
      Lane.Member member,
      String key,
      long endMs,
      double probability,
      List<Sighting> counted) {
    List<Command.Exhibit> evidence =
        Evidence.select(
            counted.stream()
                .filter(sighting -> sighting.seq() >= 0)
                .sorted(Comparator.comparingDouble(Sighting::weight).reversed())
                .map(sighting -> new Command.Exhibit(sighting.seq(), sighting.event())));
    Rule rule = member.rule();
    return new Command.Alert(
        revision,
        rule.name(),
        member.version(),
        rule.stream().name(),
        key,
        endMs,
        probability,
        asOfMs,
        nowMs,
        unheard(),
        evidence);
  }
}
