package dev.insitu.protocol.message;

import java.util.List;

/**
 * The verdict on the last window of one key.
 *
 * @param endMs when the window ends, in cluster time. That is when its owner got the question.
 * @param evaluating whether it is pending because the key could not be evaluated in time
 */
public record KeyStatus(
    Verdict verdict, long endMs, double probability, List<String> unheard, boolean evaluating) {
  public KeyStatus(Verdict verdict, long endMs, double probability, List<String> unheard) {
    this(verdict, endMs, probability, unheard, false);
  }

  public enum Verdict {
    MATCH,
    CLEAR,
    PENDING
  }
}
