package dev.insitu.protocol.catalog;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Which of a rule's filters a member weighs events by. Their positions are those of {@link
 * Filter#of}, and then of {@link Filter#further}. The one across sites, and leaving any out, need
 * level 10. The finer ones need a catalog that allows them.
 *
 * @param leftOut a bit for each filter that does not count beside the one in use. One that ordinary
 *     traffic meets anyway would rule nothing out, and yet raise the ceilings.
 */
public record FilterChoice(int inUse, int leftOut) {
  private static final int POSITION_BITS = 12;
  private static final int MOST_LEFT_OUT = 16;

  /** Reads a {@link LaneSpec.Member#filter}. */
  public static FilterChoice of(int number) {
    return new FilterChoice(number & (1 << POSITION_BITS) - 1, number >>> POSITION_BITS);
  }

  /** One of so many filters, and beside it the others but for the useless ones. */
  public static FilterChoice among(int filters, int inUse, IntPredicate isUseless) {
    return new FilterChoice(
        inUse,
        IntStream.range(0, Math.min(filters, MOST_LEFT_OUT))
            .filter(filter -> filter != inUse && isUseless.test(filter))
            .map(filter -> 1 << filter)
            .sum());
  }

  /** What a version starts with if the catalog allows {@linkplain Filter#finer finer} filters. */
  public static FilterChoice finest(Rule rule) {
    Set<Integer> rough = Filter.finer(rule).keySet();
    int usual = Filter.of(rule).size();
    // One that has no rough form is chosen later, since logs must replay to what the sites have.
    return rough.stream().anyMatch(position -> position < usual)
        ? among(usual, usual, rough::contains)
        : first(rule, FeatureLevel.V15);
  }

  /** What a version starts with, before anything is known of the traffic. */
  public static FilterChoice first(Rule rule, FeatureLevel level) {
    if (!level.allows(FeatureLevel.V10) || !(rule.body() instanceof Rule.Sequence)) {
      return new FilterChoice(0, 0);
    }
    List<Filter> usual = Filter.of(rule);
    IntPredicate countsAllEvents = filter -> usual.get(filter).lightest() > 0;
    int inUse =
        Filter.acrossSites(rule).isPresent()
            ? usual.size()
            : IntStream.range(0, usual.size())
                .filter(countsAllEvents.negate())
                .findFirst()
                .orElse(-1);
    return inUse < 0 ? new FilterChoice(0, 0) : among(usual.size(), inUse, countsAllEvents);
  }

  /** As a {@link LaneSpec.Member#filter}. */
  public int number() {
    return leftOut << POSITION_BITS | inUse;
  }

  public boolean counts(int filter) {
    return filter == inUse || filter >= MOST_LEFT_OUT || (leftOut >>> filter & 1) == 0;
  }
}
