package dev.insitu.site.filter;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.admission.AdmissionControl;
import dev.insitu.site.catchup.CatchUpReport;
import dev.insitu.site.catchup.Rescanner;
import dev.insitu.site.catchup.RuleThrottle;
import dev.insitu.site.index.KeyEvents;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.log.Note;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.pull.PacedAnswers;
import dev.insitu.site.pull.Responder;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the filter of one lane for the site's leader, and writes that lane's part of each report.
 */
public final class LaneFilter {
  /** A claim on a key that has not been seen for this long is given up. */
  private static final long IDLE_MS = TimeUnit.DAYS.toMillis(3);

  /** With more keys than this, a claim is given up as soon as its events have expired. */
  private static final int MANY_KEYS = 1 << 20;

  /** Filtering a key takes as long as reading so many events, besides its own. */
  private static final long READS_PER_KEY = 6;

  /** A report holds at most so many keys of a withdrawal, as each may have events to push. */
  private static final int WITHDRAWN_KEYS = 512;

  /** Rules that began together would else all hold up the same beat, at every site. */
  private static final int MOST_SURVEYS = 4;

  /** The index is searched for so many keys side by side, and they all stay in the cache. */
  private static final int KEYS_AT_ONCE = 24;

  private final SiteState state;
  private final LaneCache cache;
  private final AdmissionControl admission;
  private final RuleThrottle throttle;
  private final Map<Integer, RuleFilter> rules = new TreeMap<>();
  private final Map<String, KeyFilter> keys = new LinkedHashMap<>();
  private final List<PacedAnswers.Slice> slices = new ArrayList<>();
  private final ExhibitQueue exhibits;

  /** Rules that each cost less than pushing all their events may together cost more. */
  private FilterStrategy together;

  private Recurrence recurrence = new Recurrence();
  private List<RuleState> known = List.of();
  private List<RuleFilter> enforced = List.of();

  /** Of those rules, made for each report that has a key to glance at. */
  private RuleOutline @Nullable [] outlines;

  private long accounted;
  private boolean oldestsTurn;
  private boolean searchesMostKeys;

  /** False spares each poll a look at all rules. */
  private boolean mayLag;

  // Of the new events from this number on: the rules for which all have been looked at again, and
  // how many of the keys in doubt have been filtered, with how much work.
  private long newFromSeq = -1;
  private List<RuleFilter> doubtedFor = List.of();
  private int filtered;
  private long spentUnits;

  public LaneFilter(
      SiteState state, LaneCache cache, AdmissionControl admission, RuleThrottle throttle) {
    this.throttle = throttle;
    this.admission = admission;
    this.state = state;
    this.cache = cache;
    this.exhibits = new ExhibitQueue(cache);
    this.together =
        new FilterStrategy(FilterStrategy.Mode.CLAIMING, cache.lane(), state.closedMs());
    this.accounted = cache.indexed();
  }

  /** Has the next report give this answer. */
  public void answer(PacedAnswers.Slice slice) {
    slices.add(slice);
  }

  /**
   * What the site must say of this lane now.
   *
   * @param visited keys whose turn it is to be looked at for idle claims
   * @param checks the work that keys with new events may take
   */
  public List<Note> report(
      List<Request> requests,
      boolean urgent,
      List<KeyHistory> visited,
      WorkSlice checks,
      WorkSlice rescans) {
    long nowMs = state.closedMs();
    prepare();
    if (newFromSeq != state.reportedSeq()) {
      newFromSeq = state.reportedSeq();
      doubtedFor = List.of();
      filtered = 0;
      spentUnits = 0;
    }
    doubtNewEvents();
    if (!requests.isEmpty() || !exhibits.isEmpty()) {
      new LaneRequests(state, cache, rules, enforced, this::filterOf, exhibits)
          .serve(requests, urgent);
    }
    for (PacedAnswers.Slice slice : slices) {
      RuleFilter rule = Objects.requireNonNull(rules.get(slice.pull().rule()));
      GiantKey.answer(cache, rule, filterOf(slice.pull().key()), slice);
    }
    for (KeyHistory history : visited) {
      if (isIdle(history) && !enforced.isEmpty() && responder(history.key).isCheapToRead()) {
        responder(history.key).release();
      }
    }
    Set<String> notRescanned = new HashSet<>(keys.keySet());
    withdraw(rescans);

    List<Note> notes = new ArrayList<>();
    outlines = null;
    spentUnits -= checks.spent();
    filterNewEvents(checks, notes);
    spentUnits += checks.spent();
    // Each key is let go at once, as it holds all the events that were read for it.
    for (Iterator<KeyFilter> each = keys.values().iterator(); each.hasNext(); each.remove()) {
      KeyFilter key = each.next();
      int before = notes.size();
      finish(key, notes);
      if (!notRescanned.contains(key.history().key)) {
        admission.chargeRescan(notes.size() - before);
      }
    }
    cache.markFiltered();
    account(requests.size(), notes);
    if (hasKeysLeft()) {
      return notes;
    }

    Lane lane = cache.lane();
    int surveys = 0;
    for (RuleFilter rule : enforced) {
      rule.endReport().ifPresent(allowance -> notes.add(new Note.Said(allowance)));
      if (lane.plan() == Plan.ADAPTIVE && rule.rule().untilMs() > nowMs && surveys < MOST_SURVEYS) {
        Optional<Statement> survey = rule.surveyor().poll(lane, rule.rule(), state);
        survey.ifPresent(it -> notes.add(new Note.Said(it)));
        surveys += survey.isPresent() ? 1 : 0;
      }
    }
    return notes;
  }

  /** Whether it takes a further report to account for all closed events. */
  public boolean hasKeysLeft() {
    return filtered < cache.unchecked().size();
  }

  public boolean hasLongWindow() {
    return cache.lane().withinMs() > Time.SURE_WINDOW_MS;
  }

  /** The work that the keys with new events have taken so far. */
  public long spentUnits() {
    return spentUnits;
  }

  /** Leaves the keys that are still in doubt to the backlogs of its rules. */
  public void fallBehind() {
    enforced.forEach(RuleFilter::fallBehind);
    filtered = cache.unchecked().size();
  }

  private void filterNewEvents(WorkSlice checks, List<Note> notes) {
    Iterator<Map.Entry<String, LongList>> doubted = cache.unchecked().entrySet().iterator();
    for (int done = 0; done < filtered; done++) {
      doubted.next();
    }
    while (doubted.hasNext() && !checks.isOver()) {
      List<String> some = new ArrayList<>(KEYS_AT_ONCE);
      while (doubted.hasNext() && some.size() < KEYS_AT_ONCE) {
        some.add(doubted.next().getKey());
      }
      if (searchesMostKeys) {
        cache.index().prefetch(some, state.closedMs() - cache.lane().withinMs());
      }
      int searched = 0;
      for (int i = 0; i < some.size() && !checks.isOver(); i++, filtered++) {
        searched += filterNewEvents(some.get(i), checks, notes) ? 1 : 0;
      }
      searchesMostKeys = 2 * searched > some.size();
    }
  }

  /** Returns whether that took a search for the key's earlier events. */
  private boolean filterNewEvents(String name, WorkSlice checks, List<Note> notes) {
    KeyFilter key = keys.remove(name);
    if (key == null) {
      KeyEvents events = new KeyEvents(cache, name, state.closedMs());
      if (FirstClaim.make(cache, enforced, together, events, state.closedMs(), notes)) {
        checks.charge(WorkSlice.READ_UNITS * (READS_PER_KEY + events.fresh().size()));
        return false;
      }
      key = new KeyFilter(cache, enforced, events, state.closedMs());
    }
    admission.noteReportingStep();
    finish(key, notes);
    checks.charge(WorkSlice.READ_UNITS * (READS_PER_KEY + key.events().size()));
    checks.charge(key.events().seekUnits());
    return true;
  }

  private void finish(KeyFilter key, List<Note> notes) {
    if (outlines == null
        && enforced.size() > 1
        && !cache.lane().isLong()
        && !key.events().fresh().isEmpty()) {
      outlines = RuleOutline.ofAll(enforced, cache.weigher(), state.closedMs());
    }
    key.finish(notes, outlines);
    admission.noteReportingStep();
    if (key.claimedLightly()) {
      together.recordLightClaim();
    }
  }

  public boolean lags() {
    mayLag = mayLag && enforced.stream().anyMatch(RuleFilter::lags);
    return mayLag;
  }

  public List<RuleFilter> rules() {
    return enforced;
  }

  /**
   * The next report for the rules that lag, if any of them may go on. Every closed event must have
   * been reported. The rule that has lagged longest takes turns with the one that has least left,
   * so that a rule which is a beat behind does not wait for one that is a window behind.
   */
  public List<Note> catchUp() {
    List<RuleFilter> ready = new ArrayList<>(enforced);
    ready.removeIf(rule -> !rule.lags() || rule.isPaused() || !admission.hasRoomFor(rule.rule()));
    if (ready.stream().noneMatch(RuleFilter::mayStartCatchingUp)) {
      return List.of();
    }
    oldestsTurn = !oldestsTurn;
    ready.sort(
        Comparator.comparingLong(
            rule ->
                oldestsTurn
                    ? rule.backlog().sinceMs
                    : rule.backlog().rescan.left(state.closedSeq())));
    CatchUpReport report = new CatchUpReport(state, cache, enforced);
    List<Note> notes = report.write(ready);
    admission.noteCatchUp(report.spentUnits());
    LaneRequests pulls = new LaneRequests(state, cache, rules, enforced, this::filterOf, exhibits);
    ready.forEach(rule -> pulls.recordStrays(rule, rule.takeStrays(), false));
    return notes;
  }

  private void withdraw(WorkSlice slice) {
    int mostKeys = keys.size() + state.limits().items(WITHDRAWN_KEYS);
    Rescanner.advance(
        state,
        cache,
        enforced.stream().map(RuleFilter::withdrawal).filter(Objects::nonNull).toList(),
        new Rescanner.Report() {
          @Override
          public KeyFilter open(String key) {
            return filterOf(key);
          }

          @Override
          public void close(KeyFilter filter) {}

          @Override
          public boolean mayLead(RuleFilter rule) {
            return true;
          }

          @Override
          public boolean hasRoomFor(RuleFilter rule) {
            return keys.size() < mostKeys;
          }
        },
        slice);
  }

  /** Follows the lane's rules and their strategies, and begins the rescans that they call for. */
  @SuppressWarnings("ReferenceEquality") // The cache makes a new list whenever its rules change.
  private void prepare() {
    boolean changed = known != cache.rules();
    if (changed) {
      known = cache.rules();
      // What the last rules overspent says nothing of these.
      together = new FilterStrategy(FilterStrategy.Mode.CLAIMING, cache.lane(), state.closedMs());
      recurrence = new Recurrence();
      rules.keySet().removeIf(id -> cache.rule(id) == null);
      known.forEach(
          rule ->
              rules.computeIfAbsent(rule.id(), id -> new RuleFilter(state, cache, rule, throttle)));
    }
    if (rules.values().stream().anyMatch(RuleFilter::isOnTrial)) {
      Recurrence.Finding finding = recurrence.judge(state, cache);
      rules.values().forEach(rule -> rule.judgeAllowance(finding));
    }
    boolean isHeldBack = admission.isHeldBack() || throttle.hasPausedLately();
    together.prepare(cache.indexed() - accounted, isHeldBack, state.closedMs());
    boolean pushing = rules.size() > 1 && together.mode() == FilterStrategy.Mode.PUSHING;
    // What a new rule overspends must not make the older or the cheaper ones push their events.
    boolean anyNew = pushing && rules.values().stream().anyMatch(this::isNew);
    double meanSaid =
        anyNew
            ? rules.values().stream()
                .mapToDouble(rule -> rule.strategy().recentSaid())
                .average()
                .orElse(0)
            : 0;
    // A claim serves all rules. Their allowances would then spare none, but call for broadcasts.
    boolean claimsAll =
        state.topology().roster().shares() >= Lane.MANY_SITES
            && rules.values().stream().anyMatch(RuleFilter::claimsEveryKey);
    for (RuleFilter rule : rules.values()) {
      changed |= !rule.isEnforced();
      rule.prepare(
          pushing && (!anyNew || isNew(rule) && rule.strategy().recentSaid() >= meanSaid),
          claimsAll,
          isHeldBack,
          cache,
          rules.values());
    }
    if (changed) {
      enforced = rules.values().stream().filter(RuleFilter::isEnforced).toList();
      enforced.forEach(rule -> rule.onFallenBehind = () -> mayLag = true);
      mayLag = true;
    }
  }

  private boolean isNew(RuleFilter rule) {
    return (rule.lags() || rule.rule().mayLag(state.closedMs()))
        && rule.rule().untilMs() > state.closedMs();
  }

  private KeyFilter filterOf(String key) {
    admission.noteReportingStep();
    return keys.computeIfAbsent(
        key, unused -> new KeyFilter(cache, enforced, key, state.closedMs()));
  }

  private Responder responder(String key) {
    return new Responder(cache, enforced, filterOf(key), state.closedMs());
  }

  /**
   * The cache lets events pass by what the log says. It can't know that this leader is about to
   * announce another allowance, or means to push them all.
   */
  private void doubtNewEvents() {
    if (state.reportedSeq() >= state.closedSeq()) {
      return;
    }
    List<RuleFilter> doubting = new ArrayList<>(enforced);
    doubting.removeIf(rule -> !rule.doubtsCache());
    if (doubtedFor.containsAll(doubting)) {
      return;
    }
    doubtedFor = doubting;
    filtered = 0;

    LongSet marked = new LongOpenHashSet();
    cache.unchecked().values().forEach(marked::addAll);
    cache
        .store()
        .scan(
            state.reportedSeq(),
            state.closedSeq(),
            doubting.stream().mapToLong(rule -> rule.rule().untilMs()).max().orElseThrow(),
            saved -> {
              Event event = saved.event();
              if (!cache.lane().hasKey(event)) {
                return true;
              }
              String key = cache.lane().keyOf(event);
              if (!marked.contains(saved.seq())
                  && doubting.stream()
                      .anyMatch(
                          rule ->
                              rule.rule().isRelevant(event)
                                  && (rule.pushesAll()
                                      || !cache.isSurelyUnder(
                                          rule.state(), rule.allowance(), key, event.time())))) {
                cache.markUnchecked(key, saved.seq());
              }
              return true;
            });
  }

  private void account(int requests, List<Note> notes) {
    int pushes = 0;
    int claims = 0;
    for (Note note : notes) {
      pushes += note instanceof Note.Pushed ? 1 : 0;
      claims +=
          note instanceof Note.Said said
                  && said.statement() instanceof Statement.Claim claim
                  && claim.rule() == Statement.ALL_RULES
              ? 1
              : 0;
    }

    int paced = slices.stream().mapToInt(slice -> slice.events().size()).sum();
    slices.clear();
    together.record(
        cache.indexed() - accounted,
        requests,
        Math.max(0, pushes - paced),
        claims,
        notes.size() - pushes - claims,
        state.closedMs());
    accounted = cache.indexed();
    boolean tryAllowances = together.mode() == FilterStrategy.Mode.SILENT;
    if (tryAllowances) {
      together.change(FilterStrategy.Mode.CLAIMING, state.closedMs());
    }
    for (RuleFilter rule : enforced) {
      if (tryAllowances && rule.strategy().mode() == FilterStrategy.Mode.CLAIMING) {
        rule.strategy().tryAllowance(state.closedMs());
      }
      rule.account();
    }
  }

  private boolean isIdle(KeyHistory history) {
    return history.lastSeenMs < cache.floorMs(state.closedMs())
        && history.terms.claimsOn()
        && (history.lastSeenMs < state.closedMs() - IDLE_MS
            || cache.histories().size() > MANY_KEYS);
  }
}
