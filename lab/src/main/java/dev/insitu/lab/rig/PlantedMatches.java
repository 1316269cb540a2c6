package dev.insitu.lab.rig;

import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * Matches of the main rule that come at a steady rate, so that there are always alerts to time.
 * Each has three calls at three sites, 5 s apart. Every other one ends with a call of two seconds.
 * That is so light that its site only claims the key, and the coordinators must ask for the event.
 */
final class PlantedMatches {
  static final String RULE = "premium_roaming";
  static final int CALLS = 3;

  private static final long APART_MS = 5_000;
  private static final String PREFIX = "+999";

  private final Timetable timetable;
  private final List<String> sites;

  PlantedMatches(Timetable timetable) {
    this.timetable = timetable;
    Set<String> cut = timetable.spec().faults().hinderedSites();
    this.sites = timetable.traffic().sites().stream().filter(site -> !cut.contains(site)).toList();
  }

  static boolean isPlanted(String caller) {
    return caller.startsWith(PREFIX);
  }

  /** The calls of each site, in time order and in the traffic's time. */
  Map<String, List<Event>> bySite() {
    RigSpec.Calls calls = timetable.spec().calls();
    SplittableRandom dice = new SplittableRandom(calls.seed());
    List<Event> all = new ArrayList<>();
    for (int match = 0; match < calls.spanMs() * calls.matchesPerSecond() / 1000; match++) {
      // Drawn, so that they meet every phase of the beat.
      long lastMs =
          timetable.pastMs() + (1000L * match + dice.nextInt(1000)) / calls.matchesPerSecond();
      int[] places = dice.ints(0, sites.size()).distinct().limit(CALLS).toArray();
      for (int call = 0; call < CALLS; call++) {
        boolean isLight = call == CALLS - 1 && match % 2 == 1;
        all.add(
            new Event(
                lastMs - (CALLS - 1 - call) * APART_MS,
                sites.get(places[call]),
                List.of(
                    new Value.Text(PREFIX + (100_000_000 + match)),
                    new Value.Text("+882" + (100_000_000 + match)),
                    new Value.Int(isLight ? 2 : 1_300),
                    new Value.Chance(0.99),
                    new Value.Chance(0.001))));
      }
    }
    all.sort(Comparator.comparingLong(Event::time));
    return all.stream().collect(Collectors.groupingBy(Event::site));
  }
}
