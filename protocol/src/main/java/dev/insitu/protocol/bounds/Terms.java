package dev.insitu.protocol.bounds;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What one site has promised about one key. For each rule of the lane, together with the site's
 * allowance for that rule, they give its <em>ceiling</em>, and the site keeps this invariant: for
 * each relevant event that the rule does not know, the ceiling at the event's time is above {@link
 * WeightLevel#NONE}, and admits the weight of all such events in the window that the event ends.
 *
 * <p>Most keys have one claim that serves all rules. A statement has the same effect on a rule
 * whether or not that rule is listed in {@code own}, so two readers need not forget at the same
 * time.
 *
 * @param shared what the site took for itself, for each rule that is not listed
 * @param own the rules whose terms differ from that, by rising id
 */
public record Terms(Steps shared, List<OfRule> own) {
  public static final Terms SILENT = new Terms(Steps.NONE, List.of());

  /**
   * @param claimed what the site took for itself
   * @param limit what it agreed to stay under, at a coordinator's request
   */
  public record OfRule(int rule, Steps claimed, Steps limit) {
    public Steps ceiling(Steps allowance) {
      return claimed.max(allowance).min(limit);
    }

    /**
     * The first instant from which the ceiling is unlimited all the way to this one, or {@link
     * Time#MAX_TIME} if it is not unlimited there.
     */
    public long unlimitedSince(long timeMs) {
      return claimed.at(timeMs) < WeightLevel.UNLIMITED || limit.at(timeMs) < WeightLevel.UNLIMITED
          ? Time.MAX_TIME
          : Math.max(claimed.start(claimed.stepAt(timeMs)), limit.start(limit.stepAt(timeMs)));
    }

    /** No more than the ceiling is at any instant from this one on. */
    public int lowestCeiling(Steps allowance, long fromMs) {
      return Math.min(
          limit.lowestFrom(fromMs),
          Math.max(claimed.lowestFrom(fromMs), allowance.lowestFrom(fromMs)));
    }
  }

  public OfRule of(int rule) {
    int position = positionOf(rule);
    return position >= 0 ? own.get(position) : new OfRule(rule, shared, Steps.UNLIMITED);
  }

  /** No less than the rule's ceiling is from one instant to another, but for the allowance. */
  public int highest(int rule, long firstMs, long lastMs) {
    int position = own.isEmpty() ? -1 : positionOf(rule);
    return position < 0
        ? shared.highest(firstMs, lastMs)
        : Math.min(
            own.get(position).claimed().highest(firstMs, lastMs),
            own.get(position).limit().highest(firstMs, lastMs));
  }

  /** The terms after a statement. Sites and coordinators both keep theirs with this. */
  public Terms after(Statement.OfKey statement) {
    if (statement instanceof Statement.Claim claim) {
      UnaryOperator<Steps> raise =
          steps -> steps.raise(claim.fromMs(), Time.MAX_TIME, claim.level());
      return claim.rule() == Statement.ALL_RULES
          ? changeAll(raise, UnaryOperator.identity())
          : change(claim.rule(), raise, UnaryOperator.identity());
    } else if (statement instanceof Statement.Limit cut) {
      return change(
          cut.rule(),
          claimed -> claimed.lower(cut.fromMs(), Time.MAX_TIME, cut.level()),
          limit -> limit.lower(cut.fromMs(), cut.untilMs(), cut.level()));
    } else if (statement instanceof Statement.Release release) {
      Terms after =
          changeAll(
              claimed -> released(claimed, release, release.level()), UnaryOperator.identity());
      for (Statement.RuleLevel exception : release.exceptions()) {
        Steps claimed = released(of(exception.rule()).claimed(), release, exception.level());
        after = after.change(exception.rule(), unused -> claimed, UnaryOperator.identity());
      }
      return after;
    } else if (statement instanceof Statement.Lift lift) {
      UnaryOperator<Steps> free =
          steps -> steps.set(lift.fromMs(), lift.untilMs(), WeightLevel.UNLIMITED);
      return change(lift.rule(), free, free);
    } else if (statement instanceof Statement.Restate restate) {
      return restate.terms();
    }
    return this;
  }

  /** The one claim that gives these terms, if there is one. */
  public Statement.@Nullable Claim asClaim(int lane, String key) {
    return isOneClaim()
        ? new Statement.Claim(
            lane, key, Statement.ALL_RULES, shared.start(shared.size() - 1), shared.last())
        : null;
  }

  public boolean isOneClaim() {
    return own.isEmpty()
        && shared.last() > WeightLevel.NONE
        && (shared.size() == 1 || (shared.size() == 2 && shared.level(0) == WeightLevel.NONE));
  }

  /** Whether some rule has a claim that does not end. */
  public boolean claimsOn() {
    return shared.last() > WeightLevel.NONE
        || own.stream().anyMatch(terms -> terms.claimed().last() > WeightLevel.NONE);
  }

  /** Drops the steps that ended before this instant, and the rules that have left the lane. */
  public Terms forgetBefore(long timeMs, Lane lane) {
    if (own.isEmpty() && shared.stepAt(timeMs) == 0) {
      return this;
    }
    UnaryOperator<Steps> forget = steps -> steps.forgetBefore(timeMs);
    List<OfRule> current = own.stream().filter(terms -> lane.member(terms.rule()) != null).toList();
    Terms rest = new Terms(shared, current).changeAll(forget, forget);
    return rest.equals(SILENT) ? SILENT : rest.equals(this) ? this : rest;
  }

  private static Steps released(Steps claimed, Statement.Release release, int level) {
    return claimed
        .lower(Time.MIN_TIME, Time.MAX_TIME, level)
        .set(release.fromMs(), Time.MAX_TIME, WeightLevel.NONE);
  }

  private Terms changeAll(UnaryOperator<Steps> claimed, UnaryOperator<Steps> limit) {
    Steps common = claimed.apply(shared);
    if (own.isEmpty()) {
      return new Terms(common, own);
    }
    List<OfRule> differing = new ArrayList<>(own.size());
    for (OfRule terms : own) {
      addUnlessShared(
          new OfRule(terms.rule(), claimed.apply(terms.claimed()), limit.apply(terms.limit())),
          common,
          differing);
    }
    return new Terms(common, List.copyOf(differing));
  }

  private Terms change(int rule, UnaryOperator<Steps> claimed, UnaryOperator<Steps> limit) {
    OfRule before = of(rule);
    int position = positionOf(rule);
    int first = position >= 0 ? position : -position - 1;
    List<OfRule> differing = new ArrayList<>(own.subList(0, first));
    addUnlessShared(
        new OfRule(rule, claimed.apply(before.claimed()), limit.apply(before.limit())),
        shared,
        differing);
    differing.addAll(own.subList(position >= 0 ? first + 1 : first, own.size()));
    return new Terms(shared, List.copyOf(differing));
  }

  private static void addUnlessShared(OfRule terms, Steps shared, List<OfRule> differing) {
    if (!terms.claimed().equals(shared) || !terms.limit().equals(Steps.UNLIMITED)) {
      differing.add(terms);
    }
  }

  /** As {@link Collections#binarySearch} gives it, which is too slow for every rule and event. */
  private int positionOf(int rule) {
    int low = 0;
    for (int high = own.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      int found = own.get(middle).rule();
      if (found == rule) {
        return middle;
      }
      low = found < rule ? middle + 1 : low;
      high = found < rule ? high : middle;
    }
    return -low - 1;
  }
}
