package dev.insitu.coordinator.sent;

import dev.insitu.alertlog.sent.Keying;
import dev.insitu.alertlog.sent.SentLog;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.message.AlertCommands.InBlocks;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.rules.WorkBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Lets a {@link Command.Counted} refer to events that the log's blocks have anyway, and finds those
 * again. A site numbers its events in the order in which it saves them. So the ones that a record
 * counted are the first of its window that count for the rule, and a checksum proves that.
 */
public final class BlockReferences {
  /** A reference takes about as much as three events. */
  private static final int FEWEST_EVENTS = 8;

  /** Finding the events again tests each of them, on the shard's thread. */
  private static final long MOST_UNITS = 2 * WorkBudget.UNITS_PER_MILLISECOND;

  /** The blocks may also have events of the key that do not count for the rule. */
  private static final long MOST_UNITS_TO_FIND = 10 * MOST_UNITS;

  /** The events that must be spelled out, and the references that stand for the others. */
  public record Split(List<PushedEvent> spelled, List<InBlocks> references) {}

  private BlockReferences() {}

  /** Exhibits stay spelled, since a block does not say which events are. */
  public static Split split(
      List<PushedEvent> counted, Lane lane, LaneRule rule, PieceLimits limits, long nowMs) {
    int fewest = limits.equals(PieceLimits.USUAL) ? FEWEST_EVENTS : 1;
    // Over days the blocks may have lost an event, or may have it only with its archived columns.
    if (SentLog.keepsLong(lane) || counted.size() < fewest) {
      return new Split(counted, List.of());
    }
    Map<SiteId, List<PushedEvent>> bySite = new LinkedHashMap<>();
    for (PushedEvent one : counted) {
      if (!one.isExhibit()) {
        bySite.computeIfAbsent(one.site(), unused -> new ArrayList<>()).add(one);
      }
    }
    bySite.values().removeIf(own -> own.size() < fewest || !canBeFound(own, lane, rule, nowMs));
    return new Split(
        counted.stream().filter(it -> it.isExhibit() || !bySite.containsKey(it.site())).toList(),
        bySite.values().stream().map(BlockReferences::referenceTo).toList());
  }

  private static boolean canBeFound(List<PushedEvent> own, Lane lane, LaneRule rule, long nowMs) {
    long units = 0;
    for (PushedEvent one : own) {
      units += rule.units(one.event());
      if (units > MOST_UNITS
          || !one.hasSeq()
          || !lane.trusted(one.event(), one.columns(), nowMs).covers(rule.columns())) {
        return false;
      }
    }
    return true;
  }

  private static InBlocks referenceTo(List<PushedEvent> events) {
    List<PushedEvent> inOrder =
        events.stream().sorted(Comparator.comparingLong(PushedEvent::seq)).toList();
    ByteBuffer identities = ByteBuffer.allocate(2 * Long.BYTES * events.size());
    inOrder.forEach(one -> identities.putLong(one.seq()).putLong(one.timeMs()));
    CRC32C checksum = new CRC32C();
    checksum.update(identities.flip());
    PushedEvent first = inOrder.get(0);
    return new InBlocks(first.site().name(), first.seq(), events.size(), (int) checksum.getValue());
  }

  /**
   * The events that a reference stands for, or none if this log's blocks lack any of them.
   *
   * @param window that of the {@link Command.Counted}
   * @param exhibits the numbers of the site's events that it spells out
   */
  public static List<PushedEvent> find(
      InBlocks reference,
      Command.Alert window,
      Collection<Long> exhibits,
      SiteId site,
      Lane lane,
      LaneRule rule,
      SentLog log,
      int beatMs) {
    Span span = new Span(window.endMs(), window.endMs()).events(rule.withinMs());
    Keying keying = new Keying(lane.stream(), lane.key());
    long savedBeat = Math.floorDiv(window.asOfMs(), beatMs);
    NavigableMap<Long, PushedEvent> bySeq = new TreeMap<>();
    for (SentEvent run : log.eventsOf(site.name(), keying, window.key(), span)) {
      for (int i = 0; i < run.copies() && run.columns().covers(rule.columns()); i++) {
        long seq = run.copy(i).seq();
        bySeq.put(seq, new PushedEvent(run.event(), site, savedBeat, seq, false, rule.columns()));
      }
    }
    exhibits.forEach(bySeq::remove);
    WorkBudget work = WorkBudget.of(MOST_UNITS_TO_FIND);
    try {
      List<PushedEvent> found =
          bySeq.tailMap(reference.firstSeq()).values().stream()
              .filter(one -> one.countsFor(rule, work))
              .limit(reference.count())
              .toList();
      return !found.isEmpty() && referenceTo(found).equals(reference) ? found : List.of();
    } catch (RuntimeException stop) {
      rule.noteStop(stop);
      return List.of();
    }
  }
}
