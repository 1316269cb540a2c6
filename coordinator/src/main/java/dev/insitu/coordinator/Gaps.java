package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that the log tells of every span in which matches grew too old to judge.
 *
 * <p>While a site is away, any window that changes may need it. The oldest such window is kept in
 * the alert log, since the team that sees the site return may not be the one that saw it leave.
 */
final class Gaps {
  private static final long MINUTE_MS = 60_000;

  private static final class Debt {
    long fromMs = Time.FOREVER;
    long notedMs;
    Command.@Nullable Gap gap;
    AlertProposer.@Nullable Ticket ticket;
  }

  private final Topology topology;
  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private final List<SiteView> sites;

  /** For each site, the oldest window that may be undecided, until the site has caught up. */
  private final Map<SiteView, Debt> debts = new LinkedHashMap<>();

  /** The oldest event in any site's recent reports, for this minute and for the one before. */
  private long oldestMs = Time.FOREVER;

  private long oldestBeforeMs = Time.FOREVER;
  private long minute;

  Gaps(
      Topology topology,
      AlertLogStateMachine alertLog,
      AlertProposer proposer,
      List<SiteView> sites) {
    this.topology = topology;
    this.alertLog = alertLog;
    this.proposer = proposer;
    this.sites = sites;
  }

  /** Notes the oldest event that some reports account for. */
  void note(SiteView site, Message.Reports reports, long nowMs) {
    if (reports.closedBeat() > alertLog.settledBeat(site.name)) {
      long eventMs =
          topology.timeOf(reports.closedBeat()) - (reports.lateMinutes() + 1L) * MINUTE_MS;
      oldestMs = Math.min(oldestMs, Math.max(eventMs, nowMs - Time.JUDGED_MS));
      if (!site.reachable || isTooOld(eventMs, nowMs)) {
        note(site, eventMs, nowMs);
      }
    }
  }

  /** Notes that windows from this instant on wait for the site. */
  void note(SiteView site, long fromMs, long nowMs) {
    Debt debt = debts.computeIfAbsent(site, unused -> new Debt());
    debt.gap = fromMs < debt.fromMs ? null : debt.gap;
    debt.fromMs = Math.min(debt.fromMs, fromMs);
    debt.notedMs = nowMs;
  }

  boolean isOwed(SiteView site) {
    return debts.containsKey(site);
  }

  void poll(boolean active, long nowMs) {
    if (Math.floorDiv(nowMs, MINUTE_MS) != minute) {
      minute = Math.floorDiv(nowMs, MINUTE_MS);
      oldestBeforeMs = oldestMs;
      oldestMs = Time.FOREVER;
    }
    for (SiteView site : sites) {
      if (active && (!site.reachable || !site.hasCursor())) {
        note(
            site,
            Math.min(alertLog.owedFromMs(site.name), Math.min(oldestMs, oldestBeforeMs)),
            nowMs);
      } else if (active && alertLog.owedFromMs(site.name) < Time.FOREVER) {
        // It may have come back while this team only stood by.
        note(site, alertLog.owedFromMs(site.name), nowMs);
      }
    }
    debts
        .entrySet()
        .removeIf(
            entry -> {
              SiteView site = entry.getKey();
              Debt debt = entry.getValue();
              return active
                  ? settle(site, debt, nowMs)
                  : topology.timeOf(alertLog.settledBeat(site.name)) > debt.notedMs;
            });
  }

  /** Returns whether the site is back, and the log has all that it should of its absence. */
  private boolean settle(SiteView site, Debt debt, long nowMs) {
    Command due = null;
    if (!site.reachable || !site.hasCursor()) {
      boolean longAway = nowMs - site.returnedMs > MINUTE_MS / 4;
      due =
          !site.reachable && longAway && debt.fromMs < alertLog.owedFromMs(site.name)
              ? new Command.Owed(site.name, Math.floorDiv(debt.fromMs, MINUTE_MS) * MINUTE_MS)
              : null;
    } else if (!isTooOld(debt.fromMs, nowMs)) {
      return true;
    } else {
      debt.gap =
          Objects.requireNonNullElse(
              debt.gap,
              new Command.Gap(site.name, debt.fromMs, minute * MINUTE_MS - Time.LATEST_MS, nowMs));
      if (alertLog.hasGap(site.name, debt.gap.fromMs(), debt.gap.untilMs())) {
        return true;
      }
      due = debt.gap;
    }
    if (due != null && (debt.ticket == null || debt.ticket.isDone())) {
      debt.ticket = proposer.propose(due);
    }
    return false;
  }

  private static boolean isTooOld(long timeMs, long nowMs) {
    return timeMs < nowMs - Time.JUDGED_MS - MINUTE_MS / 2;
  }
}
