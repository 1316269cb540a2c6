package dev.insitu.protocol;

import java.util.List;

/** The verdict on the last window of one key. */
public record KeyStatus(Verdict verdict, double probability, List<String> unheard) {
  public enum Verdict {
    MATCH,
    CLEAR,
    PENDING
  }
}
