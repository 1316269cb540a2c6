package dev.insitu.site;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Time;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Checks a lane's keys against an allowance that is yet to be announced: its first, or a lower one.
 * That takes many reports at a large site. Most keys have no trails, so it finds them among the
 * events. A new leader starts afresh, which is safe as nothing has been promised.
 */
final class Audit {
  private static final int EVENTS_PER_REPORT = 16_384;

  /** These keys' trails must be recalled first, and their reports follow each other at once. */
  private static final int OPENED_PER_REPORT = 512;

  private static final int WITHDRAWN_PER_REPORT = 4096;

  private final SiteState state;
  private final LaneCache cache;
  private final long fromMs;
  private final Steps allowance;
  private final long untilSeq;
  private final Set<String> checked = new HashSet<>();
  private long nextSeq;

  private Audit(SiteState state, LaneCache cache, long fromMs, Steps allowance) {
    this.state = state;
    this.cache = cache;
    this.fromMs = fromMs;
    this.allowance = allowance;
    this.untilSeq = state.closedSeq();
    this.nextSeq = cache.index().firstSeqFrom(fromMs);
  }

  static Audit ofOpening(SiteState state, LaneCache cache, int level) {
    return new Audit(state, cache, Time.DAWN, Steps.NONE.set(Time.DAWN, Time.FOREVER, level));
  }

  static Audit ofWithdrawal(SiteState state, LaneCache cache) {
    long fromMs = Time.floor(state.closedMs() - cache.lane().withinMs() - Time.GRAIN_MS);
    Steps kept = cache.allowance().forgetBefore(cache.floorMs(state.closedMs()));
    return new Audit(state, cache, fromMs, kept.lower(fromMs, Time.FOREVER, Level.NONE));
  }

  long fromMs() {
    return fromMs;
  }

  Steps allowance() {
    return allowance;
  }

  /** The first of the events that {@link #advance} leaves to each report. */
  long untilSeq() {
    return untilSeq;
  }

  /** Hands over one report's share of the keys, and returns whether none are left. */
  boolean advance(Consumer<Trail> check) {
    Lane lane = cache.lane();
    long fromSeq = nextSeq;
    int mostKeys = checked.size() + (cache.isOpen() ? WITHDRAWN_PER_REPORT : OPENED_PER_REPORT);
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
              if (!lane.hasKey(saved.event())) {
                return true;
              }
              String key = lane.keyOf(saved.event());
              if (saved.event().time() >= fromMs
                  && !checked.contains(key)
                  && cache.needsFilter(allowance, key, saved.event().time())
                  && lane.relevance(saved.event()) != 0) {
                checked.add(key);
                check.accept(cache.trail(key));
              }
              return true;
            });
    return nextSeq >= untilSeq;
  }
}
