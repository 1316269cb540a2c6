package dev.insitu.coordinator.marks;

import dev.insitu.coordinator.alerts.AlertFilter;
import dev.insitu.coordinator.alerts.AlertPage;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.coordinator.shard.KeyScan;
import dev.insitu.coordinator.shard.LaneState;
import dev.insitu.coordinator.shard.OpenKey;
import dev.insitu.coordinator.shard.RescanRequest;
import dev.insitu.coordinator.shard.ShardEnvironment;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Command.Mark;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a new rule's marks for the events that were sent before it came, under whatever key. Its
 * own key may be another, and then belongs to another shard, whose owner finds the marks in the
 * log.
 *
 * <p>One pass goes through what this shard holds, what the log has of its keys, and the evidence of
 * recent alerts. It can mark only the events that came with the columns of the rule's key.
 */
public final class EarlierEventMarker {
  /** What it costs to find a key or a row. */
  private static final long UNITS_PER_LOOKUP = 4_000;

  private static final long UNITS_PER_EVENT = 50;

  private static final int ROWS_AT_ONCE = 16;

  private static final int ALERT_BYTES_AT_ONCE = 16 << 10;

  /** Of a key with more events than this, about so many are tested. */
  private static final int MOST_TESTED = 1 << 16;

  /** A pass waits while so many marks do, so that it never holds up what the sites send. */
  private static final int MOST_QUEUED = 2_048;

  /** The alerts need be read only once, so this shard does it for all. */
  private static final int SHARD_FOR_ALERTS = 0;

  /** A rule that brings its tests to a lane, while its windows still reach back before it came. */
  private record Newcomer(int lane, LaneRule rule) {
    Id id() {
      return new Id(lane, rule.id());
    }
  }

  private record Id(int lane, int rule) {}

  /** A key's events from an instant on, but for so many of that instant. */
  private record Place(LaneState lane, String key, long timeMs, int skipped) {}

  private final int shard;
  private final Map<Integer, LaneState> lanes;
  private final AlertLogStateMachine alertLog;
  private final UnloggedMarks unlogged;
  private final Map<String, List<Mark>> found = new LinkedHashMap<>();

  private List<Lane> seenLanes = List.of();
  private Map<Id, Newcomer> newcomers = Map.of();

  /** Those that wait for the next pass. None sets back the pass of another. */
  private final Set<Id> due = new LinkedHashSet<>();

  private long nowMs;
  private long beat;
  private long spent;

  // For whom the pass is, and what is left of it.
  private final Set<Id> passing = new LinkedHashSet<>();
  private @Nullable KeyScan keys;
  private @Nullable Place place;
  private KnownEvents.@Nullable Cursor logged;
  private long alertOffset;
  private long alertsUntilOffset;

  public EarlierEventMarker(
      int shard, Map<Integer, LaneState> lanes, ShardEnvironment environment) {
    this.shard = shard;
    this.lanes = lanes;
    this.alertLog = environment.alertLog();
    this.unlogged = environment.proposer().marks();
  }

  /** Begins a pass if a rule has come. Call it after each update of the lanes. */
  public void update(List<EvaluationContext> contexts) {
    if (!contexts.isEmpty()) {
      nowMs = contexts.get(0).nowMs();
      beat = nowMs / contexts.get(0).beatMs();
    }
    if (contexts.size() == seenLanes.size()
        && IntStream.range(0, contexts.size())
            .allMatch(i -> contexts.get(i).lane() == seenLanes.get(i))) {
      return;
    }
    seenLanes = contexts.stream().map(EvaluationContext::lane).toList();
    Map<Id, Newcomer> before = newcomers;
    newcomers = new LinkedHashMap<>();
    for (Lane lane : seenLanes) {
      for (LaneRule rule : lane.members()) {
        Newcomer one = new Newcomer(lane.id(), rule);
        if (rule.equals(lane.starterOf(rule)) && reachesBack(one)) {
          newcomers.put(one.id(), one);
        }
      }
    }
    due.retainAll(newcomers.keySet());
    passing.retainAll(newcomers.keySet());
    repeatFor(one -> !before.containsKey(one.id()));
  }

  /** A site that is lost before it has learned of a rule may have sent more since the pass. */
  public void onSiteLost() {
    repeatFor(one -> one.rule().isPreparing());
  }

  /** The sites have restated all keys, after a takeover or an absence. */
  public void onLoaded() {
    repeatFor(this::reachesBack);
  }

  public boolean isDone() {
    return due.isEmpty() && passing.isEmpty();
  }

  /** The rules that should not become live yet. */
  public Stream<RescanRequest.Scope> unfinished() {
    return newcomers.values().stream()
        .filter(one -> one.rule().isPreparing())
        .filter(one -> due.contains(one.id()) || passing.contains(one.id()))
        .map(one -> new RescanRequest.Scope(one.lane(), one.rule().id()));
  }

  /** Does about so much work, and returns whether it could go on at once. */
  public boolean advance(long units) {
    if (isDone() || unlogged.queued() >= MOST_QUEUED) {
      return false;
    }
    for (spent = 0; spent < units && !isDone(); spent += UNITS_PER_LOOKUP) {
      if (passing.isEmpty()) {
        begin();
      } else if (place != null) {
        place = testHeld(place, units);
      } else if (keys != null) {
        boolean over =
            keys.advance(lanes, 1, (lane, key) -> place = new Place(lane, key, Time.MIN_TIME, 0));
        keys = over ? null : keys;
      } else if (logged != null) {
        logged.next(ROWS_AT_ONCE).forEach(this::testLogged);
        logged = logged.isDone() ? null : logged;
      } else if (alertOffset < alertsUntilOffset) {
        testAlerts();
      } else {
        passing.clear();
      }
    }
    found.forEach(this::handOn);
    found.clear();
    return !isDone();
  }

  private void repeatFor(Predicate<Newcomer> chosen) {
    newcomers.values().stream().filter(chosen).forEach(one -> due.add(one.id()));
  }

  private void begin() {
    passing.addAll(due);
    due.clear();
    keys = new KeyScan(KeyStateStore.Selection.WITH_EVENTS);
    place = null;
    logged = alertLog.knownEvents().ofShard(shard);
    // A site that is heard restates what its alerts have shown.
    boolean allHeard = lanes.values().stream().allMatch(it -> it.context().unheard().isEmpty());
    alertOffset = 0;
    alertsUntilOffset =
        shard == SHARD_FOR_ALERTS && !allHeard ? alertLog.records().nextOffset() : 0;
  }

  private boolean reachesBack(Newcomer one) {
    return one.rule().fromMs() + Time.EARLIEST_MS + one.rule().withinMs() > nowMs;
  }

  /** Returns where to go on, unless it is done with the key. */
  private @Nullable Place testHeld(Place from, long units) {
    if (lanes.get(from.lane().id()) != from.lane()) {
      return null;
    }
    Lane lane = from.lane().lane();
    List<PushedEvent> events = from.lane().peek(from.key()).events();
    // The lane's own marker tests all events of any other key.
    boolean isFlood = events.size() >= EventMarker.MOST_HELD;
    List<Newcomer> readers = readersOf(lane.stream().name());
    readers.removeIf(one -> one.lane() == lane.id() && !isFlood);
    int stride = 1 + events.size() / MOST_TESTED;
    int next = PushedEvent.indexOf(events, from.timeMs()) + from.skipped();
    while (next < events.size() && !readers.isEmpty()) {
      PushedEvent pushed = events.get(next);
      test(pushed.event(), MarkTarget.withKey(pushed.columns(), lane), readers);
      next += stride;
      if (spent >= units && next < events.size()) {
        long timeMs = events.get(next).timeMs();
        return new Place(
            from.lane(), from.key(), timeMs, next - PushedEvent.indexOf(events, timeMs));
      }
    }
    return null;
  }

  private void testLogged(Command.Known known) {
    spent += UNITS_PER_LOOKUP;
    LaneState state = lanes.get(known.lane());
    if (state != null) {
      Lane lane = state.lane();
      test(
          known.event(),
          MarkTarget.withKey(known.columns(), lane),
          readersOf(lane.stream().name()));
    }
  }

  private void testAlerts() {
    long sinceMs =
        newcomers.values().stream()
            .mapToLong(one -> one.rule().fromMs() - one.rule().withinMs())
            .reduce(nowMs, Math::min);
    AlertFilter recent = new AlertFilter(null, null, sinceMs, Time.MAX_TIME);
    AlertPage page =
        alertLog.records().read(recent, alertOffset, ROWS_AT_ONCE, ALERT_BYTES_AT_ONCE);
    alertOffset = page.next() > alertOffset ? page.next() : alertsUntilOffset;
    for (AlertPage.Item item : page.items()) {
      spent += UNITS_PER_LOOKUP;
      Command.Alert alert = (Command.Alert) item.record();
      List<Newcomer> readers = readersOf(alert.stream());
      for (Command.Exhibit exhibit : alert.evidence()) {
        BitSet shown = new BitSet();
        shown.set(0, exhibit.event().values().size());
        test(exhibit.event(), new Projection(shown), readers);
      }
    }
  }

  private List<Newcomer> readersOf(String stream) {
    return passing.stream()
        .map(id -> Objects.requireNonNull(newcomers.get(id)))
        .filter(one -> one.rule().rule().stream().name().equals(stream))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private void test(Event event, Projection columns, Collection<Newcomer> readers) {
    long timeMs = event.time();
    for (Newcomer reader : readers) {
      LaneRule rule = reader.rule();
      spent += UNITS_PER_EVENT;
      if (rule.reads(timeMs)
          && timeMs < nowMs + EventMarker.FARTHEST_AHEAD_MS
          && rule.rule().covers(event.site())
          && columns.covers(new Projection(rule.rule().key().columns()))) {
        WorkBudget work = WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE);
        boolean holds = rule.rule().hasKey(event) && rule.mayPassTests(event, columns, work);
        spent += work.spent();
        if (holds) {
          String key = rule.rule().keyOf(event);
          Relevance relevance = EventMarker.markedAs(rule.relevance(), timeMs, nowMs);
          spent += found.containsKey(key) ? 0 : UNITS_PER_LOOKUP;
          found
              .computeIfAbsent(key, unused -> new ArrayList<>())
              .add(new Mark(relevance, key, event.site(), timeMs, timeMs));
        }
      }
    }
  }

  private void handOn(String key, List<Mark> marks) {
    List<Mark> lacking = Mark.joined(marks).stream().filter(mark -> !isLogged(mark)).toList();
    if (!lacking.isEmpty()) {
      unlogged.add(key, lacking, beat, OpenKey.NO_BEAT);
    }
  }

  private boolean isLogged(Mark mark) {
    return alertLog
        .marks()
        .of(mark.relevance(), mark.key(), mark.site(), mark.firstMs(), mark.lastMs())
        .stream()
        .anyMatch(old -> old.firstMs() <= mark.firstMs() && old.lastMs() >= mark.lastMs());
  }
}
