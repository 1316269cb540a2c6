package dev.insitu.coordinator;

import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.util.List;
import java.util.Set;

/**
 * Decides which sites can be heard. Only a site's gateway in the active team can tell, since any
 * other coordinator may be missing its reports for reasons of its own. The rest take its word.
 */
final class Attendance {
  /** Long enough for a site to elect a leader, and short enough to leave time for an alert. */
  private static final long GRACE_MS = 750;

  /** What is left of that, after a takeover, for a site that was overdue already. */
  private static final long LAST_CHANCE_MS = 300;

  /** A site that falls silent this soon after its return likely has its old fault again. */
  private static final long PROBATION_MS = 3_000;

  private static final long GRACE_ON_PROBATION_MS = 400;

  /** Other teams confirm their contact within this long of being asked, if they can. */
  private static final long PROVEN_WITHIN_MS = 500;

  /**
   * When many sites are late at once the fault may be here, and their links get this to reconnect.
   * The last of them has as long after the others.
   */
  private static final long RECONNECT_MS = 450;

  private static final long SHORT_PAUSE_MS = 900;

  private static final int MANY = 4;
  private static final long STEADY_MS = 1_200;

  /** A site that answers again this soon was likely only slow, and has as long to catch up. */
  private static final long BRIEF_MS = 3_000;

  private final Topology topology;
  private final List<SiteView> sites;
  private final Roles roles;
  private final Docket docket;

  private long suspectedMs = Time.DAWN;
  private long tookOverMs = Time.DAWN;

  Attendance(Topology topology, List<SiteView> sites, Roles roles, Docket docket) {
    this.topology = topology;
    this.sites = sites;
    this.roles = roles;
    this.docket = docket;
  }

  /**
   * Silence does not count across a pause of this process. After one short pause, which leaves the
   * links as they were, the silence from before it still does.
   */
  void resume(long pausedMs, long nowMs) {
    if (pausedMs < 0 || pausedMs > SHORT_PAUSE_MS || roles.slackMs() > 0) {
      restartTimers(nowMs);
      return;
    }
    for (SiteView site : sites) {
      if (site.reachable) {
        long owingSinceMs =
            Math.max(
                site.owingSinceMs(topology.beatMs()) + pausedMs, nowMs + LAST_CHANCE_MS - GRACE_MS);
        site.progressMs = Math.min(nowMs, owingSinceMs - topology.beatMs());
      }
      site.askedMs = Time.FOREVER;
      site.reconnectedMs = nowMs;
    }
  }

  /** Gives every site a fresh start, as when the role changes. */
  void restartTimers(long nowMs) {
    for (SiteView site : sites) {
      site.progressMs =
          site.reachable ? nowMs : Math.min(site.progressMs, nowMs - topology.beatMs());
      site.askedMs = Time.FOREVER;
      site.heardMs = Math.min(site.heardMs, nowMs);
      site.reconnectedMs = nowMs;
      site.silentMs = nowMs;
    }
  }

  /** This gateway has just subscribed at full pace, so its sites owe it an answer at once. */
  void takeOver(long nowMs) {
    tookOverMs = nowMs;
    for (SiteView site : sites) {
      long spentMs = roles.overdue().contains(site.name) ? GRACE_MS - LAST_CHANCE_MS : 0;
      site.progressMs = Math.min(site.progressMs, nowMs - topology.beatMs() - spentMs);
    }
  }

  /** Returns whether any site was lost or has returned. */
  boolean poll(boolean active, long listenedMs, long nowMs) {
    int overdue = roles.overdue().size();
    if (overdue >= MANY
        || (overdue > 1 && 2 * overdue > sites.size() - roles.unreachable().size())) {
      suspectedMs = nowMs;
    }
    Set<String> blamed = roles.blamedByOthers();
    boolean changed = false;
    for (SiteView site : sites) {
      boolean reachable;
      if (!active || !site.isOwn) {
        reachable = blamed.isEmpty() || !blamed.contains(site.name);
      } else {
        reachable =
            site.reachable
                ? isStillThere(site, listenedMs, nowMs)
                : isOutOfTime(site, nowMs) || isBack(site, nowMs);
      }
      if (reachable != site.reachable) {
        changed = true;
        site.flaps = reachable ? site.flaps : nowMs - site.returnedMs < 4 * STEADY_MS;
        site.reachable = reachable;
        site.returnedMs = nowMs;
        site.silentMs = nowMs;
      }
    }
    return changed;
  }

  /**
   * A site is blamed for its silence only if another team has been heard since: else this one may
   * be cut off itself.
   */
  private boolean isStillThere(SiteView site, long listenedMs, long nowMs) {
    long owingSinceMs = site.owingSinceMs(topology.beatMs());
    if (roles.contactMs()
        < Math.max(owingSinceMs + SiteView.OVERDUE_MS, listenedMs - PROVEN_WITHIN_MS)) {
      site.unproven = listenedMs - Math.max(owingSinceMs, tookOverMs) > PROVEN_WITHIN_MS;
      return true;
    }
    if (site.unproven) {
      site.unproven = false;
      site.progressMs = nowMs;
      site.askedMs = Time.FOREVER;
      return true;
    }
    return listenedMs - owingSinceMs <= graceMs(site, nowMs) + roles.slackMs();
  }

  private long graceMs(SiteView site, long nowMs) {
    if (Math.abs(nowMs - site.returnedMs) < PROBATION_MS) {
      return GRACE_ON_PROBATION_MS;
    }
    return GRACE_MS + (Math.abs(nowMs - suspectedMs) < RECONNECT_MS ? RECONNECT_MS : 0);
  }

  /**
   * Whether alerts must wait for the site again, as for any that is slow. After a real outage they
   * don't until it has caught up, or its backlog would hold them all up.
   */
  private boolean isOutOfTime(SiteView site, long nowMs) {
    if (site.isOverdue(topology.beatMs(), nowMs - roles.slackMs())) {
      site.silentMs = nowMs;
    }
    return nowMs - site.silentMs >= BRIEF_MS && site.silentMs - site.returnedMs < BRIEF_MS;
  }

  /** Each loss of a site holds up all alerts, so one whose link flaps must first prove steady. */
  private boolean isBack(SiteView site, long nowMs) {
    if (site.isOverdue(topology.beatMs(), nowMs) || !site.hasCursor()) {
      site.shakyMs = nowMs;
      return false;
    }
    return topology.timeOf(site.closedBeat) >= nowMs - topology.beatMs() - 2 * SiteView.OVERDUE_MS
        && docket.isOpenAt(site)
        && (!site.flaps || nowMs - site.shakyMs >= STEADY_MS);
  }
}
