package dev.insitu.alertlog.sent;

import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.protocol.message.Command;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * When the events happened that the last records of the log show. Any thread may read it.
 *
 * <p>An owner holds back the windows in which the log shows an event of an unheard site. But it
 * can't know the records that are committed while its own alert is on the way, and a second owner
 * that hears the site may write such records. Only the state machine sees both in their order.
 *
 * <p>It follows from the stored records alone, so every replica has the same after a restart.
 */
public final class RecentEvidence {
  /** It covers so many offsets, which is about a second of the heaviest flood. */
  static final int RECORDS = 8192;

  private record Shown(
      String key, String rule, int version, String site, long timeMs, long offset) {}

  private static final Comparator<Shown> ORDER =
      Comparator.comparing(Shown::key)
          .thenComparing(Shown::rule)
          .thenComparingInt(Shown::version)
          .thenComparing(Shown::site)
          .thenComparingLong(Shown::timeMs)
          .thenComparingLong(Shown::offset);

  private final RecordLog records;
  private final NavigableSet<Shown> sorted = new ConcurrentSkipListSet<>(ORDER);
  private final ArrayDeque<Shown> byOffset = new ArrayDeque<>();

  public RecentEvidence(RecordLog records) {
    this.records = records;
  }

  /** Whether a site that the alert leaves out is shown to have an event in its window. */
  public boolean contradicts(Command.Alert alert, long withinMs) {
    for (String site : alert.unheard()) {
      Shown first = shown(alert, site, alert.endMs() - withinMs + 1, Long.MIN_VALUE);
      if (!sorted.subSet(first, shown(alert, site, alert.endMs(), Long.MAX_VALUE)).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /**
   * The earliest and the latest event of each site are enough. They are less than a window apart,
   * so no window fits between them.
   */
  public void add(long offset, Command.Alert alert) {
    Map<String, Long> earliestMs = new HashMap<>();
    Map<String, Long> latestMs = new HashMap<>();
    for (Command.Exhibit exhibit : alert.evidence()) {
      earliestMs.merge(exhibit.event().site(), exhibit.event().time(), Math::min);
      latestMs.merge(exhibit.event().site(), exhibit.event().time(), Math::max);
    }
    earliestMs.forEach((site, timeMs) -> add(shown(alert, site, timeMs, offset)));
    latestMs.forEach((site, timeMs) -> add(shown(alert, site, timeMs, offset)));
  }

  /** Forgets the records that are no longer among the last. Call it after each command. */
  public void expire() {
    long first = firstOffset();
    while (!byOffset.isEmpty() && byOffset.element().offset() < first) {
      sorted.remove(byOffset.remove());
    }
  }

  public void load() {
    sorted.clear();
    byOffset.clear();
    for (long offset = firstOffset(); offset < records.nextOffset(); ) {
      AlertPage page = records.read(AlertFilter.ALL, offset, RECORDS);
      for (AlertPage.Item item : page.items()) {
        if (item.record() instanceof Command.Alert alert) {
          add(item.offset(), alert);
        }
      }
      offset = page.next();
    }
  }

  private long firstOffset() {
    return Math.max(records.firstOffset(), records.written() - RECORDS);
  }

  private void add(Shown shown) {
    if (sorted.add(shown)) {
      byOffset.add(shown);
    }
  }

  private static Shown shown(Command.Alert alert, String site, long timeMs, long offset) {
    return new Shown(alert.key(), alert.rule(), alert.version(), site, timeMs, offset);
  }
}
