package dev.insitu.coordinator.alertlog;

import dev.insitu.protocol.Message;
import dev.insitu.rules.Rule;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * An immutable copy of the {@link Rulebook}, for other threads to read.
 *
 * @param versions for each name that a rule has or had, every version from the first on
 */
record RuleSet(
    Message.Catalog catalog, List<RuleVersion> current, Map<String, List<Rule>> versions) {

  List<Rule> versionsOf(String name) {
    return Objects.requireNonNull(versions.get(name), name);
  }

  /** An alert stands for the hits of every version of its rule. */
  long longestQuietMs(String name) {
    long quietMs = 0;
    for (Rule version : versionsOf(name)) {
      quietMs = Math.max(quietMs, version.quietMs());
    }
    return quietMs;
  }
}
