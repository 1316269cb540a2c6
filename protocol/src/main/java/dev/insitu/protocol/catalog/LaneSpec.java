package dev.insitu.protocol.catalog;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Rule;
import java.util.List;
import java.util.stream.IntStream;

/**
 * All rules with the same stream, key and sites. They share a site's index, its claims and its
 * pushed events. Rules join and leave while the lane runs.
 */
public record LaneSpec(int id, Plan plan, List<Member> members) {
  /**
   * A rule under one filter. It answers for the windows that end in its span; to change the filter,
   * one member ends and another begins.
   *
   * @param id what statements and requests call it; never used again in the lane
   * @param text its CREATE RULE statement, which a {@link CatalogDelta} may leave out
   * @param filter the position of the filter in use, among those derived from it
   * @param preparing whether it is filtered and evaluated, but answers for no window yet. Its span
   *     then begins when it was put, and it may leave the lane at any moment.
   */
  public record Member(
      int id, String text, int version, int filter, long fromMs, long untilMs, boolean preparing) {
    public Member endingBy(long endMs) {
      return new Member(id, text, version, filter, fromMs, Math.min(untilMs, endMs), preparing);
    }

    /** The member once it is activated. Its span may only shrink. */
    public Member liveFrom(long liveFromMs) {
      return new Member(id, text, version, filter, Math.max(fromMs, liveFromMs), untilMs, false);
    }

    public Member withVersion(int other) {
      return new Member(id, text, other, filter, fromMs, untilMs, preparing);
    }

    Member withText(String other) {
      return new Member(id, other, version, filter, fromMs, untilMs, preparing);
    }
  }

  public LaneSpec with(List<Member> others) {
    return new LaneSpec(id, plan, others);
  }

  /** A lane in which these rules have always run. */
  public static LaneSpec of(int id, Plan plan, List<Rule> rules) {
    return new LaneSpec(
        id,
        plan,
        IntStream.range(0, rules.size())
            .mapToObj(
                i -> new Member(i, rules.get(i).text(), 1, 0, Time.MIN_TIME, Time.MAX_TIME, false))
            .toList());
  }
}
