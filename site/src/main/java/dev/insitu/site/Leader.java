package dev.insitu.site;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.proto.ListAnchors;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.Overdue;
import dev.insitu.site.admission.AdmissionControl;
import dev.insitu.site.filter.InvariantAudit;
import dev.insitu.site.list.ListKeeper;
import dev.insitu.site.log.Entry;
import dev.insitu.site.log.EntryCodec;
import dev.insitu.site.log.MoveParts;
import dev.insitu.site.log.RollbackCheck;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.report.Feeds;
import dev.insitu.site.report.Handover;
import dev.insitu.site.report.Reporter;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a member does only while it leads its site: it proposes the moves, one at a time, and serves
 * the coordinators.
 */
final class Leader {
  private static final long NOT_LEADING = Long.MIN_VALUE;

  /** A shortage of memory must last this long before a rule is declined for it. */
  private static final long DECLINE_EVERY_MS = 5_000;

  private final Function<byte[], CompletableFuture<?>> log;
  private final Supplier<Topology> topology;
  private final Feeds feeds;
  private final Handover handover;
  private final AdmissionControl admission;
  private final RollbackCheck rollbacks;

  private @Nullable Reporter reporter;
  private @Nullable ListKeeper listKeeper;
  private @Nullable CompletableFuture<?> inFlight;
  private byte @Nullable [] proposed;

  // The entry of that move which is in flight, and those that follow it.
  private byte @Nullable [] sent;
  private Iterator<byte[]> unsent = Collections.emptyIterator();

  private @Nullable Consumer<String> breaches;
  private @Nullable InvariantAudit audit;

  /** While this member leads, the last beat that it has reported. */
  private volatile long ledBeat = NOT_LEADING;

  /** The last beat that its copy of the log has a report of, if it may say so. */
  private volatile long loggedBeat = Long.MAX_VALUE;

  private boolean leading;
  private long declinedMs = Time.MIN_TIME;
  private long nowMs = Time.MIN_TIME;
  private long provenMs = Time.MIN_TIME;

  Leader(
      Function<byte[], CompletableFuture<?>> log,
      Supplier<Topology> topology,
      Feeds feeds,
      Handover handover,
      AdmissionControl admission,
      RollbackCheck rollbacks) {
    this.log = log;
    this.topology = topology;
    this.feeds = feeds;
    this.handover = handover;
    this.admission = admission;
    this.rollbacks = rollbacks;
  }

  boolean isLeading() {
    return leading;
  }

  void setLeading(boolean leads) {
    leading = leads;
    standDown();
  }

  void setTime(long nowMs, long provenMs) {
    this.nowMs = nowMs;
    this.provenMs = provenMs;
  }

  void auditFor(@Nullable Consumer<String> onBreach) {
    breaches = onBreach;
  }

  boolean awaitsPoll() {
    return (leading && !feeds.areUpToDate()) || (reporter != null && reporter.hasWaitingPulls());
  }

  /** Any thread may call this. */
  Message.ProbeAck probeAck(long atMs) {
    long beat = ledBeat;
    Topology known = topology.get();
    return new Message.ProbeAck(
        beat == NOT_LEADING
            ? Message.ProbeAck.State.FOLLOWING
            : atMs - known.timeOf(beat) <= 5L * known.beatMs() / 4
                ? Message.ProbeAck.State.WORKING
                : Message.ProbeAck.State.BUSY);
  }

  /** What it has to admit at this instant, if anything. Any thread may call this. */
  Optional<Overdue> overdue(long atMs) {
    long due = topology.get().beatOf(atMs - Timeouts.OVERDUE_MS) - 1;
    return loggedBeat < due
        ? Optional.of(
            Overdue.newBuilder().setBeat(due).setOfFollower(ledBeat == NOT_LEADING).build())
        : Optional.empty();
  }

  /** Call it when the member has forgotten its log. */
  void onForgotten() {
    loggedBeat = Long.MAX_VALUE;
  }

  /** Takes a coordinator's message. */
  void receive(SiteState state, Feeds.Path path, Message content) {
    if (content instanceof Message.Subscribe subscription) {
      if (subscription.action() == Message.Subscribe.Action.TRY) {
        feeds.send(path, state.incarnation());
      }
      rollbacks.onSubscription(subscription);
      feeds.subscribe(state, path, subscription, nowMs);
    } else if (content instanceof Message.Scan scan) {
      feeds.scan(path, scan);
    } else if (content instanceof Message.Requests requests) {
      List<Request> forFilter = feeds.takeFetches(path, requests.requests());
      if (!forFilter.isEmpty()) {
        reporter(state).receive(new Message.Requests(requests.urgent(), forFilter));
      }
    } else if (content instanceof Message.Catalog catalog) {
      reporter(state).receive(catalog);
    } else if (content instanceof Message.CatalogConfirmation confirmation) {
      reporter(state).receive(confirmation);
    } else if (content instanceof Message.CatalogRequest) {
      feeds.send(path, state.catalog());
    }

    listKeeper(state).receive(content, nowMs);
    advance(state);
  }

  /** A move has taken effect, which may be another member's. */
  void onApplied(SiteState state, Entry.Move move, byte[] bytes) {
    audit(state, move);
    loggedBeat =
        state.catalog().level().allows(FeatureLevel.V15) ? state.reportedBeat() : Long.MAX_VALUE;
    reporter = Arrays.equals(bytes, proposed) ? reporter : null;
    inFlight = null;
    advance(state);
  }

  /** Parts go one at a time, so that a large move leaves room in the log for other entries. */
  void onPartApplied(byte[] bytes) {
    if (inFlight != null && unsent.hasNext() && Arrays.equals(bytes, sent)) {
      sendNext();
    }
  }

  void onApplied(ListUpdate update) {
    if (listKeeper != null) {
      listKeeper.onApplied(update);
    }
  }

  /** A new catalog may change how events are read, so the audit then begins anew. */
  private void audit(SiteState state, Entry.Move move) {
    audit = move instanceof Entry.Adopt ? null : audit;
    if (breaches != null && leading && move instanceof Entry.Report report) {
      audit = audit == null ? new InvariantAudit(state, breaches) : audit;
      audit.after(report);
    }
  }

  /** There is no state until the log has begun. */
  void poll(@Nullable SiteState state) {
    if (inFlight != null && inFlight.isCompletedExceptionally()) {
      inFlight = null;
      reporter = null;
    }
    advance(state);
  }

  private void advance(@Nullable SiteState state) {
    if (!leading || nowMs == Time.MIN_TIME) {
      return;
    }
    if (state == null) {
      if (inFlight == null) {
        propose(beginning());
      }
      return;
    }
    Reporter current = reporter(state);
    // Probes then find no leader, so that other sites' alerts don't wait for this one.
    boolean out = state.isResuming() || rollbacks.refuses(state);
    ledBeat = out ? NOT_LEADING : state.reportedBeat();
    if (out) {
      feeds.clear();
    } else if (state.doubt().equals(RollbackCheck.Doubt.NONE)) {
      feeds.pump(nowMs);
      listKeeper(state).poll(nowMs, state.keptMs());
      declineRulesWithoutRoom(state);
      handover.askForRoom(() -> stallsARuleInForce(state), topology.get());
      List<Request> oversized = feeds.takeOversized();
      if (!oversized.isEmpty()) {
        current.receive(new Message.Requests(true, oversized));
      }
    } else {
      feeds.announce();
    }
    Entry.Move check = inFlight == null && !current.hasPlan() ? rollbacks.next(state, nowMs) : null;
    if (check != null) {
      propose(check);
    }
    Entry.Move move = inFlight == null ? current.next(nowMs, provenMs) : null;
    if (move != null) {
      propose(move);
    }
  }

  private boolean stallsARuleInForce(SiteState state) {
    return !admission.hasRoomToLead()
        && rulesWithoutRoom(state).stream().anyMatch(rule -> !rule.isPreparing());
  }

  /** It is said again in each turn, until the version has been refused. */
  private void declineRulesWithoutRoom(SiteState state) {
    if (admission.hasRoomForRules()) {
      declinedMs = nowMs;
    } else if (Math.abs(nowMs - declinedMs) >= DECLINE_EVERY_MS) {
      declinedMs = nowMs;
      for (LaneRule rule : rulesWithoutRoom(state)) {
        if (rule.isPreparing()) {
          feeds.sendToAll(new Message.NoRoom(rule.rule().name(), rule.version()));
        }
      }
    }
  }

  private List<LaneRule> rulesWithoutRoom(SiteState state) {
    return new HeldRules(state.lanes(), admission, nowMs).withoutRoom();
  }

  /** Reports are numbered from the time of day, so that a site founded anew repeats no number. */
  private Entry.Checkpoint beginning() {
    return new Entry.Checkpoint(
        0,
        new Message.Incarnation(nowMs, Time.MAX_TIME),
        RollbackCheck.Doubt.NONE,
        0,
        0,
        Time.MIN_TIME,
        topology.get().beatOf(nowMs) - 1,
        Math.max(0, nowMs),
        Message.Catalog.NONE,
        Time.MAX_TIME,
        List.of(),
        Map.of(),
        ListAnchors.getDefaultInstance(),
        List.of(),
        Optional.empty());
  }

  private void propose(Entry.Move move) {
    proposed = EntryCodec.encode(move);
    unsent = MoveParts.entriesOf(proposed);
    sendNext();
  }

  private void sendNext() {
    sent = unsent.next();
    inFlight = log.apply(sent);
  }

  private Reporter reporter(SiteState state) {
    if (reporter == null) {
      reporter = new Reporter(state, admission, feeds);
    }
    return reporter;
  }

  private ListKeeper listKeeper(SiteState state) {
    if (listKeeper == null) {
      listKeeper =
          new ListKeeper(
              state.lists(),
              update -> log.apply(EntryCodec.encode(new Entry.OfList(update))),
              feeds::sendToAll);
    }
    return listKeeper;
  }

  /** Forgets all that it had begun. */
  void standDown() {
    listKeeper = null;
    audit = null;
    rollbacks.standDown();
    ledBeat = NOT_LEADING;
    reporter = null;
    inFlight = null;
    feeds.clear();
  }
}
