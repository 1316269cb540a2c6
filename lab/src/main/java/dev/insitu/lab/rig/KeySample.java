package dev.insitu.lab.rig;

import dev.insitu.lab.field.Observations;
import dev.insitu.lab.history.Checker;
import dev.insitu.lab.history.History;
import dev.insitu.lab.history.Violation;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The keys whose alerts are checked against the reference: all planted ones, the hot number, and a
 * random share of the rest that has about a million calls for each column of keys, or fewer under
 * many rules.
 */
final class KeySample {
  private static final long CALLS = 1_000_000;
  private static final int RULES_AT_FULL_SIZE = 20;

  private final Timetable timetable;
  private final List<Rule> rules;
  private final int[] columns;
  private final int oneIn;
  private final Observations observations;

  KeySample(Timetable timetable, List<Rule> rules) {
    this.timetable = timetable;
    this.rules = rules;
    this.columns = rules.stream().mapToInt(Rule::keyColumn).distinct().toArray();
    long mostCalls = CALLS / (1 + rules.size() / RULES_AT_FULL_SIZE);
    this.oneIn = (int) (1 + timetable.savedCalls() / mostCalls);
    this.observations = new Observations(timetable.traffic().sites(), timetable.startMs());
  }

  private boolean has(String key) {
    return HashCommon.murmurHash3(key.hashCode()) % oneIn == 0
        || PlantedMatches.isPlanted(key)
        || key.equals(Traffic.HOT_NUMBER);
  }

  /** Adds the sampled calls of a saved batch to the lists of their columns. */
  void pick(
      int site,
      List<Event> batch,
      Receipt.Saved receipt,
      long ackedAtMs,
      Map<Integer, List<byte[]>> picked) {
    for (int i = 0; i < batch.size(); i++) {
      for (int column : columns) {
        if (batch.get(i).values().get(column) instanceof Value.Text key && has(key.text())) {
          SavedEvent saved =
              new SavedEvent(receipt.firstSeq() + i, receipt.savedAtMs(), batch.get(i));
          picked
              .computeIfAbsent(column, unused -> new ArrayList<>())
              .add(observations.call(site, saved, ackedAtMs - timetable.startMs()));
        }
      }
    }
  }

  /** A record of the alert log as a coordinator served it. */
  record Sighting(String coordinator, long offset, Command.Published record, long atMs) {}

  /**
   * What the reference says of the sample.
   *
   * @param delays of the alerts that no fault excuses
   */
  record Verdict(int oneIn, long calls, List<Violation> violations, List<Checker.Delay> delays) {}

  /** Judges a run that was watched until {@code endMs}. */
  Verdict check(Map<Integer, List<byte[]>> picked, List<Sighting> sightings, long endMs) {
    List<Violation> violations = new ArrayList<>();
    List<Checker.Delay> delays = new ArrayList<>();
    for (int column : columns) {
      List<Rule> keyed = rules.stream().filter(rule -> rule.keyColumn() == column).toList();
      Set<String> names = keyed.stream().map(Rule::name).collect(Collectors.toSet());
      History history = new History(keyed);
      timetable.faults().forEach(history::fault);
      for (byte[] call : picked.getOrDefault(column, List.of())) {
        observations.enter(call, history, timetable.startMs());
      }
      for (Sighting it : sightings) {
        if (it.record() instanceof Command.Alert alert
            && names.contains(alert.rule())
            && has(alert.key())) {
          history.seen(it.coordinator(), it.offset(), alert, it.atMs());
        }
      }
      violations.addAll(Checker.checkKeys(history, endMs, delays::add));
    }
    return new Verdict(
        oneIn, picked.values().stream().mapToLong(List::size).sum(), violations, delays);
  }
}
