package dev.insitu.coordinator.intake;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.catalog.LatenessChange;
import dev.insitu.coordinator.dispatch.SiteStream;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Lateness;
import java.util.HashMap;
import java.util.Map;

/**
 * Which sites have reported since they learned of the last change of a lateness.
 *
 * <p>A site that has missed a raise drops events of windows that are still evaluated, and its
 * backlog and its answers leave them out without a word. Only once it has the catalog does it say
 * what it still holds. Until then no verdict may count it.
 */
final class LatenessNotice {
  private static final class Notice {
    final long changedMs;

    /** A version of the catalog that has the change. */
    final long version;

    /** The site has closed this beat after it had that version, and after its next report. */
    long beat = Long.MAX_VALUE;

    Notice(long changedMs, long version) {
      this.changedMs = changedMs;
      this.version = version;
    }
  }

  private final Topology topology;
  private final AlertLogStateMachine alertLog;
  private final Map<SiteId, Notice> notices = new HashMap<>();

  LatenessNotice(Topology topology, AlertLogStateMachine alertLog) {
    this.topology = topology;
    this.alertLog = alertLog;
  }

  /** The site has just sent something under this version of the catalog. */
  void onCatalog(SiteId site, long version, long nowMs) {
    Message.Catalog latest = alertLog.catalog();
    long changedMs = Lateness.changedMs(latest.streams());
    if (changedMs == 0) {
      return;
    }
    Notice notice = notices.get(site);
    if (notice == null || notice.changedMs != changedMs) {
      notice = new Notice(changedMs, latest.version());
      notices.put(site, notice);
    }
    if (version >= notice.version) {
      notice.beat = Math.min(notice.beat, topology.beatOf(nowMs + Time.CLOCKS_DIFFER_MS));
    }
  }

  /** No lateness is under an hour, so a site that was in touch an hour ago has dropped nothing. */
  boolean mayLackEvents(SiteStream stream, long nowMs) {
    Notice notice = notices.get(stream.site);
    if (notice == null || stream.closedBeat >= notice.beat) {
      return false;
    }
    long settledMs = topology.timeOf(alertLog.settledBeat(stream.site.name()));
    return notice.changedMs + LatenessChange.NOTICE_MS > settledMs
        && nowMs - settledMs > Time.LATEST_MS;
  }
}
