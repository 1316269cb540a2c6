package dev.insitu.coordinator.gateway;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.message.Command;
import org.jspecify.annotations.Nullable;

/**
 * Says which sites there are. The alert log keeps the list, and each coordinator adds to it the
 * changes that its own deployment file knows of, so that all go by the newest file that any has
 * had.
 */
public final class SiteListing {
  private final SiteList file;
  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private SiteList logged = SiteList.NONE;
  private SiteList current;
  private boolean due = true;
  private AlertProposer.@Nullable Ticket ticket;

  public SiteListing(SiteList file, AlertLogStateMachine alertLog, AlertProposer proposer) {
    this.file = file;
    this.alertLog = alertLog;
    this.proposer = proposer;
    this.current = file;
  }

  /**
   * The log's list as it will be once it has the file's changes. They count at once, since a log
   * that was restored from a copy may lack a site that is running. It is the same object for as
   * long as it does not change.
   */
  public SiteList current() {
    SiteList latest = alertLog.siteList();
    if (latest != logged) {
      logged = latest;
      SiteList merged = latest.merge(file);
      current = merged.equals(current) ? current : merged;
      due = !merged.equals(latest);
    }
    return current;
  }

  /** Proposes the file's list until the log has all that it says. */
  public void poll(long nowMs) {
    if (ticket == null || ticket.isDone()) {
      current();
      ticket = due ? proposer.propose(new Command.ListSites(file, nowMs)) : null;
    }
  }
}
