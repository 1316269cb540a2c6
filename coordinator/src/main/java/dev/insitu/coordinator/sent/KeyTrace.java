package dev.insitu.coordinator.sent;

import dev.insitu.alertlog.sent.Keying;
import dev.insitu.alertlog.sent.RejectionRows;
import dev.insitu.alertlog.sent.SentIndex;
import dev.insitu.alertlog.sent.SentIndex.StandIn;
import dev.insitu.alertlog.sent.SentLog;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.Mark;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.rules.Event;
import dev.insitu.rules.WorkBudget;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the log has of one key, in a size that is bounded however many events that is. */
public final class KeyTrace {
  /** Beyond so many events, by {@link PushedEvent#units}, it keeps one in every few seconds. */
  private static final int MOST_KEPT = 1024;

  /** Events that this does not pay for are not tested, and so may be relevant. */
  private static final long MOST_TESTING_UNITS = 20 * WorkBudget.UNITS_PER_MILLISECOND;

  private static final int FEW_MARKS = 64;

  /** Further doubts become marks at once, which nothing clears up. */
  private static final int MOST_DOUBTS = 64;

  /** A run of events that may be relevant to a rule. */
  private record Doubt(SentEvent run, LaneRule rule) {}

  final String key;

  /** The first event of each run of equal ones, with the most copies that came together. */
  final Map<SentEvent, Integer> events = new LinkedHashMap<>();

  /** Those that the log has as such, without their events. */
  List<Mark> logged = new ArrayList<>();

  /** Its reader removes those that have lapsed. */
  final List<StandIn> standIns = new ArrayList<>(0);

  /** One for each run of the events that are relevant to a rule of the lane. */
  List<Mark> tested = new ArrayList<>();

  /** The same for those that may be, as when they came without a column of the rule. */
  private List<Mark> doubtful = new ArrayList<>();

  /** The first of those, which go once the same events have come with the rule's columns too. */
  private final List<Doubt> doubts = new ArrayList<>(0);

  /** By site, the last beat in which such an event or a mark came. */
  final Map<String, Long> doubtfulBeats = new HashMap<>(0);

  private final Lane lane;

  /** Earlier rows have only events from before the lane's FROM NOW. */
  private final long firstBeat;

  private final Keying keying;
  private final RejectionRows rejections;
  private final Object2IntOpenHashMap<SentIndex.Chunk> entriesRead = new Object2IntOpenHashMap<>(2);
  private final LongOpenHashSet sampledGrains = new LongOpenHashSet(0);
  private int units;
  private int rows;

  KeyTrace(String key, Lane lane, Keying keying, SentLog log, long firstBeat) {
    this.firstBeat = firstBeat;
    this.key = key;
    this.lane = lane;
    this.keying = keying;
    this.rejections = log.rejections;
    log.format8()
        .forEachKnown(lane.id(), key, known -> keep(keying.sent(known.event(), known.columns())));
  }

  /**
   * Whether an event with the rule's key holds its windows. It does unless it is known to be
   * irrelevant.
   */
  private static boolean holds(SentEvent sent, Lane lane, LaneRule rule, WorkBudget work) {
    // Under that plan a rule is sent all its events, so one that came only for others is not its.
    boolean isOfOthers =
        lane.plan() == Plan.CENTRAL
            && !sent.columns().covers(rule.columns())
            && !mayPredate(sent.event().time(), lane, rule);
    return !isOfOthers
        && rule.rule().covers(sent.event().site())
        && (work.spent() > MOST_TESTING_UNITS
            || rule.mayPassTests(sent.event(), sent.columns(), work));
  }

  /** Whether an event of this instant may have been sent before the rule's tests came. */
  static boolean mayPredate(long timeMs, Lane lane, LaneRule rule) {
    return timeMs <= lane.starterOf(rule).fromMs() + Time.EARLIEST_MS;
  }

  /** How many rows it would take to make it again. */
  int rows() {
    return rows;
  }

  /** The marks of the events that may be relevant to a rule of the lane. */
  List<Mark> doubtful() {
    if (doubts.isEmpty()) {
      return doubtful;
    }
    List<Mark> marks = new ArrayList<>(doubtful);
    doubts.forEach(doubt -> marks.add(markOf(doubt.run().event(), key, doubt.rule())));
    return Mark.joined(marks);
  }

  /** Takes in the key's rows in these chunks that it has not read yet. */
  void readOn(List<IndexView.Followed> chunks, long hash, SentLog log) {
    WorkBudget work = WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE);
    int tag = SentIndex.tagOf(hash);
    int joinedSize = tested.size() + doubtful.size();
    int rowsBefore = rows;
    for (IndexView.Followed one : chunks) {
      int from = entriesRead.put(one.chunk, one.entries);
      if (from == one.entries) {
        continue;
      }
      for (SentIndex.Place place :
          one.chunk.placesOf(Shards.ofHash(hash), from, one.entries, other -> other == tag)) {
        add(log.read(place.row), work);
        if (tested.size() + doubtful.size() > FEW_MARKS + 2 * joinedSize) {
          joinMarks();
          joinedSize = tested.size() + doubtful.size();
        }
      }
    }
    if (rows > rowsBefore) {
      joinMarks();
      doubts.removeIf(this::isClearedUp);
    }
  }

  /**
   * Whether each event of the run has also come with the rule's columns, as for another key. It has
   * then been tested, and has a mark of its own if it is relevant.
   */
  private boolean isClearedUp(Doubt doubt) {
    SentEvent run = doubt.run();
    if (!run.hasSeq()) {
      return false;
    }
    BitSet cleared = new BitSet();
    events.forEach(
        (other, copies) -> {
          long first = Math.max(0, other.seq() - run.seq());
          long until = Math.min(run.copies(), other.seq() + copies - run.seq());
          if (other.hasSeq()
              && first < until
              && other.event().time() == run.event().time()
              && other.event().site().equals(run.event().site())
              && other.columns().covers(doubt.rule().columns())) {
            cleared.set((int) first, (int) until);
          }
        });
    return cleared.cardinality() == run.copies();
  }

  private void joinMarks() {
    doubtful = new ArrayList<>(Mark.joined(doubtful));
    tested = new ArrayList<>(Mark.joined(tested));
    logged = new ArrayList<>(Mark.joined(logged));
  }

  private void add(Block row, WorkBudget work) {
    rows++;
    if (row.beat() < firstBeat) {
      return;
    }
    for (Mark mark : row.marks()) {
      if (!key.equals(keying.keyOf(mark))) {
        continue;
      }
      doubtfulBeats.merge(mark.site(), row.beat(), Math::max);
      if (Keying.isStandIn(mark)) {
        standIns.add(new StandIn(mark, row.beat()));
      } else {
        logged.add(mark);
      }
    }
    for (SentEvent sent : row.events()) {
      if (key.equals(keying.keyOf(sent))) {
        if (!isDatedEarlier(sent)) {
          keep(keying.asRow(sent));
        }
        test(keying.asRow(sent), row.beat(), work);
      }
    }
  }

  /** A row does not tell whether such an event was also saved before the FROM NOW, or came late. */
  private boolean isDatedEarlier(SentEvent sent) {
    return sent.event().time() < lane.spec().countsFromMs();
  }

  private void test(SentEvent sent, long beat, WorkBudget work) {
    for (LaneRule rule : lane.members()) {
      if (!holds(sent, lane, rule, work)) {
        continue;
      }
      if (sent.columns().covers(rule.columns()) && !isDatedEarlier(sent)) {
        tested.add(markOf(sent.event(), key, rule));
        continue;
      }
      if (rejections.rejects(rule.relevance(), SentLog.keepsLong(lane), sent)) {
        continue;
      }
      doubtfulBeats.merge(sent.event().site(), beat, Math::max);
      if (doubts.size() < MOST_DOUBTS) {
        doubts.add(new Doubt(sent, rule));
      } else {
        doubtful.add(markOf(sent.event(), key, rule));
      }
    }
  }

  private static Mark markOf(Event event, String key, LaneRule rule) {
    return new Mark(rule.relevance(), key, event.site(), event.time(), event.time());
  }

  /** Adds a mark for each rule of a lane whose windows an event of this key holds. */
  public static void addMarks(
      SentEvent sent, String key, Lane lane, WorkBudget work, List<Mark> marks) {
    for (LaneRule rule : lane.members()) {
      if (holds(sent, lane, rule, work)) {
        marks.add(markOf(sent.event(), key, rule));
      }
    }
  }

  private void keep(SentEvent sent) {
    int size = PushedEvent.unitsOf(sent.event().values());
    boolean isWanted =
        units < MOST_KEPT
            || (units < 2 * MOST_KEPT && sampledGrains.add(Time.floor(sent.event().time())));
    if (isWanted) {
      int before = events.getOrDefault(sent.times(1), 0);
      int copies = Math.max(before, Math.min(sent.copies(), MOST_KEPT));
      events.put(sent.times(1), copies);
      units += size * (copies - before);
    }
  }
}
