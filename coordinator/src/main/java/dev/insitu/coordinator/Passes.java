package dev.insitu.coordinator;

import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Decides when the judges work, and keeps each of their passes short. */
final class Passes {
  /** The sites' reports of one beat arrive within about this long, and are judged together. */
  private static final long GATHER_MS = 100;

  private static final long PASS_EVERY_MS = 20;

  /** The events that one pass may look at: some tens of milliseconds of work. */
  private static final long PASS_EFFORT = 60_000;

  /** A standby also serves the log, which must not wait for work that nobody waits for. */
  private static final long STANDBY_EFFORT = PASS_EFFORT / 2;

  /** A snapshot whose next part has not come for this long is not waited for. */
  private static final long SNAPSHOT_PATIENCE_MS = 2_000;

  private static final int STANDBY_WAKES_EVERY_BEATS = 8;

  private final Topology topology;
  private final List<SiteView> sites;
  private final Docket docket;
  private final Reception reception;
  private final Revisions revisions;
  private final Answers answers;
  private long passedMs = Time.DAWN;
  private long wokenBeat;
  private long judgedBeat;

  /** Whether the last pass left cases due. */
  private boolean behind;

  Passes(
      Topology topology,
      List<SiteView> sites,
      Docket docket,
      Reception reception,
      Revisions revisions,
      Answers answers) {
    this.topology = topology;
    this.sites = sites;
    this.docket = docket;
    this.reception = reception;
    this.revisions = revisions;
    this.answers = answers;
  }

  void restartTimer() {
    passedMs = Time.DAWN;
  }

  /** Judges what is due, unless more of this beat's reports are about to come. */
  void poll(boolean active, long nowMs) {
    long beat = topology.beatOf(nowMs) - 1;
    long closedBeat = beat;
    for (SiteView site : sites) {
      closedBeat = site.reachable ? Math.min(closedBeat, site.closedBeat) : closedBeat;
    }
    boolean gathering = active && closedBeat < beat && nowMs - topology.timeOf(beat) < GATHER_MS;
    if (!(behind && active) && (gathering || nowMs - passedMs < PASS_EVERY_MS)) {
      return;
    }
    if (!active && areSnapshotsArriving(nowMs)) {
      return;
    }
    passedMs = nowMs;
    behind = false;
    boolean news = reception.takeReconnected() || closedBeat != judgedBeat || beat != wokenBeat;
    judgedBeat = closedBeat;
    wokenBeat = beat;
    Map<Board, Standpoint> standpoints = new HashMap<>();
    Function<Board, Standpoint> standpointOf =
        board ->
            standpoints.computeIfAbsent(board, unused -> Standpoint.of(board, topology, nowMs));
    for (Judge judge : docket.judges()) {
      if (news && (active || beat % STANDBY_WAKES_EVERY_BEATS == 0)) {
        judge.wakeWaiting(nowMs);
      }
      judge.wakeRaised();
      if (judge.board().hasDue()) {
        judge.work(
            standpointOf.apply(judge.board()),
            active,
            new Windows.Effort(),
            active ? PASS_EFFORT : STANDBY_EFFORT);
        behind |= judge.board().hasDue();
      }
    }
    if (active) {
      if (news) {
        revisions.poll(standpointOf);
      }
      answers.poll(standpointOf, !behind && docket.isOpenAtReachable(sites), nowMs);
    }
  }

  /** While they are, each key would be judged anew for each of its sites. */
  private boolean areSnapshotsArriving(long nowMs) {
    long arriving =
        sites.stream()
            .filter(site -> site.isInSnapshot() && nowMs - site.heardMs < SNAPSHOT_PATIENCE_MS)
            .count();
    return 4 * arriving > sites.size();
  }
}
