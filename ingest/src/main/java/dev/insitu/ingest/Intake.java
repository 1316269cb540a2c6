package dev.insitu.ingest;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;

/**
 * What a batch is held against as it is read.
 *
 * @param nowMs cluster time when the batch arrived
 * @param shiftMs what is added to each time that the sender gave
 * @param untimedMs the time of an event that gives none
 * @param accepted the times that an event may have, once it is shifted
 * @param takesIds whether a row may bring a {@link RowId}
 * @param skipsBadRows whether a bad row is rejected alone, and not with its batch
 */
public record Intake(
    String site,
    Schema stream,
    long nowMs,
    long shiftMs,
    long untimedMs,
    Times accepted,
    boolean takesIds,
    boolean skipsBadRows,
    RowForm form) {

  /**
   * A span of cluster time, with both its ends.
   *
   * @param lateMs how long before now it begins
   */
  public record Times(long oldestMs, long newestMs, long lateMs) {
    public static Times around(long nowMs, Schema stream) {
      return between(nowMs, nowMs, stream);
    }

    /** For a site that knows only that the time is between these two. */
    public static Times between(long notAheadMs, long notBehindMs, Schema stream) {
      long oldestMs = stream.lateness().acceptedFromMs(notAheadMs);
      return new Times(oldestMs, notBehindMs + Time.EARLIEST_MS, notAheadMs - oldestMs);
    }

    public boolean contain(long timeMs) {
      return timeMs >= oldestMs && timeMs <= newestMs;
    }

    /** Whether a row was refused with such a reason because it came too late. */
    public static boolean tellsOfAge(String reason) {
      return reason.contains(" is too old: ");
    }

    /** Why a time that lies outside is refused, in terms of its sender's clock. */
    public String refusal(long timeMs, long sentMs, long senderNowMs) {
      String fault =
          timeMs < oldestMs
              ? " is too old: over " + Lateness.words(lateMs - lateMs % 60_000) + " before now, "
              : " is in the future: over a minute after now, ";
      boolean mayBeSeconds = sentMs > senderNowMs / 2000 && sentMs < senderNowMs / 500;
      String hint = mayBeSeconds ? "; if it is in seconds, give the time unit 's'" : "";
      return "time " + sentMs + fault + senderNowMs + " in epoch milliseconds" + hint;
    }
  }

  public Intake(String site, Schema stream, long nowMs, long shiftMs) {
    this(
        site,
        stream,
        nowMs,
        shiftMs,
        nowMs,
        Times.around(nowMs, stream),
        false,
        false,
        RowForm.PLAIN);
  }

  public Intake withUntimedMs(long timeMs) {
    return new Intake(site, stream, nowMs, shiftMs, timeMs, accepted, takesIds, skipsBadRows, form);
  }

  public Intake accepting(Times times) {
    return new Intake(site, stream, nowMs, shiftMs, untimedMs, times, takesIds, skipsBadRows, form);
  }

  public Intake takingIds(boolean takes) {
    return new Intake(site, stream, nowMs, shiftMs, untimedMs, accepted, takes, skipsBadRows, form);
  }

  public Intake skippingBadRows(boolean skips) {
    return new Intake(site, stream, nowMs, shiftMs, untimedMs, accepted, takesIds, skips, form);
  }

  public Intake inForm(RowForm other) {
    return new Intake(
        site, stream, nowMs, shiftMs, untimedMs, accepted, takesIds, skipsBadRows, other);
  }

  long senderNowMs() {
    return nowMs - shiftMs;
  }
}
