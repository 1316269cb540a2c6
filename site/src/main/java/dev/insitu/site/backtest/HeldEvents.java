package dev.insitu.site.backtest;

import dev.insitu.protocol.proto.BacktestTask;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Reads a task's events a slice at a time. All calls must come from the site's thread. */
final class HeldEvents {
  /** About a quarter of a millisecond for ordinary events. */
  private static final int MOST_EVENTS = 2048;

  /**
   * Any thread may read its events, which have only the columns that the rule reads.
   *
   * @param seqs their public numbers
   * @param keptFromMs events from before this instant may have been missed, since they had expired
   */
  record Slice(List<Event> events, LongList seqs, long keptFromMs, int percent, boolean isLast) {}

  private final SiteState state;
  private final Rule rule;
  private final BacktestTask task;
  private final int[] columns;
  private final Value[] blank;
  private final boolean testsLists;
  private final long fromSeq;
  private final long untilSeq;
  private long nextSeq;
  private long keptFromMs;

  HeldEvents(SiteState state, Rule rule, BitSet columns, BacktestTask task) {
    this.state = state;
    this.rule = rule;
    this.task = task;
    this.columns = columns.stream().toArray();
    blank = new Value[rule.stream().columns().size()];
    Arrays.fill(blank, Value.ABSENT);
    testsLists = !rule.lists().isEmpty();
    fromSeq = state.store().firstDatedFrom(task.getFirstMs());
    untilSeq = state.store().firstSavedAfter(task.getSavedByMs());
    nextSeq = fromSeq;
    keptFromMs = state.store().keptFromMs(rule.stream());
  }

  /**
   * It ends early once its time is up. It is empty if the member has begun its log anew, or awaits
   * a list.
   */
  Optional<Slice> next(SiteState current, BooleanSupplier isTimeUp) {
    if (current != state || !state.lists().canTest(rule.lists())) {
      return Optional.empty();
    }
    EventStore store = state.store();
    if (nextSeq < store.firstSeq()) {
      nextSeq = store.firstSeq();
      keptFromMs = store.keptFromMs(rule.stream());
    }
    List<Event> events = new ArrayList<>(MOST_EVENTS);
    LongList seqs = new LongArrayList(MOST_EVENTS);
    long firstSeq = nextSeq;
    nextSeq = Math.min(untilSeq, firstSeq + MOST_EVENTS);
    store.scan(
        rule.stream(),
        firstSeq,
        nextSeq,
        task.getLastMs() + 1,
        saved -> {
          long timeMs = saved.event().time();
          if (timeMs >= task.getFirstMs() && timeMs <= task.getLastMs()) {
            events.add(copyOf(saved));
            seqs.add(store.publicSeq(saved.seq()));
          }
          boolean stops = (testsLists || saved.seq() % 16 == 0) && isTimeUp.getAsBoolean();
          nextSeq = stops ? saved.seq() + 1 : nextSeq;
          return !stops;
        });
    boolean isLast = nextSeq >= untilSeq;
    int percent = isLast ? 100 : (int) (100 * (nextSeq - fromSeq) / (untilSeq - fromSeq));
    return Optional.of(new Slice(events, seqs, keptFromMs, percent, isLast));
  }

  private Event copyOf(SavedEvent saved) {
    Event event = testsLists ? withAnswers(saved.seq(), saved.event()) : saved.event();
    Value[] values = blank.clone();
    for (int column : columns) {
      values[column] = event.values().get(column);
    }
    return new Event(event.time(), event.site(), Arrays.asList(values));
  }

  /** The rule may test lists in ways that the site's streams have no hidden column for. */
  private Event withAnswers(long seq, Event row) {
    Join join = rule.stream().join();
    if (join == null) {
      return state.lists().answering(rule.stream(), seq, row);
    }
    Schema source = join.sourceOf(row).orElseThrow();
    return rule.stream()
        .rowOf(source.name(), state.lists().answering(source, seq, join.eventOf(source, row)));
  }
}
