package dev.insitu.coordinator.intake;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.dispatch.ScanCursor;
import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.dispatch.Sieve;
import dev.insitu.coordinator.dispatch.SiteQuota;
import dev.insitu.coordinator.dispatch.SiteStream;
import dev.insitu.coordinator.dispatch.SiteStreams;
import dev.insitu.coordinator.evaluation.Previews;
import dev.insitu.coordinator.feed.StandbyFeed;
import dev.insitu.coordinator.gateway.SiteDeadlines;
import dev.insitu.coordinator.gateway.SiteGateway;
import dev.insitu.coordinator.recovery.RecoveryScheduler;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.StatementCheck;
import dev.insitu.coordinator.supervisor.FilterPlanner;
import dev.insitu.coordinator.supervisor.GapTracker;
import dev.insitu.coordinator.supervisor.Governor;
import dev.insitu.coordinator.work.RescanRequest;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Credits;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Reports;
import dev.insitu.protocol.message.Message.Restatements;
import dev.insitu.protocol.message.Message.Scan;
import dev.insitu.protocol.message.Message.Stretch;
import dev.insitu.protocol.message.Preview;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.ReportPreview;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes in this coordinator's share of each site's reports, in order and once each.
 *
 * <p>If a share was lost, or the gateway had another owner in mind, the site restates the keys that
 * it has mentioned since. Until it has, those shards have no watermark.
 */
public final class ReportReceiver implements SiteGateway.Owner {
  private static final int MOST_EARLY = 256;

  private final Topology topology;
  private final AlertLogStateMachine alertLog;
  private final ShardDispatcher dispatcher;
  private final GapTracker gaps;
  private final FilterPlanner planner;
  private final Governor governor;
  private final SiteStreams streams;

  private final RecoveryScheduler recovery;

  /** The streams with early messages, so that an idle poll looks at no others. */
  private final Set<SiteStream> busy = new LinkedHashSet<>();

  /** The sites that the quota has no room for, and when their gateways were last told so. */
  private final Map<SiteStream, Long> withoutRoom = new LinkedHashMap<>();

  private final Frontiers frontiers;
  private final LatenessNotice lateness;
  private Sieve sieve = Sieve.NONE;
  private long nowMs;

  /** Where the reports come from, while this coordinator stands by. */
  private @Nullable StandbyFeed feed;

  /** When a batch last waited long for its shard, while some site was unheard. */
  private long delayedMs = Time.MIN_TIME;

  /** The longest that one has waited since the shards became slow, up to a second. */
  private long longestDelayMs;

  public ReportReceiver(
      Topology topology,
      AlertLogStateMachine alertLog,
      SiteStreams streams,
      ShardDispatcher dispatcher,
      RecoveryScheduler recovery,
      GapTracker gaps,
      FilterPlanner planner,
      Governor governor) {
    this.topology = topology;
    this.alertLog = alertLog;
    this.streams = streams;
    this.dispatcher = dispatcher;
    this.recovery = recovery;
    this.gaps = gaps;
    this.planner = planner;
    this.governor = governor;
    streams.all().stream().filter(stream -> !stream.early.isEmpty()).forEach(busy::add);
    this.lateness = new LatenessNotice(topology, alertLog);
    this.frontiers = new Frontiers(topology, alertLog, streams, dispatcher, recovery);
  }

  public Frontiers frontiers() {
    return frontiers;
  }

  /** From now on, lost reports are asked of the feed, and the active team logs what is dropped. */
  public void standBy(StandbyFeed source) {
    feed = source;
    streams.all().forEach(stream -> stream.silentAtPosition = -1);
  }

  /** Goes on with the sites' own reports, and has all asked again that the shards wait for. */
  public void stopStandingBy() {
    feed = null;
    for (SiteStream stream : streams.all()) {
      onReconnected(stream.site);
      // The answers queue behind the reports that were missed, and asking again would add to that.
      stream.busyMs = Math.max(stream.busyMs, nowMs + Timeouts.ALERT_DEADLINE_MS / 2);
      stream.early.forEach(waiting -> logUnread(stream.site, waiting));
      if (stream.heard
          || alertLog.sent().hasBlockAfter(stream.site.name(), stream.silentAtPosition)) {
        stream.inheritedUntilBeat = topology.beatOf(nowMs + Timeouts.SESSION_TIMEOUT_MS);
      }
    }
    dispatcher.onChanged();
  }

  public void setSieve(Sieve sieve) {
    this.sieve = sieve;
  }

  public void setTime(long clusterMs) {
    nowMs = clusterMs;
  }

  @Override
  public long cursorOf(SiteId site) {
    return streams.of(site).cursor;
  }

  @Override
  public boolean isMerelySlow(SiteId site) {
    return frontiers.isMerelySlow(streams.of(site), nowMs);
  }

  @Override
  public long closedBeatOf(SiteId site) {
    return streams.of(site).closedBeat;
  }

  @Override
  public long creditWindow(int owners) {
    return dispatcher.quota().creditWindow(owners);
  }

  @Override
  public void receive(SiteId site, Message share) {
    SiteStream stream = streams.of(site);
    stream.sharedMs = nowMs;
    if (share instanceof Message.Announcement carried) {
      stream.lineMs += SiteDeadlines.lineMs(carried.bytes());
      // A few wide events fill the line as many short ones do, and answers wait behind them.
      stream.busyMs = Math.max(stream.busyMs, nowMs);
    } else if (share instanceof Message.OutOfCredit) {
      frontiers.onOutOfCredit(stream, nowMs);
    } else if (share instanceof Message.Envelope envelope && envelope.body().hasReportPreview()) {
      take(stream, envelope.body().getReportPreview());
    } else if (share instanceof Message.Envelope envelope && envelope.body().hasOverdue()) {
      stream.onOverdue(envelope.body().getOverdue());
      dispatcher.onReports();
    } else if (share instanceof Reports reports && reports.isSilence()) {
      takeSilence(stream, reports);
    } else if (share instanceof Stretch stretch) {
      receive(stream, stretch);
    }
  }

  @Override
  public void logUnread(SiteId site, Stretch dropped) {
    dispatcher.logUnread(site, dropped.statements(), dispatcher.canRead(dropped.catalog()), nowMs);
  }

  /** The active owners get all that a standby is fed, and log it. */
  private void skip(SiteStream stream, Stretch dropped) {
    if (feed == null) {
      logUnread(stream.site, dropped);
    }
  }

  private void takeSilence(SiteStream stream, Reports silence) {
    if (feed != null && stream.early.isEmpty() && !awaitsRewind(stream, silence)) {
      if (stream.hasStarted() && silence.first() > stream.cursor) {
        stream.recent.add(dispatcher.owned(), Scan.Scope.MISSED, stream.closedBeat);
        stream.cursor = silence.first();
      }
      stream.silentAtPosition = alertLog.sent().position();
    }
  }

  /** Whether reports before these are missing that the feed may still have. It is then asked. */
  private boolean awaitsRewind(SiteStream stream, Reports reports) {
    StandbyFeed source = feed;
    if (source == null
        || !stream.hasStarted()
        || reports.first() <= stream.cursor
        || reports.greeting()) {
      return false;
    }
    stream.silentAtPosition = -1;
    if (dispatcher.quota().hasRoomFor(stream, nowMs)) {
      source.rewind(stream.site, stream.cursor, nowMs);
    }
    return true;
  }

  private void receive(SiteStream stream, Stretch share) {
    if (stream.cursor == SiteStream.BEFORE_ALL
        && share instanceof Reports reports
        && reports.catalog() == 0) {
      // A site has nothing to say before it gets its first catalog.
      stream.cursor = reports.first();
    }
    // A deposed leader may have named a lost catalog, which the site can no longer hand over.
    if (stream.early.removeIf(
        waiting ->
            waiting.catalog() != share.catalog()
                && alertLog.ruleSet().readableSince(waiting.catalog()) == Long.MAX_VALUE)) {
      stream.earlyBytes = stream.early.stream().mapToLong(ReportReceiver::bytesToKeep).sum();
    }
    drain(stream);
    if (!stream.early.isEmpty() || !offer(stream, share)) {
      skip(stream, share);
      long bytes = stream.earlyBytes + bytesToKeep(share);
      if (stream.early.size() < MOST_EARLY
          && (stream.early.isEmpty() || dispatcher.quota().mayWait(bytes))) {
        stream.earlyBytes = bytes;
        stream.early.add(share);
        busy.add(stream);
      }
    }
  }

  /** Forgets its place at every site, since no more reports will come. */
  public void reset() {
    withoutRoom.clear();
    for (SiteStream stream : streams.all()) {
      stream.early.clear();
      stream.earlyBytes = 0;
      stream.overdraftBytes = 0;
      stream.isRefused = false;
      stream.cursor = Message.Subscribe.LATEST;
      stream.closedBeat = Scan.EVERYTHING;
      stream.reviewOverdue(Long.MIN_VALUE);
      stream.previews = Previews.NONE;
    }
  }

  /** The site has a new gateway, leader or path, so whatever it was asked may be lost. */
  public void onReconnected(SiteId site) {
    SiteStream stream = streams.of(site);
    stream.reconnectedMs = nowMs;
    stream.reconnections++;
    stream.pace.restart();
    dispatcher.onMoved();
  }

  /** Takes in what was waiting for the log, and has credit withheld from sites without room. */
  public void poll(BiConsumer<SiteId, Message> toGateway) {
    dispatcher.unread().poll();
    long delayMs = streams.unheard().isEmpty() ? 0 : dispatcher.mailboxDelayMs(nowMs);
    if (delayMs > Timeouts.ROUND_TRIP_MS) {
      longestDelayMs =
          Math.min(
              Timeouts.ALERT_DEADLINE_MS / 2,
              Math.max(delayMs, areShardsSlow() ? longestDelayMs : 0));
      delayedMs = nowMs;
    }
    withoutRoom
        .keySet()
        .removeIf(
            stream ->
                dispatcher.quota().hasRoomFor(stream, nowMs)
                    && !dispatcher.unread().isBehind(stream.site)
                    && !holdsUpShards(stream));
    for (Map.Entry<SiteStream, Long> told : withoutRoom.entrySet()) {
      if (Math.abs(nowMs - told.getValue()) >= Message.OutOfCredit.EVERY_MS) {
        told.setValue(nowMs);
        toGateway.accept(told.getKey().site, new Message.OutOfCredit());
      }
    }
    if (!busy.isEmpty()) {
      List.copyOf(busy).forEach(this::drain);
      busy.removeIf(stream -> stream.early.isEmpty());
    }
  }

  /**
   * No live statement can pass a backlog in the shards' mailboxes. So while those are slow, a site
   * that fills them with one gets further credit only when they have applied what it has sent, and
   * the verdicts have had as long as that held them up. Its first report is held against it too,
   * until it has shown whether they are slow.
   */
  private boolean holdsUpShards(SiteStream stream) {
    boolean areSlow = areShardsSlow();
    if (stream.heard || !areSlow && Math.abs(nowMs - stream.resumedMs) > Timeouts.ROUND_TRIP_MS) {
      return false;
    }
    stream.filledMs = dispatcher.quota().fillsMailboxes(stream.site) ? nowMs : stream.filledMs;
    return Math.abs(nowMs - stream.filledMs) <= (areSlow ? longestDelayMs : 0);
  }

  @Override
  public boolean isBehind() {
    return dispatcher.stats().stream().anyMatch(shard -> shard.delayMs() > topology.beatMs());
  }

  @Override
  public long delayMs() {
    return dispatcher.delayMs(nowMs);
  }

  /** Whether a batch has lately waited long for its shard, while some site was unheard. */
  public boolean areShardsSlow() {
    return Math.abs(nowMs - delayedMs) < Timeouts.ALERT_DEADLINE_MS;
  }

  private static long bytesToKeep(Stretch share) {
    return SiteQuota.bytesToKeep(share.statements());
  }

  private void drain(SiteStream stream) {
    while (!stream.early.isEmpty()) {
      Stretch next = stream.early.element();
      if (!offer(stream, next)) {
        busy.add(stream);
        return;
      }
      stream.early.remove();
      stream.earlyBytes -= bytesToKeep(next);
    }
  }

  /** Takes the stream's next message or drops it. Returns false if it must wait. */
  private boolean offer(SiteStream stream, Stretch next) {
    if (!dispatcher.canRead(next.catalog())) {
      return false;
    } else if (next instanceof Reports reports && awaitsRewind(stream, reports)) {
      return true;
    }
    if (lateness.review(stream, next.catalog(), nowMs)) {
      dispatcher.onChanged();
    }
    boolean admitted =
        dispatcher.quota().admits(stream, next, SiteQuota.bytesOf(next.statements()), nowMs);
    if (next instanceof Reports) {
      // The next poll finds out whether that was the last of its room.
      withoutRoom.putIfAbsent(stream, Time.MIN_TIME);
    }
    if (!admitted) {
      stream.isRefused |= next instanceof Reports || !stream.isComplete();
      skip(stream, next);
      return true;
    }
    // An unsound message counts as lost. If the site can't do better when asked, it is stalled.
    if (next instanceof Reports reports && areSound(stream, reports.statements())) {
      take(stream, reports);
      stream.isRefused &= !stream.isComplete();
    } else if (next instanceof Restatements restated && areSound(stream, restated.statements())) {
      take(stream, restated);
    }
    return true;
  }

  private boolean areSound(SiteStream stream, List<Statement> statements) {
    long lastBeat = topology.beatOf(nowMs + Time.EARLIEST_MS);
    Lane lane = null;
    for (Statement statement : statements) {
      if (statement instanceof Statement.Allowance allowance
          && allowance.keptFromMs() > nowMs - Time.LATEST_MS) {
        // Nothing so young can have expired, and the claim would silence the rule at all sites.
        return false;
      }
      lane =
          lane != null && lane.id() == statement.lane() ? lane : dispatcher.lane(statement.lane());
      if (lane != null && !StatementCheck.isSound(statement, lane, stream.site.name(), lastBeat)) {
        return false;
      }
    }
    return true;
  }

  /** A limit may pass the reports before it if they have nothing else on its key. */
  private void take(SiteStream stream, ReportPreview sent) {
    if (!stream.hasStarted()
        || sent.getFirst() < stream.cursor
        || !dispatcher.canRead(sent.getCatalog())) {
      return;
    }
    Preview preview = Preview.of(sent);
    Previews run = stream.previews.from(stream.cursor).and(preview);
    stream.previews = run;
    dispatcher.onReports();
    if (run.beginBy(stream.cursor) && run.endWith(preview)) {
      List<Statement> limits = new ArrayList<>();
      for (Statement.Limit limit : Preview.limitsOf(sent)) {
        if (Shards.contains(dispatcher.owned(), Shards.of(limit.key()))
            && !run.mention(Slots.of(limit.key()))) {
          limits.add(limit);
        }
      }
      if (areSound(stream, limits) && dispatcher.quota().admitsAhead(stream.site, limits)) {
        dispatch(stream.site, limits, stream.closedBeat, ShardBatch.Kind.ANSWERS);
      }
    }
  }

  private void take(SiteStream stream, Reports reports) {
    if (reports.greeting()) {
      onReconnected(stream.site);
    }
    boolean started = stream.hasStarted();
    if (started
        && reports.first() < stream.cursor
        && reports.next() <= stream.cursor
        && reports.closedBeat() <= stream.closedBeat) {
      return;
    }
    long lost =
        dispatcher.owned() & (reports.first() == stream.cursor ? ~reports.shards() : Shards.ALL);
    if (started && lost != Shards.NONE) {
      stream.recent.add(lost, Scan.Scope.MISSED, stream.closedBeat);
      onReconnected(stream.site);
    }
    // A new gateway may start further back, and get old reports merged with new ones. The old
    // events would count twice, so all are dropped, and the site restates the new ones' keys.
    List<Statement> news = reports.statements();
    if (reports.first() < stream.cursor) {
      skip(stream, reports);
      news = List.of();
    }
    // What came before the stream's start is found by the replay.
    dispatch(
        stream.site,
        news,
        new Sieve.Source(
            reports.first() < stream.cursor ? reports.next() : reports.first(),
            reports.next(),
            reports.shards(),
            started ? stream.closedBeat : Long.MAX_VALUE,
            reports.answers()
                    && reports.statements().size() < Reports.BULK
                    && reports.closedBeat() == stream.closedBeat
                ? ShardBatch.Kind.ANSWERS
                : ShardBatch.Kind.NEWS));
    recovery.onReports(news.size());
    if (!news.isEmpty() && stream.resumedMs < stream.changedMs) {
      stream.resumedMs = nowMs;
    }
    if (feed == null) {
      governor.onReports(stream.site, reports, stream.closedBeat, nowMs);
    }
    // A closed beat stays closed. A site that took one back would pass for slow, and be waited for.
    stream.closedBeat =
        reports.first() == stream.cursor
            ? Math.max(stream.closedBeat, reports.closedBeat())
            : reports.closedBeat();
    stream.cursor = reports.next();
    stream.reportedMs = nowMs;
    stream.silentAtPosition = -1;
    stream.previews = stream.previews.from(stream.cursor);
    dispatcher.onReports();
    // After a long pause, old reports are still queued, and the log has yet to show them settled.
    // Only an owner judges their age. A new one is told by its first scan what is unsettled.
    if (dispatcher.owned() != Shards.NONE) {
      gaps.onReports(stream, reports, nowMs);
    }
    if (!stream.isCurrent(topology.beatOf(nowMs)) || reports.statements().size() >= Reports.BULK) {
      stream.busyMs = Math.max(stream.busyMs, nowMs);
    }
  }

  private void take(SiteStream stream, Restatements restated) {
    if (!stream.hasStarted()) {
      stream.cursor = restated.next();
      stream.closedBeat = restated.closedBeat();
      dispatcher.onReports();
    }
    boolean inPlace = restated.next() == stream.cursor;
    if (restated.next() > stream.cursor) {
      skip(stream, restated);
    }
    if (!restated.page().equals(Scan.Page.NONE)) {
      recovery
          .cursorOf(stream, restated.page())
          .ifPresent(scan -> takePage(stream, scan, restated, inPlace));
    } else if (inPlace) {
      dispatch(stream.site, restated.statements(), Long.MAX_VALUE, ShardBatch.Kind.RESTATED);
      if (restated.statements().size() >= Reports.BULK / 4) {
        stream.busyMs = Math.max(stream.busyMs, nowMs);
      }
    }
  }

  /**
   * Lookups leave an unheard site out, so its snapshot must stand still until it is heard again.
   */
  private void takePage(
      SiteStream stream, ScanCursor scan, Restatements restated, boolean inPlace) {
    Scan.Page page = restated.page();
    boolean recent = scan == stream.recent;
    long sinceBeat = scan.sinceBeat();
    recovery.timePage(stream, scan, page, nowMs);
    if (!scan.receive(page, inPlace && (stream.heard || recent), nowMs)) {
      return;
    }
    recovery.onPage(stream, scan, restated);
    if (scan == stream.replay) {
      stream.replaysFirstClaims |= restated.statements().stream().anyMatch(Credits::isFirstClaim);
    } else if (scan == stream.nearKeys) {
      stream.nearKeysBeat = Math.min(stream.nearKeysBeat, restated.closedBeat());
    }
    if (scan.scope() == Scan.Scope.LOOKUP || scan.scope().isOfSnapshot()) {
      dispatch(stream.site, restated.statements(), Long.MAX_VALUE, ShardBatch.Kind.LOADED);
    } else if (scan.scope().isOfSuspects()) {
      dispatch(stream.site, restated.statements(), sinceBeat, ShardBatch.Kind.SUSPECTED);
    } else {
      dispatch(
          stream.site,
          restated.statements(),
          sinceBeat,
          scan.scope() == Scan.Scope.MISSED
              ? ShardBatch.Kind.RESTATED
              : recent ? ShardBatch.Kind.RECENT : ShardBatch.Kind.REPLAYED);
      dispatcher.rescan(
          page.shards(),
          new RescanRequest(
              RescanRequest.Scope.ALL_RULES, page.allowancesChangedFromMs(), sinceBeat));
    }
    if (recent && scan.isDone()) {
      dispatcher.onMoved();
    }
    if (recent && page.firstSlot() == 0) {
      gaps.onScanned(stream, page.lateMinutes(), nowMs);
    }
    if (!page.last() && (recent || scan.scope() == Scan.Scope.LOOKUP)) {
      stream.busyMs = Math.max(stream.busyMs, nowMs);
    }
  }

  private boolean isOfKnownRule(Statement.Survey survey) {
    Lane lane = dispatcher.lane(survey.lane());
    LaneRule rule = lane == null ? null : lane.member(survey.rule());
    return rule != null && rule.fits(survey);
  }

  /** For statements that stand between two reports. */
  private void dispatch(
      SiteId site, List<Statement> statements, long sinceBeat, ShardBatch.Kind kind) {
    long cursor = streams.of(site).cursor;
    dispatch(site, statements, new Sieve.Source(cursor, cursor, Shards.ALL, sinceBeat, kind));
  }

  private void dispatch(SiteId site, List<Statement> statements, Sieve.Source source) {
    for (Statement statement : statements) {
      if (statement instanceof Statement.Survey survey && isOfKnownRule(survey)) {
        planner.take(site, survey);
      }
    }
    List<Statement> strays = dispatcher.add(site, sieve.pass(site, source, statements), source);
    if (source.kind() != ShardBatch.Kind.LOADED && feed == null) {
      dispatcher.logUnread(site, strays, true, nowMs);
    }
  }
}
