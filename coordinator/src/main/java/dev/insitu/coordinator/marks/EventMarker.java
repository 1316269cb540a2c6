package dev.insitu.coordinator.marks;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.shard.BackgroundWork;
import dev.insitu.coordinator.shard.KeyScan;
import dev.insitu.coordinator.shard.LaneState;
import dev.insitu.coordinator.shard.OpenKey;
import dev.insitu.coordinator.shard.ShardBatch;
import dev.insitu.coordinator.shard.ShardEnvironment;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SeatBytes;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command.Mark;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes the marks for the events that reach one lane of one shard, however they come: reported,
 * pulled, fetched or restated, or only named as a violation. Whoever owns the shard later then
 * holds their windows back while their site is unheard, even if it has never had the events.
 *
 * <p>Each event must be tested for each {@link MarkTarget}, so the work is counted, and what does
 * not fit a turn waits for the next.
 */
public final class EventMarker {
  /** What it costs to look a key's marks up in the log, or to find a key. */
  private static final long UNITS_PER_LOOKUP = 4_000;

  private static final long UNITS_PER_MARK = 500;
  private static final long UNITS_PER_EVENT = 50;

  /** A new rule has about so many of a key's earlier events tested, at most. */
  static final int MOST_HELD = 4_096;

  /** A site whose clock is lost takes events that are a day ahead. Only a liar's are later. */
  static final long FARTHEST_AHEAD_MS = 25 * 3_600_000;

  /** Some events of one key at one site, and how far they have been tested for each target. */
  private static final class Task {
    final List<PushedEvent> events;
    final List<MarkTarget> targets;
    final int[] tested;
    final long sinceBeat;

    /** False for events that are sent for the first time, which saves reading the store. */
    final boolean mayBeLogged;

    int targetsLeft;

    Task(List<PushedEvent> events, List<MarkTarget> targets, long sinceBeat, boolean mayBeLogged) {
      this.events = events;
      this.targets = targets;
      this.tested = new int[targets.size()];
      this.sinceBeat = sinceBeat;
      this.mayBeLogged = mayBeLogged;
      this.targetsLeft = targets.size();
    }
  }

  private final LaneState lane;
  private final Supplier<List<MarkTarget>> targets;
  private final SentMarks logged;
  private final UnloggedMarks unlogged;

  /** By key, in the order of their turns. */
  private final Map<String, List<Task>> tasks = new LinkedHashMap<>();

  /** The events that wait here may have been dropped from their key. */
  private final SeatBytes heldBytes = new SeatBytes();

  private Set<Relevance> relevances;

  // The columns that the last event has come with, and those that were thereby known.
  private @Nullable Projection lastSent;
  private @Nullable Projection lastKnown;

  /** Goes through the events that were here before a rule joined the lane. */
  private @Nullable KeyScan scan;

  EventMarker(LaneState lane, Supplier<List<MarkTarget>> targets, ShardEnvironment environment) {
    this.lane = lane;
    this.targets = targets;
    this.logged = environment.alertLog().marks();
    this.unlogged = environment.proposer().marks();
    this.relevances = relevancesOf(lane.lane());
  }

  public void onLaneChanged() {
    Set<Relevance> before = relevances;
    relevances = relevancesOf(lane.lane());
    if (!before.containsAll(relevances)) {
      scan = new KeyScan(KeyStateStore.Selection.WITH_EVENTS);
    }
  }

  /** Takes a site's statements on one key. A replay from the beat would bring them again. */
  public void take(ShardBatch.Statements from, List<Statement.OfKey> own, long sinceBeat) {
    List<PushedEvent> events = new ArrayList<>(0);
    boolean mayBeLogged =
        from.kind() != ShardBatch.Kind.NEWS && from.kind() != ShardBatch.Kind.ANSWERS;
    for (Statement.OfKey statement : own) {
      if (statement instanceof Statement.Push push) {
        events.add(PushedEvent.of(lane.lane(), from.site(), push));
        mayBeLogged |= push.replaces() != null;
      } else if (statement instanceof Statement.Raise raise) {
        markViolation(from.site(), raise, sinceBeat);
      }
    }
    if (!events.isEmpty()) {
      add(own.get(0).key(), new Task(events, targets.get(), sinceBeat, mayBeLogged));
    }
  }

  /** Does about so much work, and returns whether there is more. */
  public boolean advance(long units) {
    for (long left = units; left > 0 && !isIdle(); ) {
      if (!tasks.isEmpty()) {
        String key = tasks.keySet().iterator().next();
        left -= work(key, target -> true, left);
        // The other keys go before what is left of this one.
        List<Task> rest = tasks.remove(key);
        if (rest != null) {
          tasks.put(key, rest);
        }
      } else if (scan != null) {
        left -= UNITS_PER_LOOKUP;
        scan =
            scan.advance(Map.of(lane.id(), lane), 1, (unused, key) -> addHeld(key)) ? null : scan;
      }
    }
    return !isIdle();
  }

  /** Whether some of the key's events have yet to be marked. */
  public boolean isMarking(String key) {
    return tasks.containsKey(key);
  }

  /**
   * Marks the key's events for a rule out of their turn, as a verdict is about to show them.
   * Returns false if they are too many for now.
   */
  public boolean catchUp(String key, LaneRule rule) {
    if (!isMarking(key)) {
      return true;
    }
    // The work stops short of its limit only if none is left.
    Predicate<MarkTarget> own = target -> target.relevance.equals(rule.relevance());
    return work(key, own, BackgroundWork.INLINE_UNITS) < BackgroundWork.INLINE_UNITS;
  }

  /** A replay from this beat would bring all events again that have yet to be marked. */
  public long sinceBeat() {
    return tasks.values().stream()
        .flatMap(List::stream)
        .mapToLong(task -> task.sinceBeat)
        .reduce(OpenKey.NO_BEAT, Math::min);
  }

  public void addHeldBytes(long[] bySeat) {
    heldBytes.addTo(bySeat);
  }

  /** The site has tested that event itself. */
  private void markViolation(SiteId site, Statement.Raise raise, long sinceBeat) {
    long timeMs = raise.violationMs();
    LaneRule rule = mayCount(timeMs) ? lane.lane().member(raise.rule()) : null;
    if (rule != null) {
      Mark mark =
          new Mark(
              markedAs(rule.relevance(), timeMs, lane.context().nowMs()),
              raise.key(),
              site.name(),
              timeMs,
              timeMs);
      handOn(raise.key(), List.of(mark), sinceBeat);
    }
  }

  private void handOn(String key, List<Mark> marks, long sinceBeat) {
    EvaluationContext context = lane.context();
    unlogged.add(key, marks, context.nowMs() / context.beatMs(), sinceBeat);
  }

  private boolean isIdle() {
    return tasks.isEmpty() && scan == null;
  }

  /** A flood has so many events that some of them will do, evenly spread and with the last. */
  private void addHeld(String key) {
    List<PushedEvent> held = lane.peek(key).events();
    Map<SiteId, List<PushedEvent>> bySite = new LinkedHashMap<>();
    for (int i = held.size() - 1; i >= 0; i -= 1 + held.size() / MOST_HELD) {
      PushedEvent pushed = held.get(i);
      bySite.computeIfAbsent(pushed.site(), unused -> new ArrayList<>()).add(pushed);
    }
    List<MarkTarget> own =
        targets.get().stream().filter(target -> relevances.contains(target.relevance)).toList();
    bySite.values().forEach(events -> add(key, new Task(events, own, OpenKey.NO_BEAT, true)));
  }

  private void add(String key, Task task) {
    tasks.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(task);
    count(task, 1);
  }

  private void count(Task task, int sign) {
    heldBytes.add(
        task.events.get(0).site().seat(),
        (long) sign * KeyStateStore.OBJECT_BYTES * task.events.size());
  }

  /** Tests a key's events for the chosen targets, and returns the units that this took. */
  private long work(String key, Predicate<MarkTarget> chosen, long mostUnits) {
    List<Task> own = Objects.requireNonNull(tasks.get(key));
    WorkBudget work = WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE);
    for (int i = 0; i < own.size() && work.spent() < mostUnits; i++) {
      Task task = own.get(i);
      for (int target = 0; target < task.tested.length && work.spent() < mostUnits; target++) {
        if (task.tested[target] < task.events.size() && chosen.test(task.targets.get(target))) {
          test(key, task, target, mostUnits, work);
        }
      }
      if (task.targetsLeft == 0) {
        count(task, -1);
      }
    }
    own.removeIf(task -> task.targetsLeft == 0);
    if (own.isEmpty()) {
      tasks.remove(key);
    }
    return work.spent();
  }

  /** Hands on a mark for each event that holds a window, unless the log is known to have one. */
  private void test(String sentKey, Task task, int number, long mostUnits, WorkBudget work) {
    MarkTarget target = task.targets.get(number);
    SentMarks.Probe probe =
        task.mayBeLogged ? logged.newProbe(() -> work.charge(UNITS_PER_LOOKUP)) : null;
    List<Mark> run = new ArrayList<>(1);
    do {
      PushedEvent pushed = task.events.get(task.tested[number]++);
      long timeMs = pushed.timeMs();
      work.charge(UNITS_PER_EVENT);
      String key =
          mayCount(timeMs) ? target.heldKey(sentKey, pushed.event(), knownOf(pushed), work) : null;
      if (key != null) {
        Relevance relevance = markedAs(target.relevance, timeMs, lane.context().nowMs());
        Mark mark = new Mark(relevance, key, pushed.site().name(), timeMs, timeMs);
        if (probe == null || !probe.isLogged(mark)) {
          if (!run.isEmpty() && !run.get(0).key().equals(key)) {
            handOn(run, task.sinceBeat, work);
          }
          run.add(mark);
        }
      }
    } while (task.tested[number] < task.events.size() && work.spent() < mostUnits);
    handOn(run, task.sinceBeat, work);
    task.targetsLeft -= task.tested[number] == task.events.size() ? 1 : 0;
  }

  /** Empties a list of marks of one key. */
  private void handOn(List<Mark> run, long sinceBeat, WorkBudget work) {
    if (!run.isEmpty()) {
      work.charge(UNITS_PER_MARK);
      handOn(run.get(0).key(), Mark.joined(run), sinceBeat);
      run.clear();
    }
  }

  private Projection knownOf(PushedEvent pushed) {
    if (lastKnown == null || !pushed.columns().equals(lastSent)) {
      lastSent = pushed.columns();
      lastKnown = MarkTarget.withKey(lastSent, lane.lane());
    }
    return lastKnown;
  }

  /**
   * A version that is put later answers only for windows that end later still. If such a window
   * meets a mark of past events, it therefore holds the last of them, however short it is.
   */
  static Relevance markedAs(Relevance relevance, long timeMs, long nowMs) {
    boolean ahead = timeMs > nowMs + Time.CLOCK_TOLERANCE_MS;
    return ahead ? relevance.ahead() : relevance;
  }

  private boolean mayCount(long timeMs) {
    long nowMs = lane.context().nowMs();
    return timeMs > nowMs - Time.KEPT_MS - lane.lane().withinMs()
        && timeMs < nowMs + FARTHEST_AHEAD_MS;
  }

  private static Set<Relevance> relevancesOf(Lane lane) {
    return lane.members().stream().map(LaneRule::relevance).collect(Collectors.toSet());
  }
}
