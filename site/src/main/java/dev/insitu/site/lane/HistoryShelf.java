package dev.insitu.site.lane;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.site.store.PagedLog;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * The histories of one lane that the heap had no room for, on the {@link PagedLog}. Each bucket of
 * slots has a chain of chunks, the newest first. A key may be in several, and its newest copy
 * counts, unless the key is in the heap again.
 */
final class HistoryShelf {
  static final int BUCKETS = Slots.END / KeyHistories.SLOTS_PER_BUCKET;

  /** Chains are up to twice this long, so that not all are written anew at the same moment. */
  private static final int FEWEST_CHUNKS = 6;

  private final PagedLog tape;
  private final UnaryOperator<KeyHistory.Sent> canonical;

  // By bucket: where its newest and its oldest chunk lie, and how many it has.
  private final long[] newest = new long[BUCKETS];
  private final int[] newestBytes = new int[BUCKETS];
  private final long[] oldest = new long[BUCKETS];
  private final byte[] chunks = new byte[BUCKETS];
  private final long[] mentionedMs = new long[BUCKETS];

  HistoryShelf(PagedLog tape, UnaryOperator<KeyHistory.Sent> canonical) {
    this.tape = tape;
    this.canonical = canonical;
    Arrays.fill(oldest, Long.MAX_VALUE);
    Arrays.fill(mentionedMs, Time.MIN_TIME);
  }

  boolean has(int bucket) {
    return chunks[bucket] > 0;
  }

  /** Whether the bucket should be emptied, and written as one chunk. */
  boolean isFull(int bucket) {
    return chunks[bucket] >= FEWEST_CHUNKS + bucket % FEWEST_CHUNKS;
  }

  /** No report has mentioned any of the bucket's keys later. */
  long mentionedMs(int bucket) {
    return mentionedMs[bucket];
  }

  /** What the tape must keep, or {@link Long#MAX_VALUE} if the shelf is empty. */
  long firstPosition() {
    return Arrays.stream(oldest).min().orElseThrow();
  }

  long heldBytes() {
    return BUCKETS * (3L * Long.BYTES + Integer.BYTES + 1);
  }

  void add(int bucket, List<KeyHistory> histories) {
    ByteWriter chunk = new ByteWriter();
    chunk.writeVarLong(newest[bucket]);
    chunk.writeVarLong(newestBytes[bucket]);
    for (KeyHistory history : histories) {
      ByteWriter one = new ByteWriter();
      history.write(one);
      chunk.writeVarLong(history.slot);
      chunk.writeBytes(one.toByteArray());
      mentionedMs[bucket] = Math.max(mentionedMs[bucket], history.mentionedMs());
    }
    newest[bucket] = tape.append(chunk.toByteArray());
    newestBytes[bucket] = chunk.size();
    oldest[bucket] = Math.min(oldest[bucket], newest[bucket]);
    chunks[bucket]++;
  }

  /** The newest copy of each of the bucket's keys that has one of these slots. */
  Collection<KeyHistory> read(int bucket, IntPredicate slots) {
    Map<String, KeyHistory> found = new LinkedHashMap<>();
    long position = newest[bucket];
    int bytes = newestBytes[bucket];
    for (int left = chunks[bucket]; left > 0; left--) {
      ByteReader chunk = new ByteReader(tape.read(position, bytes));
      position = chunk.readVarLong();
      bytes = chunk.readVarInt();
      while (chunk.hasMore()) {
        int slot = chunk.readVarInt();
        byte[] one = chunk.readBytes();
        if (slots.test(slot)) {
          KeyHistory history = KeyHistory.read(new ByteReader(one), canonical);
          found.putIfAbsent(history.key, history);
        }
      }
    }
    return found.values();
  }

  void clear(int bucket) {
    chunks[bucket] = 0;
    oldest[bucket] = Long.MAX_VALUE;
  }
}
