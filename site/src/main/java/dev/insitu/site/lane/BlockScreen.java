package dev.insitu.site.lane;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.site.filter.EventWeigher;
import dev.insitu.site.filter.KeyLoad;
import dev.insitu.site.index.BlockKeys;
import dev.insitu.site.index.KeyWeights;
import dev.insitu.site.store.SavedBlock;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Weighs a lane's events, adds them to its index and to their keys' loads, and marks the new ones
 * that are not plainly under their ceilings for the filter.
 *
 * <p>This is all that most events ever cost. Each step is taken for a whole block, so that its
 * cache misses overlap, and none makes an object.
 */
final class BlockScreen {
  /** Under fewer different tests, an event is weighed again as quickly as its weights are kept. */
  private static final int MANY_CONDITIONS = 4;

  private final LaneCache cache;

  // By row.
  private final BlockKeys keys = new BlockKeys();
  private final double[] totals = new double[MOST_ROWS];
  private final long[] firstSeqs = new long[MOST_ROWS];

  /** It is made anew for each block, since the collector need not track a young array. */
  private @Nullable KeyHistory[] histories = {};

  /** By rule, the new rows that it must check. */
  private long[] due = {};

  BlockScreen(LaneCache cache) {
    this.cache = cache;
  }

  /** Returns the rows that count for some rule. */
  long take(SavedBlock block, long offered, long reportedSeq) {
    long rows = keys.take(cache.lane(), block, offered);
    long fresh = rows & block.from(reportedSeq);
    long sought = cache.index().isBuilt() ? rows : fresh;
    histories = new KeyHistory[block.size()];
    cache.histories().getAll(keys, sought, histories);
    long loaded = 0;
    long withOwnTerms = 0;
    for (int row = first(sought); row < MOST_ROWS; row = next(sought, row)) {
      KeyHistory history = histories[row];
      if (history != null) {
        loaded |= history.load == null ? 0 : 1L << row;
        withOwnTerms |= history.terms.own().isEmpty() ? 0 : 1L << row;
      }
    }

    long counted = weigh(block, rows, loaded, fresh);
    cache.index().add(block, keys, rows, cache.weigher().heaviest());
    note(block, counted & sought, fresh);

    long doubted = doubt(block, loaded | withOwnTerms);
    for (int row = first(doubted); row < MOST_ROWS; row = next(doubted, row)) {
      cache.markUnchecked(keys.text(row), block.seq(row));
    }
    long glanced = cache.weigher().conditions() < MANY_CONDITIONS ? 0 : doubted & ~loaded;
    for (int row = first(glanced); row < MOST_ROWS; row = next(glanced, row)) {
      cache.keepWeights(block.seq(row), row);
    }
    return counted;
  }

  /** Adds archived events to other weights, as they weigh to those of these rules that are left. */
  void reweigh(SavedBlock block, List<RuleState> rules, KeyWeights weights) {
    long rows = keys.take(cache.lane(), block, block.rows());
    EventWeigher weigher = cache.weigher();
    weigher.take(block);
    for (int position = 0; position < cache.rules().size(); position++) {
      RuleState state = cache.rules().get(position);
      if (rules.contains(state)) {
        long read = rows & block.preceding(state.rule.untilMs());
        long relevant =
            weigher.relevant(position, state.rule, read & ~postpone(state, block, read));
        weigher.weigh(state, relevant);
        weigher.raise(state, relevant);
      }
    }
    weights.add(block, keys, rows, weigher.heaviest());
  }

  /** Those of the rows that are too costly to test for a rule that lags. */
  private static long postpone(RuleState state, SavedBlock block, long rows) {
    long postponed = state.postponed(block, rows);
    for (int row = first(postponed); row < MOST_ROWS; row = next(postponed, row)) {
      state.markUnweighed(block.timeMs(row));
    }
    return postponed;
  }

  private long weigh(SavedBlock block, long rows, long loaded, long fresh) {
    List<RuleState> rules = cache.rules();
    EventWeigher weigher = cache.weigher();
    weigher.take(block);
    due = due.length == rules.size() ? due : new long[rules.size()];
    long counted = 0;
    for (int position = 0; position < due.length; position++) {
      RuleState state = rules.get(position);
      long read = rows & block.preceding(state.rule.untilMs());
      long postponed = postpone(state, block, read);
      for (int row = first(postponed); row < MOST_ROWS; row = next(postponed, row)) {
        KeyLoad load = loadOf(row);
        if (load != null) {
          load.forget(state);
        }
      }

      long relevant = weigher.relevant(position, state.rule, read & ~postponed);
      long forIndex = relevant & block.from(state.weighedFromSeq);
      long forLoads = relevant & loaded;
      weigher.weigh(state, forIndex | forLoads);
      weigher.raise(state, forIndex);
      for (int row = first(forLoads); row < MOST_ROWS; row = next(forLoads, row)) {
        Objects.requireNonNull(loadOf(row)).add(state, row, weigher);
      }
      state.indexed += Long.bitCount(relevant);
      due[position] = state.keepsUp() ? relevant & fresh : 0;
      counted |= relevant | postponed;
    }
    return counted;
  }

  private void note(SavedBlock block, long rows, long fresh) {
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      KeyHistory history = histories[row];
      if (history != null) {
        history.lastSeenMs = Math.max(history.lastSeenMs, block.timeMs(row));
        if (history.load != null) {
          history.load.countEvent();
        }
        if ((fresh >>> row & 1) != 0 && cache.floods().isFlooding(history.key)) {
          cache.floods().onNewEvent(history, block.event(row), cache.rules());
        }
      }
    }
  }

  /**
   * The rows that some rule finds neither under their key's load nor under its bucket's weight. A
   * load never falls, and a bucket also holds other keys and pushed events, so either may be lower.
   */
  private long doubt(SavedBlock block, long known) {
    long doubted = 0;
    long unsure = 0;
    for (int position = 0; position < due.length; position++) {
      RuleState state = cache.rules().get(position);
      long open = due[position] & known & ~doubted;
      for (int row = first(open); row < MOST_ROWS; row = next(open, row)) {
        KeyHistory history = Objects.requireNonNull(histories[row]);
        if (state.rule.isNearHit(history.terms) && state.rule.isHeavy(block.event(row))) {
          doubted |= 1L << row;
        } else if (LaneCache.isUnderClaim(state, state.allowance(), history, block.timeMs(row))) {
          due[position] &= ~(1L << row);
        }
      }
      unsure |= due[position];
    }

    return doubted | overweight(block, overweight(block, unsure & ~doubted, true), false);
  }

  /** Those of the rows whose buckets weigh too much for some rule that must check them. */
  private long overweight(SavedBlock block, long rows, boolean roughly) {
    long over = 0;
    cache.index().weighAround(block, keys, rows, roughly, totals, firstSeqs);
    for (int position = 0; position < due.length && over != rows; position++) {
      RuleState state = cache.rules().get(position);
      long open = due[position] & rows & ~over;
      for (int row = first(open); row < MOST_ROWS; row = next(open, row)) {
        long timeMs = block.timeMs(row);
        int ceiling = LaneCache.lowestCeiling(state, state.allowance(), histories[row], timeMs);
        over |= state.fits(ceiling, timeMs, totals[row], firstSeqs[row]) ? 0 : 1L << row;
      }
    }
    return over;
  }

  private @Nullable KeyLoad loadOf(int row) {
    KeyHistory history = histories[row];
    return history == null ? null : history.load;
  }
}
