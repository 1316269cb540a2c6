package dev.insitu.site.log;

import dev.insitu.protocol.catalog.CatalogDelta;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneCompiler;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.ListAnchor;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import dev.insitu.site.WorkLimits;
import dev.insitu.site.archive.Archive;
import dev.insitu.site.archive.ArchiveSample;
import dev.insitu.site.archive.Archives;
import dev.insitu.site.archive.SortedStore;
import dev.insitu.site.ids.SavedIds;
import dev.insitu.site.index.Indexer;
import dev.insitu.site.lane.FloodLimits;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.NamedRejections;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.list.SiteLists;
import dev.insitu.site.report.ReportBuffer;
import dev.insitu.site.store.EventPage;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.Heir;
import dev.insitu.site.store.LastBatches;
import dev.insitu.site.store.PagedLog;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * All that a site's members agree on, as of some entry of their log. It only ever follows the log:
 * the leader reads it to work out its next move, and sees the move take effect like everyone else.
 */
public final class SiteState {
  private static final int EXPIRE_EVERY_BEATS = 64;

  /** The latest reports may take half as much as the indexes, but at least this. */
  private static final long LEAST_BACKLOG_BYTES = 4 << 20;

  /** Allows for a confirmation from a gateway whose copy of the alert log was a little behind. */
  private static final long CONFIRMATION_SLACK_MS = 60_000;

  /**
   * No site saves so many events for long, so numbers from the time of day are past all lost ones.
   */
  private static final long SEQS_PER_MS = 1000;

  /**
   * An entry that is so far behind the log may come from a member whose clocks were frozen, and
   * that has misdated its events. If it was only held up, its member writes it again.
   */
  private static final long STALE_STAMP_MS = Time.CLOCK_TOLERANCE_MS;

  private static final long STALE_STAMP_BEFORE_V15_MS = 2_000;

  private final String site;
  private final Topology topology;

  private final FloodLimits floodLimits;
  private final PagedLog tape;
  private final NamedRejections rejections = new NamedRejections();
  private final EventStore store;
  private final SavedIds ids;
  private final SiteLists lists;
  private final Archives archives;
  private final Indexer indexer;
  private final Bequests bequests;
  private final Map<Integer, LaneCache> lanes = new TreeMap<>();
  private final LaneCompiler compiler;
  private final Map<String, Long> bookmarks;
  private WorkLimits limits = WorkLimits.USUAL;
  private ReportBuffer backlog;
  private Message.Incarnation incarnation;
  private RollbackCheck.Doubt doubt = RollbackCheck.Doubt.NONE;

  /** The beat from which this member has replayed the log. */
  private final long startBeat;

  private Message.Catalog catalog;
  private UsualDating dating = new UsualDating(List.of(), List.of());

  /** The compiled lanes that cover this site, and wait for the first version of a list. */
  private final List<Lane> awaitingLists = new ArrayList<>();

  private long step;
  private long epoch;
  private boolean sealed;
  private boolean interrupted;
  private long savedAtMs;
  private long closedBeat;
  private long closedSeq;
  private long reportedBeat;
  private long reportedSeq;
  private long checkpointBeat;

  /** See {@link Entry.Confirm}. Until there is one, nothing is kept for unknown rules. */
  private long confirmedMs;

  public SiteState(
      String site,
      Topology topology,
      FloodLimits floodLimits,
      PagedLog tape,
      Function<EventStore, SavedIds> newIds,
      SiteLists lists,
      SortedStore archived,
      LaneCompiler compiler,
      Entry.Checkpoint start) {
    this.compiler = compiler;
    this.lists = lists;
    this.floodLimits = floodLimits;
    this.tape = tape;
    this.site = site;
    this.topology = topology;

    this.store =
        new EventStore(
            site,
            tape,
            start.nextSeq(),
            start.savedAtMs(),
            start
                .lastBatches()
                .orElseGet(() -> LastBatches.ofAny(start.catalog().streams(), start.savedAtMs())));
    store.answerFrom(lists);
    this.ids = newIds.apply(store);
    this.archives = new Archives(site, archived, store, start.step());
    this.indexer = new Indexer(this);
    this.bequests = new Bequests(store, archives.old());
    this.backlog = new ReportBuffer(start.nextReport());
    this.incarnation = start.incarnation();
    this.bookmarks = new TreeMap<>(start.bookmarks());
    this.catalog = start.catalog();
    this.confirmedMs = start.confirmedMs();
    this.step = start.step();
    this.savedAtMs = start.savedAtMs();
    this.startBeat = start.closedBeat();
    this.closedBeat = start.closedBeat();
    this.closedSeq = start.nextSeq();
    this.reportedBeat = start.closedBeat();
    this.reportedSeq = start.nextSeq();
    adopt(start.catalog(), compiler.compile(start.catalog()));
    start.allowances().forEach(this::apply);
    lanes().forEach(cache -> cache.rules().forEach(rule -> rule.markCarried(closedMs())));
    apply(start);
  }

  public String site() {
    return site;
  }

  public Topology topology() {
    return topology;
  }

  public FloodLimits floodLimits() {
    return floodLimits;
  }

  public WorkLimits limits() {
    return limits;
  }

  public void setLimits(WorkLimits lower) {
    limits = lower;
  }

  public SiteLists lists() {
    return lists;
  }

  /** Only a leader has any, and none is in the log. */
  public NamedRejections rejections() {
    return rejections;
  }

  public EventStore store() {
    return store;
  }

  public SavedIds ids() {
    return ids;
  }

  /** The answer that an earlier batch with this idempotency key settles. */
  public Optional<Receipt> receiptFor(Batch.Identity identity) {
    return ids.receiptFor(identity).or(() -> store.receiptFor(identity));
  }

  /**
   * The same with the keys that have left the log, which no member reads as it applies an entry.
   */
  public Optional<Receipt> anyReceiptFor(Batch.Identity identity) {
    return ids.receiptFor(identity)
        .or(() -> ids.oldReceiptFor(identity, closedMs()))
        .or(() -> store.receiptFor(identity));
  }

  public Bequests bequests() {
    return bequests;
  }

  public Indexer indexer() {
    return indexer;
  }

  public ReportBuffer backlog() {
    return backlog;
  }

  public Collection<LaneCache> lanes() {
    return lanes.values();
  }

  /** With those that do not cover this site. */
  public Collection<Lane> allLanes() {
    return compiler.latest();
  }

  public @Nullable LaneCache lane(int id) {
    return lanes.get(id);
  }

  public Message.Catalog catalog() {
    return catalog;
  }

  public long catalogVersion() {
    return catalog.version();
  }

  /**
   * Whether the lanes have all of the catalog's rules. Each {@link Entry.Adopt} compiles only a
   * portion of those that are new, so that saves and beats go on between.
   */
  public boolean hasAllRules() {
    return compiler.isComplete();
  }

  /** The number of the next move. */
  public long step() {
    return step;
  }

  public long epoch() {
    return epoch;
  }

  public boolean isSealed() {
    return sealed;
  }

  /** This member has seen nothing of the log before this instant. */
  public long startMs() {
    return topology.timeOf(startBeat);
  }

  public long closedBeat() {
    return closedBeat;
  }

  public long closedMs() {
    return topology.timeOf(closedBeat);
  }

  /** The number of the first event that is not closed, and so not indexed. */
  public long closedSeq() {
    return closedSeq;
  }

  public long reportedBeat() {
    return reportedBeat;
  }

  /** The number of the first event that no report has accounted for. */
  public long reportedSeq() {
    return reportedSeq;
  }

  public long checkpointMs() {
    return topology.timeOf(checkpointBeat);
  }

  public Message.Incarnation incarnation() {
    return incarnation;
  }

  public RollbackCheck.Doubt doubt() {
    return doubt;
  }

  /** Whether batches were saved after the place at which the log was found to be rolled back. */
  public boolean hasSavedAfterRollback() {
    return doubt.failed() && savedAtMs > topology.timeOf(doubt.lastBeat() + 1);
  }

  /** Whether it lacks an acknowledged batch for which no accepted loss accounts. */
  public boolean lacks(SavedBatch batch) {
    boolean beforeLoss =
        incarnation.followsLoss() && batch.firstSeq() < incarnation.sinceMs() * SEQS_PER_MS;
    return !beforeLoss && batch.savedAtMs() >= incarnation.sinceMs() && store.lacks(batch);
  }

  /** Entries may be missing here, so nothing is saved until a checkpoint begins an incarnation. */
  public void interrupt() {
    sealed = true;
    interrupted = true;
  }

  /** Whether its reports would go back in time, as they would just after a loss. */
  public boolean isResuming() {
    return interrupted
        || (incarnation.followsLoss() && reportedBeat < topology.beatOf(incarnation.sinceMs()) - 1);
  }

  /** After a loss, it skips all numbers of events and reports that may have been used. */
  public Entry.Checkpoint checkpoint(long nowMs) {
    long sinceMs = Math.max(nowMs, incarnation.sinceMs() + 1);
    long wholeBeat = doubt.equals(RollbackCheck.Doubt.NONE) ? closedBeat : doubt.lastBeat();
    return new Entry.Checkpoint(
        step,
        interrupted ? new Message.Incarnation(sinceMs, topology.timeOf(wholeBeat)) : incarnation,
        interrupted ? RollbackCheck.Doubt.NONE : doubt,
        store.nextSeq(),
        interrupted
            ? Math.max(store.seqOffset(), sinceMs * SEQS_PER_MS - store.nextSeq())
            : store.seqOffset(),
        savedAtMs,
        closedBeat,
        interrupted ? Math.max(backlog.next(), sinceMs) : backlog.next(),
        catalog,
        confirmedMs,
        allowances(),
        bookmarks(),
        lists.anchors(),
        archiveSamples(),
        catalog.level().allows(FeatureLevel.V13)
            ? Optional.of(store.lastSaved())
            : Optional.empty());
  }

  private List<ArchiveSample> archiveSamples() {
    if (!catalog.level().allows(FeatureLevel.V12) || interrupted) {
      return List.of();
    }
    return lanes().stream()
        .map(LaneCache::archive)
        .filter(Objects::nonNull)
        .distinct()
        .flatMap(archive -> archive.samples().stream())
        .toList();
  }

  public Map<String, Long> bookmarks() {
    return new TreeMap<>(bookmarks);
  }

  public List<Statement> allowances() {
    return lanes().stream()
        .<Statement>flatMap(
            cache ->
                cache.rules().stream()
                    .filter(RuleState::isOpen)
                    .map(
                        rule ->
                            new Statement.Allowance(
                                cache.lane().id(),
                                rule.id(),
                                rule.allowance(),
                                rule.watermark(),
                                rule.keptFromMs())))
        .toList();
  }

  /**
   * Saves a batch unless it was saved before. Its proposer has looked among the batches before the
   * last checkpoint, so a member that replays from there reaches the same answer without them.
   */
  public Receipt save(Entry.Fresh offer, long stampMs, long proposerEpoch) {
    if (sealed || doubt.failed() || proposerEpoch != epoch) {
      return new Receipt.TryAgain();
    }
    long staleMs =
        catalog.level().allows(FeatureLevel.V15) ? STALE_STAMP_MS : STALE_STAMP_BEFORE_V15_MS;
    if (stampMs < closedMs() - staleMs && catalog.level().allows(FeatureLevel.V13)) {
      return new Receipt.TryAgain();
    }
    BatchCodec.Header header = BatchCodec.Header.read(new ByteReader(offer.batch()));
    Optional<Receipt> earlier = Optional.ofNullable(header.identity()).flatMap(this::receiptFor);
    if (earlier.isPresent()) {
      return earlier.get();
    }
    Optional<SavedIds.Checked> checked = ids.check(offer);
    if (checked.isEmpty()) {
      return new Receipt.TryAgain();
    }
    long nowMs = Math.max(Math.max(stampMs, savedAtMs), closedMs() + 1);
    if (isTooOld(offer.batch(), header.oldestMs(), nowMs - Time.IN_FLIGHT_MS)) {
      return new Receipt.TooOld();
    }
    Batch.Bookmark move = header.bookmark();
    if (move != null) {
      if (bookmarks.getOrDefault(move.name(), 0L) != move.from()) {
        return new Receipt.Overtaken();
      }
      move.applyTo(bookmarks);
    }
    Receipt.Saved receipt;
    if (header.count() == 0) {
      receipt = new Receipt.Saved(store.publicSeq(store.nextSeq()), 0, nowMs, header.shiftMs());
    } else {
      savedAtMs = nowMs;
      ids.add(checked.get(), store.nextSeq());
      receipt = store.add(offer.batch(), nowMs);
    }
    if (offer.sifting() != null && !offer.sifting().skipped().equals(Receipt.Skipped.NONE)) {
      receipt = receipt.with(offer.sifting().skipped());
      if (header.identity() != null) {
        ids.keep(streamOf(offer.batch()), header.identity(), receipt, epoch);
      }
    }
    return receipt;
  }

  private String streamOf(byte[] batch) {
    return store.columnsOf(new EncodedEvents("", batch).encodedStream()).name();
  }

  private boolean isTooOld(byte[] batch, long oldestMs, long checkedMs) {
    return oldestMs < checkedMs - Time.LATEST_MS
        && Schema.named(streamOf(batch), catalog.streams())
            .map(stream -> oldestMs < stream.lateness().heldFromMs(checkedMs))
            .orElse(true);
  }

  /** Returns whether the move was in turn, and so took effect. */
  public boolean apply(Entry.Move move) {
    if (move.step() != step) {
      return false;
    }
    step++;
    if (move instanceof Entry.Close close) {
      close(close.beat(), close.leapMs());
    } else if (move instanceof Entry.Report report) {
      file(report);
    } else if (move instanceof Entry.Adopt adopt) {
      Message.Catalog later = CatalogDelta.apply(adopt.catalog(), catalog).orElseThrow();
      adopt(later, compiler.compileSome(later));
    } else if (move instanceof Entry.Confirm confirm) {
      confirmedMs = confirm.atMs();
    } else if (move instanceof Entry.Resume resume) {
      doubt = resume.doubt();
    } else if (move instanceof Entry.Seal) {
      sealed = true;
    } else if (move instanceof Entry.Checkpoint checkpoint) {
      pass(checkpoint);
    }
    lapseEntries();
    indexer.shelveHistories();
    archives.endMove(step);
    return true;
  }

  /** Throws unless this member holds the events, archives and lists that its leader held. */
  private void compareWith(Entry.Checkpoint checkpoint) {
    if (checkpoint.nextSeq() != store.nextSeq()) {
      throw new IllegalStateException(
          "this member counts %d saved events where its leader counted %d, so it must not serve"
              .formatted(store.nextSeq(), checkpoint.nextSeq()));
    }
    for (ArchiveSample sample : checkpoint.archived()) {
      if (archives.lacks(sample)) {
        throw new MissingStateException(
            "an archived event that was saved at " + sample.savedAtMs());
      }
    }
    for (ListAnchor anchor : checkpoint.lists().getListsList()) {
      if (lists.lacks(anchor)) {
        throw new MissingStateException("a version of the list " + anchor.getList());
      }
    }
  }

  private void pass(Entry.Checkpoint checkpoint) {
    // A member that replays from here starts with all of the rules.
    if (!hasAllRules()) {
      adopt(catalog, compiler.compile(catalog));
    }
    compareWith(checkpoint);
    if (!checkpoint.incarnation().equals(incarnation)) {
      incarnation = checkpoint.incarnation();
      backlog = new ReportBuffer(checkpoint.nextReport());
      interrupted = false;
    }
    archives.enter(incarnation.sinceMs());
    ids.enter(incarnation.sinceMs());
    bequests.forgetHeirs();
    doubt = checkpoint.doubt();
    store.skipPublicSeqs(checkpoint.seqOffset());
    sealed = interrupted;
    epoch = checkpoint.step();
    checkpointBeat = closedBeat;
  }

  private void close(long beat, long leapMs) {
    indexer.finish();
    // Expiry frees idempotency keys, so its moments must follow from the log alone.
    boolean expires =
        Math.floorDiv(beat, EXPIRE_EVERY_BEATS) > Math.floorDiv(closedBeat, EXPIRE_EVERY_BEATS);
    closedBeat = Math.max(closedBeat, beat);
    store.discountLeap(leapMs, closedMs());
    ids.discountLeap(leapMs, closedMs());
    archives.old().discountLeap(leapMs, closedMs());
    long earlierSeq = closedSeq;
    closedSeq = store.firstSavedAfter(closedMs());
    indexer.advance();
    long reservedFromMs = reservedFromMs();
    long wantedMs = keepsSpareEvents() ? catalog.wantedWindowMs() : 0;
    long floorMs = Math.min(reservedFromMs, closedMs() - Time.KEPT_MS - wantedMs);
    for (Lane lane : awaitingLists) {
      floorMs = Math.min(floorMs, lane.neededFromMs(closedMs()));
    }
    Map<Archive, Long> archiveFloorsMs = new LinkedHashMap<>();
    ids.confirm(latenessKnownMs());
    Set<Heir> heirs = new LinkedHashSet<>(ids.heirs(closedMs()));
    for (LaneCache cache : lanes()) {
      cache.reserveFrom(reservedFromMs);
      if (cache.lane().isLate()) {
        heirs.add(Objects.requireNonNull(cache.archive()));
      }
      floorMs = Math.min(floorMs, closedMs() - Time.KEPT_MS - wholeWindowMs(cache));
      if (cache.archive() != null) {
        long ownMs = Math.min(cache.floorMs(closedMs()), closedMs() - Time.KEPT_MS - wantedMs);
        archiveFloorsMs.merge(cache.archive(), ownMs, Math::min);
      }
    }
    floorMs =
        Math.min(
            reservedFromMs,
            Math.max(
                floorMs, closedMs() - Time.KEPT_MS - extraLateMs() - Time.LONGEST_WHOLE_WINDOW_MS));
    archiveFloorsMs.forEach(
        (archive, ownMs) -> {
          archive.keepCandidates(catalog.level(), closedSeq, savedAtMs + 2 * Time.EARLIEST_MS);
          archive.reselect(lists, closedMs());
          archive.discountLeap(leapMs, closedMs());
          archive.expireBefore(ownMs - 2 * Time.EARLIEST_MS);
        });
    long oldFromMs = keepOldEvents();
    long bequeathedSeq = bequests.onClosed(heirs, closedMs(), closedSeq - earlierSeq);
    if (expires) {
      ids.expire(closedMs());
      tape.keepFrom(
          lanes().stream()
              .mapToLong(cache -> cache.histories().firstShelvedPosition())
              .reduce(Long.MAX_VALUE, Math::min));
      long keptSeq = Math.min(bequeathedSeq, store.firstSavedAfter(floorMs - 2 * Time.EARLIEST_MS));
      archiveFloorsMs.keySet().forEach(archive -> archive.fillBefore(keptSeq));
      store.expireBefore(floorMs - 2 * Time.EARLIEST_MS, bequeathedSeq);
      archives.keepAges();
      archives.dropUnused();
      archives.old().expireBefore(oldFromMs - 2 * Time.EARLIEST_MS);
      if (!archives.isReselecting() || !catalog.level().allows(FeatureLevel.V13)) {
        lists.expireBefore(store.firstSeq());
      }
    }
    lanes().forEach(cache -> cache.sweep(closedMs()));
  }

  /** Chooses the streams whose events outlast the log, and returns from when they are needed. */
  private long keepOldEvents() {
    Set<String> streams = new HashSet<>();
    long fromMs = closedMs() - Time.KEPT_MS - extraLateMs();
    for (Schema stream : catalog.streams()) {
      if (Lateness.extraMs(List.of(stream), closedMs()) > 0) {
        streams.add(stream.name());
      }
    }
    for (LaneCache cache : lanes()) {
      if (cache.lane().isLate()) {
        cache.lane().stream().sources().forEach(source -> streams.add(source.name()));
        fromMs = Math.min(fromMs, cache.floorMs(closedMs()));
      }
    }
    archives.old().keep(streams);
    return fromMs;
  }

  /** The first events of a stream from a public number on, wherever they lie. */
  public EventPage page(String stream, long fromSeq, int limit) {
    EventPage old = archives.old().page(stream, fromSeq, limit);
    return old.events().isEmpty() ? store.page(stream, fromSeq, limit) : old;
  }

  /**
   * The longest window for which the lane needs all of the site's events, or 0. A long lane does
   * only until its archive has been filled. Its rules of up to a day also do until its lists are,
   * since their events are then selected anew. A lane's grace counts as a part of its windows.
   */
  private long wholeWindowMs(LaneCache cache) {
    Lane lane = cache.lane();
    if (cache.archive() == null || cache.rules().stream().noneMatch(RuleState::isOpen)) {
      return lane.withinMs() + lane.graceMs(closedMs());
    } else if (catalog.extras().getFilledListsList().containsAll(lane.lists())) {
      return 0;
    }
    LongStream windowsMs =
        catalog.level().allows(FeatureLevel.V12)
            ? lane.members().stream().mapToLong(LaneRule::withinMs)
            : LongStream.of(lane.withinMs());
    return windowsMs
        .map(withinMs -> withinMs + lane.spec().graceMs())
        .filter(withinMs -> withinMs <= Time.LONGEST_WHOLE_WINDOW_MS)
        .map(withinMs -> withinMs + lane.extraLateMs(closedMs()))
        .max()
        .orElse(0);
  }

  /** Whether events are kept for rules that were refused, or that the site has not heard of. */
  public boolean keepsSpareEvents() {
    return confirmedMs < Time.MAX_TIME;
  }

  /**
   * The first instant that a rule may need which was put since the last confirmation. While the
   * site is in touch, that is later than what it keeps anyway. A rule that has yet to be compiled
   * may need any event.
   */
  private long reservedFromMs() {
    if (!hasAllRules()) {
      return Time.MIN_TIME;
    }
    return Math.max(confirmedMs - CONFIRMATION_SLACK_MS, closedMs() - Time.KEPT_MS - extraLateMs())
        - Time.SURE_WINDOW_MS;
  }

  /** A site without room logs no confirmations, and so can't tell what it has missed. */
  private long latenessKnownMs() {
    if (!catalog.level().allows(FeatureLevel.V17)) {
      return Time.MAX_TIME;
    }
    return keepsSpareEvents() ? confirmedMs - CONFIRMATION_SLACK_MS : Time.MIN_TIME;
  }

  private long extraLateMs() {
    return Lateness.extraMs(catalog.streams(), closedMs());
  }

  public UsualDating dating() {
    return dating;
  }

  private void file(Entry.Report report) {
    indexer.finish();
    for (Statement carried : report.carried()) {
      Objects.requireNonNull(lanes.get(carried.lane()))
          .carry((Statement.Restate) carried, startMs(), closedMs());
    }
    long oldestMs = Time.MAX_TIME;
    boolean mayWait = false;
    for (Note note : report.notes()) {
      if (note instanceof Note.Pushed pushed) {
        LaneCache cache = Objects.requireNonNull(lanes.get(pushed.lane()));
        SavedEvent saved = cache.store().get(pushed.seq());
        if (saved != null) {
          cache.markPushed(saved, pushed, pushed.seq() >= reportedSeq, closedMs());
        }
      } else {
        Statement statement = ((Note.Said) note).statement();
        if (statement instanceof Statement.Allowance given) {
          oldestMs = Math.min(oldestMs, oldestCaughtUp(given));
          mayWait = given.watermark().lags() && !report.answers() && reportedBeat == closedBeat;
        }
        apply(statement);
      }
    }
    if (report.complete()) {
      oldestMs =
          Math.min(
              oldestMs, store.oldestSavedIn(topology.timeOf(reportedBeat), closedMs(), dating));
      reportedBeat = closedBeat;
      reportedSeq = closedSeq;
      lanes().forEach(cache -> cache.markChecked(closedMs()));
    }
    backlog.add(
        new ReportBuffer.Filed(
            reportedBeat, oldestMs, report.answers(), mayWait, List.copyOf(report.notes())),
        Math.max(LEAST_BACKLOG_BYTES, indexer.budgetBytes() / 2));
  }

  /**
   * The oldest window end that a lagging rule owes, among the events that its new watermark passes.
   * If that is too old to evaluate, the coordinators write a gap record.
   */
  private long oldestCaughtUp(Statement.Allowance given) {
    LaneCache cache = Objects.requireNonNull(lanes.get(given.lane()));
    RuleState rule = Objects.requireNonNull(cache.rule(given.rule()));
    long fromBeat = rule.watermark().beat();
    long untilBeat = Math.min(closedBeat, given.watermark().beat());
    if (fromBeat >= untilBeat) {
      return Time.MAX_TIME;
    }
    Lane lane = cache.lane();
    long oldestMs =
        store.oldestSavedIn(
            topology.timeOf(fromBeat),
            topology.timeOf(untilBeat),
            (stream, timeMs) ->
                lane.stream().reads(stream) ? lane.eventAsUsualMs(timeMs) : Time.MAX_TIME);
    long owedFromMs =
        Math.max(lane.eventAsUsualMs(rule.rule.fromMs()), rule.openedMs() - Time.LATEST_MS);
    return oldestMs < lane.eventAsUsualMs(rule.rule.untilMs())
        ? Math.max(oldestMs, owedFromMs)
        : Time.MAX_TIME;
  }

  private void apply(Statement statement) {
    Objects.requireNonNull(lanes.get(statement.lane())).apply(statement, closedMs());
  }

  private void adopt(Message.Catalog later, Map<Integer, Lane> compiled) {
    lanes().stream()
        .filter(cache -> !compiled.containsKey(cache.lane().id()))
        .forEach(this::closeLane);
    // A new site has tested nothing yet, and had better wait for what the lists hold now.
    lists.setFilled(
        later.extras().getFilledListsList(),
        later.extras().getBeganEmptyList().stream()
            .filter(
                list ->
                    catalog.version() > 0 && !catalog.extras().getFilledListsList().contains(list))
            .toList());
    catalog = later;
    store.adopt(later.streams());
    ids.adopt(later);
    bequests.forgetHeirs();
    dating = new UsualDating(compiled.values(), later.streams());
    awaitingLists.clear();
    indexer.onNewRules();
    lanes.keySet().retainAll(compiled.keySet());
    for (Lane lane : compiled.values()) {
      LaneCache known = lanes.get(lane.id());
      if (known != null) {
        known.update(lane);
      } else if (lane.covers(site)) {
        awaitingLists.add(lane);
      }
    }
    openLanes();
  }

  /**
   * Leaves a long lane's archive for a rule that may be put again. If a rule was open, the leader
   * has filled it, so a member that is replaying and has indexed nothing must do so now.
   */
  private void closeLane(LaneCache cache) {
    Archive archive = cache.archive();
    if (archive != null) {
      if (!cache.lane().isLate() && cache.rules().stream().anyMatch(RuleState::isOpen)) {
        archive.fillBefore(closedSeq);
      }
      archives.dropLane(cache.lane().id());
    }
  }

  /** Takes an update of a list. A first version lets the lanes begin that test that list. */
  public void apply(long index, ListUpdate update) {
    lists.apply(index, update, store.nextSeq(), store.publicSeq(store.nextSeq()));
    lapseEntries();
    openLanes();
  }

  private void lapseEntries() {
    if (catalog.level().allows(FeatureLevel.V13)) {
      lists.lapse(closedMs(), store.nextSeq(), store.publicSeq(store.nextSeq()));
    }
  }

  private void openLanes() {
    for (Lane lane : List.copyOf(awaitingLists)) {
      if (lists.canTest(lane.lists())) {
        awaitingLists.remove(lane);
        indexer.onNewRules();
        lanes.put(lane.id(), new LaneCache(lane, this, tape, archives));
      }
    }
  }

  /** For about how long events are kept. */
  public long keptMs() {
    long longestMs = 0;
    for (LaneCache cache : lanes()) {
      longestMs = Math.max(longestMs, wholeWindowMs(cache));
    }
    return Time.KEPT_MS + longestMs;
  }
}
