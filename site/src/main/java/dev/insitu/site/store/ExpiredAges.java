package dev.insitu.site.store;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.rules.Lateness;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How old the events were that have left the log. Those of a late stream still count, and without
 * this each would pass for as late as it may be, and cause a gap.
 */
final class ExpiredAges {
  private static final long MINUTE_MS = 60_000;

  /** By the first instant of the minute in which they were saved, each stream's oldest event. */
  private final NavigableMap<Long, Map<String, Long>> byMinute = new TreeMap<>();

  /** It knows all batches that were saved after this instant. */
  private long unknownThroughMs;

  /** The last of them was saved then. */
  private long throughMs = Long.MIN_VALUE;

  ExpiredAges(long unknownThroughMs) {
    this.unknownThroughMs = unknownThroughMs;
  }

  /** Null if it has nothing to tell. */
  byte @Nullable [] encode() {
    if (throughMs <= unknownThroughMs) {
      return null;
    }
    ByteWriter out = new ByteWriter();
    out.writeSignedLong(unknownThroughMs);
    out.writeSignedLong(throughMs);
    byMinute.forEach(
        (minuteMs, streams) ->
            streams.forEach(
                (stream, oldestMs) -> {
                  out.writeSignedLong(minuteMs);
                  out.writeString(stream);
                  out.writeSignedLong(minuteMs - oldestMs);
                }));
    return out.toByteArray();
  }

  /** Takes over what an earlier process knew, unless batches lie between that and this one's. */
  void recall(byte[] encoded) {
    ByteReader in = new ByteReader(encoded);
    long fromMs = in.readSignedLong();
    long untilMs = in.readSignedLong();
    if (fromMs < unknownThroughMs && unknownThroughMs <= untilMs) {
      unknownThroughMs = fromMs;
      throughMs = untilMs;
      while (in.hasMore()) {
        long minuteMs = in.readSignedLong();
        add(in.readString(), minuteMs, minuteMs - in.readSignedLong());
      }
    }
  }

  void add(String stream, long savedAtMs, long oldestMs) {
    throughMs = Math.max(throughMs, savedAtMs);
    byMinute
        .computeIfAbsent(minuteOf(savedAtMs), unused -> new HashMap<>())
        .merge(stream, oldestMs, Math::min);
    if (byMinute.firstKey() < savedAtMs - Lateness.LONGEST_MS) {
      forgetThrough(byMinute.firstKey() + MINUTE_MS);
    }
  }

  void forgetThrough(long savedAtMs) {
    unknownThroughMs = Math.max(unknownThroughMs, savedAtMs);
    byMinute.headMap(minuteOf(savedAtMs)).clear();
  }

  /** As {@link EventStore#oldestSavedIn}, for the expired batches. */
  long oldestSavedIn(long afterMs, long untilMs, EventStore.Dating dating) {
    if (afterMs < unknownThroughMs) {
      return afterMs - Time.EVALUATED_MS;
    }
    long oldestMs = Time.MAX_TIME;
    for (Map.Entry<Long, Map<String, Long>> minute :
        byMinute.tailMap(minuteOf(Math.max(afterMs, Time.MIN_TIME))).entrySet()) {
      if (minute.getKey() <= untilMs) {
        for (Map.Entry<String, Long> stream : minute.getValue().entrySet()) {
          oldestMs = Math.min(oldestMs, dating.asUsualMs(stream.getKey(), stream.getValue()));
        }
      }
    }
    return oldestMs;
  }

  private static long minuteOf(long timeMs) {
    return timeMs - Math.floorMod(timeMs, MINUTE_MS);
  }
}
