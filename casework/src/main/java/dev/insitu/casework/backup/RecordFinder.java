package dev.insitu.casework.backup;

import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * Finds a key's records by their window ends, in one log. That takes a walk through the key's whole
 * index, so each walk remembers the hours around the end that was wanted.
 */
final class RecordFinder {
  private record Walk(long fromMs, long untilMs, NavigableMap<Long, List<Long>> offsets) {}

  private final Map<String, Walk> walks = new HashMap<>();

  /** The alert of a match and its revisions, in the order of their offsets. */
  List<AlertPage.Item> ofMatch(RecordLog log, String rule, String key, long endMs) {
    Walk walk = walks.get(key);
    if (walk == null || endMs <= walk.fromMs || endMs >= walk.untilMs) {
      long fromMs = endMs - Time.KEPT_MS;
      long untilMs = endMs + Time.KEPT_MS;
      walk = new Walk(fromMs, untilMs, log.offsetsByEnd(key, fromMs, untilMs));
      walks.put(key, walk);
    }
    List<AlertPage.Item> items = new ArrayList<>();
    for (long offset : walk.offsets.getOrDefault(endMs, List.of())) {
      if (log.find(offset).orElse(null) instanceof Command.Alert alert
          && alert.rule().equals(rule)
          && alert.key().equals(key)) {
        items.add(new AlertPage.Item(offset, alert));
      }
    }
    return items;
  }
}
