package dev.insitu.coordinator.backup;

import dev.insitu.coordinator.alerts.AlertFilter;
import dev.insitu.coordinator.alerts.AlertPage;
import dev.insitu.coordinator.alerts.AlertedEnds;
import dev.insitu.coordinator.alerts.RecordLog;
import dev.insitu.coordinator.backup.RestorePlanner.Outcome;
import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.SavedRecord;
import dev.insitu.rules.Rule;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether one log has a backup's record. It goes by what the record says, since a loss or an
 * earlier restore may have given it another offset.
 */
final class RecordPlacer {
  private final AlertLogStateMachine state;
  private final RecordLog log;
  private final RecordFinder finder = new RecordFinder();
  private final Map<String, Long> quietMs = new HashMap<>();
  private final Set<String> movedIds = new HashSet<>();
  private @Nullable Set<Command.Published> gaps;

  RecordPlacer(AlertLogStateMachine state, RecordLog log) {
    this.state = state;
    this.log = log;
  }

  Outcome outcomeOf(SavedRecord record, Command.Published published) {
    boolean hasPlace = log.isVacant(record.getOffset());
    Outcome ifLacking = hasPlace ? Outcome.RESTORED : Outcome.MOVED;
    if (record.getOffset() < log.firstOffset()) {
      return Outcome.EXPIRED;
    } else if (!hasPlace && log.holds(record)) {
      return Outcome.PRESENT;
    } else if (published instanceof Command.Alert alert) {
      Outcome outcome =
          elsewhere(alert)
              .orElseGet(
                  () ->
                      wouldPrecedeItsAlert(alert, record.getOffset()) ? Outcome.MOVED : ifLacking);
      if (outcome == Outcome.MOVED) {
        movedIds.add(alert.id());
      }
      return outcome;
    }
    return gaps().contains(published) ? Outcome.PRESENT : ifLacking;
  }

  /** The last record of a match, or else of an alert that stands for it under QUIET. */
  Optional<AlertPage.Item> standingFor(String rule, int version, String key, long endMs) {
    List<AlertPage.Item> near = finder.near(log, rule, key, endMs, 1);
    if (near.isEmpty()) {
      near = finder.near(log, rule, key, endMs, quietMs(rule, version));
    }
    return near.stream().reduce((earlier, later) -> later);
  }

  private boolean wouldPrecedeItsAlert(Command.Alert record, long offset) {
    return record.revision()
        && (movedIds.contains(record.id())
            || finder.near(log, record.rule(), record.key(), record.endMs(), 1).stream()
                .anyMatch(item -> item.offset() > offset));
  }

  private Optional<Outcome> elsewhere(Command.Alert alert) {
    long quiet = quietMs(alert.rule(), alert.version());
    AlertedEnds ends = state.alertedEnds(alert.rule(), alert.key());
    Long next = ends.higher(alert.endMs() - quiet);
    if (next == null) {
      return Optional.empty();
    } else if (!alert.revision() && next - alert.endMs() < quiet) {
      return Optional.of(ends.contains(alert.endMs()) ? Outcome.PRESENT : Outcome.QUIETED);
    }
    // The index may have forgotten all but the key's latest end.
    List<Long> found =
        finder.near(log, alert.rule(), alert.key(), alert.endMs(), quiet).stream()
            .map(item -> (Command.Alert) item.record())
            .filter(own -> !alert.revision() || own.raisedAtMs() >= alert.raisedAtMs())
            .map(Command.Alert::endMs)
            .toList();
    return found.isEmpty()
        ? Optional.empty()
        : Optional.of(found.contains(alert.endMs()) ? Outcome.PRESENT : Outcome.QUIETED);
  }

  private long quietMs(String rule, int version) {
    return quietMs.computeIfAbsent(
        rule + "/" + version,
        id -> state.ruleSet().history().rule(rule, version).map(Rule::quietMs).orElse(1L));
  }

  /** Gaps pass the filter of any key, so the index of one key leads to them all. */
  private Set<Command.Published> gaps() {
    if (gaps == null) {
      gaps = new HashSet<>();
      AlertFilter oneKey = new AlertFilter(null, "", Time.MIN_TIME, Time.MAX_TIME, true);
      for (long from = log.firstOffset(), until = log.nextOffset(); from < until; ) {
        AlertPage page = log.read(oneKey, from, 1000);
        gaps.addAll(page.items().stream().map(AlertPage.Item::record).toList());
        from = page.next();
      }
    }
    return gaps;
  }
}
