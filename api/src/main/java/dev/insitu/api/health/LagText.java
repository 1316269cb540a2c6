package dev.insitu.api.health;

/** Words for a lag. They change in few steps, because a node logs every change of its warning. */
public final class LagText {
  private static final int[] STEPS_IN_SECONDS = {3600, 600, 60, 10};

  private LagText() {}

  /** For a lag of over 2 s. */
  public static String over(long lagMs) {
    for (int seconds : STEPS_IN_SECONDS) {
      if (lagMs > seconds * 1000L) {
        return seconds < 60 ? "over " + seconds + " s" : "over " + seconds / 60 + " min";
      }
    }
    return "over 2 s";
  }
}
