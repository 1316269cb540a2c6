package dev.insitu.coordinator.liveness;

import dev.insitu.coordinator.ingress.SiteStream;
import dev.insitu.protocol.clock.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the sites that are alive but hold the watermark back: their reports close no beat, can't be
 * read, or leave a scan unanswered. No probe shows that, so an owner judges them by their progress.
 *
 * <p>A slow coordinator is never a reason to leave a site out. So a site counts as stalled only for
 * as long as another that comes by the same gateway keeps up. If it is its gateway's only site, any
 * other will do, provided that its own messages do get through. That gateway may be the slow one,
 * so such a site is never stalled while it closes further beats.
 *
 * <p>A site that fills its line with reports is not stalled, so that time does not count either.
 * Nor does the time in which this coordinator is behind: it then reads busy sites later than quiet
 * ones, so a site that keeps up proves nothing.
 */
public final class StalledSites {
  /** Longer than it takes to replace a leader, a gateway or a path, or to give up a silent site. */
  public static final long STALL_MS = 5 * Timeouts.ALERT_DEADLINE_MS / 2;

  /** The largest batch that a site admits takes half of this on its line. */
  private static final long MOST_BEHIND_MS = 4 * STALL_MS;

  /** Since when a site has not kept up, and how much of that its busy line accounts for. */
  private static final class Stall {
    final long sinceMs;
    long busyMs;

    Stall(long sinceMs) {
      this.sinceMs = sinceMs;
    }

    boolean isTooLong(long nowMs) {
      return nowMs - sinceMs >= Math.min(STALL_MS + busyMs, MOST_BEHIND_MS);
    }
  }

  private final Map<SiteStream, Stall> stalls = new HashMap<>();

  private final Map<SiteStream, Long> closedBeats = new HashMap<>();

  /** The clock of the stalls, which stands still while this coordinator is behind. */
  private long keptUpMs;

  private long polledMs = Time.MAX_TIME;

  /** Call it at every poll, with the time for which live work has been waiting for the shards. */
  public void poll(long delayMs, long nowMs) {
    long elapsedMs = Math.max(0, nowMs - polledMs);
    polledMs = nowMs;
    keptUpMs += delayMs + elapsedMs <= Timeouts.SESSION_TIMEOUT_MS ? elapsedMs : 0;
  }

  /** Call it once in each beat, with the streams in the order of the topology. */
  public List<SiteStream> find(
      List<SiteStream> streams, Assignment assignment, long beat, long nowMs) {
    Map<String, List<SiteStream>> byGateway = new HashMap<>();
    for (int position = 0; position < streams.size(); position++) {
      byGateway
          .computeIfAbsent(assignment.gatewayOf(position), unused -> new ArrayList<>())
          .add(streams.get(position));
    }
    List<SiteStream> stalled = new ArrayList<>(0);
    for (int position = 0; position < streams.size(); position++) {
      SiteStream stream = streams.get(position);
      List<SiteStream> beside = byGateway.getOrDefault(assignment.gatewayOf(position), List.of());
      boolean arrives = nowMs - stream.sharedMs <= Timeouts.ALERT_DEADLINE_MS;
      boolean trails = hasAdvanced(stream) && !stream.isCurrent(beat);
      List<SiteStream> witnesses = beside.size() == 1 && arrives && !trails ? streams : beside;
      if (!stream.heard
          || keepsUp(stream, beat)
          || witnesses.stream().noneMatch(other -> keepsUp(other, beat))) {
        stalls.remove(stream);
      } else if (stalls
          .computeIfAbsent(stream, unused -> new Stall(keptUpMs))
          .isTooLong(keptUpMs)) {
        stalled.add(stream);
      }
    }
    return stalled;
  }

  /** Notes a message that has just come, and for which the site's line may have needed so long. */
  public void onBusyLine(SiteStream stream, long lineMs) {
    Stall stall = stalls.get(stream);
    if (stall != null) {
      stall.busyMs = Math.min(stall.busyMs + lineMs, keptUpMs - stall.sinceMs);
    }
  }

  public void clear() {
    stalls.clear();
  }

  private boolean hasAdvanced(SiteStream stream) {
    Long before = closedBeats.put(stream, stream.closedBeat);
    return before != null && stream.closedBeat > before;
  }

  private static boolean keepsUp(SiteStream stream, long beat) {
    return stream.isComplete() && stream.isCurrent(beat);
  }
}
