package dev.insitu.protocol;

import java.util.List;

/**
 * Rules with the same key that share one filter, and so their claims and pushed events. A lane
 * answers for the windows that end in its span; to change a filter, one lane ends and another
 * begins.
 */
public record LaneSpec(int id, Plan plan, long fromMs, long untilMs, List<Member> members) {
  /**
   * A rule in a lane.
   *
   * @param text its CREATE RULE statement
   * @param filter the position of the filter in use, among those derived from it
   * @param untilMs when it was replaced or deleted; later windows are not judged
   */
  public record Member(String text, int version, int filter, long untilMs) {}
}
