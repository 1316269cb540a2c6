package dev.insitu.coordinator.work;

/**
 * Asks a shard to weigh its keys again, because a rule has joined or its allowance has risen.
 *
 * @param fromMs the first window end that this bears on
 * @param sinceBeat a replay from this beat would ask for it again
 */
public record RescanRequest(Scope scope, long fromMs, long sinceBeat) {
  /** One member of one lane, or {@link #ALL_RULES}. */
  public record Scope(int lane, int rule) {
    public static final Scope ALL_RULES = new Scope(-1, -1);

    public boolean covers(int otherLane, int otherRule) {
      return lane == otherLane && rule == otherRule || equals(ALL_RULES);
    }
  }

  /** One request that serves for this and for another of the same scope. */
  public RescanRequest merge(RescanRequest other) {
    return new RescanRequest(
        scope, Math.min(fromMs, other.fromMs), Math.min(sinceBeat, other.sinceBeat));
  }
}
