package dev.insitu.protocol.message;

/**
 * How far one site has filtered its events for one rule. A new rule starts a window behind, and one
 * that costs too much falls behind. Either then catches up from the site's cache.
 *
 * @param beat the rule's ceilings cover the events saved up to this beat, and perhaps no later ones
 * @param percent the share of its backlog that the site has gone through
 * @param pushRate how many of the site's events the rule needs each second, judging by that share
 */
public record RuleWatermark(long beat, int percent, int pushRate) {
  /** The rule's ceilings cover every beat that the site closes. */
  public static final RuleWatermark CURRENT = current(0);

  public static RuleWatermark current(int pushRate) {
    return new RuleWatermark(Long.MAX_VALUE, 100, pushRate);
  }

  public boolean lags() {
    return beat != Long.MAX_VALUE;
  }
}
