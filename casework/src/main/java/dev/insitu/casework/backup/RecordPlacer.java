package dev.insitu.casework.backup;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.AlertedEnds;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.casework.backup.RestorePlanner.Outcome;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.SavedRecord;
import dev.insitu.rules.Rule;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether one log has a backup's record. It goes by what the record says, since a loss or an
 * earlier restore may have given it another offset.
 */
final class RecordPlacer {
  private final AlertLogStateMachine state;
  private final RecordLog log;
  private final RecordFinder finder = new RecordFinder();
  private final long nowMs;
  private final Set<String> movedIds = new HashSet<>();
  private @Nullable Set<Command.Published> gaps;

  RecordPlacer(AlertLogStateMachine state, RecordLog log, long nowMs) {
    this.nowMs = nowMs;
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
      if (isElsewhere(alert)) {
        return Outcome.PRESENT;
      }
      Outcome outcome = wouldPrecedeItsAlert(alert, record.getOffset()) ? Outcome.MOVED : ifLacking;
      if (outcome == Outcome.MOVED) {
        movedIds.add(alert.id());
      }
      return outcome;
    }
    return gaps().contains(published) ? Outcome.PRESENT : ifLacking;
  }

  private boolean wouldPrecedeItsAlert(Command.Alert record, long offset) {
    return record.revision()
        && (movedIds.contains(record.id())
            || recordsOf(record).anyMatch(item -> item.offset() > offset));
  }

  /**
   * Only its own match stands for an alert. Another within its QUIET has another id and evidence.
   */
  private boolean isElsewhere(Command.Alert alert) {
    AlertedEnds ends = state.alertedEnds(alert.rule(), alert.key());
    if (!alert.revision() && ends.contains(alert.endMs())) {
      return true;
    }
    // The index soon forgets all but a key's latest end, and that after the longest QUIET.
    boolean mayBeInLog =
        ends.higher(alert.endMs() - 1) != null
            || nowMs - alert.endMs() > Rule.LONGEST_QUIET.toMillis();
    return mayBeInLog
        && recordsOf(alert)
            .map(item -> (Command.Alert) item.record())
            .anyMatch(
                own -> alert.revision() ? own.raisedAtMs() >= alert.raisedAtMs() : !own.revision());
  }

  private Stream<AlertPage.Item> recordsOf(Command.Alert match) {
    return finder.ofMatch(log, match.rule(), match.key(), match.endMs()).stream();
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
