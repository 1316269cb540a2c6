package dev.insitu.lab.rig;

import dev.insitu.lab.traffic.Traffic;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One site's calls, made ahead on other threads. Sites take turns within a slice, since a pause of
 * all at once would look like an outage.
 *
 * <p>Of the history, only one in eight of the harmless calls is kept. That leaves nearly all that
 * coordinators hold, a claim on each phone and the pushed events, for far less work.
 */
final class CallFeed {
  static final int HARMLESS_ONE_IN = 8;
  private static final double HARMLESS_SCORE = 0.002;
  private static final double DOUBTFUL_SCORE = 0.3;

  /** At first, one in eight phones is kept instead. Sites learn then how often a phone calls. */
  private static final long BY_PHONE_MS = 30_000;

  private final Traffic traffic;
  private final int site;
  private final long wholeFromMs;
  private final long turnMs;
  private final Executor makers;
  private List<Event> slice = List.of();
  private int taken;
  private long nextSliceMs;
  private @Nullable CompletableFuture<List<Event>> coming;

  CallFeed(Timetable timetable, Traffic traffic, int site, Executor makers) {
    this.traffic = traffic;
    this.site = site;
    this.wholeFromMs = timetable.wholeFromMs();
    this.turnMs = traffic.sliceLengthMs() * 4 / 5 * site / traffic.sites().size();
    this.makers = makers;
  }

  /** The next calls up to this time of the traffic, but no more than so many. It never waits. */
  List<Event> take(long untilMs, int most) {
    List<Event> calls = new ArrayList<>();
    while (calls.size() < most && (taken < slice.size() || advance(untilMs))) {
      Event call = slice.get(taken);
      if (call.time() > untilMs) {
        break;
      }
      if (isKept(call, taken++)) {
        calls.add(call);
      }
    }
    if (coming == null && untilMs >= nextSliceMs - traffic.sliceLengthMs() + turnMs) {
      long sliceMs = nextSliceMs;
      coming = CompletableFuture.supplyAsync(() -> traffic.sliceAtSite(site, sliceMs), makers);
    }
    return calls;
  }

  /** For how much of the traffic's time up to this one the calls have yet to be made. */
  long missingMs(long untilMs) {
    return taken == slice.size() && coming != null && !coming.isDone()
        ? Math.max(0, untilMs - nextSliceMs)
        : 0;
  }

  private boolean advance(long untilMs) {
    if (untilMs < nextSliceMs || coming == null || !coming.isDone()) {
      return false;
    }
    slice = coming.join();
    coming = null;
    taken = 0;
    nextSliceMs += traffic.sliceLengthMs();
    return !slice.isEmpty();
  }

  private boolean isKept(Event call, int turn) {
    if (call.time() >= wholeFromMs) {
      return true;
    }
    String caller = ((Value.Text) call.value(0)).text();
    return call.time() < BY_PHONE_MS
        ? caller.hashCode() % HARMLESS_ONE_IN == 0 || !scoresAtMost(call, DOUBTFUL_SCORE)
        : turn % HARMLESS_ONE_IN == 0 || !scoresAtMost(call, HARMLESS_SCORE);
  }

  private static boolean scoresAtMost(Event call, double most) {
    for (Value value : call.values()) {
      if (value instanceof Value.Chance score && score.probability() > most) {
        return false;
      }
    }
    return true;
  }
}
