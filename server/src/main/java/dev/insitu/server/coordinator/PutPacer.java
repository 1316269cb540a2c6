package dev.insitu.server.coordinator;

import dev.insitu.alertlog.catalog.HeldRules;
import dev.insitu.api.http.Problem;
import dev.insitu.rules.Rule;
import dev.insitu.rules.probability.predicates.CompiledSize;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Spaces out the puts of large rules. Every node compiles a new rule on the thread that also moves
 * events and alerts, so that work must come in small portions. What other coordinators have put
 * counts too. Safe for concurrent use.
 */
final class PutPacer {
  /** Compiling then takes about a twentieth of each node's core thread. */
  private static final int TESTS_PER_SECOND = 2_500;

  /** So many tests need not wait. That is one of the largest rules, or a hundred ordinary ones. */
  private static final int BURST = CompiledSize.MOST_TESTS;

  private static final long LONGEST_WAIT_MS = 5_000;

  /** The texts that were paid for here, and have yet to show in the log. */
  private final Set<String> reserved = new HashSet<>();

  private Set<String> held = Set.of();
  private @Nullable HeldRules noted;

  /** When all that has been put so far is paid off. */
  private double paidMs = Long.MIN_VALUE;

  /** Takes the rules as the log has them now. Those that it first sees were compiled long ago. */
  synchronized void note(HeldRules rules, long nowMs) {
    if (nowMs - paidMs > LONGEST_WAIT_MS) {
      reserved.clear();
    }
    if (rules == noted) {
      return;
    }
    for (HeldRules.Held version : rules.all()) {
      String text = version.rule().text();
      if (noted != null && !held.contains(text) && !reserved.remove(text)) {
        paidMs = paidMsWith(version.rule(), nowMs);
      }
    }
    held = rules.all().stream().map(it -> it.rule().text()).collect(Collectors.toSet());
    noted = rules;
  }

  /** Returns how long the put of this rule must wait, or refuses it if that is too long. */
  synchronized long reserve(Rule rule, long nowMs) {
    if (held.contains(rule.text())) {
      return 0;
    }
    double untilMs = paidMsWith(rule, nowMs);
    long waitMs = (long) Math.max(0, untilMs - durationMs(BURST) - nowMs);
    if (waitMs > LONGEST_WAIT_MS) {
      throw Problem.overloaded("the nodes are still compiling large rules; send it again");
    }
    paidMs = untilMs;
    reserved.add(rule.text());
    return waitMs;
  }

  private double paidMsWith(Rule rule, long nowMs) {
    return Math.max(paidMs, nowMs) + durationMs(CompiledSize.tests(rule.body()));
  }

  private static double durationMs(long tests) {
    return 1000.0 * tests / TESTS_PER_SECOND;
  }
}
