package dev.insitu.coordinator.recovery;

import dev.insitu.coordinator.dispatch.LinePace;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * How much bulk work an owner may ask for. It measures its own speed, as the bytes that it has
 * applied for each millisecond in which any were waiting. Bulk work is credited with all of that
 * speed while nothing queues, with less as the delay grows, and never with less than two fifths. So
 * a busy machine slows a load down only in proportion.
 */
final class BulkPace {
  /** Each has half of the credit, and what the other leaves. */
  enum Work {
    SCANS,
    LOOKUPS
  }

  /** About what a site guesses that a statement takes. */
  static final int STATEMENT_BYTES = 16;

  /** It is above one, or an owner with a spare worker would never find that out. */
  private static final double MOST_SHARE = 1.25;

  private static final double LEAST_SHARE = 0.4;

  /** The share falls by one with so much delay. */
  private static final long FULL_DELAY_MS = 3 * LinePace.PART_MS;

  /** Answers differ by so much although nothing queues. */
  private static final long POLLING_MS = LinePace.PART_MS / 4;

  /** Work that is done between two polls counts as having taken so much of that time. */
  private static final double UNSEEN_WORK = 0.25;

  /** In bytes a millisecond. More would bury a coordinator that is very short of time. */
  private static final double LEAST_SPEED = 8;

  /** The speed is that of about two beats, since each brings a burst. */
  private static final double MEMORY_MS = 1_000;

  /** Requests go to all sites at once, and so many of them or their answers queue for 1 ms. */
  private static final int SITES_PER_MILLISECOND = 4;

  private record Arrival(long atMs, long bytes) {}

  private final long burstMs;
  private final Queue<Arrival> unapplied = new ArrayDeque<>();
  private final LongList answerDelaysMs = new LongArrayList();
  private final double[] credits = new double[Work.values().length];
  private long arrivedBytes;
  private double appliedBytes;
  private double busyMs;
  private long linkDelayMs;
  private long linkDelayAtMs;
  private long polledMs;

  BulkPace(int sites) {
    burstMs = POLLING_MS + sites / SITES_PER_MILLISECOND;
  }

  /** The most credit that is kept, which is the work of {@link LinePace#PART_MS}. */
  int partBytes() {
    return (int) (speed() * LinePace.PART_MS);
  }

  private double speed() {
    return Math.max(LEAST_SPEED, appliedBytes / Math.max(LinePace.PART_MS, busyMs));
  }

  /** It is negative if more has come than was paid for. */
  long credit(Work work) {
    return (long) credits[work.ordinal()];
  }

  /** Pays for what is asked for or has come. A negative amount gives back what was paid ahead. */
  void pay(Work work, long bytes) {
    credits[work.ordinal()] -= bytes;
  }

  /** What was asked for beyond the credit need not be earned back. */
  void forgiveScans() {
    credits[Work.SCANS.ordinal()] = Math.max(-partBytes(), credits[Work.SCANS.ordinal()]);
  }

  /** What has come, and is on its way to the shards. */
  long unappliedBytes() {
    return arrivedBytes + unapplied.stream().mapToLong(Arrival::bytes).sum();
  }

  /** Notes statements of any kind that are on their way to the shards. */
  void onArrived(long bytes) {
    arrivedBytes += bytes;
  }

  /** Notes how much longer an answer has taken than the quickest of its site. */
  void onAnswer(long delayMs) {
    answerDelaysMs.add(delayMs);
  }

  /** Takes how long the oldest batch has been waiting for its shard. */
  void poll(long mailboxDelayMs, long nowMs) {
    double passedMs = Math.min(MEMORY_MS, (double) Math.abs(nowMs - polledMs));
    double kept = Math.exp(-passedMs / MEMORY_MS);
    long delayMs = mailboxDelayMs + linkDelayMs(nowMs);
    polledMs = nowMs;
    busyMs = kept * busyMs + passedMs * (delayMs > 0 ? 1 : unapplied.isEmpty() ? 0 : UNSEEN_WORK);
    appliedBytes *= kept;
    while (!unapplied.isEmpty() && Math.abs(nowMs - unapplied.element().atMs()) > mailboxDelayMs) {
      appliedBytes += (double) unapplied.remove().bytes();
    }
    if (arrivedBytes > 0) {
      unapplied.add(new Arrival(nowMs, arrivedBytes));
      arrivedBytes = 0;
    }
    double share = Math.max(LEAST_SHARE, MOST_SHARE - (double) delayMs / FULL_DELAY_MS);
    earn(share * speed() * passedMs);
  }

  private void earn(double bytes) {
    double most = partBytes();
    double first = credits[0] + bytes / 2;
    double second = credits[1] + bytes / 2;
    credits[0] = Math.min(most, first + Math.max(0, second - most));
    credits[1] = Math.min(most, second + Math.max(0, first - most));
  }

  /**
   * The upper quartile of the latest answers. The greatest delay would let one slow line hold up
   * all sites. The least would miss a queue between two coordinators, which only the other
   * gateway's sites pass through.
   */
  private long linkDelayMs(long nowMs) {
    if (Math.abs(nowMs - linkDelayAtMs) >= LinePace.PART_MS) {
      answerDelaysMs.sort(null);
      int quartile = (answerDelaysMs.size() - 1) * 3 / 4;
      linkDelayMs =
          answerDelaysMs.isEmpty() ? 0 : Math.max(0, answerDelaysMs.getLong(quartile) - burstMs);
      linkDelayAtMs = nowMs;
      answerDelaysMs.clear();
    }
    return linkDelayMs;
  }
}
