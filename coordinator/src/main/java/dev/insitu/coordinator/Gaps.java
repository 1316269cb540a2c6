package dev.insitu.coordinator;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sees to it that the log tells of every span in which a site's matches grew too old to judge. */
final class Gaps {
  private static final class Loss {
    long fromMs = Time.FOREVER;
    long notedMs;
    Command.@Nullable Gap proposed;
    Proposals.@Nullable Ticket ticket;
  }

  private final Topology topology;
  private final Ledger ledger;
  private final Proposals proposals;

  /** For each site, the oldest window that may be undecided, until the site has caught up. */
  private final Map<SiteView, Loss> losses = new LinkedHashMap<>();

  Gaps(Topology topology, Ledger ledger, Proposals proposals) {
    this.topology = topology;
    this.ledger = ledger;
    this.proposals = proposals;
  }

  /** Notes the oldest event that some reports account for. */
  void note(SiteView site, Message.Reports reports, long nowMs) {
    long oldestMs = topology.timeOf(reports.closedBeat()) - reports.lateMinutes() * 60_000L;
    if (reports.closedBeat() > ledger.settledBeat(site.name)
        && (!site.reachable || oldestMs < nowMs - Time.JUDGED_MS)) {
      note(site, oldestMs - 60_000, nowMs);
    }
  }

  /** Notes that windows from this instant on have waited for the site. */
  void note(SiteView site, long fromMs, long nowMs) {
    Loss loss = losses.computeIfAbsent(site, unused -> new Loss());
    loss.fromMs = Math.min(loss.fromMs, fromMs);
    loss.notedMs = nowMs;
    loss.proposed = null;
  }

  boolean isOwed(SiteView site) {
    return losses.containsKey(site);
  }

  void poll(boolean active, long nowMs) {
    losses
        .entrySet()
        .removeIf(
            entry -> {
              SiteView site = entry.getKey();
              Loss loss = entry.getValue();
              if (!active) {
                return topology.timeOf(ledger.settledBeat(site.name)) > loss.notedMs;
              }
              return site.reachable && settle(site, loss, nowMs);
            });
  }

  /** Returns whether the log has all that it should of this loss. */
  private boolean settle(SiteView site, Loss loss, long nowMs) {
    if (loss.proposed == null) {
      if (loss.fromMs >= nowMs - Time.JUDGED_MS - 60_000) {
        return true;
      }
      loss.proposed = new Command.Gap(site.name, loss.fromMs, nowMs - Time.LATEST_MS, nowMs);
    }
    if (ledger.hasGap(site.name, loss.proposed.fromMs(), loss.proposed.untilMs())) {
      return true;
    }
    if (loss.ticket == null || loss.ticket.isSpent(nowMs)) {
      loss.ticket = proposals.add(loss.proposed, nowMs);
    }
    return false;
  }
}
