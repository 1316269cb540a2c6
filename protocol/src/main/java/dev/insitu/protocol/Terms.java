package dev.insitu.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What one site has promised about one key. Together with the site's allowance they give its
 * <em>ceiling</em>, and the site keeps this invariant: for each event that it has not pushed, the
 * ceiling at the event's time is above {@link Level#NONE}, and admits the weight of all unpushed
 * events in the window that the event ends.
 *
 * @param claimed what the site took for itself
 * @param limit what it agreed to stay under, at a coordinator's request
 */
public record Terms(Steps claimed, Steps limit) {
  public static final Terms SILENT = new Terms(Steps.NONE, Steps.UNLIMITED);

  public Steps ceiling(Steps allowance) {
    return claimed.max(allowance).min(limit);
  }

  /** The terms after a statement. Sites and coordinators both keep theirs with this. */
  public Terms after(Statement.OfKey statement) {
    if (statement instanceof Statement.Claim claim) {
      return new Terms(claimed.raise(claim.fromMs(), Time.FOREVER, claim.level()), limit);
    } else if (statement instanceof Statement.Limit cut) {
      return new Terms(
          claimed.lower(cut.fromMs(), Time.FOREVER, cut.level()),
          limit.lower(cut.fromMs(), cut.untilMs(), cut.level()));
    } else if (statement instanceof Statement.Release release) {
      return new Terms(
          claimed
              .lower(Time.DAWN, release.fromMs(), release.level())
              .set(release.fromMs(), Time.FOREVER, Level.NONE),
          limit);
    } else if (statement instanceof Statement.Lift lift) {
      return new Terms(
          claimed.set(lift.fromMs(), lift.untilMs(), Level.UNLIMITED),
          limit.set(lift.fromMs(), lift.untilMs(), Level.UNLIMITED));
    } else if (statement instanceof Statement.Restate restate) {
      return restate.terms();
    }
    return this;
  }

  /** The one claim that gives these terms, if there is one. */
  public Statement.@Nullable Claim asClaim(int lane, String key) {
    int last = claimed.size() - 1;
    boolean plain =
        limit.equals(Steps.UNLIMITED)
            && claimed.level(last) > Level.NONE
            && (last == 0 || (last == 1 && claimed.level(0) == Level.NONE));
    return plain ? new Statement.Claim(lane, key, claimed.start(last), claimed.level(last)) : null;
  }

  public Terms forgetBefore(long timeMs) {
    Terms rest = new Terms(claimed.forgetBefore(timeMs), limit.forgetBefore(timeMs));
    return rest.equals(SILENT) ? SILENT : rest.equals(this) ? this : rest;
  }
}
