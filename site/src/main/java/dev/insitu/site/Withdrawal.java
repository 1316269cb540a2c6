package dev.insitu.site;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Time;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The giving up of a lane's allowance, which is announced only once every key has been checked
 * against the lack of it. Keys that rely on it have no trails, so they are found among the events.
 */
final class Withdrawal {
  private static final int KEYS_PER_REPORT = 4096;
  private static final int EVENTS_PER_REPORT = 32_768;

  private final SiteState state;
  private final LaneCache cache;
  private final long fromMs;
  private final Steps allowance;
  private final long untilSeq;
  private final Set<String> checked = new HashSet<>();
  private long nextSeq;

  Withdrawal(SiteState state, LaneCache cache) {
    this.state = state;
    this.cache = cache;
    this.fromMs = Time.floor(state.closedMs() - cache.lane().withinMs() - Time.GRAIN_MS);
    this.allowance =
        cache
            .allowance()
            .forgetBefore(cache.floorMs(state.closedMs()))
            .lower(fromMs, Time.FOREVER, Level.NONE);
    this.untilSeq = state.closedSeq();
    this.nextSeq = cache.index().firstSeqFrom(fromMs);
  }

  long fromMs() {
    return fromMs;
  }

  Steps allowance() {
    return allowance;
  }

  /** Has the filter see the new events that the index let pass under the old allowance. */
  void doubtNewEvents() {
    Lane lane = cache.lane();
    state
        .store()
        .scan(
            lane.stream(),
            cache.uncheckedFromSeq(),
            state.closedSeq(),
            saved -> {
              if (lane.relevance(saved.event()) != 0) {
                cache.markUnchecked(cache.trail(lane.keyOf(saved.event())), saved.event().time());
              }
              return true;
            });
  }

  /** Hands over one report's share of the keys, and returns whether none are left. */
  boolean advance(Consumer<Trail> check) {
    Lane lane = cache.lane();
    long fromSeq = nextSeq;
    int mostKeys = checked.size() + KEYS_PER_REPORT;
    nextSeq = untilSeq;
    state
        .store()
        .scan(
            lane.stream(),
            fromSeq,
            untilSeq,
            saved -> {
              if (checked.size() == mostKeys || saved.seq() - fromSeq >= EVENTS_PER_REPORT) {
                nextSeq = saved.seq();
                return false;
              }
              String key = lane.keyOf(saved.event());
              if (saved.event().time() >= fromMs
                  && lane.relevance(saved.event()) != 0
                  && checked.add(key)) {
                check.accept(cache.trail(key));
              }
              return true;
            });
    return nextSeq >= untilSeq;
  }
}
