package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.work.Blocker;
import dev.insitu.coordinator.work.SortedQueue;
import dev.insitu.coordinator.work.Triage;
import dev.insitu.coordinator.work.WorkClass;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The table of what one lane of one shard owes. Each {@link Obligation} is indexed by what it waits
 * for, so a beat or a timeout wakes only its own waiters, and no question takes a walk.
 *
 * <p>Those that wait for their turn queue in <em>flows</em>, which take turns within each {@link
 * WorkClass}. Each rule has its own flows, and so has the news that concerns all rules. So a rule
 * with very many keys delays no other, and nor does a {@link Kind} of key.
 */
public final class Obligations {
  private enum Kind {
    /** A takeover fills this one, which an alert then passes only once. */
    SHORT_REPORT,
    URGENT_PULL,
    /** A flood fills one of these two, and so delays few keys but its own. */
    BULK_OF_SEVERAL_SITES,
    BULK_OF_ONE_SITE,

    POSTPONED
  }

  private record Flow(int rule, Kind kind) {}

  /** The obligations under one rule. */
  private static final class Rows {
    /** Each by {@link Obligation#owedSinceMs}. */
    final Map<Blocker, SortedQueue<Obligation>> byBlocker = new EnumMap<>(Blocker.class);

    final SortedQueue<Obligation> byBeat = new SortedQueue<>();
    final SortedQueue<Obligation> byLag = new SortedQueue<>();

    Rows() {
      for (Blocker blocker : Blocker.values()) {
        byBlocker.put(blocker, new SortedQueue<>());
      }
    }

    SortedQueue<Obligation> of(Blocker blocker) {
      return Objects.requireNonNull(byBlocker.get(blocker));
    }

    boolean isEmpty() {
      for (SortedQueue<Obligation> queue : byBlocker.values()) {
        if (queue.size() > 0) {
          return false;
        }
      }
      return true;
    }
  }

  private static final List<Triage> STAGES = List.of(Triage.values());

  private final LaneState lane;
  private final Int2ObjectMap<Rows> byRule = new Int2ObjectLinkedOpenHashMap<>();

  /** The ids of the rules that may owe something. Of hundreds, those are a few. */
  private final IntSortedSet owing = new IntAVLTreeSet();

  private final SortedQueue<Obligation> timers = new SortedQueue<>();

  /**
   * By class and stage, in the order of their next turns. Each is sorted by when its obligations
   * woke.
   */
  private final List<Map<Flow, SortedQueue<Obligation>>> flows =
      Stream.<Map<Flow, SortedQueue<Obligation>>>generate(LinkedHashMap::new)
          .limit((long) WorkClass.values().length * STAGES.size())
          .toList();

  /** A bit for each of those that has a flow. A shard asks about all of them for each step. */
  private int withFlows;

  Obligations(LaneState lane) {
    this.lane = lane;
  }

  // Changes.

  /** Gives it a turn. If it has been waiting for one, it keeps its place in time. */
  void wake(Obligation owed) {
    EvaluationContext context = lane.context();
    Kind kind = kindOf(owed, context);
    WorkClass workClass = classOf(owed, kind, context);
    // Its time in a lower class would count as a delay of live work.
    long wokenMs =
        owed.byTurn == null || workClass.compareTo(owed.workClass) < 0
            ? context.nowMs()
            : owed.byTurn.at;
    owed.workClass = workClass;

    owed.sinceMs = Math.min(owed.sinceMs, wokenMs);
    int position = positionOf(workClass, stageOf(owed));
    withFlows |= 1 << position;
    SortedQueue<Obligation> flow =
        flows
            .get(position)
            .computeIfAbsent(new Flow(owed.rule, kind), unused -> new SortedQueue<>());
    owed.byTurn = SortedQueue.move(owed.byTurn, flow, wokenMs, owed);
    index(owed, OpenKey.NO_BEAT, Time.MAX_TIME);
  }

  /** Its turn has come. It must then be woken, filed or removed. */
  public void take(Obligation owed) {
    owed.byTurn = SortedQueue.move(owed.byTurn, null, 0, owed);
  }

  /** Indexes it by what it waits for now. */
  void file(Obligation owed) {
    if (owed.isDue()) {
      wake(owed);
    } else {
      long beat = owed.wakeBeat == Obligation.NEXT_MOVE ? OpenKey.NO_BEAT : owed.wakeBeat;
      index(owed, beat, owed.wakeAtMs(lane.context()));
    }
  }

  void remove(Obligation owed) {
    take(owed);
    owed.leaveLine();
    owed.byBlocker = SortedQueue.move(owed.byBlocker, null, 0, owed);
    owed.byBeat = SortedQueue.move(owed.byBeat, null, 0, owed);
    owed.byTimer = SortedQueue.move(owed.byTimer, null, 0, owed);
    owed.byLag = SortedQueue.move(owed.byLag, null, 0, owed);
  }

  private void index(Obligation owed, long beat, long atMs) {
    Rows rows = rows(owed.rule);
    owing.add(owed.rule);
    long lagMs = owed.behindSinceMs;
    owed.byBlocker =
        SortedQueue.move(owed.byBlocker, rows.of(owed.blocker()), owed.owedSinceMs(), owed);
    owed.byBeat =
        SortedQueue.move(owed.byBeat, beat == OpenKey.NO_BEAT ? null : rows.byBeat, beat, owed);
    owed.byTimer = SortedQueue.move(owed.byTimer, atMs < Time.MAX_TIME ? timers : null, atMs, owed);
    owed.byLag =
        SortedQueue.move(owed.byLag, lagMs < Time.MAX_TIME ? rows.byLag : null, lagMs, owed);
  }

  private Triage stageOf(Obligation owed) {
    if (!lane.coverage().isComplete(owed.key.state.key)) {
      return Triage.INCOMPLETE;
    } else if (owed.key.holdsHit) {
      return Triage.HIT;
    }
    return owed.rule == Obligation.ALL_RULES ? Triage.UNWEIGHED : Triage.DOUBTFUL;
  }

  private static Kind kindOf(Obligation owed, EvaluationContext context) {
    OpenKey key = owed.key;
    if (owed.isPostponed(context)) {
      return Kind.POSTPONED;

    } else if (key.origin != OpenKey.Origin.SHORT_REPORT) {
      return key.state.hasSeveralContributors()
          ? Kind.BULK_OF_SEVERAL_SITES
          : Kind.BULK_OF_ONE_SITE;
    }
    return owed.hasUrgentPull() ? Kind.URGENT_PULL : Kind.SHORT_REPORT;
  }

  private static WorkClass classOf(Obligation owed, Kind kind, EvaluationContext context) {
    if (kind == Kind.POSTPONED) {
      return owed.highestClass(context);
    }
    // What only a site has held up has no running deadline until it is woken.
    boolean onlyPending =
        owed.pending != null && (owed.ends == null || owed.pull != null && !owed.hasUrgentPull());
    return owed.key.holdsHit || owed.key.isUrgent() && !onlyPending
        ? WorkClass.LIVE
        : WorkClass.OVERDUE;
  }

  // What ends a wait.

  /** Wakes those whose beat or timeout has come. Call it when the beat or a watermark has moved. */
  public void wakeExpected(Consumer<Obligation> wake) {
    EvaluationContext context = lane.context();
    owing.removeIf((int rule) -> rows(rule).isEmpty());
    for (LaneRule rule : owingRules()) {
      Rows rows = rows(rule.id());
      if (rows.byBeat.size() > 0) {
        long beat = context.forRule(rule).asOfBeat();
        for (Obligation next; (next = rows.byBeat.firstUpTo(beat)) != null; ) {
          wake.accept(next);
        }
        if (context.previewedBeat() > context.asOfBeat() && context.keepsUp(rule)) {
          rows.byBeat
              .upTo(context.previewedBeat())
              .filter(owed -> owed.wakeBeat <= context.forKey(rule, owed.key.state.key).asOfBeat())
              .toList()
              .forEach(wake);
        }
      }
      if (rows.of(Blocker.BACKLOG).size() > 0 && context.keepsUp(rule) && !rule.isPreparing()) {
        rows.of(Blocker.BACKLOG).all().toList().forEach(wake);
      }
    }
    for (Obligation next; (next = timers.firstUpTo(context.nowMs())) != null; ) {
      checkTimer(next, wake);
    }
  }

  /** Wakes it if it is time, which a lost request or a busy site can have changed. */
  public void checkTimer(Obligation owed, Consumer<Obligation> wake) {
    if (owed.wakeAtMs(lane.context()) <= lane.context().nowMs()) {
      wake.accept(owed);
    } else {
      file(owed);
    }
  }

  /** Forgets the rules that have left the lane, once they owe nothing. */
  public void forgetEndedRules() {
    owing.removeIf((int rule) -> rows(rule).isEmpty());
    byRule
        .keySet()
        .removeIf((int rule) -> lane.lane().member(rule) == null && !owing.contains(rule));
  }

  // Turns.

  /**
   * The first obligation of the class's next flow, if there is any.
   *
   * @param mayWorkOff by the id of a rule, whether its backlog may have a turn
   * @param rotate whether all other flows are then to have a turn before that one's next
   */
  public @Nullable Obligation next(
      WorkClass workClass, Triage stage, IntPredicate mayWorkOff, boolean rotate) {
    Map<Flow, SortedQueue<Obligation>> own = flowsOf(workClass, stage);
    if (own.isEmpty()) {
      return null;
    }
    for (var each = own.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Flow, SortedQueue<Obligation>> next = each.next();
      Flow flow = next.getKey();
      SortedQueue<Obligation> queue = next.getValue();
      if (queue.size() == 0) {
        each.remove();
      } else if (flow.kind() != Kind.POSTPONED || mayWorkOff.test(flow.rule())) {
        if (rotate && each.hasNext()) {
          each.remove();
          own.put(flow, queue);
        }
        return queue.firstUpTo(Long.MAX_VALUE);
      }
    }
    return null;
  }

  // Queries.

  /** The members under which something may be owed. */
  List<LaneRule> owingRules() {
    return owing.intStream().mapToObj(lane.lane()::member).filter(Objects::nonNull).toList();
  }

  /** How many of a class wait for their turn. */
  public int due(WorkClass workClass) {
    int count = 0;
    for (Triage stage : STAGES) {
      for (SortedQueue<Obligation> flow : flowsOf(workClass, stage).values()) {
        count += flow.size();
      }
    }
    return count;
  }

  /** Those of a class that wait for their turn at a stage. */
  public List<Obligation> due(WorkClass workClass, Triage stage) {
    Map<Flow, SortedQueue<Obligation>> own = flowsOf(workClass, stage);
    if (!own.isEmpty()) {
      own.values().removeIf(flow -> flow.size() == 0);
    }
    return own.isEmpty() ? List.of() : own.values().stream().flatMap(SortedQueue::all).toList();
  }

  /** Whether some key of a class waits for a turn in which it is weighed under all rules. */
  public boolean hasUnweighed(WorkClass workClass) {
    return next(workClass, Triage.INCOMPLETE, any -> true, false) != null
        || next(workClass, Triage.UNWEIGHED, any -> true, false) != null;
  }

  /** Since when the first live one has waited for its turn, or {@link Time#MAX_TIME}. */
  public long liveSinceMs(boolean countsBulk) {
    long sinceMs = Time.MAX_TIME;
    for (Triage stage : STAGES) {
      for (var flow : flowsOf(WorkClass.LIVE, stage).entrySet()) {
        Kind kind = flow.getKey().kind();
        if (countsBulk || kind == Kind.SHORT_REPORT || kind == Kind.URGENT_PULL) {
          sinceMs = Math.min(sinceMs, flow.getValue().firstAt());
        }
      }
    }
    return sinceMs;
  }

  /** Those of the rule's backlog or preparation that wait for their turn, by when they woke. */
  List<SortedQueue<Obligation>> postponed(LaneRule rule) {
    WorkClass workClass = rule.isPreparing() ? WorkClass.UPKEEP : WorkClass.OVERDUE;
    return STAGES.stream()
        .map(stage -> flowsOf(workClass, stage).get(new Flow(rule.id(), Kind.POSTPONED)))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Since when the oldest verdict of the rule's backlog has been held up. */
  long behindSinceMs(LaneRule rule) {
    return rows(rule.id()).byLag.firstAt();
  }

  /** The rule's obligations that wait for this, by {@link Obligation#owedSinceMs}. */
  public SortedQueue<Obligation> waitingFor(Blocker blocker, int rule) {
    return rows(rule).of(blocker);
  }

  /** Those of every rule, lazily. */
  public Stream<Obligation> waitingFor(Blocker... blockers) {
    return Arrays.stream(blockers)
        .flatMap(blocker -> owing.intStream().mapToObj(rule -> rows(rule).of(blocker)))
        .toList()
        .stream()
        .flatMap(SortedQueue::all);
  }

  private Rows rows(int rule) {
    return byRule.computeIfAbsent(rule, unused -> new Rows());
  }

  private Map<Flow, SortedQueue<Obligation>> flowsOf(WorkClass workClass, Triage stage) {
    int position = positionOf(workClass, stage);
    if ((withFlows & 1 << position) != 0 && flows.get(position).isEmpty()) {
      withFlows &= ~(1 << position);
    }
    return (withFlows & 1 << position) == 0 ? Collections.emptyMap() : flows.get(position);
  }

  private static int positionOf(WorkClass workClass, Triage stage) {
    return workClass.ordinal() * STAGES.size() + stage.ordinal();
  }
}
