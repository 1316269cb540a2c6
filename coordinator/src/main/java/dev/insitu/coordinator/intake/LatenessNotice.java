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
 * what it still holds. Until then it is not complete, so no verdict counts it.
 */
final class LatenessNotice {
  private static final class Notice {
    /** The last change, or 0. */
    long changedMs;

    /** A version of the catalog that has it. */
    long version;

    /** The site has closed this beat after it had that version, and after its next report. */
    long beat = Long.MIN_VALUE;

    /** The site knew of all changes at this instant. */
    long knownMs = Time.MIN_TIME;
  }

  private final Topology topology;
  private final AlertLogStateMachine alertLog;
  private final Map<SiteId, Notice> notices = new HashMap<>();

  LatenessNotice(Topology topology, AlertLogStateMachine alertLog) {
    this.topology = topology;
    this.alertLog = alertLog;
  }

  /**
   * Call it before anything is taken in that the site has sent under this version of the catalog.
   * Returns whether that has changed {@link SiteStream#mayLackEvents}.
   */
  boolean review(SiteStream stream, long version, long nowMs) {
    boolean before = stream.mayLackEvents;
    stream.mayLackEvents = mayLackEvents(stream, noticeOf(stream, version, nowMs), nowMs);
    return stream.mayLackEvents != before;
  }

  private Notice noticeOf(SiteStream stream, long version, long nowMs) {
    Message.Catalog latest = alertLog.catalog();
    long changedMs = Lateness.changedMs(latest.streams());
    Notice notice = notices.get(stream.site);
    if (notice == null) {
      // A new owner's first scan brings all that the site has said of its rules.
      notice = new Notice();
      notice.changedMs = version >= latest.version() ? changedMs : 0;
      notices.put(stream.site, notice);
    }
    if (notice.changedMs != changedMs) {
      notice.changedMs = changedMs;
      notice.version = latest.version();
      notice.beat = Long.MAX_VALUE;
    }
    if (version >= notice.version) {
      notice.beat = Math.min(notice.beat, topology.beatOf(nowMs + Time.CLOCKS_DIFFER_MS));
    }
    if (stream.hasStarted() && stream.closedBeat >= notice.beat) {
      notice.knownMs = topology.timeOf(stream.closedBeat);
    }
    return notice;
  }

  /** No lateness is under an hour, so a site that was in touch an hour ago has dropped nothing. */
  private boolean mayLackEvents(SiteStream stream, Notice notice, long nowMs) {
    if (stream.closedBeat >= notice.beat) {
      return false;
    }
    long knownMs =
        Math.max(notice.knownMs, topology.timeOf(alertLog.settledBeat(stream.site.name())));
    return notice.changedMs + LatenessChange.NOTICE_MS > knownMs
        && nowMs - knownMs > Time.LATEST_MS;
  }
}
