package dev.insitu.coordinator.marks;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.shard.BackgroundWork;
import dev.insitu.coordinator.shard.KeyScan;
import dev.insitu.coordinator.shard.LaneState;
import dev.insitu.coordinator.shard.OpenKey;
import dev.insitu.coordinator.shard.ShardEnvironment;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command.Mark;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes the marks for the events that reach one lane of one shard, however they come: reported,
 * pulled, fetched or restated, or only named as a violation. Whoever owns the shard later then
 * holds their windows back while their site is unheard, even if it has never had the events.
 *
 * <p>Each event must be tested for each of the lane's relevances, so the work is counted, and what
 * does not fit a turn waits for the next.
 */
public final class EventMarker {
  /** What it costs to look a key's marks up in the log, and to hand on new ones. */
  private static final long UNITS_PER_TASK = 4_000;

  private static final long UNITS_PER_EVENT = 50;

  /** A new rule has about so many of a key's earlier events tested, at most. */
  static final int MOST_HELD = 4_096;

  /** A site whose clock is lost takes events that are a day ahead. Only a liar's are later. */
  static final long FARTHEST_AHEAD_MS = 25 * 3_600_000;

  /** Some events of one key at one site, which are to be tested for one relevance. */
  private static final class Task {
    final List<LaneRule> rules;
    final List<PushedEvent> events;
    final long sinceBeat;
    int next;

    Task(List<LaneRule> rules, List<PushedEvent> events, long sinceBeat) {
      this.rules = rules;
      this.events = events;
      this.sinceBeat = sinceBeat;
    }

    Relevance relevance() {
      return rules.get(0).relevance();
    }

    SiteId site() {
      return events.get(0).site();
    }

    boolean isDone() {
      return next == events.size();
    }
  }

  private final LaneState lane;
  private final SentMarks logged;
  private final UnloggedMarks unlogged;

  /** By key, in the order of their turns. */
  private final Map<String, List<Task>> tasks = new LinkedHashMap<>();

  private Map<Relevance, List<LaneRule>> rulesByRelevance;

  /** Goes through the events that were here before a rule joined the lane. */
  private @Nullable KeyScan scan;

  EventMarker(LaneState lane, ShardEnvironment environment) {
    this.lane = lane;
    this.logged = environment.alertLog().marks();
    this.unlogged = environment.proposer().marks();
    this.rulesByRelevance = byRelevance(lane.lane());
  }

  public void onLaneChanged() {
    Map<Relevance, List<LaneRule>> before = rulesByRelevance;
    rulesByRelevance = byRelevance(lane.lane());
    if (!before.keySet().containsAll(rulesByRelevance.keySet())) {
      scan = new KeyScan(KeyStateStore.Selection.WITH_EVENTS);
    }
  }

  /** Takes a site's statements on one key. A replay from the beat would bring them again. */
  public void take(SiteId site, List<Statement.OfKey> own, long sinceBeat) {
    List<PushedEvent> events = new ArrayList<>(0);
    for (Statement.OfKey statement : own) {
      if (statement instanceof Statement.Push push) {
        events.add(PushedEvent.of(lane.lane(), site, push));
      } else if (statement instanceof Statement.Raise raise) {
        markViolation(site, raise, sinceBeat);
      }
    }
    add(own.get(0).key(), events, sinceBeat);
  }

  /** Does about so much work, and returns whether there is more. */
  public boolean advance(long units) {
    for (long left = units; left > 0 && !isIdle(); ) {
      if (!tasks.isEmpty()) {
        String key = tasks.keySet().iterator().next();
        left -= work(key, task -> true, left);
        // The other keys go before what is left of this one.
        List<Task> rest = tasks.remove(key);
        if (rest != null) {
          tasks.put(key, rest);
        }
      } else if (scan != null) {
        left -= UNITS_PER_TASK;
        scan =
            scan.advance(Map.of(lane.id(), lane), 1, (unused, key) -> addHeld(key)) ? null : scan;
      }
    }
    return !isIdle();
  }

  /**
   * Marks the key's events for a rule out of their turn, as a verdict is about to show them.
   * Returns false if they are too many for now.
   */
  public boolean catchUp(String key, LaneRule rule) {
    Predicate<Task> own = task -> task.relevance().equals(rule.relevance());
    if (tasks.containsKey(key)) {
      work(key, own, BackgroundWork.INLINE_UNITS);
    }
    return tasks.getOrDefault(key, List.of()).stream().noneMatch(own);
  }

  /** A replay from this beat would bring all events again that have yet to be marked. */
  public long sinceBeat() {
    return tasks.values().stream()
        .flatMap(List::stream)
        .mapToLong(task -> task.sinceBeat)
        .reduce(OpenKey.NO_BEAT, Math::min);
  }

  /** The events that wait here may have been dropped from their key. */
  public void addHeldBytes(long[] bySeat) {
    for (List<Task> own : tasks.values()) {
      Map<List<PushedEvent>, Task> shared = new IdentityHashMap<>();
      own.forEach(task -> shared.put(task.events, task));
      for (Task task : shared.values()) {
        bySeat[task.site().seat()] += (long) KeyStateStore.OBJECT_BYTES * task.events.size();
      }
    }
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
    bySite.values().forEach(events -> add(key, events, OpenKey.NO_BEAT));
  }

  private void add(String key, List<PushedEvent> events, long sinceBeat) {
    if (!events.isEmpty()) {
      List<Task> own = tasks.computeIfAbsent(key, unused -> new ArrayList<>());
      rulesByRelevance.values().forEach(rules -> own.add(new Task(rules, events, sinceBeat)));
    }
  }

  /** Works on the chosen tasks of a key, and returns the units that this took. */
  private long work(String key, Predicate<Task> chosen, long mostUnits) {
    List<Task> own = Objects.requireNonNull(tasks.get(key));
    List<Mark> marks = new ArrayList<>();
    long sinceBeat = OpenKey.NO_BEAT;
    long units = 0;
    for (int i = 0; i < own.size() && units < mostUnits; i++) {
      if (chosen.test(own.get(i))) {
        units += test(key, own.get(i), mostUnits - units, marks);
        sinceBeat = Math.min(sinceBeat, own.get(i).sinceBeat);
      }
    }
    own.removeIf(Task::isDone);
    if (own.isEmpty()) {
      tasks.remove(key);
    }
    if (!marks.isEmpty()) {
      handOn(key, marks, sinceBeat);
    }
    return units;
  }

  /** Adds a mark for each relevant event that the log lacks, and returns the units that it took. */
  private long test(String key, Task task, long mostUnits, List<Mark> marks) {
    String site = task.site().name();
    long units = 0;
    List<Mark> near = List.of();
    Span looked = null;
    Relevance relevance = task.relevance();
    do {
      PushedEvent pushed = task.events.get(task.next++);
      long timeMs = pushed.timeMs();
      LaneRule rule = readerOf(pushed, task.rules);
      units += UNITS_PER_EVENT;
      if (rule == null || !mayCount(timeMs)) {
        continue;
      }
      Relevance own = markedAs(task.relevance(), timeMs, lane.context().nowMs());
      if (looked == null || !looked.contains(new Span(timeMs, timeMs)) || !own.equals(relevance)) {
        relevance = own;
        looked = new Span(timeMs - Time.COARSE_GRAIN_MS, timeMs + Time.COARSE_GRAIN_MS);
        near = logged.of(relevance, key, site, looked.firstMs(), looked.lastMs());
        units += UNITS_PER_TASK;
      }
      if (near.stream().noneMatch(mark -> mark.meets(timeMs, timeMs))) {
        units += rule.units(pushed.event());
        if (rule.evaluator().isRelevant(pushed.event())) {
          marks.add(new Mark(relevance, key, site, timeMs, timeMs));
        }
      }
    } while (!task.isDone() && units < mostUnits);
    return units;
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

  /** One of the rules for which the event has come with all its columns. */
  private static @Nullable LaneRule readerOf(PushedEvent pushed, List<LaneRule> rules) {
    for (LaneRule rule : rules) {
      if (pushed.columns().covers(rule.columns())) {
        return rule;
      }
    }
    return null;
  }

  private static Map<Relevance, List<LaneRule>> byRelevance(Lane lane) {
    return lane.members().stream()
        .collect(
            Collectors.groupingBy(LaneRule::relevance, LinkedHashMap::new, Collectors.toList()));
  }
}
