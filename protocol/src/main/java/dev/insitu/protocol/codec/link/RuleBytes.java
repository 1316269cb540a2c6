package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.message.Statement;
import java.util.HashMap;
import java.util.Map;

/** Adds up record bytes by the rule that they were sent for. Safe for concurrent use. */
public final class RuleBytes implements RecordObserver {
  /** A rule by its id in its lane, or with {@link Statement#ALL_RULES} all rules of the lane. */
  public record Account(int lane, int rule) {}

  private Map<Account, Double> bytes = new HashMap<>();

  @Override
  public synchronized void encoded(Object record, int lane, int rule, double itsBytes) {
    bytes.merge(new Account(lane, rule), itsBytes, Double::sum);
  }

  /** Returns what has been added since the last call. */
  public synchronized Map<Account, Double> drain() {
    Map<Account, Double> drained = bytes;
    bytes = new HashMap<>();
    return drained;
  }
}
