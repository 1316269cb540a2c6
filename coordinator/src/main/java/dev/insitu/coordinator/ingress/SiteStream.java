package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Scan;
import dev.insitu.protocol.Shards;
import dev.insitu.protocol.Time;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;

/** An owner's place in one site's reports, and in the scans that make up for what came before. */
final class SiteStream {
  final SiteId site;

  /** Messages that wait for the alert log to reach their catalog. */
  final ArrayDeque<Message> early = new ArrayDeque<>();

  /** What has been added to those since there were none, by {@link SiteQuota#bytesOf}. */
  long earlyBytes;

  /** For the last few beats of a new shard, or for lost reports. The watermark waits for it. */
  final ScanCursor recent = new ScanCursor(this, Scan.Scope.MENTIONS, Map.of());

  final ScanCursor replay = new ScanCursor(this, Scan.Scope.MENTIONS, Map.of());
  final ScanCursor snapshot = new ScanCursor(this, Scan.Scope.SNAPSHOT, Map.of());

  /** The next report wanted. */
  long cursor = Message.Subscribe.LATEST;

  long closedBeat = Scan.EVERYTHING;
  boolean heard = true;
  long changedMs = Time.MIN_TIME;

  /** The least time that the site has taken to begin an answer to a scan, by its present path. */
  long leastRoundTripMs = Long.MAX_VALUE;

  /** When its gateway last passed on a message, whatever that was worth. */
  long sharedMs = Time.MIN_TIME;

  /** Whether it has spoken of a key or moved a rule's watermark in this round. */
  boolean worked;

  int reconnections;
  long reconnectedMs = Time.MIN_TIME;
  long busyMs = Time.MIN_TIME;

  SiteStream(SiteId site) {
    this.site = site;
  }

  List<ScanCursor> scans() {
    return List.of(recent, replay, snapshot);
  }

  boolean hasUnfinishedScans() {
    return (recent.shards() | replay.shards() | snapshot.shards()) != Shards.NONE;
  }

  /**
   * The bulk scan that is to go on. The replay comes first, unless it has been set back. A site
   * that keeps coming and going sets it back until its snapshot is in, so the two then take turns.
   */
  ScanCursor bulk() {
    if (replay.isDone() || snapshot.isDone() || !replay.wasSetBack()) {
      return replay.isDone() ? snapshot : replay;
    }
    boolean snapshotsTurn = snapshot.isAsked() || snapshot.askedMs() < replay.askedMs();
    return snapshotsTurn && !replay.isAsked() ? snapshot : replay;
  }

  boolean hasStarted() {
    return cursor != Message.Subscribe.LATEST;
  }

  /** Whether no report up to the closed beat is missing that verdicts would have to wait for. */
  boolean isComplete() {
    return hasStarted() && recent.isDone();
  }

  boolean isCurrent(long nowBeat) {
    return closedBeat >= nowBeat - 2;
  }

  /** Every key that the site has mentioned before this beat has been passed to its shard. */
  long receivedBeat() {
    long beat = Math.min(recent.sinceBeat(), replay.sinceBeat());
    return hasStarted() ? Math.min(beat, closedBeat) : beat;
  }

  SitePosition position() {
    return new SitePosition(
        heard, closedBeat, recent.shards(), snapshot.shards(), changedMs, reconnectedMs, busyMs);
  }
}
