package dev.insitu.coordinator.publish;

import dev.insitu.alertlog.sent.SentLog;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.Mark;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.protocol.message.SiteCommands.Checkpoint;
import dev.insitu.rules.KeyedHash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/**
 * The events that a standby has been fed, and does not know the log to have. If it is promoted, it
 * must log them as their last owner would have. Safe for concurrent use.
 *
 * <p>A part is dropped once its events have been seen in blocks of the log, so a promotion finds
 * only those of the last moment. One that the active owner has put in other words is dropped when
 * that owner's checkpoint has passed it, since no checkpoint passes an unlogged event.
 */
public final class HeldParts {
  /** A logged event is remembered for between one and two such spans, as the feed may be late. */
  private static final long REMEMBERED_MS = 5_000;

  private static final int MOST_REMEMBERED = 1 << 18;

  /** A site's clock may be a little ahead of this one. */
  private static final int SKEW_BEATS = 2;

  private static final class Held {
    final Outbox.Part part;
    final long[] fingerprints;

    Held(Outbox.Part part, long[] fingerprints) {
      this.part = part;
      this.fingerprints = fingerprints;
    }
  }

  private final SentLog log;
  private final IntFunction<Checkpoint> checkpoints;
  private final Outbox outbox;
  private final long mostBytes;
  private final Deque<Held> parts = new ArrayDeque<>();
  private final Map<String, Long> siteHashes = new ConcurrentHashMap<>();

  // Fingerprints of what the log has taken.
  private LongOpenHashSet recent = new LongOpenHashSet();
  private LongOpenHashSet earlier = new LongOpenHashSet();

  private long turnedMs;
  private boolean isClosed;

  /**
   * @param mostBytes of heap. Any more is logged after all, as when this node's log is stuck.
   */
  public HeldParts(
      SentLog log, IntFunction<Checkpoint> checkpoints, Outbox outbox, long mostBytes) {
    this.log = log;
    this.checkpoints = checkpoints;
    this.outbox = outbox;
    this.mostBytes = mostBytes;
    log.setListener(this::onLogged);
  }

  public void add(Outbox.Part part) {
    Held held = new Held(part, fingerprintsOf(part.block));
    synchronized (this) {
      if (isClosed) {
        outbox.add(part);
      } else {
        parts.add(held);
      }
    }
  }

  private void onLogged(Block block) {
    long[] fingerprints = fingerprintsOf(block);
    synchronized (this) {
      Arrays.stream(fingerprints).forEach(recent::add);
    }
  }

  /** Drops what the log is known to have. Call it about once a beat. */
  public synchronized void sweep(long nowMs) {
    parts.removeIf(this::isLogged);
    long bytes = parts.stream().mapToLong(held -> held.part.heapBytes()).sum();
    while (bytes > mostBytes) {
      bytes -= parts.element().part.heapBytes();
      outbox.add(parts.remove().part);
    }
    if (Math.abs(nowMs - turnedMs) >= REMEMBERED_MS || recent.size() > MOST_REMEMBERED) {
      turnedMs = nowMs;
      earlier = recent;
      recent = new LongOpenHashSet(earlier.size());
    }
  }

  /** As {@link Outbox#sinceBeat}. */
  synchronized long sinceBeat(int shard) {
    return parts.stream()
        .filter(held -> held.part.shard == shard)
        .mapToLong(held -> held.part.sinceBeat)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Hands the outbox all that the log may lack, and whatever comes later. */
  public synchronized void close() {
    log.setListener(block -> {});
    isClosed = true;
    parts.stream().filter(held -> !isLogged(held)).forEach(held -> outbox.add(held.part));
    parts.clear();
    outbox.release();
  }

  private boolean isLogged(Held held) {
    int seen = 0;
    long[] all = held.fingerprints;
    while (seen < all.length && (recent.contains(all[seen]) || earlier.contains(all[seen]))) {
      seen++;
    }
    if (seen == all.length) {
      return true;
    }
    Outbox.Part part = held.part;
    Checkpoint checkpoint = checkpoints.apply(part.shard);
    long passedBeat = checkpoint.laggards().getOrDefault(part.site.name(), checkpoint.beat());
    return part.block.beat() + SKEW_BEATS < Math.min(checkpoint.beat(), passedBeat);
  }

  private long[] fingerprintsOf(Block block) {
    int events = block.events().size();
    long[] fingerprints = new long[block.size()];
    for (int i = 0; i < fingerprints.length; i++) {
      long own =
          i < events
              ? fingerprintOf(block.events().get(i))
              : fingerprintOf(block.marks().get(i - events));
      fingerprints[i] = block.keptLong() ? ~own : own;
    }
    return fingerprints;
  }

  /** Its site's hash is secret, so nobody can choose a time and a number that collide. */
  private long fingerprintOf(SentEvent sent) {
    long site = siteHashes.computeIfAbsent(sent.event().site(), KeyedHash::of);
    long place = HashCommon.murmurHash3(site + sent.event().time());
    return HashCommon.murmurHash3(place + sent.seq())
        + Objects.hash(sent.stream(), sent.event().values(), sent.columns(), sent.copies());
  }

  private static long fingerprintOf(Mark mark) {
    long place = KeyedHash.of(KeyedHash.of(mark.site()) + mark.firstMs());
    return KeyedHash.of(KeyedHash.of(place + mark.lastMs()) + mark.relevance().digest())
        + KeyedHash.of(mark.key())
        + mark.relevance().gapMs();
  }
}
