package dev.insitu.site.restate;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.site.filter.LongValues;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.log.Notes;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.store.LaneEvents;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Writes what the site has said of one key: a {@link Statement.Resend}, pushed events, and terms.
 */
final class KeyRestatement {
  /**
   * Other keys wait behind it in a scan, so a key with more pushed events is left to be fetched.
   */
  private static final int MOST_SCANNED = 1024;

  /** A fetch gets about so many events, the latest, and the asker then fetches the ones before. */
  private static final int MOST_FETCHED = 4 * MOST_SCANNED;

  /** An answer can't end within a millisecond, so it takes up to so many events of one. */
  private static final int MOST_IN_INSTANT = 4 * MOST_FETCHED;

  // The same three limits for large events, by EventStore.bytesOf.
  private static final int SCANNED_BYTES = 128 << 10;
  private static final int FETCHED_BYTES = 2 * SCANNED_BYTES;
  private static final int INSTANT_BYTES = 2 * FETCHED_BYTES;

  /** By {@link LongValues}. A page of a scan is no larger. */
  private static final int SCANNED_EXCESS_BYTES = 8 << 10;

  private KeyRestatement() {}

  /** With the pushed events from an instant on. It replaces all that the reader has of the key. */
  static List<Statement> forScan(
      SiteState state, LaneCache cache, KeyHistory history, long fromMs, long changedFromMs) {
    long firstMs = history.sentCount() > MOST_SCANNED ? history.newestSentMs + 1 : fromMs;
    long[] seqs = firstMs > history.newestSentMs ? new long[0] : history.sentSeqs();
    if (history.oldestSentMs >= firstMs) {
      firstMs = Time.MIN_TIME;
    } else {
      seqs = between(cache.store(), seqs, firstMs, Time.MAX_TIME);
    }
    if (cache.store().exceed(LongList.of(seqs), SCANNED_BYTES)
        || LongValues.excessOfSent(cache, history, LongList.of(seqs)) > SCANNED_EXCESS_BYTES) {
      firstMs = history.newestSentMs + 1;
      seqs = new long[0];
    }
    return write(
        state,
        new Statement.Resend(
            cache.lane().id(), history.key, firstMs, Time.MAX_TIME, true, changedFromMs),
        seqs);
  }

  /** It replaces the terms that the reader has, and leaves the events. */
  static List<Statement> ofTerms(SiteState state, LaneCache cache, KeyHistory history) {
    return write(
        state,
        new Statement.Resend(
            cache.lane().id(), history.key, Time.MIN_TIME, Time.MIN_TIME, false, Time.MAX_TIME),
        new long[0]);
  }

  /**
   * With the pushed events in the span that is asked for, or in the latest part of that. If its
   * latest millisecond alone is too much for a message, nothing is written, and the span that must
   * be {@codeplain KeyFilter#takeBack taken back} is handed on.
   */
  static List<Statement> forFetch(
      SiteState state, Request.Fetch fetch, Consumer<Request.Fetch> oversized) {
    LaneCache cache = state.lane(fetch.lane());
    KeyHistory history = cache == null ? null : cache.find(fetch.key());
    if (cache == null || history == null) {
      return List.of(
          new Statement.Resend(
              fetch.lane(), fetch.key(), Time.MIN_TIME, fetch.untilMs(), false, Time.MAX_TIME));
    }
    long firstMs = history.oldestSentMs >= fetch.fromMs() ? Time.MIN_TIME : fetch.fromMs();
    long[] seqs =
        between(
            cache.store(),
            history.sentByTime == null
                ? history.sentSeqs()
                : history.sentByTime.latestBefore(fetch.untilMs(), MOST_FETCHED),
            firstMs,
            fetch.untilMs());
    ToLongFunction<LongList> excessOf = some -> LongValues.excessOfSent(cache, history, some);
    if (seqs.length > MOST_FETCHED
        || cache.store().exceed(LongList.of(seqs), FETCHED_BYTES)
        || excessOf.applyAsLong(LongList.of(seqs)) > LongValues.MOST_EXCESS_BYTES) {
      NavigableMap<Long, LongList> byTime = byTime(cache.store(), seqs);
      firstMs = firstThatFits(cache.store(), byTime, excessOf);
      if (firstMs == Time.MAX_TIME) {
        oversized.accept(
            new Request.Fetch(fetch.lane(), fetch.key(), byTime.lastKey(), fetch.untilMs(), true));
        return List.of();
      }
      seqs = between(cache.store(), seqs, firstMs, fetch.untilMs());
    }
    return write(
        state,
        new Statement.Resend(
            fetch.lane(), fetch.key(), firstMs, fetch.untilMs(), false, Time.MAX_TIME),
        seqs);
  }

  private static NavigableMap<Long, LongList> byTime(LaneEvents store, long[] seqs) {
    NavigableMap<Long, LongList> byTime = new TreeMap<>();
    for (long seq : seqs) {
      byTime.computeIfAbsent(store.timeOf(seq), unused -> new LongArrayList(2)).add(seq);
    }
    return byTime;
  }

  /** The instant from which the events fit one answer, or {@link Time#MAX_TIME} if none do. */
  private static long firstThatFits(
      LaneEvents store, NavigableMap<Long, LongList> byTime, ToLongFunction<LongList> excessOf) {
    long firstMs = Time.MAX_TIME;
    long events = 0;
    long bytes = 0;
    long excessBytes = 0;
    for (Map.Entry<Long, LongList> instant : byTime.descendingMap().entrySet()) {
      LongList seqs = instant.getValue();
      if (events >= MOST_FETCHED
          || bytes >= FETCHED_BYTES
          || excessBytes >= LongValues.MOST_EXCESS_BYTES
          || seqs.size() > MOST_IN_INSTANT
          || store.exceed(seqs, INSTANT_BYTES)) {
        break;
      }
      long excess = excessOf.applyAsLong(seqs);
      if (seqs.size() > 1 && excess > LongValues.MOST_EXCESS_BYTES) {
        break;
      }
      excessBytes += excess;
      firstMs = instant.getKey();
      events += seqs.size();
      bytes += seqs.longStream().map(store::bytesOf).sum();
    }
    return firstMs;
  }

  private static List<Statement> write(SiteState state, Statement.Resend head, long[] seqs) {
    List<Statement> statements = new ArrayList<>(2 + seqs.length);
    statements.add(head);
    LaneCache cache = state.lane(head.lane());
    if (cache != null) {
      statements.addAll(Notes.toStatements(state, cache.restate(head.key(), seqs)));
    }
    return statements;
  }

  /** An event that has expired is in no span. */
  private static long[] between(LaneEvents store, long[] seqs, long fromMs, long untilMs) {
    return Arrays.stream(seqs)
        .filter(
            seq -> {
              long timeMs = store.timeOf(seq);
              return timeMs >= fromMs && timeMs < untilMs;
            })
        .toArray();
  }
}
