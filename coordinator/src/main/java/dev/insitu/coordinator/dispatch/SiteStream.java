package dev.insitu.coordinator.dispatch;

import dev.insitu.coordinator.evaluation.Previews;
import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Scan;
import dev.insitu.protocol.proto.Overdue;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;

/** An owner's place in one site's reports, and in the scans that make up for what came before. */
public final class SiteStream {
  /** As the cursor of a site that has just been added: it is known to have said nothing yet. */
  public static final long BEFORE_ALL = 0;

  public final SiteId site;

  /** Messages that wait for the alert log to reach their catalog. */
  public final ArrayDeque<Message.Stretch> early = new ArrayDeque<>();

  /** What those take, by {@link SiteQuota#bytesToKeep}. */
  public long earlyBytes;

  /** What its reports have taken since the {@link SiteQuota} last had room for it. */
  public long overdraftBytes;

  /** Whether the quota has dropped a message of it, which it has yet to make up for. */
  public boolean isRefused;

  /** Whether it may have missed a raise of a lateness, and has yet to say what it still holds. */
  public boolean mayLackEvents;

  /** For the last few beats of a new shard, or for lost reports. The watermark waits for it. */
  public final ScanCursor recent = new ScanCursor(this, Scan.Scope.MENTIONS, Map.of());

  // The three passes of a replay, each of which names the mentions above a lower weight.
  public final ScanCursor heavySuspects = new ScanCursor(this, Scan.Scope.HEAVY_SUSPECTS, Map.of());
  public final ScanCursor suspects = new ScanCursor(this, Scan.Scope.SUSPECTS, Map.of());
  public final ScanCursor replay = new ScanCursor(this, Scan.Scope.MENTIONS, Map.of());

  // The two passes of a snapshot.
  public final ScanCursor nearKeys = new ScanCursor(this, Scan.Scope.NEAR, Map.of());
  public final ScanCursor snapshot = new ScanCursor(this, Scan.Scope.CLAIMS, Map.of());

  /** No page of the near keys shows the site as it was before this beat. */
  public long nearKeysBeat = Long.MAX_VALUE;

  /** Whether its replay has had a first claim, which only the snapshots can decide. */
  public boolean replaysFirstClaims;

  public final LinePace pace = new LinePace();

  private final List<ScanCursor> scans =
      List.of(recent, suspects, heavySuspects, replay, nearKeys, snapshot);

  /** The next report wanted. */
  public long cursor = Message.Subscribe.LATEST;

  public long closedBeat = Scan.EVERYTHING;

  /** The last beat that it has itself said to be overdue. */
  private long overdueBeat = Long.MIN_VALUE;

  /** The same by the word of a leader, which so shows that it is at work. */
  public long admittedBeat = Long.MIN_VALUE;

  public Previews previews = Previews.NONE;
  public boolean heard = true;
  public long changedMs = Time.MIN_TIME;

  /** Of a site that is unheard, the last beat that the log knows it to have reported before. */
  public long leftBeat;

  /** When its gateway last passed on a message, whatever that was worth. */
  public long sharedMs = Time.MIN_TIME;

  /** When its reports were last taken in. */
  public long reportedMs = Time.MIN_TIME;

  /** When it first said something after it had become heard or unheard. */
  public long resumedMs = Time.MIN_TIME;

  /** When its backlog last filled the mailboxes while those were slow. */
  public long filledMs = Time.MIN_TIME;

  /** Whether it has spoken of a key or moved a rule's watermark in this beat. */
  public boolean worked;

  /** Its closed beat when it was last judged. */
  public long judgedBeat = Long.MAX_VALUE;

  /** How much of its present delay its busy line accounts for. */
  public long lineMs;

  /** When it or this coordinator was last behind, so that no answer could be expected. */
  public long excusedMs = Time.MIN_TIME;

  /** When it was last left out for want of an answer. */
  public long barredMs = Time.MIN_TIME;

  /** In a standby, the log's position of blocks when the feed last said that no more had come. */
  public long silentAtPosition = -1;

  /**
   * The team that was active before may have read more of the site than this one was fed, but none
   * that closes this beat.
   */
  public long inheritedUntilBeat = Long.MIN_VALUE;

  public int reconnections;
  public long reconnectedMs = Time.MIN_TIME;
  public long busyMs = Time.MIN_TIME;

  /** Is told when one of its scans gets more to do. */
  Runnable onScanBegun = () -> {};

  public SiteStream(SiteId site) {
    this.site = site;
  }

  public List<ScanCursor> scans() {
    return scans;
  }

  public boolean hasUnfinishedScans() {
    return unfinished() != Shards.NONE;
  }

  /** The shards to which it has yet to tell something that came before. */
  public long unfinished() {
    return recent.shards() | suspects.shards() | replay.shards() | loading();
  }

  /** The shards whose near keys it has yet to restate. */
  public long lackingNearKeys() {
    return nearKeys.shards();
  }

  /** The shards of which it has yet to restate some keys. */
  public long loading() {
    return nearKeys.shards() | snapshot.shards();
  }

  public boolean hasStarted() {
    return cursor != Message.Subscribe.LATEST;
  }

  /** Whether no report up to the closed beat is missing that verdicts would have to wait for. */
  public boolean isComplete() {
    return hasStarted() && recent.isDone() && !mayLackEvents;
  }

  /** Whether the site is unheard, or has only just returned. */
  public boolean maySendBacklog(long nowMs) {
    return !heard || Math.abs(nowMs - changedMs) < Timeouts.PATIENCE_MS;
  }

  public void onOverdue(Overdue said) {
    overdueBeat = Math.max(overdueBeat, said.getBeat());
    admittedBeat = said.getOfFollower() ? admittedBeat : Math.max(admittedBeat, said.getBeat());
  }

  /**
   * Forgets the site's word once that beat has come, or if the clock has gone back before it. The
   * word would else count again when this owner loses its place.
   */
  public void reviewOverdue(long nowBeat) {
    if (closedBeat >= overdueBeat || overdueBeat > nowBeat) {
      overdueBeat = Long.MIN_VALUE;
    }
    admittedBeat = admittedBeat > nowBeat ? Long.MIN_VALUE : admittedBeat;
  }

  /** Whether a beat has yet to come that was overdue by the site's own word. */
  public boolean isSlow() {
    return heard && closedBeat < overdueBeat;
  }

  /** Whether some reports have yet to come that the team which was active before may have read. */
  public boolean lacksInheritedReports() {
    return Math.min(closedBeat, recent.sinceBeat()) < inheritedUntilBeat;
  }

  public boolean isCurrent(long nowBeat) {
    return closedBeat >= nowBeat - 2;
  }

  /** Every key of the shard that the site has mentioned before this beat has been passed to it. */
  public long receivedBeat(int shard) {
    long beat = Math.min(recent.sinceBeat(), replay.sinceBeat(shard));
    return hasStarted() ? Math.min(beat, closedBeat) : beat;
  }

  SitePosition position() {
    return new SitePosition(
        heard,
        closedBeat,
        mayLackEvents ? Shards.ALL : recent.shards(),
        loading(),
        changedMs,
        reconnectedMs,
        busyMs,
        previews.beginBy(cursor) ? previews : Previews.NONE,
        isSlow(),
        !heard && lacksInheritedReports());
  }
}
