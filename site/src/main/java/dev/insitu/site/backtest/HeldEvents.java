package dev.insitu.site.backtest;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.Selection;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.proto.BacktestTask;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.store.LaneEvents;
import dev.insitu.site.store.RecentEvents;
import dev.insitu.site.store.SavedBlock;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a task's events a slice at a time: from the store, or else from a long lane's archive if
 * that has all that the rule needs and reaches further back. All calls must come from the site's
 * thread.
 */
final class HeldEvents {
  private static final int MOST_BLOCKS = 128;

  /** One search for a block passes over at most so many events of other streams. */
  private static final int MOST_SKIPPED = 1 << 14;

  /** Some events with their public numbers. Any thread may read the columns that the task needs. */
  record Block(SavedBlock events, IntToLongFunction publicSeq) {}

  /** Events from before {@code keptFromMs} may have been missed, since they had expired. */
  record Slice(List<Block> blocks, long keptFromMs, int percent, boolean isLast) {}

  private final SiteState state;
  private final Rule rule;
  private final BitSet columns;
  private final boolean testsLists;

  /** Those that stand in for the versions of the events' own times, unless there are none. */
  private final Map<String, ListVersion> versions;

  private final @Nullable LaneCache archived;
  private final LaneEvents events;
  private final long fromSeq;
  private final long untilSeq;
  private long nextSeq;
  private long keptFromMs;

  HeldEvents(SiteState state, Rule rule, BitSet columns, BacktestTask task) {
    this.state = state;
    this.rule = rule;
    this.columns = columns;
    testsLists = !rule.lists().isEmpty();
    versions = task.getListsMap();
    long recentFromMs = state.store().keptFromMs(rule.stream());
    archived =
        state.lanes().stream()
            .filter(cache -> recentFromMs > task.getFirstMs() && covers(cache.lane(), rule))
            .filter(cache -> keptFromMs(cache) < recentFromMs)
            .min(Comparator.comparingLong(HeldEvents::keptFromMs))
            .orElse(null);
    events = archived != null ? archived.store() : new RecentEvents(state.store(), rule.stream());
    fromSeq = events.firstDatedFrom(task.getFirstMs());
    untilSeq = events.firstSavedAfter(task.getSavedByMs());
    nextSeq = fromSeq;
    keptFromMs = archived != null ? keptFromMs(archived) : recentFromMs;
  }

  private boolean covers(Lane lane, Rule rule) {
    Selection selection = lane.selection();
    return selection != null
        && (versions.isEmpty()
            ? Selection.covers(selection.rule(), rule)
            : selection.coversUnderAnyLists(rule));
  }

  private static long keptFromMs(LaneCache cache) {
    return Math.max(cache.store().keptFromMs(), cache.lane().spec().countsFromMs());
  }

  /** It has no more events than this. */
  long mostEvents() {
    return Math.max(0, untilSeq - fromSeq);
  }

  /**
   * It ends early once its time is up. It is empty if what it reads from has gone, or a list has
   * yet to come.
   */
  Optional<Slice> next(SiteState current, BooleanSupplier isTimeUp) {
    Optional<UnaryOperator<Event>> anew = state.lists().answeringUnder(rule.stream(), versions);
    if (current != state
        || anew.isEmpty()
        || !state.lists().canTest(rule.lists())
        || (archived != null && !state.lanes().contains(archived))) {
      return Optional.empty();
    }
    if (nextSeq < events.firstSeq()) {
      nextSeq = events.firstSeq();
      keptFromMs = Math.max(keptFromMs, events.keptFromMs());
    }
    List<Block> blocks = new ArrayList<>();
    for (boolean goesOn = true; goesOn && nextSeq < untilSeq; ) {
      Consumer<SavedBlock> take = block -> blocks.add(numbered(block));
      if (testsLists || archived != null) {
        copyBlock(take, anew.get(), isTimeUp);
      } else {
        unpackBlock(take);
      }
      goesOn = blocks.size() < MOST_BLOCKS && !isTimeUp.getAsBoolean();
    }
    boolean isLast = nextSeq >= untilSeq;
    int percent = isLast ? 100 : (int) (100 * (nextSeq - fromSeq) / (untilSeq - fromSeq));
    return Optional.of(new Slice(blocks, keptFromMs, percent, isLast));
  }

  /** The store does not use a block again at which its visitor has stopped. */
  private void unpackBlock(Consumer<SavedBlock> take) {
    long firstSeq = nextSeq;
    nextSeq = Math.min(untilSeq, firstSeq + MOST_SKIPPED);
    state
        .store()
        .scanBlocks(
            rule.stream(),
            columns,
            firstSeq,
            nextSeq,
            block -> {
              nextSeq = block.seq(block.size() - 1) + 1;
              take.accept(block);
              return false;
            });
  }

  /** Only the site's thread may look a value up in a list, so the answers are copied. */
  private void copyBlock(
      Consumer<SavedBlock> take, UnaryOperator<Event> anew, BooleanSupplier isTimeUp) {
    SavedBlock block = new SavedBlock(state.site());
    Projection needed = new Projection(columns);
    long firstSeq = nextSeq;
    nextSeq = untilSeq;
    events.scan(
        firstSeq,
        untilSeq,
        saved -> {
          // The rule may test lists in ways that the site's streams have no hidden column for.
          Event row =
              !versions.isEmpty()
                  ? anew.apply(saved.event())
                  : archived != null
                      ? saved.event()
                      : state.lists().answeringRow(rule.stream(), saved.seq(), saved.event());
          block.add(
              new SavedEvent(
                  saved.seq(),
                  saved.savedAtMs(),
                  new Event(row.time(), row.site(), needed.apply(row.values()))));
          boolean goesOn = block.hasRoom(false) && !isTimeUp.getAsBoolean();
          nextSeq = goesOn ? nextSeq : saved.seq() + 1;
          return goesOn;
        });
    if (block.size() > 0) {
      take.accept(block);
    }
  }

  /** Public numbers skip ahead only after a loss. */
  private Block numbered(SavedBlock block) {
    long offset = events.publicSeq(block.seq(0)) - block.seq(0);
    long lastSeq = block.seq(block.size() - 1);
    if (events.publicSeq(lastSeq) == lastSeq + offset) {
      return new Block(block, row -> block.seq(row) + offset);
    }
    long[] seqs =
        IntStream.range(0, block.size()).mapToLong(block::seq).map(events::publicSeq).toArray();
    return new Block(block, row -> seqs[row]);
  }
}
