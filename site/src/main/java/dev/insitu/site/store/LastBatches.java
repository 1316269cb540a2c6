package dev.insitu.site.store;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Schema;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Of some of a site's batches, the last of each stream. A stream that has had none is missing. */
public final class LastBatches {
  /**
   * @param agedFromMs its saving, plus the leaps of time since
   * @param datedBeforeMs its events and the stream's earlier ones are dated before this
   */
  public record Last(long agedFromMs, long datedBeforeMs) {}

  private final Map<String, Last> byStream;

  LastBatches(Map<String, Last> earlier) {
    byStream = new TreeMap<>(earlier);
  }

  /** The worst case, if all that is known is when the site saved its last batch. */
  public static Map<String, Last> ofAny(List<Schema> streams, long savedAtMs) {
    Map<String, Last> worst = new TreeMap<>();
    streams.forEach(
        stream -> worst.put(stream.name(), new Last(savedAtMs, savedAtMs + 2 * Time.EARLIEST_MS)));
    return worst;
  }

  /** The instant from which a batch's age counts, once time has leapt to {@code toMs}. */
  public static long afterLeap(long agedFromMs, long leapMs, long toMs) {
    return Math.max(agedFromMs, Math.min(toMs, agedFromMs + leapMs));
  }

  void add(String stream, long agedFromMs, long datedBeforeMs) {
    byStream.merge(
        stream,
        new Last(agedFromMs, datedBeforeMs),
        (before, last) -> new Last(agedFromMs, Math.max(before.datedBeforeMs(), datedBeforeMs)));
  }

  void discountLeap(long leapMs, long toMs) {
    byStream.replaceAll(
        (stream, last) ->
            new Last(afterLeap(last.agedFromMs(), leapMs, toMs), last.datedBeforeMs()));
  }

  /** These batches have no event of the stream from this instant on, unless it is dated wrongly. */
  long endMs(String stream) {
    Last last = byStream.get(stream);
    return last == null
        ? Time.MIN_TIME
        : Math.min(last.datedBeforeMs(), last.agedFromMs() + 2 * Time.EARLIEST_MS);
  }

  Map<String, Last> byStream() {
    return new TreeMap<>(byStream);
  }
}
