package dev.insitu.site;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Request;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Terms;
import dev.insitu.protocol.Time;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * The local filter, for one key and one report. It works out what the site must say so that the
 * invariant of {@link Terms} holds again after new events and requests. It changes nothing: what it
 * says takes effect when the report is applied.
 */
final class KeyFilter {
  /** Covers the rounding of a sliding sum. */
  private static final double ROUNDING = 1e-9;

  /** A key that had this many events pushed in one window is cheaper to claim generously. */
  private static final int MANY_PUSHES = 6;

  /** A visitor that has been quiet this long is taken to have left. */
  private static final long LEFT_AFTER_MS = 120_000;

  /** For how many windows a shrunken claim is held down. */
  private static final int SHRUNK_WINDOWS = 6;

  /**
   * What is the same for all keys of a lane in one report.
   *
   * @param mayClaim if not, a violation is always mended by pushing
   * @param pushesAll whether new events are pushed even if they fit under the ceiling
   */
  record Setting(
      LaneCache cache,
      Steps allowance,
      boolean mayClaim,
      boolean pushesAll,
      long nowMs,
      long nextSeq) {}

  private final Setting setting;
  private final Lane lane;
  private final Trail trail;
  private final BitSet pushing = new BitSet(0);
  private final List<Statement> said = new ArrayList<>(0);
  private Terms terms;
  private long checkFromMs;
  private boolean pulled;
  private double lightestClaimed = Double.POSITIVE_INFINITY;

  KeyFilter(Setting setting, Trail trail) {
    this.setting = setting;
    this.lane = setting.cache().lane();
    this.trail = trail;
    this.terms = trail.terms();
    this.checkFromMs = trail.uncheckedFromMs;
  }

  /** Has the events from this instant on checked again, against a lower allowance. */
  void recheckFrom(long timeMs) {
    checkFromMs = Math.min(checkFromMs, timeMs);
  }

  void serve(Request request) {
    if (request instanceof Request.Pull pull) {
      pulled = true;
      recall(pull.fromMs());
      limit(pull.fromMs(), withinQuota(pull), pull.level());
    } else if (request instanceof Request.Shrink shrink) {
      shrink(shrink.level());
    } else if (request instanceof Request.Rest rest) {
      say(new Statement.Lift(lane.id(), trail.key, rest.fromMs(), rest.untilMs()));
    }
  }

  /** Gives up the claim on a key that has no unpushed event from now on. */
  void release() {
    recall(Time.DAWN);
    double most = -1;
    SlidingWindow window = new SlidingWindow(0);
    for (int i = 0; i < trail.size(); i++) {
      window.moveTo(i);
      if (isCached(i)) {
        most = Math.max(most, window.weight());
      }
    }
    long fromMs = Time.floor(setting.nowMs());
    say(
        new Statement.Release(
            lane.id(), trail.key, fromMs, most < 0 ? Level.NONE : Level.atLeast(most)));
    recheckFrom(fromMs);
  }

  /** Mends every violation, and adds the outcome to a report: the events first, then the terms. */
  void finish(List<Note> notes) {
    enforce();
    int specimen = pulled ? heaviestPushed() : -1;
    for (int i = pushing.nextSetBit(0); i >= 0; i = pushing.nextSetBit(i + 1)) {
      long seq = trail.seq(i, setting.nextSeq());
      notes.add(
          new Note.Pushed(
              lane.id(),
              seq,
              (i == specimen && trail.weight(i) > lane.heaviest() / 64)
                  || Exhibits.isChosen(seq, trail.weight(i))));
    }
    said.forEach(statement -> notes.add(new Note.Said(statement)));
  }

  /** Whether a claim was made that this much allowance would have spared. */
  boolean claimedUnder(double weight) {
    return lightestClaimed <= weight;
  }

  private void enforce() {
    recall(checkFromMs - lane.withinMs());
    int first =
        trail.indexOf(Math.max(checkFromMs, setting.nowMs() - Time.KEPT_MS - lane.withinMs()));
    SlidingWindow window = null;
    for (int i = first; i < trail.size(); i++) {
      if (!isCached(i)) {
        continue;
      }
      long timeMs = trail.timeMs(i);
      if (terms.limit().at(timeMs) == Level.NONE
          || (setting.pushesAll() && timeMs >= trail.uncheckedFromMs)) {
        if (window != null) {
          window.moveTo(i);
          window.push(i);
        } else {
          pushing.set(i);
        }
        continue;
      }
      if (window == null) {
        window = new SlidingWindow(trail.indexOf(timeMs - lane.withinMs() + 1));
      }
      window.moveTo(i);
      if (!fits(window, timeMs) && setting.mayClaim()) {
        claim(window, i);
      }
      while (isCached(i) && !fits(window, timeMs)) {
        window.push(cheapestCure(window, i));
      }
    }
  }

  private int ceilingAt(long timeMs) {
    return Math.min(
        terms.limit().at(timeMs),
        Math.max(terms.claimed().at(timeMs), setting.allowance().at(timeMs)));
  }

  private boolean fits(SlidingWindow window, long timeMs) {
    int ceiling = ceilingAt(timeMs);
    return ceiling > Level.NONE && window.weight() <= Level.weight(ceiling);
  }

  /**
   * Many light events are cheaper to claim than to push. One heavy event is pushed instead, since a
   * claim that held it would crowd out the key's other sites for hours.
   */
  private void claim(SlidingWindow window, int index) {
    long timeMs = trail.timeMs(index);
    int ceiling = ceilingAt(timeMs);
    int limit = terms.limit().at(timeMs);
    if (ceiling == limit) {
      return;
    }
    int level =
        trail.weight(index) <= Level.weight(lane.firstClaim()) ? lane.firstClaim() : Level.NONE;
    if (window.weight() > Level.weight(Math.max(level, ceiling))
        && (trail.weight(window.heaviest()) < window.weight() / 4
            || window.pushedEarlier >= MANY_PUSHES)) {
      level = Level.atLeast(2 * window.weight());
    }
    level = Math.min(level, limit);
    if (level > ceiling) {
      // Where one event is late, others are: reach back as far again, rather than claim for each.
      long lateMs = Math.max(0, setting.nowMs() - timeMs - Time.GRAIN_MS);
      say(new Statement.Claim(lane.id(), trail.key, Time.floor(timeMs - lateMs), level));
      lightestClaimed = Math.min(lightestClaimed, window.weight());
    }
  }

  /**
   * The heaviest event, unless it would take many such; pushing the last always ends its violation.
   */
  private int cheapestCure(SlidingWindow window, int last) {
    int ceiling = ceilingAt(trail.timeMs(last));
    if (ceiling == Level.NONE || trail.weight(last) >= lane.heaviest() / 2) {
      return last;
    }
    int heaviest = window.heaviest();
    return window.weight() - Level.weight(ceiling) > 16 * trail.weight(heaviest) ? last : heaviest;
  }

  private long withinQuota(Request.Pull pull) {
    int left = pull.quota();
    for (int i = trail.indexOf(pull.fromMs()); left > 0 && i < trail.size(); i++) {
      if (isCached(i) && --left == 0) {
        return Math.min(pull.untilMs(), trail.timeMs(i) + 1);
      }
    }
    return pull.untilMs();
  }

  private void shrink(int level) {
    long nowMs = setting.nowMs();
    if (hasLeft()) {
      release();
    } else {
      limit(
          Time.floor(nowMs - lane.withinMs()),
          Time.ceil(nowMs + SHRUNK_WINDOWS * lane.withinMs()),
          level);
    }
  }

  private boolean hasLeft() {
    long quietFromMs = setting.nowMs() - LEFT_AFTER_MS;
    recall(quietFromMs);
    if (trail.lastSeenMs >= quietFromMs) {
      return false;
    }
    recall(Time.DAWN);
    return trail.size() == 0 || trail.lastSeenMs - trail.timeMs(0) < lane.withinMs();
  }

  /** Moves the events in the trail, so it must come before any is chosen for pushing. */
  private void recall(long fromMs) {
    setting.cache().recall(trail, fromMs);
  }

  private void limit(long fromMs, long untilMs, int level) {
    // The asker may not know of an earlier limit, so this one is said even if it changes nothing.
    Statement.Limit limit = new Statement.Limit(lane.id(), trail.key, fromMs, untilMs, level);
    terms = terms.after(limit);
    said.add(limit);
    recheckFrom(fromMs);
  }

  private void say(Statement.OfKey statement) {
    Terms after = terms.after(statement);
    if (!after.equals(terms)) {
      terms = after;
      said.add(statement);
    }
  }

  private int heaviestPushed() {
    return pushing.stream().boxed().max(Comparator.comparingDouble(trail::weight)).orElse(-1);
  }

  private boolean isCached(int index) {
    return !trail.isPushed(index) && !pushing.get(index);
  }

  /** The unpushed events in the window that one event ends. It only moves forward. */
  private final class SlidingWindow {
    private int first;
    private int next;
    private double sum;
    private int pushedEarlier;

    /** The events before {@code ranked}, heaviest first. Those that have left are dropped late. */
    private final IntPriorityQueue byWeight =
        new IntHeapPriorityQueue(
            (one, other) ->
                trail.weight(one) == trail.weight(other)
                    ? one - other
                    : Double.compare(trail.weight(other), trail.weight(one)));

    private int ranked;

    SlidingWindow(int first) {
      this.first = first;
      this.next = first;
    }

    void moveTo(int last) {
      for (; next <= last; next++) {
        sum += isCached(next) ? trail.weight(next) : 0;
        pushedEarlier += trail.isPushed(next) ? 1 : 0;
      }
      for (long startMs = trail.timeMs(last) - lane.withinMs();
          trail.timeMs(first) <= startMs;
          first++) {
        sum -= isCached(first) ? trail.weight(first) : 0;
        pushedEarlier -= trail.isPushed(first) ? 1 : 0;
      }
    }

    double weight() {
      return sum * (1 + ROUNDING) + ROUNDING;
    }

    void push(int index) {
      pushing.set(index);
      sum -= trail.weight(index);
    }

    /** The last event must be unpushed. */
    int heaviest() {
      for (ranked = Math.max(ranked, first); ranked < next; ranked++) {
        if (isCached(ranked)) {
          byWeight.enqueue(ranked);
        }
      }
      while (byWeight.firstInt() < first || !isCached(byWeight.firstInt())) {
        byWeight.dequeueInt();
      }
      return trail.weight(byWeight.firstInt()) > trail.weight(next - 1)
          ? byWeight.firstInt()
          : next - 1;
    }
  }
}
