package dev.insitu.site;

import dev.insitu.protocol.catalog.LaneCompiler;
import dev.insitu.protocol.catalog.SharedRules;
import dev.insitu.protocol.clock.ClusterClock;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.proto.EventQuestions;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.rules.Schema;
import dev.insitu.site.admission.AdmissionControl;
import dev.insitu.site.admission.LoadEstimate;
import dev.insitu.site.admission.LoadEstimator;
import dev.insitu.site.archive.HeapStore;
import dev.insitu.site.archive.SortedStore;
import dev.insitu.site.ids.IdLimits;
import dev.insitu.site.ids.SavedIds;
import dev.insitu.site.lane.FloodLimits;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.list.SiteLists;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Entry;
import dev.insitu.site.log.EntryCodec;
import dev.insitu.site.log.MoveParts;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.log.RollbackCheck;
import dev.insitu.site.log.SavedBatch;
import dev.insitu.site.log.SenderShifts;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.log.TrimPoints;
import dev.insitu.site.lookup.LookupServer;
import dev.insitu.site.report.Feeds;
import dev.insitu.site.report.Handover;
import dev.insitu.site.report.Reporter;
import dev.insitu.site.store.EventPage;
import dev.insitu.site.store.HeapPages;
import dev.insitu.site.store.PagedLog;
import dev.insitu.site.store.Pages;
import dev.insitu.site.store.SharedPagedLog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One member of a site. Every member follows the site's log into a {@link SiteState}; the leader
 * also runs a {@link Reporter}, and the {@link Feeds}.
 *
 * <p>All calls must come from one thread.
 */
public final class Site {
  private static final byte[] NO_RESULT = {};

  private final int position;

  private final FloodLimits floodLimits;
  private final PagedLog tape;

  private final Network network;
  private final Feeds feeds;
  private final Handover handover;
  private final int seat;
  private final AdmissionControl admission;
  private final Leader leader;
  private final OverdueNotices notices;
  private final LoadEstimator loads = new LoadEstimator();
  private final SenderShifts senderShifts = new SenderShifts();
  private final DatesAhead datesAhead = new DatesAhead();
  private final MoveParts parts = new MoveParts();
  private final TrimPoints trimPoints = new TrimPoints();
  private final RollbackCheck rollbacks = new RollbackCheck();

  /** Null until the first checkpoint: a trimmed log starts with entries that no longer matter. */
  private @Nullable SiteState state;

  private volatile SiteLists lists;
  private PagedLog idPages = new PagedLog(new HeapPages());
  private IdLimits idLimits = IdLimits.USUAL;
  private SortedStore archived = new HeapStore();
  private Supplier<LaneCompiler> compilers = LaneCompiler::new;
  private WorkLimits limits = WorkLimits.USUAL;
  private volatile Topology topology;

  private long indexBudgetBytes = Long.MAX_VALUE;
  private boolean caughtUp;

  /** How far the log had come when the clock was last held against it. */
  private long followedMs = Time.MIN_TIME;

  private long nowMs = Time.MIN_TIME;

  /** The log is given as a way to append to it that fails unless this member leads. */
  public Site(
      String node, Topology topology, Network network, Function<byte[], CompletableFuture<?>> log) {

    this(node, topology, new HeapPages(), network, log);
  }

  public Site(
      String node,
      Topology topology,
      Pages pages,
      Network network,
      Function<byte[], CompletableFuture<?>> log) {
    this(node, topology, FloodLimits.USUAL, pages, network, log);
  }

  public Site(
      String node,
      Topology topology,
      FloodLimits floodLimits,
      Pages pages,
      Network network,
      Function<byte[], CompletableFuture<?>> log) {
    this.floodLimits = floodLimits;
    this.tape = new PagedLog(pages);
    this.lists = new SiteLists(new PagedLog(new HeapPages()), new HeapStore());

    this.position = Topology.indexOf(topology.sites(), node);
    this.topology = topology;

    this.network = network;
    this.feeds = new Feeds(node, () -> this.topology, network);
    this.notices = new OverdueNotices(node);
    this.handover = new Handover(node, position, network);

    this.seat = topology.sites().get(position).members().indexOf(node);
    this.admission = new AdmissionControl(topology);
    this.leader = new Leader(log, () -> this.topology, feeds, handover, admission, rollbacks);
  }

  /**
   * For a simulation, before the first entry. While this member leads, it audits its invariant
   * after every report, and tells of each breach. That is off in a real node because it recomputes
   * weights from the raw events. Turn it on in simulations, where it caught a planted bug in one of
   * six seeds, and no other check did. See journal/auditing-the-invariant.md. With nobody to tell,
   * only the limits apply.
   */
  public void useTestLimits(WorkLimits lower, @Nullable Consumer<String> onBreach) {
    limits = lower;
    leader.auditFor(onBreach);
  }

  // Clients.

  /**
   * Whether the log has begun, and its events are indexed. A member that has also caught up with it
   * may serve clients.
   */
  public boolean isReady() {
    return state != null && (caughtUp || state.lanes().isEmpty());
  }

  /** Whether batches should wait a moment, lest they get numbers that a rollback has freed. */
  public boolean awaitsRollbackCheck() {
    return state != null && rollbacks.holdsSaves();
  }

  /** What saving this batch would cost. A client's batch is saved only if that is admitted. */
  public LoadEstimate estimate(Batch batch, int encodedBytes) {
    return state == null ? LoadEstimate.NOTHING : loads.estimate(state, batch, encodedBytes);
  }

  public AdmissionControl admission() {
    return admission;
  }

  /** A log entry for batches from {@link Saves#encode}. Its result holds their receipts. */
  public byte[] entryFor(List<byte[]> batches, long nowMs) {
    return entryFor(draft(batches), nowMs);
  }

  /** The same in two parts, for a member that has other work to do between the draft's steps. */
  public EntryDraft draft(List<byte[]> batches) {
    return new EntryDraft(batches, () -> state);
  }

  public byte[] entryFor(EntryDraft draft, long nowMs) {
    return EntryCodec.encode(
        new Entry.Save(
            Math.max(nowMs, followedMs),
            draft.epoch,
            draft.offers(),
            seat,
            admission.takeCharges()));
  }

  /**
   * The answer that an earlier batch with this idempotency key settles, if one has been applied.
   */
  public Optional<Receipt> receiptFor(Batch.Identity identity) {
    return state == null ? Optional.empty() : state.anyReceiptFor(identity);
  }

  public SenderShifts senderShifts() {
    return senderShifts;
  }

  /** Where each {@link Batch.Bookmark} stands. One that is missing stands at 0. */
  public Map<String, Long> bookmarks() {
    return state == null ? Map.of() : state.bookmarks();
  }

  /** The streams and lanes that this site has last had from the coordinators. */
  public Message.Catalog catalog() {
    return state == null ? Message.Catalog.NONE : state.catalog();
  }

  /** The first events of a stream from this number on. There are none only at the end. */
  public EventPage read(String stream, long fromSeq, int limit) {
    return state == null
        ? new EventPage(new Schema(stream, List.of()), List.of())
        : state.page(stream, fromSeq, limit);
  }

  /** Looks keys up for people. */
  public Optional<Message.Envelope> lookUp(LookupServer server, EventQuestions questions) {
    return inspect(known -> Optional.of(server.answer(known, questions)));
  }

  /** Answers a question that changes nothing, unless this member would give a wrong answer. */
  public <T> Optional<T> inspect(Function<SiteState, Optional<T>> question) {
    return state == null || !isReady() || state.isResuming() || rollbacks.refuses(state)
        ? Optional.empty()
        : question.apply(state);
  }

  public HeldRules rules() {
    return new HeldRules(state == null ? List.of() : state.lanes(), admission, nowMs);
  }

  /**
   * Gives the lists pages and a store of their own, in place of the heap. Call it before the first
   * entry.
   */
  public void keepListsOn(Pages pages, SortedStore store) {
    lists = new SiteLists(new SharedPagedLog(pages), store);
  }

  /** Gives the ids pages of their own, in place of the heap. Call it before the first entry. */
  public void keepIdsOn(Pages pages, IdLimits limits) {
    idPages = new PagedLog(pages);
    idLimits = limits;
  }

  /** About how many ids it knows. */
  public long heldIds() {
    return state == null ? 0 : state.ids().size();
  }

  /** Gives long lanes a store in place of the heap. Call it before the first entry. */
  public void keepArchivesIn(SortedStore store) {
    archived = store;
  }

  /** For a process with many sites. Call it before the first entry. */
  public void share(SharedRules rules) {
    compilers = rules::newCompiler;
  }

  public SiteLists lists() {
    return lists;
  }

  public long savedEvents() {
    return state == null ? 0 : state.store().nextSeq();
  }

  /** The number that the next event will get. */
  public long nextSeq() {
    return state == null ? 0 : state.store().publicSeq(state.store().nextSeq());
  }

  public long heldEvents() {
    return state == null ? 0 : state.store().nextSeq() - state.store().firstSeq();
  }

  /** About how much memory the events and their indexes take. */
  public long heldBytes() {
    return state == null
        ? 0
        : tape.heldBytes()
            + state.store().heldBytes()
            + state.ids().heldBytes()
            + lists.heldBytes()
            + state.lanes().stream().mapToLong(LaneCache::heldBytes).sum();
  }

  /** What the latest reports take besides. They have a budget of their own. */
  public long reportBytes() {
    return state == null ? 0 : state.backlog().heldBytes();
  }

  /**
   * How much more it would take, had no histories, receipts or heads of batches been moved to the
   * {@link Pages}.
   */
  public long shelvedBytes() {
    return state == null
        ? 0
        : state.store().shelvedBytes()
            + state.ids().shelvedBytes()
            + state.lanes().stream().mapToLong(cache -> cache.histories().shelvedBytes()).sum();
  }

  /**
   * Keeps the indexes within so much memory, by moving their oldest parts to the {@link Pages}. The
   * keys' histories follow if they grow far beyond it.
   */
  public void limitIndexes(long bytes) {
    indexBudgetBytes = bytes;
    if (state != null) {
      state.indexer().setBudget(bytes);
    }
  }

  // The log.

  /** Takes the next committed entry. For an entry of batches, returns their receipts. */
  public byte[] apply(long index, byte[] bytes) {
    Entry entry = EntryCodec.decode(bytes);
    lists.noteIndex(index);
    if (entry instanceof Entry.OfList ofList) {
      apply(index, ofList.update());
      return NO_RESULT;
    }
    if (entry instanceof Entry.Save save) {
      return save(save);
    }
    if (entry instanceof Entry.AcceptLoss accept) {
      if (state != null && state.incarnation().sinceMs() == accept.incarnationSinceMs()) {
        onEntriesLost();
      }
      return NO_RESULT;
    }
    if (entry instanceof Entry.Part part) {
      leader.onPartApplied(bytes);
      parts
          .add(index, part)
          .ifPresent(
              whole ->
                  apply(
                      whole.firstIndex(),
                      (Entry.Move) EntryCodec.decode(whole.move()),
                      whole.move()));
    } else {
      apply(index, (Entry.Move) entry, bytes);
    }
    return NO_RESULT;
  }

  private void apply(long index, Entry.Move move, byte[] bytes) {
    boolean inTurn;
    if (move instanceof Entry.Checkpoint start && (state == null || start.step() > state.step())) {
      if (!lists.beginAt(start.lists(), index, start.nextSeq() + start.seqOffset())) {
        return;
      }
      forgetState();
      state =
          new SiteState(
              topology.sites().get(position).name(),
              topology,
              floodLimits,
              tape,
              store -> new SavedIds(store, idPages, archived, idLimits),
              lists,
              archived,
              compilers.get(),
              start);
      state.indexer().setBudget(indexBudgetBytes);
      state.setLimits(limits);
      inTurn = true;
    } else {
      inTurn = state != null && state.apply(move);
    }
    if (inTurn && state != null) {
      trimPoints.note(index, move);
      leader.onApplied(state, move, bytes);
    }
  }

  private void apply(long index, ListUpdate update) {
    if (state == null) {
      lists.apply(index, update, 0, 0);
      return;
    }
    state.apply(index, update);
    leader.onApplied(update);
  }

  private byte[] save(Entry.Save save) {
    if (save.proposer() != seat) {
      admission.learn(save.charges(), save.stampMs());
    }
    ByteWriter receipts = new ByteWriter();
    for (Entry.Offer offer : save.offers()) {
      BatchCodec.writeReceipt(
          receipts,
          offer instanceof Entry.Answered answered
              ? answered.receipt()
              : save((Entry.Fresh) offer, save));
    }
    return receipts.toByteArray();
  }

  private Receipt save(Entry.Fresh offer, Entry.Save entry) {
    Receipt receipt =
        state == null ? new Receipt.TryAgain() : state.save(offer, entry.stampMs(), entry.epoch());
    BatchCodec.Header header = BatchCodec.Header.read(new ByteReader(offer.batch()));
    if (receipt instanceof Receipt.Saved && header.sender() != null) {
      senderShifts.note(header.sender(), header.shiftMs());
    }
    if (receipt instanceof Receipt.Saved saved) {
      datesAhead.onSaved(header.newestMs(), saved.savedAtMs());
      tellOfDatesAhead();
    }
    return receipt;
  }

  /** An operator has let the log go on without entries that may have followed the last one. */
  public void onEntriesLost() {
    if (state != null) {
      state.interrupt();
    }
  }

  /**
   * If the coordinators know of a history that this log lacks, as when all disks were lost, the
   * site stays out. This is then the entry by which an operator accepts the loss.
   */
  public Optional<byte[]> entryToAcceptLoss() {
    return state != null && rollbacks.refuses(state)
        ? Optional.of(entryToAcceptLoss(state.incarnation()))
        : Optional.empty();
  }

  /** Whether it lacks this acknowledged batch, which is a loss if the log is wholly applied. */
  public boolean lacks(SavedBatch batch) {
    return state != null && state.lacks(batch);
  }

  /** The entry, for any member to append, that makes the site stay out over such a loss. */
  public Optional<byte[]> entryOnLostBatch(long savedAtMs) {
    return Optional.ofNullable(state)
        .map(known -> RollbackCheck.onLostBatch(known, savedAtMs))
        .map(EntryCodec::encode);
  }

  /** Of a site that stays out, whether its earlier disks would in turn lack batches of these. */
  public boolean hasSavedSinceLoss() {
    return state != null && rollbacks.hasSavedSinceLoss(state);
  }

  /** The entry by which an operator gives up whatever this incarnation lacks. */
  public static byte[] entryToAcceptLoss(Message.Incarnation incarnation) {
    return EntryCodec.encode(new Entry.AcceptLoss(incarnation.sinceMs()));
  }

  /** It is empty for a new log that no coordinator has heard, since that can hold no batch. */
  public Optional<Message.Incarnation> incarnation() {
    return Optional.ofNullable(state)
        .filter(known -> known.catalogVersion() > 0 || known.incarnation().followsLoss())
        .map(SiteState::incarnation);
  }

  /** Forgets everything, because the log will be replayed from a later place. */
  public void reset() {
    forgetState();
    parts.clear();
    lists = lists.cleared();
    archived.clear();
  }

  private void forgetState() {
    state = null;
    caughtUp = false;
    tape.keepFrom(Long.MAX_VALUE);
    tape.discardBefore(tape.end());
    trimPoints.clear();
    leader.onForgotten();
    leader.standDown();
  }

  /** Told true only once every entry of earlier leaders has been applied. */
  public void onLeadership(boolean leads) {
    leader.setLeading(leads);
  }

  /**
   * The entries before this index are no longer needed, given a copy of the archives from now on.
   */
  public long trimIndex() {
    return state == null
        ? 0
        : trimPoints.latest(state.store().firstSeq(), state.ids().oldestEpoch());
  }

  // Coordinators.

  /** Follows a change of the coordinators. */
  public void reconfigure(Topology later) {
    topology = later;
  }

  public void receive(String from, Message message) {
    Message content = message instanceof Message.Relay relay ? relay.message() : message;
    if (leader.isLeading()) {
      handover.receiveAsLeader(from, content, topology);
    } else if (isReady() && nowMs != Time.MIN_TIME) {
      handover.receiveAsFollower(from, content, admission.hasRoomToLead(), topology);
    }
    if (Topology.indexOf(topology.teams(), from) < 0) {
      return;
    }
    if (content instanceof Message.ProbeAck) {
      feeds.onProbeAnswered(from);
    } else if (content instanceof Message.Backpressure pressure) {
      admission.receive(pressure);
    } else if (content instanceof Message.Probe) {
      answerProbe(from, nowMs, network);
    } else if (content instanceof Message.Incarnation known) {
      rollbacks.onRefusal(known);
    }
    if (state == null || state.isResuming()) {
      return;
    }
    Feeds.Path path =
        new Feeds.Path(message instanceof Message.Relay relay ? relay.from() : from, from);
    if (content instanceof Message.IncarnationRequest) {
      feeds.send(path, state.incarnation());
    } else if (content instanceof Message.ClosedBeatRequest && !leader.isLeading()) {
      feeds.send(path, new Message.ClosedBeat(state.closedBeat()));
    }
    if (content instanceof Message.Subscribe subscription
        && subscription.action() == Message.Subscribe.Action.KEEP) {
      notices.onChosen(path);
    }
    if (leader.isLeading()) {
      leader.receive(state, path, content);
    }
  }

  /** The last beat that is closed in this member's log, if that has begun. */
  public OptionalLong closedBeat() {
    return state == null ? OptionalLong.empty() : OptionalLong.of(state.closedBeat());
  }

  /** After a message, the follower that should lead in place of this member. */
  public Optional<String> takeSuccessor() {
    return handover.takeSuccessor();
  }

  /** Any thread may call this, so that a member that is busy can still say so. */
  public Message.ProbeAck probeAck(long atMs) {
    return leader.probeAck(atMs);
  }

  /**
   * A prober may be a new gateway, or may miss a leader that stands still. Any thread may call
   * this.
   */
  public void answerProbe(String from, long atMs, Network links) {
    links.send(from, probeAck(atMs));
    leader
        .overdue(atMs)
        .filter(unused -> Topology.indexOf(topology.teams(), from) >= 0)
        .ifPresent(notice -> notices.tell(new Feeds.Path(from, from), notice, links));
  }

  /** How many beats this member has said to be overdue. */
  public long overdueBeats() {
    return notices.beats();
  }

  /** Whether this member leads, and is behind by then unless it reports. */
  public boolean isOverdue(long atMs) {
    return leader.overdue(atMs).filter(notice -> !notice.getOfFollower()).isPresent();
  }

  /**
   * Tells the gateway if that is so. Call it every {@link Timeouts#OVERDUE_CHECK_MS}, from a thread
   * that no work holds up.
   */
  public void tellIfOverdue(long atMs, Network links) {
    leader
        .overdue(atMs)
        .filter(notice -> !notice.getOfFollower())
        .ifPresent(notice -> notices.tellGateway(notice, links));
  }

  /**
   * Does a few milliseconds of the indexing that a replay or a new rule has left to do, and returns
   * whether there is more. Each poll does so once.
   */
  public boolean catchUp() {
    if (state != null) {
      state.indexer().setRoom(admission.hasRoomForRules());
    }
    boolean behind = state != null && state.indexer().catchUp();
    caughtUp |= state != null && !behind;
    return behind;
  }

  /** Whether a report would have to wait for {@link #catchUp}. */
  public boolean owesIndex() {
    return state != null && state.indexer().isOwed();
  }

  /**
   * Whether it has work that goes on only as it is polled: for a rule that lags, its line, its
   * weights, or its old events.
   */
  public boolean awaitsPoll() {
    return !rules().lagging().isEmpty()
        || leader.awaitsPoll()
        || (state != null && (state.indexer().isReweighing() || state.bequests().hasOffers()));
  }

  /** Lets cluster time pass. Call it at least once just after each beat. */
  public void poll(long nowMs) {
    poll(nowMs, nowMs);
  }

  /**
   * The same by a member's clock, which also learns from the log. Nothing happens while that does
   * not know the time well enough.
   */
  public void poll(ClusterClock clock, long monotonicMs) {
    if (state != null) {
      clock.followLog(state.closedMs(), monotonicMs);
    }
    if (state != null || clock.canBeginLog()) {
      poll(clock.notAhead(monotonicMs), clock.provenMs(monotonicMs));
    }
  }

  private void poll(long nowMs, long provenMs) {
    this.nowMs = nowMs;
    followedMs = state == null ? Time.MIN_TIME : state.closedMs();
    leader.setTime(nowMs, provenMs);
    handover.poll(nowMs);
    admission.poll(nowMs, state == null ? nowMs : topology.timeOf(state.reportedBeat()));
    catchUp();
    if (state != null) {
      rollbacks.poll(state, nowMs);
    }
    leader.poll(state);
    if (state != null) {
      state.rejections().take().ifPresent(feeds::sendToAll);
    }
    // A beat that is being reported goes first.
    if (state != null && state.reportedBeat() == state.closedBeat()) {
      state.indexer().reweigh();
      state.bequests().takeStep();
    }
    tellOfDatesAhead();
  }

  private void tellOfDatesAhead() {
    if (leader.isLeading() && catalog().level().allows(FeatureLevel.V15)) {
      datesAhead.poll(nowMs).ifPresent(feeds::sendToAll);
    }
  }
}
