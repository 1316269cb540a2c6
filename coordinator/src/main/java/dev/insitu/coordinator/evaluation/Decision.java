package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.message.Command;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of evaluating some of a key's windows under one rule. An end that is in none of the
 * spans is ruled out, or has an alert that stands for it.
 *
 * @param waiting the ends that wait for a pull, for the watermark, or for their turn
 * @param pending the ends that only the return of unheard sites can decide
 * @param suspended the ends that only the activation of a preparing rule can decide
 * @param due the ends of a rule with SETTLE that wait only for their time
 * @param exhibits the events that must be sent again in full, as their alerts would else show none,
 *     or not each step
 * @param needsBeat whether some end waits for something other than the pull
 * @param cutShort whether the budget ran out after some alerts, so that another turn may raise more
 * @param quietUntilMs the first instant from now on that no alert stands for
 */
public record Decision(
    List<Raised> alerts,
    @Nullable Span waiting,
    @Nullable Span pending,
    @Nullable Span suspended,
    @Nullable Due due,
    @Nullable PullPlan pull,
    List<PushedEvent> exhibits,
    boolean needsBeat,
    boolean cutShort,
    long quietUntilMs) {

  /**
   * An alert, and the start of the beat in which the last of its events was saved.
   *
   * @param counted what the log needs to have for a revision
   */
  public record Raised(
      Command.Alert alert, long savedAfterMs, @Nullable List<PushedEvent> counted) {}

  /** Some ends, of which none needs a look before this beat. */
  public record Due(Span ends, long beat) {
    /** Null stands for no ends. */
    public Due and(@Nullable Due other) {
      return other == null ? this : new Due(ends.hull(other.ends), Math.min(beat, other.beat));
    }
  }

  /** No end is left open. */
  public static Decision clear(long quietUntilMs) {
    return new Decision(
        List.of(), null, null, null, null, null, List.of(), false, false, quietUntilMs);
  }

  /** The same, for ends that follow some pending ones. */
  Decision afterPending(@Nullable Span earlier) {
    return earlier == null ? this : leaving(waiting, earlier.hull(pending));
  }

  /** Whether it raises an alert, or waits for nothing slower than a beat or an urgent pull. */
  public boolean isUrgent() {
    return !alerts.isEmpty() || needsBeat || pull != null && pull.urgent();
  }

  /** The same, with the pending ends left to the key's next turn. */
  public Decision withoutPending() {
    return leaving(Span.hull(waiting, pending), null);
  }

  /** The same, with further ends that wait for their time. */
  public Decision with(Due more) {
    return new Decision(
        alerts,
        waiting,
        pending,
        suspended,
        more.and(due),
        pull,
        exhibits,
        needsBeat,
        cutShort,
        quietUntilMs);
  }

  /** The same, with other ends left open. */
  Decision leaving(@Nullable Span nowWaiting, @Nullable Span nowPending) {
    return new Decision(
        alerts,
        nowWaiting,
        nowPending,
        suspended,
        due,
        pull,
        exhibits,
        needsBeat,
        cutShort,
        quietUntilMs);
  }

  /** The same, with a pull that leaves out the sites which hold floods. */
  Decision sparingUnlimited() {
    PullPlan sparing = pull == null ? null : pull.sparingUnlimited();
    return new Decision(
        alerts,
        waiting,
        pending,
        suspended,
        due,
        sparing,
        exhibits,
        needsBeat,
        cutShort,
        quietUntilMs);
  }

  /** The same for a longer stretch, whose later ends are left to the next turn, as is any pull. */
  Decision cutShortBefore(Span later) {
    return new Decision(
        alerts,
        later.hull(waiting),
        pending,
        suspended,
        due,
        null,
        exhibits,
        true,
        true,
        quietUntilMs);
  }
}
