package dev.insitu.alertlog.records;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the key of a filter means to each rule. The text 007 is the key 7 to a rule whose key is a
 * number, but to a rule with a text for its key those are two keys.
 */
public record Spellings(Map<String, String> byRule) {
  public static final Spellings NONE = new Spellings(Map.of());

  /** Whether the filter's key means this key to this rule. */
  public boolean includes(String rule, String key) {
    return key.equals(byRule.get(rule));
  }

  /** All keys that may be selected: the filter's as it was written, and its spellings. */
  public Set<String> with(String written) {
    Set<String> keys = new TreeSet<>(byRule.values());
    keys.add(written);
    return keys;
  }
}
