package dev.insitu.coordinator.verdict;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeyEvaluation;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.ListedWindows;
import dev.insitu.coordinator.lane.Obligation;
import dev.insitu.coordinator.lane.OpenKey;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.BackgroundWork;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.PendingWindow.Cursor;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one lane's part of the {@link ListedWindows} in step with the evaluations of its keys. No
 * alert depends on that, so it is done in small steps , as overdue work.
 */
public final class PendingLister {
  private static final int WINDOWS_PER_STEP = 16;

  /** Removing a window costs little. */
  private static final int ROWS_PER_STEP = 256;

  private static final int BYTES_PER_CHANGE = 144;

  /** One key under one member of the lane. */
  private record Subject(int rule, String key) {
    @Override
    public int hashCode() {
      return Objects.hash(rule, KeyedHash.of(key));
    }
  }

  /** Ends that have waited for their listing since an instant. */
  private record Change(Span ends, long sinceMs) {
    Change with(Change later) {
      return new Change(ends.hull(later.ends), sinceMs);
    }
  }

  private final LaneEvaluator evaluator;
  private final LaneState lane;
  private final ListedWindows listed;

  /** The ends that have been evaluated since they were last listed, in the order of their turns. */
  private final Map<Subject, Change> changed = new LinkedHashMap<>();

  /** Those of them whose keys hold a hit, and which have yet to have a turn. They go first. */
  private final Set<Subject> hits = new LinkedHashSet<>();

  /**
   * By key and rule, the listed ends that wait for the key's next evaluation. The key may have been
   * closed and opened again since they were listed, and then knows nothing of them.
   */
  private final Map<String, Map<Integer, Span>> awaited = new HashMap<>();

  /** The rules with windows that stay listed until the heard sites have caught up. */
  private final Set<Integer> catchingUp = new HashSet<>(0);

  public PendingLister(LaneEvaluator evaluator, ListedWindows listed) {
    this.evaluator = evaluator;
    this.lane = evaluator.state;
    this.listed = listed;
  }

  /** Notes that the key's windows with these ends may have become pending, or ceased to be. */
  public void onEvaluated(OpenKey key, @Nullable Span ends) {
    if (ends != null) {
      key.listedRules.forEach((int rule) -> noteChange(rule, key, ends));
    }
    Map<Integer, Span> earlier = awaited.remove(key.state.key);
    if (earlier != null) {
      earlier.forEach((rule, listedEnds) -> noteChange(rule, key, listedEnds));
    }
  }

  /** The same under the rule with this id alone. */
  public void onChanged(OpenKey key, int rule, @Nullable Span ends) {
    if (ends != null && key.listedRules.contains(rule)) {
      noteChange(rule, key, ends);
    }
  }

  private void noteChange(int rule, OpenKey key, Span ends) {
    Subject subject = new Subject(rule, key.state.key);
    changed.merge(subject, new Change(ends, lane.context().nowMs()), Change::with);
    if (key.holdsHit) {
      hits.add(subject);
    }
  }

  private void awaitEvaluation(LaneRule rule, String key, Span ends) {
    awaited
        .computeIfAbsent(key, unused -> new TreeMap<>())
        .merge(rule.id(), ends, (one, more) -> one.hull(more));
  }

  /** About the heap that the windows take which have yet to be listed. */
  public long heapBytes() {
    return (long) BYTES_PER_CHANGE * (changed.size() + awaited.size());
  }

  public boolean hasDue() {
    return !changed.isEmpty();
  }

  /** Returns true once when the windows that were kept during a catch-up can be judged. */
  public boolean takeCatchUp() {
    return catchingUp.removeIf(
        id -> {
          LaneRule rule = lane.lane().member(id);
          return rule == null || lane.context().keepsUp(rule);
        });
  }

  /** The keys whose pending windows may not be listed yet. */
  public Stream<String> dueKeys() {
    return changed.keySet().stream().map(Subject::key);
  }

  /** Since when the key has waited for its listing under a rule, or {@link Time#MAX_TIME}. */
  public long dueSinceMs(LaneRule rule, String key) {
    Change change = changed.isEmpty() ? null : changed.get(new Subject(rule.id(), key));
    return change == null ? Time.MAX_TIME : change.sinceMs();
  }

  /** Lists some windows of the next key, and returns the work that their probabilities took. */
  public long advanceNext() {
    Subject subject = (hits.isEmpty() ? changed.keySet() : hits).iterator().next();
    hits.remove(subject);
    Change change = Objects.requireNonNull(changed.remove(subject));
    Span ends = change.ends();
    LaneRule rule = lane.lane().member(subject.rule());
    Span own = rule == null ? null : ends.within(rule.fromMs(), rule.untilMs() - 1);
    if (rule == null || own == null || own.isEmpty()) {
      return 0;
    }
    if (!lane.coverage().isComplete(subject.key())) {
      // A site that has just returned makes the key incomplete, and has it evaluated again.
      if (lane.openKey(subject.key()) != null && !read(rule, subject.key(), own, 1).isEmpty()) {
        awaitEvaluation(rule, subject.key(), own);
      }
      return 0;
    }
    WorkBudget work = WorkBudget.of(4 * BackgroundWork.INLINE_UNITS);
    long lastMs = list(rule, subject.key(), own, work);
    if (lastMs < own.lastMs()) {
      changed.put(subject, new Change(new Span(lastMs + 1, own.lastMs()), change.sinceMs()));
    }
    return work.spent();
  }

  /** Lists the first of these ends anew, and returns the last that it has got to. */
  private long list(LaneRule rule, String name, Span ends, WorkBudget work) {
    List<PendingWindow> before = read(rule, name, ends, ROWS_PER_STEP);
    long lastMs = before.size() < ROWS_PER_STEP ? ends.lastMs() : lastOf(before).endMs();
    OpenKey key = lane.openKey(name);
    List<PendingWindow> found = List.of();
    if (key == null ? isParked(name) : isInBackground(key, rule)) {
      // It will be evaluated again. One that was parked before its turn here must not wait for
      // room.
      lane.parked().resume(name);
      if (!before.isEmpty()) {
        awaitEvaluation(rule, name, ends);
      }
      return ends.lastMs();
    } else if (key != null && !lane.context().unheard().isEmpty()) {
      try {
        found = find(rule, key, new Span(ends.firstMs(), lastMs), work);
        key.holdsHit |= found.stream().anyMatch(window -> ListedWindows.isHit(rule, window));
      } catch (RuntimeException stop) {
        rule.noteStop(stop);
        listAsEvaluating(rule, key, ends);
        return ends.lastMs();
      }
    }
    boolean areAll = found.size() < WINDOWS_PER_STEP && !work.wasExceeded();
    long doneMs = areAll || found.isEmpty() ? lastMs : lastOf(found).endMs();
    Predicate<PendingWindow> isKept = window -> key != null && isInProgress(rule, key, window);
    List<PendingWindow> done = before.stream().filter(window -> window.endMs() <= doneMs).toList();
    replace(rule, done, found, isKept);
    done.stream()
        .filter(isKept)
        .forEach(window -> awaitEvaluation(rule, name, new Span(window.endMs(), window.endMs())));
    return doneMs;
  }

  /** A window whose site has returned stays listed until it has its alert, or is ruled out. */
  private boolean isInProgress(LaneRule rule, OpenKey key, PendingWindow window) {
    Span ends = key.inProgressUnder(rule);
    return ends != null
        && ends.contains(new Span(window.endMs(), window.endMs()))
        && evaluator.isUndecided(rule, window);
  }

  private static boolean isInBackground(OpenKey key, LaneRule rule) {
    Obligation owed = key.of(rule.id());
    return owed != null && owed.background != null;
  }

  private boolean isParked(String key) {
    return !lane.parked().isEmpty() && lane.peek(key).parked != null;
  }

  private List<PendingWindow> find(LaneRule rule, OpenKey key, Span ends, WorkBudget work) {
    Span open =
        ends.within(Math.max(key.openFromMs(), lane.context().horizonMs()), Time.MAX_TIME - 1);
    if (open.isEmpty()) {
      return List.of();
    }
    return KeyEvaluation.listPending(
        evaluator.input(key, rule, open),
        WINDOWS_PER_STEP,
        key.state.events().size() > KeyEvaluation.COSTLY
            ? lastListedMs(
                rule, key, new Span(open.firstMs() - rule.withinMs(), open.firstMs() - 1))
            : Time.MIN_TIME,
        work);
  }

  /**
   * One window stands for those of a key that are too costly to list, and says so. It is the first
   * if it can be, since all are listed anew when that one is decided or expires.
   */
  private void listAsEvaluating(LaneRule rule, OpenKey key, Span costly) {
    Span live = Span.from(lane.context().horizonMs());
    Span pending = key.pendingUnder(rule);
    if (pending == null
        || read(rule, key.state.key, live, ROWS_PER_STEP).stream()
            .anyMatch(window -> window.evaluating() && evaluator.isUndecided(rule, window))) {
      return;
    }
    Span ends = costly.within(pending.firstMs(), pending.lastMs());
    List<PushedEvent> events =
        ends.isEmpty()
            ? List.of()
            : PushedEvent.between(key.state.events(), ends.firstMs(), ends.lastMs());
    if (!events.isEmpty()) {
      List<String> sites = lane.context().unheardNames();
      listed.change(
          Stream.of(events.get(0), lastOf(events))
              .map(
                  end ->
                      new PendingWindow(
                          rule.rule().name(), key.state.key, end.timeMs(), 0, sites, true))
              .filter(window -> evaluator.isUndecided(rule, window))
              .limit(1)
              .map(window -> window.listedBy(rule.rule()))
              .toList());
    }
  }

  /**
   * The last end in a window's span that stands for others, or {@link Time#MIN_TIME}. Only the
   * windows that are not costly come before the first such end.
   */
  private long lastListedMs(LaneRule rule, OpenKey key, Span ends) {
    return read(rule, key.state.key, ends, KeyEvaluation.COSTLY + WINDOWS_PER_STEP).stream()
        .filter(window -> window.evaluating() && evaluator.isUndecided(rule, window))
        .mapToLong(PendingWindow::endMs)
        .reduce(Time.MIN_TIME, Math::max);
  }

  private void replace(
      LaneRule rule,
      List<PendingWindow> before,
      List<PendingWindow> found,
      Predicate<PendingWindow> isKept) {
    Map<Long, PendingWindow> after = new TreeMap<>();
    found.forEach(window -> after.put(window.endMs(), window.listedBy(rule.rule())));
    for (PendingWindow old : before) {
      PendingWindow later = after.get(old.endMs());
      if (!old.waitingFor().isEmpty()
          && !old.isListedByAnother(rule.rule())
          && (awaitsCatchUp(rule, old) || knewMore(rule, old))) {
        after.put(old.endMs(), later == null ? old : both(old, later).listedBy(rule.rule()));
      } else if (later == null && !isKept.test(old)) {
        after.put(old.endMs(), old.decided());
      }
    }
    List<PendingWindow> changes = new ArrayList<>(after.values());
    changes.removeAll(before);
    listed.change(changes);
  }

  /** In a lane that has begun anew, the heard sites may have yet to tell of the window again. */
  private boolean awaitsCatchUp(LaneRule rule, PendingWindow window) {
    EvaluationContext context = lane.context();
    boolean awaits =
        !context.keepsUp(rule)
            && window.waitingFor().stream().anyMatch(context.unheardNames()::contains)
            && evaluator.isUndecided(rule, window);
    if (awaits) {
      catchingUp.add(rule.id());
    }
    return awaits;
  }

  /**
   * Whether the owner that listed the window may have had what this one can't ask for: the claims
   * of a site that it waits for, or the event that ends it.
   */
  private boolean knewMore(LaneRule rule, PendingWindow window) {
    EvaluationContext context = lane.context();
    List<SiteId> absent =
        context.unheard().stream()
            .filter(
                site ->
                    context.lacksReports(site, window.key())
                        || context.allowances().isUnchecked(rule, site))
            .toList();
    if (absent.isEmpty() || window.endMs() < context.horizonMs()) {
      return false;
    }
    return absent.stream().anyMatch(site -> window.waitingFor().contains(site.name()))
        || PushedEvent.between(lane.peek(window.key()).events(), window.endMs(), window.endMs())
            .isEmpty();
  }

  private PendingWindow both(PendingWindow old, PendingWindow later) {
    List<String> sites =
        Stream.concat(old.waitingFor().stream(), later.waitingFor().stream())
            .filter(lane.context().unheardNames()::contains)
            .distinct()
            .toList();
    return new PendingWindow(
        old.rule(),
        old.key(),
        old.endMs(),
        Math.max(old.atLeast(), later.atLeast()),
        sites,
        old.evaluating() || later.evaluating());
  }

  private List<PendingWindow> read(LaneRule rule, String key, Span ends, int limit) {
    String name = rule.rule().name();
    return listed.read(
        new Cursor(name, key, ends.firstMs() - 1), new Cursor(name, key, ends.lastMs()), limit);
  }

  private static <T> T lastOf(List<T> list) {
    return list.get(list.size() - 1);
  }
}
