package dev.insitu.site.report;

import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.catalog.CatalogDelta;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.LineBytes;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.admission.AdmissionControl;
import dev.insitu.site.admission.CostlyRuleDetector;
import dev.insitu.site.catchup.RuleThrottle;
import dev.insitu.site.filter.LaneFilter;
import dev.insitu.site.filter.RuleFilter;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.log.Entry;
import dev.insitu.site.log.Note;
import dev.insitu.site.log.Notes;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.pull.PacedAnswers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of a site: it closes each beat, runs the filters and proposes the reports. It
 * has one move in flight at a time, and is thrown away if one fails.
 */
public final class Reporter {
  /** A larger report is split, so that each part crosses a slow link in a fraction of a beat. */
  static final int NOTES_PER_REPORT = 1024;

  /**
   * Long keys and wide events fill a part sooner. While one is on the line, a cut looks no
   * different, so this bounds how late a cut is noticed. A 1 Mbit/s line takes a quarter of a
   * second for it.
   */
  static final int LINE_BYTES_PER_REPORT = 32 << 10;

  /**
   * The most that an answer or the carried terms add to a report. One that no log entry or link
   * frame could hold would be tried for ever, and the site would never report again.
   */
  public static final int BYTES_PER_REPORT = 512 << 10;

  private static final long CHECKPOINT_EVERY_MS = 600_000;

  /** After a checkpoint, all terms are carried forward within about so many beats. */
  private static final int CARRY_BEATS = 512;

  private static final int MOST_REQUESTS = 1 << 17;

  /** A beat waits about so long for the keys of the rules of over an hour. */
  private static final long MOST_LONG_UNITS = 8 * WorkSlice.UNITS;

  /** Slices leave the line to restatements for no more than so many beats on end. */
  private static final int MOST_BEATS_WITHOUT_SLICES = 4;

  private final SiteState state;
  private final AdmissionControl admission;
  private final PacedAnswers paced;
  private final Feeds feeds;
  private final LineScheduler pulls;
  private final RuleThrottle throttle;
  private final Map<LaneCache, LaneFilter> filters = new LinkedHashMap<>();
  private final Map<LaneCache, Iterator<String>> uncarried = new HashMap<>();
  private final ArrayDeque<Entry.Move> planned = new ArrayDeque<>();
  private final List<Request> requests = new ArrayList<>();
  private Message.@Nullable Catalog offered;
  private Message.@Nullable CatalogConfirmation confirmation;
  private long carryingEpoch = -1;
  private long carriedBeat = Long.MIN_VALUE;
  private int catchUpTurn;
  private long lastBeat = Long.MIN_VALUE;
  private boolean urgent;
  private boolean reportDue;

  private boolean pullsTurn;
  private boolean slicesPutOff;
  private long slicedBeat;

  /** Of the report that is being planned. */
  private int carriedBytes;

  public Reporter(SiteState state, AdmissionControl admission, Feeds feeds) {
    this.feeds = feeds;
    this.admission = admission;
    this.throttle = new RuleThrottle(admission, () -> state.topology().sites().size());
    this.state = state;
    this.paced = new PacedAnswers(state);
    this.pulls = new LineScheduler(state);
  }

  public void receive(Message.Requests received) {
    if (requests.size() < MOST_REQUESTS) {
      requests.addAll(received.requests());
      urgent |= received.urgent();
    }
  }

  public void receive(Message.Catalog catalog) {
    // The gateway sends the texts again if it finds that this site lacks them.
    offered = CatalogDelta.apply(catalog, state.catalog()).orElse(offered);
    urgent |= catalog.version() <= state.catalogVersion();
  }

  public void receive(Message.CatalogConfirmation latest) {
    confirmation = latest;
  }

  public boolean hasWaitingPulls() {
    return pulls.hasWaiting();
  }

  /** Whether moves are numbered already, so that no other may come between. */
  public boolean hasPlan() {
    return !planned.isEmpty();
  }

  /**
   * The next move, now that the last has been applied.
   *
   * @param provenMs the time that has come whatever wall clocks say
   */
  public Entry.@Nullable Move next(long nowMs, long provenMs) {
    if (!planned.isEmpty()) {
      return planned.remove();
    }
    if (state.isSealed()) {
      return state.checkpoint(nowMs);
    }
    if (state.indexer().isOwed()) {
      return null;
    }
    long beat = state.topology().beatOf(nowMs) - 1;
    if (reportDue || (urgent && beat == lastBeat)) {
      reportDue = false;
      pollThrottle(nowMs);
      planReport();
      return planned.remove();
    }
    if (beat != lastBeat) {
      lastBeat = beat;
      reportDue = true;
      return new Entry.Close(state.step(), beat, leapMs(beat, provenMs));
    }
    // No sender is to be refused for the sake of rules that may never come.
    if (!admission.hasRoomForRules() && state.keepsSpareEvents()) {
      return new Entry.Confirm(state.step(), Time.MAX_TIME);
    }
    // A site without a catalog has no events, and must not begin to save before it is confirmed.
    if (confirmation != null
        && admission.hasRoomForRules()
        && (confirmation.version() <= state.catalogVersion() || state.catalogVersion() == 0)) {
      Entry.Confirm confirm = new Entry.Confirm(state.step(), confirmation.atMs());
      confirmation = null;
      return confirm;
    }
    Message.Catalog latest =
        offered != null && offered.version() > state.catalogVersion() ? offered : state.catalog();
    if (latest.version() > state.catalogVersion() || !state.hasAllRules()) {
      reportDue = true;
      urgent = true;
      return new Entry.Adopt(state.step(), CatalogDelta.of(latest, state.catalog()));
    }
    if (state.closedMs() - state.checkpointMs() >= CHECKPOINT_EVERY_MS) {
      return new Entry.Seal(state.step());
    }
    if (state.lanes().stream().anyMatch(LaneCache::canOpen)) {
      planReport();
    } else if (slicesPutOff && !feeds.holdUpRestatement()) {
      urgent = true;
      planReport();
    } else {
      planOverdueWork(nowMs);
    }
    return planned.poll();
  }

  /** The rules that lag and the pulls that wait take turns at the line's room. */
  private void planOverdueWork(long nowMs) {
    boolean lags = filters.values().stream().anyMatch(LaneFilter::lags);
    if (!(lags || pulls.hasWaiting()) || !feeds.askForRoom()) {
      return;
    }
    if (lags && !(pullsTurn && pulls.hasWaiting())) {
      pollThrottle(nowMs);
      planCatchUp();
    }
    pullsTurn = hasPlan();
    if (!hasPlan() && pulls.hasWaiting()) {
      urgent = true;
      planReport();
    }
  }

  /** A leap of under a minute is within the slack with which events are kept. */
  private long leapMs(long beat, long provenMs) {
    long leapMs = state.topology().timeOf(beat) - Math.max(state.closedMs(), provenMs);
    return leapMs > Time.EARLIEST_MS ? leapMs : 0;
  }

  private void pollThrottle(long nowMs) {
    List<RuleThrottle.Account> keepingUp = new ArrayList<>();
    List<RuleThrottle.Account> lagging = new ArrayList<>();
    for (LaneFilter filter : filters.values()) {
      filter
          .rules()
          .forEach(rule -> (rule.lags() ? lagging : keepingUp).add(rule.throttleAccount()));
    }
    throttle.poll(keepingUp, lagging, nowMs);
  }

  /** The lanes take turns. */
  private void planCatchUp() {
    List<LaneFilter> lanes = List.copyOf(filters.values());
    for (int tries = lanes.size(); tries > 0 && planned.isEmpty(); tries--) {
      catchUpTurn = (catchUpTurn + 1) % lanes.size();
      List<Note> notes = lanes.get(catchUpTurn).catchUp();
      if (!notes.isEmpty()) {
        split(notes, List.of(), true);
      }
    }
  }

  private void planReport() {
    state.indexer().catchUp();
    filters.keySet().retainAll(state.lanes());
    uncarried.keySet().retainAll(state.lanes());
    if (carryingEpoch != state.epoch()) {
      carryingEpoch = state.epoch();
      state.lanes().forEach(cache -> uncarried.put(cache, cache.histories().keys()));
    }
    List<Note> notes = new ArrayList<>();
    List<Statement> carried = new ArrayList<>();
    carriedBytes = 0;
    boolean carries = carriedBeat != state.closedBeat();
    carriedBeat = state.closedBeat();
    // A beat with many keys in doubt takes several reports, so that saves go on between.
    WorkSlice checks = state.limits().slice(WorkSlice.UNITS);
    WorkSlice rescans = state.limits().slice(WorkSlice.UNITS);
    if (!admission.admitsRescan()) {
      rescans.end();
    }
    paced.forgetIdle();
    requests.removeIf(paced::take);
    requests.removeIf(pulls::take);
    // Slices follow the report of a beat, so that no watermark waits for them.
    boolean closesBeat = state.reportedBeat() < state.closedBeat();
    if (pulls.hasWaiting()) {
      List<Request> due = pulls.next(feeds.askForRoom(), closesBeat);
      // A key may have begun to flood while its pull waited.
      due.removeIf(paced::take);
      requests.addAll(due);
    }
    if (closesBeat && admission.takeStrain()) {
      CostlyRuleDetector.find(state, admission.hasOneSource()).ifPresent(this::makeFallBehind);
    }
    List<PacedAnswers.Slice> slices = closesBeat ? List.of() : nextSlices();
    slices.forEach(slice -> admission.noteSlice(slice.events().size()));

    for (LaneCache cache : state.lanes()) {
      if (!cache.index().isBuilt()) {
        continue;
      }
      LaneFilter filter =
          filters.computeIfAbsent(
              cache, unused -> new LaneFilter(state, cache, admission, throttle));
      List<Request> own = new ArrayList<>(requests);
      own.removeIf(request -> request.lane() != cache.lane().id());
      slices.stream()
          .filter(slice -> slice.pull().lane() == cache.lane().id())
          .forEach(filter::answer);
      List<KeyHistory> visited = carries ? carry(cache, carried) : List.of();

      notes.addAll(filter.report(own, urgent, visited, checks, rescans));

      reportDue |= filter.hasKeysLeft();
      for (Request request : own) {
        if (request instanceof Request.Fetch takenBack) {
          paced.onTakenBack(cache, takenBack.key());
        }
      }
    }

    split(notes, carried, !reportDue);
    if (reportDue) {
      shedLongLanes();
    }
    requests.removeIf(request -> !isUnbuilt(state.lane(request.lane())));
    urgent = closesBeat && (paced.hasWaiting() || pulls.owesTurn());
  }

  /** The long lanes that have had their share of the beat fall behind, for the others' sake. */
  private void shedLongLanes() {
    List<LaneFilter> ofLong = filters.values().stream().filter(LaneFilter::hasLongWindow).toList();
    if (filters.size() > 1
        && ofLong.stream().mapToLong(LaneFilter::spentUnits).sum() > MOST_LONG_UNITS) {
      ofLong.stream()
          .filter(lane -> lane.hasKeysLeft() && lane.spentUnits() * ofLong.size() > MOST_LONG_UNITS)
          .forEach(LaneFilter::fallBehind);
    }
  }

  private List<PacedAnswers.Slice> nextSlices() {
    slicesPutOff =
        feeds.holdUpRestatement()
            && paced.hasWaiting()
            && state.closedBeat() - slicedBeat < MOST_BEATS_WITHOUT_SLICES;
    if (slicesPutOff) {
      return List.of();
    }
    slicedBeat = state.closedBeat();
    return paced.next(admission.pushLimit());
  }

  private void makeFallBehind(RuleState costly) {
    filters.values().stream()
        .flatMap(filter -> filter.rules().stream())
        .filter(rule -> rule.state() == costly)
        .forEach(RuleFilter::fallBehind);
  }

  private static boolean isUnbuilt(@Nullable LaneCache cache) {
    return cache != null && !cache.index().isBuilt();
  }

  /** Carries the terms of the lane's next few keys forward, and returns those keys. */
  private List<KeyHistory> carry(LaneCache cache, List<Statement> carried) {
    Iterator<String> left = uncarried.get(cache);
    if (left == null) {
      return List.of();
    }
    List<KeyHistory> visited = new ArrayList<>();
    for (int count = 16 + cache.histories().size() / CARRY_BEATS;
        count > 0 && left.hasNext() && carriedBytes < BYTES_PER_REPORT;
        count--) {
      KeyHistory history = cache.find(left.next());
      if (history != null && !history.terms.equals(Terms.SILENT)) {
        Statement restated = new Statement.Restate(cache.lane().id(), history.key, history.terms);
        carried.add(restated);
        carriedBytes += Notes.plainBytes(restated);
        visited.add(history);
      }
    }
    if (!left.hasNext()) {
      uncarried.remove(cache);
    }
    return visited;
  }

  /** Never splits the statements on one key: only together do they keep the invariant. */
  private void split(List<Note> notes, List<Statement> carried, boolean complete) {
    int from = 0;
    do {
      int until = from;
      for (int bytes = 0, lineBytes = 0;
          until < Math.min(notes.size(), from + state.limits().items(NOTES_PER_REPORT))
              && bytes < BYTES_PER_REPORT
              && lineBytes < LINE_BYTES_PER_REPORT;
          until++) {
        Statement statement = Notes.toStatement(state, notes.get(until));
        bytes += statement == null ? 0 : Notes.plainBytes(statement);
        lineBytes += statement == null ? 0 : LineBytes.of(statement);
      }
      while (until < notes.size() && onSameKey(notes.get(until - 1), notes.get(until))) {
        until++;
      }
      planned.add(
          new Entry.Report(
              state.step() + planned.size(),
              complete && until == notes.size(),
              urgent,
              notes.subList(from, until),
              from == 0 ? carried : List.of(),
              uncarried.isEmpty()));
      from = until;
    } while (from < notes.size());
  }

  private static boolean onSameKey(Note one, Note other) {
    return one instanceof Note.Said first
        && first.statement() instanceof Statement.OfKey before
        && other instanceof Note.Said second
        && second.statement() instanceof Statement.OfKey after
        && before.key().equals(after.key());
  }
}
