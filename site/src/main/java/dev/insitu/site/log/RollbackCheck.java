package dev.insitu.site.log;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the site's disks were rolled back, which nothing on them shows.
 *
 * <p>A log that was rolled back ends in the past, as one does after any outage. A leader that finds
 * it so sends no report until a gateway has named the last beat that the coordinators have had. No
 * later beat has been sent by then, so one beyond the old end of the log proves a loss.
 */
public final class RollbackCheck {

  /**
   * Where the check stands. It is part of the log, so that any leader can finish it.
   *
   * @param lastBeat at which the log had ended
   * @param failed whether the coordinators have had a later one, or a sender a later receipt
   */
  public record Doubt(long lastBeat, boolean failed) {
    public static final Doubt NONE = new Doubt(Message.Scan.EVERYTHING, false);
  }

  /** An election leaves less than this without a beat, and a restart of all members more. */
  private static final long OUTAGE_MS = 1500;

  /** A site that is cut off must save all the same, so its clients wait no longer than this. */
  private static final long PATIENCE_MS = 2000;

  /** The last beat that was closed when this member began to lead. */
  private OptionalLong foundBeat = OptionalLong.empty();

  /** The same, when it had caught up after its start. */
  private OptionalLong replayedBeat = OptionalLong.empty();

  private OptionalLong heardBeat = OptionalLong.empty();
  private long startedMs = Time.MIN_TIME;
  private boolean holdsSaves = true;

  /** What a gateway last gave as this site's incarnation, when it refused another. */
  private Message.@Nullable Incarnation registered;

  public void onRefusal(Message.Incarnation known) {
    registered = known;
  }

  /** Whether the site must stay out, because its log lacks a history that is known elsewhere. */
  public boolean refuses(SiteState state) {
    return state.doubt().failed()
        || (registered != null && state.incarnation().conflictsWith(registered));
  }

  /** Of a site that stays out, whether its earlier disks would in turn lack batches of these. */
  public boolean hasSavedSinceLoss(SiteState state) {
    return state.hasSavedAfterRollback()
        || (registered != null
            && state.incarnation().sinceMs() > registered.sinceMs()
            && state.store().nextSeq() > 0);
  }

  public void onSubscription(Message.Subscribe subscription) {
    if (subscription.action() != Message.Subscribe.Action.STOP) {
      long beat = subscription.heardBeat();
      heardBeat = OptionalLong.of(Math.max(beat, heardBeat.orElse(beat)));
    }
  }

  public void standDown() {
    foundBeat = OptionalLong.empty();
    heardBeat = OptionalLong.empty();
  }

  /** The leader's next move, if the check calls for one. */
  public Entry.@Nullable Move next(SiteState state, long nowMs) {
    foundBeat = OptionalLong.of(foundBeat.orElse(state.closedBeat()));
    Doubt doubt = state.doubt();
    if (doubt.failed() || state.isSealed() || state.isResuming()) {
      return null;
    }
    if (doubt.equals(Doubt.NONE)
        && state.closedBeat() == foundBeat.getAsLong()
        && mayBeRolledBack(state, nowMs)) {
      doubt = new Doubt(state.closedBeat(), false);
    }
    if (!doubt.equals(Doubt.NONE) && heardBeat.isPresent()) {
      long lastBeat = doubt.lastBeat();
      doubt = heardBeat.getAsLong() > lastBeat ? new Doubt(lastBeat, true) : Doubt.NONE;
    }
    return doubt.equals(state.doubt()) ? null : new Entry.Resume(state.step(), doubt);
  }

  /** The move that fails the check, if it is due, as the batch of this instant is missing. */
  public static Entry.@Nullable Move onLostBatch(SiteState state, long savedAtMs) {
    Doubt doubt = state.doubt();
    if (doubt.failed() || state.isSealed()) {
      return null;
    }
    long wholeMs =
        Math.max(state.incarnation().sinceMs(), state.store().lastSavedBefore(savedAtMs));
    long lastBeat = state.topology().beatOf(wholeMs) - 1;
    return new Entry.Resume(
        state.step(),
        new Doubt(
            doubt.equals(Doubt.NONE) ? lastBeat : Math.min(lastBeat, doubt.lastBeat()), true));
  }

  public void poll(SiteState state, long nowMs) {
    startedMs = startedMs == Time.MIN_TIME ? nowMs : startedMs;
    replayedBeat = OptionalLong.of(replayedBeat.orElse(state.closedBeat()));
    holdsSaves &=
        Math.abs(nowMs - startedMs) < PATIENCE_MS
            && (mayBeRolledBack(state, nowMs) || !state.doubt().equals(Doubt.NONE));
  }

  /** Whether this member has just started, and the answer may be on its way. */
  public boolean holdsSaves() {
    return holdsSaves;
  }

  /**
   * After a reboot, the end of the log may look recent until the time is known. A new log has
   * closed no beat either, but it has no streams yet.
   */
  private boolean mayBeRolledBack(SiteState state, long nowMs) {
    Topology topology = state.topology();
    long silentMs = topology.timeOf(topology.beatOf(nowMs) - 1) - state.closedMs();
    return silentMs > Math.max(OUTAGE_MS, topology.beatMs())
        || (state.catalogVersion() > 0 && replayedBeat.equals(OptionalLong.of(state.closedBeat())));
  }
}
