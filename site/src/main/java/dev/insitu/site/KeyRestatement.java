package dev.insitu.site;

import dev.insitu.protocol.Request;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Time;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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

  private KeyRestatement() {}

  /** With the pushed events from an instant on. It replaces all that the reader has of the key. */
  static List<Statement> forScan(
      SiteState state, LaneCache cache, KeyHistory history, long fromMs, long changedFromMs) {
    long firstMs = history.sentCount() > MOST_SCANNED ? history.newestSentMs + 1 : fromMs;
    long[] seqs = firstMs > history.newestSentMs ? new long[0] : history.sentSeqs();
    if (history.oldestSentMs >= firstMs) {
      firstMs = Time.MIN_TIME;
    } else {
      seqs = between(state, seqs, firstMs, Time.MAX_TIME);
    }
    return write(
        state,
        new Statement.Resend(
            cache.lane().id(), history.key, firstMs, Time.MAX_TIME, true, changedFromMs),
        seqs);
  }

  /** With the pushed events in the span that is asked for, or in the latest part of that. */
  static List<Statement> forFetch(SiteState state, Request.Fetch fetch) {
    LaneCache cache = state.lane(fetch.lane());
    KeyHistory history = cache == null ? null : cache.find(fetch.key());
    long firstMs =
        history == null || history.oldestSentMs >= fetch.fromMs() ? Time.MIN_TIME : fetch.fromMs();
    long[] seqs =
        history == null
            ? new long[0]
            : between(
                state,
                history.sentByTime == null
                    ? history.sentSeqs()
                    : history.sentByTime.latestBefore(fetch.untilMs(), MOST_FETCHED),
                firstMs,
                fetch.untilMs());
    if (seqs.length > MOST_FETCHED) {
      long[] times = Arrays.stream(seqs).map(seq -> timeOf(state, seq)).sorted().toArray();
      firstMs = times[times.length - MOST_FETCHED];
      seqs = between(state, seqs, firstMs, fetch.untilMs());
    }
    return write(
        state,
        new Statement.Resend(
            fetch.lane(), fetch.key(), firstMs, fetch.untilMs(), false, Time.MAX_TIME),
        seqs);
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

  private static long[] between(SiteState state, long[] seqs, long fromMs, long untilMs) {
    return Arrays.stream(seqs)
        .filter(
            seq -> {
              long timeMs = timeOf(state, seq);
              return timeMs >= fromMs && timeMs < untilMs;
            })
        .toArray();
  }

  /** An event that has expired is in no span. */
  private static long timeOf(SiteState state, long seq) {
    SavedEvent saved = state.store().get(seq);
    return saved == null ? Time.MAX_TIME : saved.event().time();
  }
}
