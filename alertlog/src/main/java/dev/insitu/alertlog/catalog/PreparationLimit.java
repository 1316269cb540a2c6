package dev.insitu.alertlog.catalog;

import java.util.Collection;
import java.util.LongSummaryStatistics;
import java.util.Objects;

/**
 * Bounds how many versions prepare at once. They share each site's pass over its cached events, and
 * each makes that pass longer. A version that the sites have not finished with after a minute
 * becomes live all the same, and lags. So puts must wait when the sites can't follow them.
 */
public final class PreparationLimit {
  static final int MOST = 48;

  /** The limit while the sites are slow. A few costly versions thus never keep others waiting. */
  static final int MOST_WHILE_SLOW = 20;

  /** The sites count as slow once some version has been preparing for so long. */
  static final long SLOW_MS = 20_000;

  private PreparationLimit() {}

  /** Whether a version of the named rule may begin to prepare at this instant. */
  public static boolean hasRoom(
      Collection<NamedRule> rules, RuleHistory history, String name, long atMs) {
    LongSummaryStatistics putsMs =
        rules.stream()
            .filter(rule -> !rule.name().equals(name))
            .filter(rule -> rule.preparing() == null || !history.awaitsItsSet(rule))
            .map(NamedRule::preparing)
            .filter(Objects::nonNull)
            .mapToLong(RuleVersion::fromMs)
            .summaryStatistics();
    return putsMs.getCount() < (putsMs.getMin() > atMs - SLOW_MS ? MOST : MOST_WHILE_SLOW);
  }
}
