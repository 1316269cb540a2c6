package dev.insitu.server.coordinator;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells operators of the rules under which some key can't be evaluated. One thread polls. */
final class FailedEvaluations {
  private static final Logger LOG = LoggerFactory.getLogger(FailedEvaluations.class);

  /** Such a key is tried several times in this span. */
  private static final long REMEMBERED_MS = 120_000;

  private record Failure(String cause, long atMs) {}

  private final Map<String, RuntimeException> fresh = new ConcurrentHashMap<>();
  private final Map<String, Failure> byRule = new ConcurrentSkipListMap<>();

  void note(String rule, RuntimeException cause) {
    fresh.put(rule, cause);
  }

  /** A rule that keeps failing is logged once. */
  void poll(long monotonicMs) {
    for (String rule : fresh.keySet()) {
      RuntimeException cause = fresh.remove(rule);
      if (byRule.put(rule, new Failure(String.valueOf(cause), monotonicMs)) == null) {
        LOG.error(
            "A key of the rule {} could not be evaluated, and will be tried again", rule, cause);
      }
    }
    byRule.values().removeIf(failure -> monotonicMs - failure.atMs() > REMEMBERED_MS);
  }

  Optional<String> warning() {
    return byRule.entrySet().stream()
        .findFirst()
        .map(
            first ->
                "a key of the rule %s can't be evaluated, and stays pending: %s"
                    .formatted(first.getKey(), first.getValue().cause()));
  }
}
