package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.message.Statement.Push;
import java.util.HashMap;
import java.util.Map;

/**
 * Codes the numbers of events. A site saves at a fairly even rate, so each number is predicted from
 * its event's time, and only the error is sent.
 */
final class SeqModel {
  // These bound what a peer can make this end remember.
  private static final int MOST_SITES = 4096;
  private static final int MOST_NAME_CHARS = 64;

  /** The error grows with the predicted step, so steps of each size have odds of their own. */
  private static final int STEP_SIZES = 8;

  private static final int SAME_INSTANT = STEP_SIZES;
  private static final int NEW_SITE = STEP_SIZES + 1;

  // By the width of the step from the nearest known event: ahead of all milestones, and between
  // two.
  private static final int WIDTHS = 16;
  private static final int AHEAD = NEW_SITE + 1;
  private static final int BETWEEN = AHEAD + WIDTHS;

  /** What is known of one site's numbers, and the last of its events that was coded. */
  private record Known(
      Numbering numbering, Milestones milestones, long previousMs, long previousSeq) {}

  private final boolean keepsMilestones;
  private final boolean isDense;
  private final FlagModel hasSeq;
  private final NumberModel errors;
  private final Map<String, Known> bySite = new HashMap<>(2);

  SeqModel(Coder coder) {
    this.hasSeq = new FlagModel(coder, 1);
    this.errors = new NumberModel(coder, BETWEEN + WIDTHS);
    this.keepsMilestones = coder.format() >= FeatureLevel.V15.linkFormat();
    this.isDense = coder.format() >= FeatureLevel.V17.linkFormat();
  }

  /**
   * @param timeMs about when the event was saved
   * @param given its number, or {@link Push#NO_SEQ}
   */
  long code(String site, long timeMs, long given) {
    if (!hasSeq.code(0, given != Push.NO_SEQ)) {
      return Push.NO_SEQ;
    }
    Known known = bySite.get(site);
    long seq = known == null ? errors.code(NEW_SITE, given) : predicted(known, timeMs, given);
    if (known != null) {
      if (isDense || (keepsMilestones && timeMs >= known.numbering().lastMs())) {
        known.milestones().offer(timeMs, seq);
      }
      bySite.put(
          site, new Known(known.numbering().with(timeMs, seq), known.milestones(), timeMs, seq));
    } else if (bySite.size() < MOST_SITES && site.length() <= MOST_NAME_CHARS) {
      bySite.put(
          site,
          new Known(
              new Numbering(timeMs, seq, timeMs, seq),
              new Milestones(isDense ? Milestones.DENSE : Milestones.SPARSE),
              timeMs,
              seq));
    }
    return seq;
  }

  /** Starts from the previous event or from the latest, whichever is nearer in time. */
  private long predicted(Known known, long timeMs, long given) {
    Numbering all = known.numbering();
    boolean isNearLatest = Math.abs(timeMs - all.lastMs()) < Math.abs(timeMs - known.previousMs());
    long fromMs = isNearLatest ? all.lastMs() : known.previousMs();
    long fromSeq = isNearLatest ? all.lastSeq() : known.previousSeq();
    if (timeMs != fromMs && known.milestones().reaches(timeMs)) {
      return isDense
          ? byNeighbours(known.milestones(), fromMs, fromSeq, timeMs, given)
          : byMilestones(known.milestones(), fromMs, fromSeq, timeMs, given);
    }
    long step = all.guessSeq(timeMs) - all.guessSeq(fromMs);
    int size = Math.min(NumberModel.width(Math.abs(step)) / 2, STEP_SIZES - 1);
    return errors.near(timeMs == fromMs ? SAME_INSTANT : size, fromSeq + step, given);
  }

  /** Goes by the nearest known events on both sides, of which this other one may be one. */
  private long byNeighbours(
      Milestones stones, long otherMs, long otherSeq, long timeMs, long given) {
    int place = stones.before(timeMs);
    boolean isJustBefore = otherMs > stones.timeMs(place) && otherMs < timeMs;
    long fromSeq = isJustBefore ? otherSeq : stones.seq(place);
    double sinceMs = timeMs - (isJustBefore ? otherMs : stones.timeMs(place));
    boolean isJustAfter =
        otherMs > timeMs && (stones.isLast(place) || otherMs < stones.timeMs(place + 1));
    if (stones.isLast(place) && !isJustAfter) {
      double step = stones.rateAfter(place) * sinceMs;
      return errors.near(AHEAD + widthOf(step), fromSeq + Math.round(step), given);
    }
    double leftMs = (isJustAfter ? otherMs : stones.timeMs(place + 1)) - timeMs;
    long untilSeq = isJustAfter ? otherSeq : stones.seq(place + 1);
    double step = (untilSeq - fromSeq) * sinceMs / (sinceMs + leftMs);
    // The events in between fall on either side like tossed coins.
    double variance = step * leftMs / (sinceMs + leftMs);
    return errors.near(BETWEEN + widthOf(variance), fromSeq + Math.round(step), given);
  }

  private static int widthOf(double events) {
    return Math.min(NumberModel.width((long) Math.abs(events)), WIDTHS - 1);
  }

  /** Starts from a milestone, unless this other event is nearer. */
  private long byMilestones(Milestones stones, long fromMs, long fromSeq, long timeMs, long given) {
    int place = stones.before(timeMs);
    long stoneMs = timeMs - stones.timeMs(place);
    long nearestMs =
        stones.isLast(place) ? stoneMs : Math.min(stoneMs, stones.timeMs(place + 1) - timeMs);
    boolean isNearer = Math.abs(timeMs - fromMs) < nearestMs;
    double rate = stones.rateAfter(place);
    long guess =
        isNearer
            ? fromSeq + Math.round(rate * (timeMs - fromMs))
            : stones.seq(place) + Math.round(rate * stoneMs);
    int width = widthOf(rate * Math.min(nearestMs, Math.abs(timeMs - fromMs)));
    return errors.near((stones.isLast(place) ? AHEAD : BETWEEN) + width, guess, given);
  }
}
