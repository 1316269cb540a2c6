package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.shard.ShardBatch;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Recover;
import dev.insitu.protocol.Message.Reports;
import dev.insitu.protocol.Message.Restatements;
import dev.insitu.protocol.Shards;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Topology;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;

/**
 * Takes in this coordinator's share of each site's reports, in order and once each.
 *
 * <p>There is one way to make up for anything that is missing, whether a shard is new here, a share
 * was lost, or the gateway had another owner in mind: the site restates the keys that it has spoken
 * of since a given beat. Until it has, those shards have no watermark.
 */
public final class ReportReceiver implements SiteGateway.Owner {
  private static final int MOST_EARLY = 256;

  private final Topology topology;
  private final AlertLogStateMachine alertLog;
  private final ShardDispatcher dispatcher;
  private final GapTracker gaps;
  private final FilterPlanner planner;
  private final OverloadDetector overload;
  private final SiteStreams streams;

  /** The streams with early messages or a recovery, so that an idle poll looks at no others. */
  private final Set<SiteStream> busy = new LinkedHashSet<>();

  private long nowMs;
  private long nextId;

  public ReportReceiver(
      Topology topology,
      AlertLogStateMachine alertLog,
      SiteStreams streams,
      ShardDispatcher dispatcher,
      GapTracker gaps,
      FilterPlanner planner,
      OverloadDetector overload) {
    this.topology = topology;
    this.alertLog = alertLog;
    this.streams = streams;
    this.dispatcher = dispatcher;
    this.gaps = gaps;
    this.planner = planner;
    this.overload = overload;
  }

  public void setTime(long clusterMs) {
    nowMs = clusterMs;
  }

  @Override
  public long cursorOf(SiteId site) {
    return streams.of(site).cursor;
  }

  @Override
  public void receive(SiteId site, Message share) {
    SiteStream stream = streams.of(site);
    // A deposed leader may have named a lost catalog, which the site can no longer hand over.
    stream.early.removeIf(
        waiting ->
            catalogOf(waiting) != catalogOf(share)
                && alertLog.ruleSet().readableSince(catalogOf(waiting)) == Long.MAX_VALUE);
    if (stream.early.size() < MOST_EARLY) {
      stream.early.add(share);
      drain(stream);
    }
  }

  /** Has the sites restate what a newly acquired shard lacks. */
  public void onAcquired(int shard, ToLongFunction<SiteId> decidedBeat, boolean onlyDirectory) {
    for (SiteStream stream : streams.all()) {
      stream.missed.add(Shards.only(shard), decidedBeat.applyAsLong(stream.site));
      stream.withoutRecent |= onlyDirectory ? Shards.only(shard) : Shards.NONE;
      busy.add(stream);
    }
    dispatcher.onMoved();
  }

  /**
   * Forgets the shards that are no longer owned, and all of the sites if no more reports will come.
   */
  public void retain(long owned, boolean active) {
    for (SiteStream stream : streams.all()) {
      stream.missed.retain(owned);
      stream.allKeys.retain(owned);
      stream.withoutRecent &= owned;
      if (!active) {
        stream.early.clear();
        stream.cursor = Message.Subscribe.LATEST;
        stream.closedBeat = Recover.EVERYTHING;
      }
    }
  }

  /** The site has a new gateway, leader or path, so whatever it was asked may be lost. */
  public void onReconnected(SiteId site) {
    SiteStream stream = streams.of(site);
    stream.reconnectedMs = nowMs;
    stream.missed.onReconnected();
    stream.allKeys.onReconnected();
    dispatcher.onMoved();
  }

  public void requestAllKeys(int shard, long fromMs) {
    for (SiteStream stream : streams.all()) {
      stream.allKeys.add(Shards.only(shard) & dispatcher.owned(), fromMs);
      busy.add(stream);
    }
  }

  /** Takes in what was waiting for the log, and sends the recoveries that are due. */
  public void poll(BiConsumer<SiteId, Message> send) {
    for (SiteStream stream : busy.isEmpty() ? List.<SiteStream>of() : List.copyOf(busy)) {
      drain(stream);
      long settledBeat = alertLog.settledBeat(stream.site.name());
      boolean answering =
          stream.early.isEmpty()
              && isCurrent(stream)
              && Math.abs(nowMs - stream.busyMs) > 2 * Timeouts.ROUND_TRIP_MS;
      for (SiteRecovery recovery : List.of(stream.missed, stream.allKeys)) {
        Recover request = recovery.poll(answering, this::newId, settledBeat, nowMs);
        if (request != null) {
          send.accept(stream.site, request);
        }
      }
      if (stream.isComplete() && stream.withoutRecent != Shards.NONE) {
        send.accept(
            stream.site,
            new Recover(newId(), stream.withoutRecent, Recover.Scope.RECENT, 0, settledBeat));
        stream.withoutRecent = Shards.NONE;
      }
      if (stream.early.isEmpty()
          && (stream.missed.shards() | stream.allKeys.shards() | stream.withoutRecent)
              == Shards.NONE) {
        busy.remove(stream);
      }
    }
  }

  /**
   * Leaves the unreachable sites out of verdicts, and takes one back when all of its backlog is
   * here. A coordinator without shards goes by the owners, so that it starts from what they knew.
   */
  public void updateHeard(Set<String> unreachable, Set<String> unheardByOwners) {
    boolean owner = dispatcher.owned() != Shards.NONE;
    if (unreachable.isEmpty()
        && streams.unheard().isEmpty()
        && (owner || unheardByOwners.isEmpty())) {
      return;
    }
    for (SiteStream stream : streams.all()) {
      boolean heard =
          !unreachable.contains(stream.site.name())
              && (owner
                  ? stream.heard
                      || stream.isComplete()
                          && isCurrent(stream)
                          && dispatcher.hasOpenedAllLanes(stream.site)
                  : !unheardByOwners.contains(stream.site.name()));
      if (heard != stream.heard) {
        streams.setHeard(stream, heard, nowMs);
        dispatcher.onChanged();
      }
    }
  }

  private boolean isCurrent(SiteStream stream) {
    return stream.closedBeat >= topology.beatOf(nowMs) - 2;
  }

  /** Ids follow the clock, so that an answer to an earlier life of this process fits nothing. */
  private long newId() {
    nextId = Math.max(nextId + 1, Math.abs(nowMs) << 8);
    return nextId;
  }

  private static long catalogOf(Message share) {
    return share instanceof Reports reports
        ? reports.catalog()
        : share instanceof Restatements restated ? restated.catalog() : 0;
  }

  private void drain(SiteStream stream) {
    while (!stream.early.isEmpty()) {
      Message next = stream.early.element();

      if (!dispatcher.canRead(catalogOf(next))) {
        busy.add(stream);
        return;
      }
      stream.early.remove();
      if (next instanceof Reports reports) {
        take(stream, reports);
      } else if (next instanceof Restatements restated) {
        take(stream, restated);
      }
    }
  }

  private void take(SiteStream stream, Reports reports) {
    if (reports.greeting()) {
      onReconnected(stream.site);
    }
    boolean started = stream.cursor != Message.Subscribe.LATEST;
    if (started
        && reports.first() < stream.cursor
        && reports.next() <= stream.cursor
        && reports.closedBeat() <= stream.closedBeat) {
      return;
    }
    long lost =
        dispatcher.owned() & (reports.first() == stream.cursor ? ~reports.shards() : Shards.ALL);
    if (started && lost != Shards.NONE) {
      stream.missed.add(lost, stream.closedBeat);
      stream.missedAnswers = true;
      stream.allKeys.add(stream.allKeys.shards(), stream.allKeys.from());
      busy.add(stream);
      dispatcher.onMoved();
    }
    stream.missedAnswers |= reports.answers() && stream.missed.unbegun() != Shards.NONE;
    // A shard that is recovering may already have these statements, and must not get them twice.
    dispatch(
        stream.site,
        reports.statements(),
        ~stream.missed.unbegun(),
        reports.answers()
                && reports.statements().size() < Reports.BULK
                && reports.closedBeat() == stream.closedBeat
            ? ShardBatch.Kind.ANSWERS
            : ShardBatch.Kind.NEWS);
    overload.onReports(stream.site, reports.statements().size(), stream.closedBeat, nowMs);
    stream.cursor = reports.next();
    stream.closedBeat = reports.closedBeat();
    dispatcher.onReports();
    gaps.note(stream, reports.lateMinutes(), nowMs);
    if (!isCurrent(stream) || reports.statements().size() >= Reports.BULK) {
      stream.busyMs = nowMs;
    }
  }

  private void take(SiteStream stream, Restatements restated) {
    boolean inPlace = restated.next() == stream.cursor;
    Recover.Part part = restated.part();
    if (inPlace) {
      dispatch(stream.site, restated.statements(), Shards.ALL, ShardBatch.Kind.RESTATED);
      stream.busyMs =
          part.id() != Recover.Part.NONE.id() || restated.statements().size() >= Reports.BULK / 4
              ? nowMs
              : stream.busyMs;
    }
    long missed = stream.missed.shards();
    long all = stream.allKeys.shards();
    if (stream.missed.receive(part, inPlace, nowMs)) {
      stream.reconnectedMs = stream.missedAnswers ? nowMs : stream.reconnectedMs;
      stream.missedAnswers = false;
      dispatcher.rescan(missed, part.allowancesChangedFromMs());
      dispatcher.onMoved();
      gaps.note(stream, part.lateMinutes(), nowMs);
    } else if (stream.allKeys.receive(part, inPlace, nowMs)) {
      dispatcher.onAllKeysOf(stream.site, all);
    }
  }

  private void dispatch(
      SiteId site, List<Statement> statements, long shards, ShardBatch.Kind kind) {
    for (Statement statement : statements) {
      if (statement instanceof Statement.Survey survey) {
        planner.take(site, survey);
      }
    }
    dispatcher.add(site, statements, shards, kind);
  }
}
