package dev.insitu.coordinator.gateway;

import dev.insitu.coordinator.liveness.PauseMonitor;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Reports;
import dev.insitu.protocol.message.Message.Subscribe;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's subscription to one site: how far it has read, and by which path. When the site is
 * overdue it subscribes by every path at once, keeps the first that answers, and goes back to the
 * direct one when that works again. Times are a {@link PauseMonitor}'s.
 */
final class SiteSubscription implements ListSender.Line {
  private static final long MS_PER_RULE = 25;

  private static final int REQUESTS_PER_MESSAGE = 8192;

  /** From the first subscription, a leader that is cut off has handed over within this time. */
  private static final long HANDOVER_MS = 3 * Timeouts.ALERT_DEADLINE_MS / 4;

  final SiteId site;
  final int position;
  final SiteCredit credit;
  final SiteDeadlines deadlines = new SiteDeadlines();

  /** The id of the last scan of each member of the standby. */
  final Map<String, Long> standbyScans = new HashMap<>(0);

  /** The site is not given up before this, however silent it is. */
  long sparedUntilMs = Time.MIN_TIME;

  /** When the leader last reported on a beat that was ahead, so that an earlier one was noted. */
  long beatAheadMs = Time.MIN_TIME;

  /** Until when the site's line may be taken up by a message for the last gateway. */
  long drainedMs = Time.MIN_TIME;

  /** The last beat that any gateway is known to have had from the site. */
  LongSupplier witnessedBeat = () -> Subscribe.NEVER;

  private final String node;
  private final List<String> members;
  private final Network network;
  private final long epoch;
  private long cursor;
  private long closedBeat = Long.MIN_VALUE;
  private long heardBeat;

  /** Empty until some member has answered. */
  private String leader = "";

  /** The coordinator that carries the site's messages; this one for the direct path. */
  private String path;

  private boolean confirmed;

  /**
   * Whether every request so far has followed the first subscription, and so can't have been lost.
   */
  private boolean firstTry;

  private long subscribedMs = Time.MIN_TIME;
  private long firstSubscribedMs = Time.MAX_TIME;

  /** When the site's next beat was due, by the latest word of a follower. */
  private long followersBeatDueMs = Time.MIN_TIME;

  /** When something last came straight from the leader. */
  private long spokeMs = Time.MIN_TIME;

  /** The last beat that it has been found to be {@linkplain #isHeldUp held up} with. */
  long heldUpBeat = Long.MIN_VALUE;

  private List<Request> requests = new ArrayList<>();
  private long gatheringSinceMs;
  private long catalogSentMs = Time.MIN_TIME;
  private long sentCatalog;
  private long catalogTakesMs;
  private long catalogConfirmedMs = Time.MIN_TIME;

  SiteSubscription(
      String node,
      SiteId site,
      int position,
      List<String> members,
      Network network,
      long epoch,
      long cursor,
      long creditWindow,
      boolean droppedRequests) {
    this.node = node;
    this.site = site;
    this.position = position;
    this.members = members;
    this.network = network;
    this.epoch = epoch;
    this.cursor = cursor;
    this.credit = new SiteCredit(creditWindow);
    this.path = node;
    this.firstTry = !droppedRequests;
  }

  long closedBeat() {
    return closedBeat;
  }

  /** Reports that say only how far it has read, if it has begun to. */
  Optional<Reports> silence() {
    return cursor == Subscribe.LATEST
        ? Optional.empty()
        : Optional.of(
            new Reports(Shards.ALL, false, cursor, cursor, closedBeat, 0, 0, false, List.of()));
  }

  /** Whether reports before this one have yet to come. */
  boolean lacksReportsBefore(long report) {
    return cursor != Subscribe.LATEST && cursor < report;
  }

  /** Begins from what the standby's feed has shown: that the site lived to close this beat. */
  void onPromoted(long fedBeat, long nowMs) {
    heardBeat = Math.max(heardBeat, fedBeat);
    deadlines.onPromoted(nowMs);
  }

  /** A beat at or after which the site was alive. */
  long heardBeat() {
    return heardBeat;
  }

  /**
   * Whether no leader has answered yet, although the followers say that one goes on closing beats.
   * It may have been cut off long ago, and finds that out only from this subscription.
   */
  private boolean hasHiddenLeader(long nowMs) {
    // They are asked every two round trips, and answer within a third.
    return leader.isEmpty()
        && nowMs - followersBeatDueMs < 3 * Timeouts.ROUND_TRIP_MS
        && nowMs - firstSubscribedMs < HANDOVER_MS;
  }

  void onAlive(long beat) {
    heardBeat = Math.max(heardBeat, beat);
  }

  /** Takes a follower's word that the site has closed the beat before the one due at this time. */
  void onClosedBeat(long nextDueMs) {
    followersBeatDueMs = Math.max(followersBeatDueMs, nextDueMs);
  }

  /**
   * A leader that acknowledges the pieces of a list is not silent. Its probes wait behind those.
   */
  void onListHoldings(String from, long nowMs) {
    if (from.equals(leader)) {
      sparedUntilMs = Math.max(sparedUntilMs, nowMs + Timeouts.ROUND_TRIP_MS);
    }
  }

  /** Whether the first answer to this subscription may wait behind what the last one was sent. */
  private boolean isDraining(long nowMs) {
    return leader.isEmpty() && nowMs < drainedMs + 2 * Timeouts.ROUND_TRIP_MS;
  }

  /**
   * Whether the site's silence may be none of its own fault.
   *
   * @param isReached whether some member answers this coordinator's probes
   */
  boolean isExcused(boolean isReached, long nowMs) {
    // A deaf leader hands over to a follower that is reached, which takes longer than a probe.
    boolean handsOver = isReached && (deadlines.seemsDeaf(nowMs) || hasHiddenLeader(nowMs));
    boolean isUnread = path.equals(node) && hasLeader() && network.hasInputFrom(leader);
    return handsOver || isUnread || nowMs < sparedUntilMs || isDraining(nowMs);
  }

  void onMessage(String from, String via, long nowMs) {
    spokeMs = from.equals(leader) && via.equals(node) ? nowMs : spokeMs;
  }

  /** Whether it has lately been held up, and still flows. Its probes are then as late. */
  boolean isLateOnItsLine(long beat, long withinMs, long nowMs) {
    return heldUpBeat >= beat - 2 && nowMs - spokeMs <= withinMs;
  }

  /**
   * Whether a report that is missing must be on its way. The link flows, so it is not lost, and it
   * waits neither here, nor for credit, nor behind much else that the site has had to say. A new
   * gateway may begin seconds back, and has been owed nothing until it asked.
   */
  boolean isHeldUp(long withinMs, long nowMs) {
    return nowMs - spokeMs <= withinMs
        && firstSubscribedMs <= nowMs - Timeouts.OVERDUE_MS - Timeouts.ROUND_TRIP_MS
        && path.equals(node)
        && closedBeat != Long.MIN_VALUE
        && !credit.isLow()
        && !deadlines.mayFillLine(nowMs)
        && !isExcused(false, nowMs);
  }

  /** Subscribes by these carriers and directly, unless the last try may still be answered. */
  void tryAllPaths(List<String> carriers, long slackMs, long nowMs) {
    if (nowMs - subscribedMs >= 2 * Timeouts.ROUND_TRIP_MS + slackMs
        || confirmed && nowMs - subscribedMs >= Timeouts.ROUND_TRIP_MS) {
      firstTry &= subscribedMs == Time.MIN_TIME;
      firstSubscribedMs = Math.min(firstSubscribedMs, nowMs);
      if (leader.isEmpty()
          && nowMs > firstSubscribedMs
          && nowMs - firstSubscribedMs < HANDOVER_MS) {
        sendToAll(new Message.ClosedBeatRequest());
      }
      confirmed = false;
      subscribedMs = nowMs;
      members.forEach(member -> subscribe(Subscribe.Action.TRY, node, member));
      carriers.forEach(
          carrier -> members.forEach(member -> subscribe(Subscribe.Action.TRY, carrier, member)));
    }
  }

  /** A leader is new, or has found that the direct path works again. */
  void onHello(String from, String via) {
    firstTry = false;
    if (via.equals(node) || !confirmed || !from.equals(leader)) {
      subscribe(Subscribe.Action.TRY, via, from);
    }
  }

  /**
   * Takes reports from any leader by any path. Returns what the owners must get, which is each
   * report once and in order, with a greeting whenever requests may have been lost.
   *
   * @param sinceBeatMs how long ago, in cluster time, the beat was that the reports have closed
   */
  @Nullable Reports receive(
      String from, String via, Reports reports, long sinceBeatMs, int beatMs, long nowMs) {
    boolean known = from.equals(leader) && via.equals(path);
    boolean fits =
        cursor == Subscribe.LATEST || reports.first() == cursor || skips(reports, known, nowMs);
    boolean progress = fits && reports.next() > reports.first();
    boolean confirms =
        reports.greeting() && (!confirmed || via.equals(node) && from.equals(leader))
            || !from.equals(leader)
                && (progress || reports.greeting() && reports.closedBeat() >= closedBeat);
    deadlines.onArrival();
    deadlines.onStatements(reports.statements().size(), nowMs);
    if (confirmed && !confirms) {
      deadlines.measure(reports, progress, reports.closedBeat() > closedBeat, sinceBeatMs, nowMs);
    }
    if (fits) {
      credit.spend(reports.statements());
      cursor = reports.next();
      closedBeat = reports.closedBeat();
      deadlines.onReports(progress, sinceBeatMs, beatMs, nowMs);
      heardBeat =
          Math.max(heardBeat, closedBeat + (progress ? Math.floorDiv(sinceBeatMs, beatMs) : 0));
    }
    boolean reconnected = confirms && !(firstTry && via.equals(node));
    if (confirms) {
      if (!from.equals(leader) && deadlines.seemsDeaf(nowMs)
          || isDraining(nowMs)
          || hasHiddenLeader(nowMs)) {
        // The probers have yet to hear this leader, and still call the site silent.
        sparedUntilMs = Math.max(sparedUntilMs, nowMs + Timeouts.SESSION_TIMEOUT_MS);
      }
      if (!confirmed && from.equals(leader)) {
        deadlines.onNeedlessTry(nowMs);
      }
      firstTry = false;
      confirm(from, via);
    } else if (nowMs - subscribedMs >= Timeouts.ROUND_TRIP_MS
        && (known ? !fits && reports.next() > cursor : confirmed && from.equals(leader))) {
      // Either some reports were lost, or the site still sends by a second path.
      subscribedMs = nowMs;
      confirmed = !known;
      subscribe(known ? Subscribe.Action.TRY : Subscribe.Action.KEEP, path, leader);
    }
    if (fits && !requests.isEmpty() && nowMs - gatheringSinceMs >= Request.LINGER_MS) {
      flush(false, nowMs);
    }
    if (fits) {
      return reports.withGreeting(reconnected);
    }
    return reconnected
        ? new Reports(
            Shards.ALL, true, cursor, cursor, closedBeat, 0, reports.catalog(), true, List.of())
        : null;
  }

  void renewCredit(long window, long nowMs) {
    if (credit.renew(window, nowMs) && confirmed) {
      subscribe(Subscribe.Action.KEEP, path, leader);
    }
  }

  /**
   * Returns whether the site rightly waits for credit, and so owes nothing for now. Otherwise it
   * has missed a grant, and gets that again.
   */
  boolean onOutOfCredit(String from, String via, long beat, long nowMs) {
    if (credit.isWithheld(nowMs)) {
      heardBeat = Math.max(heardBeat, beat);
      deadlines.onOutOfCredit(nowMs);
      return true;
    }
    if (confirmed && from.equals(leader)) {
      subscribe(Subscribe.Action.KEEP, path, leader);
    } else {
      onHello(from, via);
    }
    return false;
  }

  /**
   * Restatements come only when the feed is up to date, and answer the requests before them.
   * Returns whether they are in their place, just after the last report.
   */
  boolean onRestatements(String from, String via, Message.Restatements restated, long nowMs) {
    long next = restated.next();
    deadlines.onStatements(restated.statements().size(), nowMs);
    if (next != cursor) {
      if (next > cursor
          && from.equals(leader)
          && via.equals(path)
          && nowMs - subscribedMs >= Timeouts.ROUND_TRIP_MS) {
        // The reports before them were lost.
        subscribedMs = nowMs;
        confirmed = false;
        subscribe(Subscribe.Action.TRY, path, leader);
      }
      return false;
    }
    deadlines.onRestatements(restated, nowMs);
    return true;
  }

  /** Sends a message to the leader, or to every member while the leader is not known. */
  void send(Message message, boolean needsAnswer, long nowMs) {
    deadlines.onSent(message, needsAnswer, nowMs);
    (leader.isEmpty() ? members : List.of(leader)).forEach(member -> send(path, member, message));
  }

  @Override
  public void sendPaced(Message message, long nowMs) {
    deadlines.onSentPaced(message, nowMs);
    send(path, leader, message);
  }

  @Override
  public boolean isCongested() {
    return network.isCongested(path.equals(node) ? leader : path);
  }

  void sendToAll(Message message) {
    sendToAll(path, message);
  }

  void sendToAll(String via, Message message) {
    members.forEach(member -> send(via, member, message));
  }

  /** Sends a message about the catalog, unless the last one may still be queued or answered. */
  void sendAboutCatalog(Message message, long nowMs) {
    boolean queued = hasLeader() && isCongested();
    long version = message instanceof Message.Catalog catalog ? catalog.version() : 0;
    long pauseMs =
        Math.max(Timeouts.ALERT_DEADLINE_MS / 2, version == sentCatalog ? catalogTakesMs : 0);
    if (!queued && nowMs - catalogSentMs >= pauseMs) {
      catalogSentMs = nowMs;
      sentCatalog = version;
      catalogTakesMs = message instanceof Message.Catalog catalog ? takesMs(catalog) : 0;
      send(message, true, nowMs);
    }
  }

  /** Many rules take a while to code for each site, and to compile. Repeats would add to that. */
  private static long takesMs(Message.Catalog catalog) {
    long texts =
        catalog.lanes().stream()
            .flatMap(lane -> lane.members().stream())
            .filter(member -> !member.text().isEmpty())
            .count();
    return Math.min(Timeouts.PATIENCE_MS, MS_PER_RULE * texts);
  }

  boolean isLeader(String member) {
    return leader.equals(member);
  }

  String leader() {
    return leader;
  }

  boolean hasLeader() {
    return !leader.isEmpty();
  }

  /** Sends a confirmation, unless the leader has lately had one. */
  void confirmCatalog(Message.CatalogConfirmation confirmation, long nowMs) {
    if (nowMs - catalogConfirmedMs >= Message.CatalogConfirmation.EVERY_MS) {
      catalogConfirmedMs = nowMs;
      send(confirmation, false, nowMs);
    }
  }

  /** Requests that can wait leave just after a report, or with the next urgent ones. */
  void add(List<Request> more, long nowMs) {
    gatheringSinceMs = requests.isEmpty() ? nowMs : gatheringSinceMs;
    requests.addAll(more);
  }

  void flush(boolean urgent, long nowMs) {
    for (int from = 0; from < requests.size(); from += REQUESTS_PER_MESSAGE) {
      send(
          new Message.Requests(
              urgent,
              requests.subList(from, Math.min(requests.size(), from + REQUESTS_PER_MESSAGE))),
          urgent,
          nowMs);
    }
    requests = new ArrayList<>();
  }

  /**
   * Whether the site no longer has the reports that were wanted, or has gone back in time. After a
   * beat that was noted too early, a late copy of an old greeting would look like the latter.
   */
  private boolean skips(Reports reports, boolean known, long nowMs) {
    return reports.greeting()
        && (reports.first() > cursor
            ? known || !confirmed || reports.closedBeat() > closedBeat + 1
            : reports.next() < cursor
                && reports.closedBeat() > closedBeat
                && nowMs - beatAheadMs > Timeouts.ALERT_DEADLINE_MS);
  }

  private void confirm(String from, String via) {
    catalogConfirmedMs = from.equals(leader) ? catalogConfirmedMs : Time.MIN_TIME;
    leader = from;
    path = via;
    confirmed = true;
    deadlines.forgetRequests();
    catalogSentMs = Time.MIN_TIME;
    subscribe(Subscribe.Action.KEEP, via, from);
  }

  private void subscribe(Subscribe.Action action, String via, String member) {
    send(
        via,
        member,
        new Subscribe(action, epoch, cursor, witnessedBeat.getAsLong(), credit.left()));
  }

  private void send(String via, String member, Message message) {
    if (via.equals(node)) {
      network.send(member, message);
    } else {
      network.send(via, new Message.Relay(node, member, message));
    }
  }
}
