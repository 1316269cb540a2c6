package dev.insitu.coordinator.publish;

import dev.insitu.alertlog.sent.SentLog;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.Mark;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.protocol.message.SiteCommands.Checkpoint;
import dev.insitu.rules.KeyedHash;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.LongStream;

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

  private final SentLog log;
  private final IntFunction<Checkpoint> checkpoints;
  private final Outbox outbox;
  private final long mostBytes;
  private final Deque<Outbox.Part> parts = new ArrayDeque<>();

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

  public synchronized void add(Outbox.Part part) {
    if (isClosed) {
      outbox.add(part);
    } else {
      parts.add(part);
    }
  }

  private synchronized void onLogged(Block block) {
    fingerprintsOf(block).forEach(recent::add);
  }

  /** Drops what the log is known to have. Call it about once a beat. */
  public synchronized void sweep(long nowMs) {
    parts.removeIf(this::isLogged);
    long bytes = parts.stream().mapToLong(Outbox.Part::heapBytes).sum();
    while (bytes > mostBytes) {
      bytes -= parts.element().heapBytes();
      outbox.add(parts.remove());
    }
    if (Math.abs(nowMs - turnedMs) >= REMEMBERED_MS || recent.size() > MOST_REMEMBERED) {
      turnedMs = nowMs;
      earlier = recent;
      recent = new LongOpenHashSet(earlier.size());
    }
  }

  /** Hands the outbox all that the log may lack, and whatever comes later. */
  public synchronized void close() {
    log.setListener(block -> {});
    isClosed = true;
    parts.stream().filter(part -> !isLogged(part)).forEach(outbox::add);
    parts.clear();
    outbox.release();
  }

  private boolean isLogged(Outbox.Part part) {
    if (fingerprintsOf(part.block).allMatch(it -> recent.contains(it) || earlier.contains(it))) {
      return true;
    }
    Checkpoint checkpoint = checkpoints.apply(part.shard);
    long passedBeat = checkpoint.laggards().getOrDefault(part.site.name(), checkpoint.beat());
    return part.block.beat() + SKEW_BEATS < Math.min(checkpoint.beat(), passedBeat);
  }

  private static LongStream fingerprintsOf(Block block) {
    return LongStream.concat(
            block.events().stream().mapToLong(HeldParts::fingerprintOf),
            block.marks().stream().mapToLong(HeldParts::fingerprintOf))
        .map(fingerprint -> block.keptLong() ? ~fingerprint : fingerprint);
  }

  private static long fingerprintOf(SentEvent sent) {
    long place = KeyedHash.of(KeyedHash.of(sent.event().site()) + sent.event().time());
    return KeyedHash.of(place + sent.seq())
        + Objects.hash(
            sent.stream(), List.copyOf(sent.event().values()), sent.columns(), sent.copies());
  }

  private static long fingerprintOf(Mark mark) {
    long place = KeyedHash.of(KeyedHash.of(mark.site()) + mark.firstMs());
    return KeyedHash.of(KeyedHash.of(place + mark.lastMs()) + mark.relevance().digest())
        + KeyedHash.of(mark.key())
        + mark.relevance().gapMs();
  }
}
