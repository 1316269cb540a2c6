package dev.insitu.site.filter;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.site.lane.RuleState;
import java.util.List;

/**
 * All that a {@link Glance} needs of a rule, as it stands while one report's keys are filtered.
 * Each key passes all rules, and their own objects are too scattered for that.
 *
 * @param surelyKeepsUp whether it neither lags nor can fall behind
 * @param allowance the level that it has from {@code allowanceFromMs} on
 * @param shareWeight that of {@link RuleFilter#share}
 */
record RuleOutline(
    RuleFilter rule,
    int condition,
    int firstSlot,
    int endSlot,
    long withinMs,
    boolean surelyKeepsUp,
    boolean pushesAll,
    int allowance,
    long allowanceFromMs,
    double shareWeight) {

  static RuleOutline[] ofAll(List<RuleFilter> rules, EventWeigher weigher, long nowMs) {
    RuleOutline[] outlines = new RuleOutline[rules.size()];
    for (int position = 0; position < outlines.length; position++) {
      RuleFilter rule = rules.get(position);
      RuleState state = rule.state();
      Steps allowance = rule.allowance();
      outlines[position] =
          new RuleOutline(
              rule,
              weigher.conditionOf(state),
              state.firstSlot,
              state.endSlot(),
              state.withinMs,
              !rule.lags() && !state.rule.mayLag(nowMs),
              rule.pushesAll(),
              allowance.last(),
              allowance.start(allowance.size() - 1),
              WeightLevel.weight(rule.share()));
    }
    return outlines;
  }

  /** As {@link RuleFilter#keepUp}. */
  boolean keepUp() {
    return surelyKeepsUp || rule.keepUp();
  }

  int allowanceAt(long timeMs) {
    return timeMs >= allowanceFromMs ? allowance : rule.allowance().at(timeMs);
  }

  int lowestAllowanceFrom(long timeMs) {
    return timeMs >= allowanceFromMs ? allowance : rule.allowance().lowestFrom(timeMs);
  }
}
