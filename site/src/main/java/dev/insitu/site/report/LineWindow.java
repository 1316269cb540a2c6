package dev.insitu.site.report;

import dev.insitu.protocol.clock.Time;
import java.util.ArrayDeque;

/**
 * Limits the reports that may lie on a site's line, in whatever buffer, when work that can wait is
 * begun. Probes go between them, and an answer shows that all before it have arrived. The window is
 * what the line has lately delivered in {@link #TARGET_MS}, so such work fills any line, and
 * nothing waits behind it for longer than that and one report.
 */
final class LineWindow {
  private static final long TARGET_MS = 200;

  /** By the site's guess, which is seldom too low: an eighth of a second at 1 Mbit/s. */
  private static final long LEAST_BYTES = 16 << 10;

  private static final long MOST_BYTES = 16 * LEAST_BYTES;

  /** Whether answers come or not, the line is taken to carry half of 1 Mbit/s. */
  private static final int SURE_BYTES_PER_MILLISECOND = 64;

  /** After so long a probe is lost, and what the last one showed no longer holds. */
  private static final long STALE_MS = 10 * TARGET_MS;

  private record Probe(long sent, long bytesAhead, long atMs) {}

  private final Runnable sendProbe;
  private final ArrayDeque<Probe> unanswered = new ArrayDeque<>();
  private Probe last = new Probe(0, 0, Time.MIN_TIME);
  private long bytes = LEAST_BYTES;

  // Running totals: all that was sent, and what has left the line.
  private long sent;
  private long gone;
  private long nowMs = Time.MAX_TIME;

  LineWindow(Runnable sendProbe) {
    this.sendProbe = sendProbe;
  }

  void poll(long laterMs) {
    gone = Math.min(sent, gone + SURE_BYTES_PER_MILLISECOND * Math.max(0, laterMs - nowMs));
    nowMs = laterMs;
    unanswered.removeIf(this::isStale);
    bytes = isStale(last) ? LEAST_BYTES : bytes;
  }

  private boolean isStale(Probe probe) {
    return Math.abs(nowMs - probe.atMs()) > STALE_MS;
  }

  void onSent(int more) {
    sent += more;
  }

  void onProbeAnswered() {
    Probe probe = unanswered.poll();
    if (probe != null) {
      gone = Math.max(gone, probe.sent());
      long fitting = probe.bytesAhead() * TARGET_MS / Math.max(1, nowMs - probe.atMs());
      bytes = Math.max(LEAST_BYTES, Math.min(fitting, Math.min(2 * bytes, MOST_BYTES)));
    }
  }

  /** Returns whether there is room, and sees to it that it learns when there is more. */
  boolean askForRoom() {
    if (sent - Math.max(gone, last.sent()) >= bytes / 2) {
      last = new Probe(sent, sent - gone, nowMs);
      unanswered.add(last);
      sendProbe.run();
    }
    return sent - gone < bytes;
  }
}
