package dev.insitu.protocol;

import java.util.List;

/**
 * The verdict on the last window of one key.
 *
 * @param evaluating whether it is pending because the key is too costly to evaluate in time
 */
public record KeyStatus(
    Verdict verdict, double probability, List<String> unheard, boolean evaluating) {
  public KeyStatus(Verdict verdict, double probability, List<String> unheard) {
    this(verdict, probability, unheard, false);
  }

  public enum Verdict {
    MATCH,
    CLEAR,
    PENDING
  }
}
