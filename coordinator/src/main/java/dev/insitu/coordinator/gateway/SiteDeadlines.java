package dev.insitu.coordinator.gateway;

import dev.insitu.coordinator.liveness.PauseMonitor;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.LineBytes;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Reports;
import java.util.HashSet;
import java.util.Set;

/**
 * When a site's next report and its next answer are due at its gateway. Each is put off by the time
 * that the line needs for what is on it. Times are a {@link PauseMonitor}'s.
 */
public final class SiteDeadlines {
  private static final int LINE_BYTES_PER_MILLISECOND = 125;
  private static final int BYTES_PER_STATEMENT = 16;

  /** However much is on a line, an answer is awaited no longer than this for it. */
  private static final long MOST_BUSY_MS = 4 * Timeouts.ALERT_DEADLINE_MS;

  private final ResponseTimeout reportTimeout = new ResponseTimeout(Timeouts.ROUND_TRIP_MS / 2);
  private final ResponseTimeout answerTimeout = new ResponseTimeout(Timeouts.ROUND_TRIP_MS);

  /** The ids of the urgent scans whose last page has yet to come. */
  private final Set<Long> urgentScans = new HashSet<>();

  /** When it last had reports or restatements to pass on, or else when it began. */
  private long sharedMs;

  private long reportDueMs = Time.MIN_TIME;

  /** Since when the site has owed an urgent answer, and has given none. */
  private long askedMs = Time.MAX_TIME;

  /** Until when the site's line may be taken up by a message that it has announced. */
  private long busyUntilMs = Time.MIN_TIME;

  /** How much longer it waits before it tries other paths, as of the last try that was needless. */
  private long hesitationMs;

  private long needlessTryMs = Time.MIN_TIME;

  /** Until when the line to the site may be taken up by what it has been sent. */
  private long sendingUntilMs = Time.MIN_TIME;

  /** Until when a report may be late because the site has had much to send. */
  private long filledUntilMs = Time.MIN_TIME;

  /** How long the slowest line that is planned for takes for so many bytes. */
  public static long lineMs(int bytes) {
    return bytes / LINE_BYTES_PER_MILLISECOND;
  }

  /** For how long an announced message may take up the line. */
  static long busyMs(int bytes) {
    return Math.min(lineMs(bytes), MOST_BUSY_MS);
  }

  boolean isOverdue(long slackMs, long nowMs) {
    return nowMs - slackMs > timeoutAtMs();
  }

  /** How much later than its recent ones a message is that comes now. */
  long lateMs(long nowMs) {
    long expectedMs = timeoutAtMs() - Timeouts.HEARTBEAT_INTERVAL_MS;
    // What a new subscription waits for is not known.
    return reportDueMs == Time.MIN_TIME
        ? 0
        : Math.min(nowMs - expectedMs, 2 * Timeouts.ALERT_DEADLINE_MS);
  }

  private long timeoutAtMs() {
    return Math.min(reportDueMs + reportTimeout.timeoutMs(), askedMs + answerTimeout.timeoutMs());
  }

  /** Whether the leader has gone on reporting, well after a recent request that it has ignored. */
  boolean seemsDeaf(long nowMs) {
    return sharedMs - askedMs > Timeouts.ROUND_TRIP_MS + Timeouts.HEARTBEAT_INTERVAL_MS
        && nowMs - askedMs < Timeouts.ALERT_DEADLINE_MS;
  }

  /**
   * A try has a site send its reports three times, and be asked everything again. One that is
   * merely slow would never catch up. So each needless try doubles this, and calm time wears it
   * off.
   */
  long hesitationMs(long nowMs) {
    long leftMs = Math.max(0, hesitationMs - (nowMs - needlessTryMs) / 16);
    // If nothing comes at all, the path may have failed, and a detour must still be in time.
    boolean flows = nowMs - sharedMs <= 4 * Timeouts.ROUND_TRIP_MS;
    return flows ? leftMs : Math.min(leftMs, Timeouts.ROUND_TRIP_MS);
  }

  /** Allows the time that the slowest line which is planned for needs for a large message. */
  void onAnnouncement(int bytes, long nowMs) {
    busyUntilMs = nowMs + busyMs(bytes);
    filledUntilMs = Math.max(filledUntilMs, busyUntilMs + Timeouts.ALERT_DEADLINE_MS / 2);
    reportDueMs = Math.max(reportDueMs, busyUntilMs);
    askedMs = askedMs == Time.MAX_TIME ? askedMs : Math.max(askedMs, busyUntilMs);
  }

  /** A site that takes a quarter of its line for them counts as filling it. */
  void onStatements(int count, long nowMs) {
    long filledMs = Math.max(filledUntilMs, nowMs) + 4 * lineMs(count * BYTES_PER_STATEMENT);
    filledUntilMs = Math.max(filledUntilMs, Math.min(filledMs, nowMs + Timeouts.ALERT_DEADLINE_MS));
  }

  boolean mayFillLine(long nowMs) {
    return nowMs < filledUntilMs;
  }

  /** A site that answers one request may not have got the next, so it stays due to answer that. */
  void onAnswer(long nowMs) {
    askedMs = urgentScans.isEmpty() ? Time.MAX_TIME : Math.max(nowMs, sendingUntilMs);
  }

  /** Learns from reports that have come on the usual path how long the site takes. */
  void measure(
      Reports reports, boolean progress, boolean closesBeat, long sinceBeatMs, long nowMs) {
    if (progress && closesBeat && reports.statements().size() < Reports.BULK) {
      reportTimeout.note(sinceBeatMs);
    }
    if (askedMs != Time.MAX_TIME && progress && reports.answers()) {
      answerTimeout.note(nowMs - askedMs);
      onAnswer(nowMs);
    } else if (askedMs != Time.MAX_TIME
        && progress
        && reports.statements().size() >= Reports.BULK) {
      // An answer can't pass the reports before it.
      askedMs = nowMs;
    }
  }

  /** Its first reports are due after a round trip, and the next may be late, as all sites' are. */
  void onPromoted(long nowMs) {
    onNeedlessTry(nowMs);
    reportDueMs = nowMs + Timeouts.ROUND_TRIP_MS / 2;
  }

  /** Whatever was announced has come. */
  void onArrival() {
    busyUntilMs = Time.MIN_TIME;
  }

  void onShared(long nowMs) {
    sharedMs = nowMs;
  }

  long muteMs(long nowMs) {
    return nowMs - sharedMs;
  }

  void onReports(boolean progress, long sinceBeatMs, int beatMs, long nowMs) {
    // A stretch with no report in it shows only that the site lived when it last closed a beat.
    long untilBeatMs = Math.min(beatMs, beatMs - sinceBeatMs);
    reportDueMs =
        Math.max(reportDueMs, nowMs + (progress ? Math.max(0, untilBeatMs) : untilBeatMs));
  }

  void onNeedlessTry(long nowMs) {
    hesitationMs =
        Math.min(2 * hesitationMs(nowMs) + Timeouts.ROUND_TRIP_MS, Timeouts.ALERT_DEADLINE_MS);
    needlessTryMs = nowMs;
  }

  /** A site that rightly waits for credit owes nothing for now. */
  void onOutOfCredit(long nowMs) {
    sharedMs = nowMs;
    reportDueMs = Math.max(reportDueMs, nowMs + Message.OutOfCredit.EVERY_MS);
    askedMs = Math.max(askedMs, reportDueMs);
  }

  void onRestatements(Message.Restatements restated, long nowMs) {
    if (restated.page().last()) {
      urgentScans.remove(restated.page().id());
    }
    onArrival();
    onAnswer(nowMs);
    reportDueMs = Math.max(reportDueMs, nowMs);
  }

  void onSent(Message message, boolean needsAnswer, long nowMs) {
    sendingUntilMs =
        Math.min(
            Math.max(sendingUntilMs, nowMs) + lineMs(LineBytes.toSite(message)),
            nowMs + MOST_BUSY_MS);
    if (message instanceof Message.Scan scan && scan.isUrgent()) {
      urgentScans.add(scan.id());
    }
    if (needsAnswer && askedMs == Time.MAX_TIME) {
      askedMs = Math.max(nowMs, Math.max(busyUntilMs, sendingUntilMs));
    }
  }

  void onSentPaced(Message message, long nowMs) {
    long sentMs = Math.max(sendingUntilMs, nowMs) + lineMs(LineBytes.toSite(message));
    sendingUntilMs = Math.max(sendingUntilMs, Math.min(sentMs, nowMs + ListSender.MOST_QUEUE_MS));
  }

  /** The owners repeat their requests on a new path. */
  void forgetRequests() {
    askedMs = Time.MAX_TIME;
    urgentScans.clear();
  }
}
