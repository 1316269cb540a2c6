package dev.insitu.coordinator.supervisor;

import dev.insitu.protocol.clock.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Chooses the rules that stand still, so that the others are on time. While the coordinator is
 * behind, it holds the costliest, as many as cover the excess. Once there is room, it lets the
 * cheapest go, twice as many at each step.
 *
 * <p>Only a try shows whether a rule fits again. So one that has just caught up is held at the
 * first sign of a delay, and each such relapse doubles the rest before the next try.
 */
final class RuleHolds {
  /** It takes about this long until a hold or a release shows in the queues. */
  private static final long STEP_MS = 1_900;

  private static final long LONGEST_REST_MS = 8 * STEP_MS;

  /** A rule is on trial for so long after it has caught up. */
  private static final long TRIAL_MS = 20_000;

  /** Rules that together take less of the work are not the cause of a delay. */
  private static final double NEGLIGIBLE = 0.1;

  /** The others kept up before it came, so a new rule goes ahead of those of similar cost. */
  private static final double WEIGHT_OF_NEW = 4;

  /**
   * A rule in the last round.
   *
   * @param mayBeHeld whether the delay has lasted long enough, and has no narrower cause
   */
  record Candidate(String name, double cost, boolean isNew, boolean lags, boolean mayBeHeld) {
    double rank() {
      return isNew ? WEIGHT_OF_NEW * cost : cost;
    }
  }

  /** What each cost when it was held. */
  private final Map<String, Double> held = new TreeMap<>();

  private final Map<String, Long> onTrialUntilMs = new HashMap<>();

  /** The most work of a recent round, which shows what the coordinator can do. */
  private double capacity;

  private int ruleCount;
  private long heldMs = Time.MIN_TIME;
  private long releaseAtMs;
  private long restMs = STEP_MS;
  private long restChangedMs;
  private int released = 1;

  boolean isHeld(String rule) {
    return held.containsKey(rule);
  }

  void endRound(List<Candidate> rules, Delay delay, long nowMs) {
    Map<String, Candidate> byName = new HashMap<>();
    rules.forEach(rule -> byName.put(rule.name(), rule));
    ruleCount = rules.size();
    held.keySet().retainAll(byName.keySet());
    onTrialUntilMs.keySet().retainAll(byName.keySet());
    rules.stream()
        .filter(Candidate::lags)
        .forEach(it -> onTrialUntilMs.replace(it.name(), nowMs + TRIAL_MS));
    onTrialUntilMs.values().removeIf(untilMs -> untilMs < nowMs);
    capacity = Math.max(0.97 * capacity, costOf(rules));

    if (!delay.isBehind()) {
      release(nowMs);
      return;
    }
    if (!delay.isDraining() && Math.abs(nowMs - heldMs) >= STEP_MS) {
      holdCostliest(rules, delay.excess(), nowMs);
    }
    released = 1;
    restChangedMs = nowMs;
    releaseAtMs = nowMs + restMs;
  }

  /** A hold is for the sake of other rules, so the last one that runs is held only if it is new. */
  void hold(Candidate rule, long nowMs) {
    if (held.size() + 1 >= ruleCount && !rule.isNew()) {
      return;
    }
    if (onTrialUntilMs.remove(rule.name()) != null && !rule.lags() && heldMs != nowMs) {
      restMs = Math.min(2 * restMs, LONGEST_REST_MS);
    }
    held.putIfAbsent(rule.name(), rule.cost());
    heldMs = nowMs;
  }

  boolean isOnTrial(String rule) {
    return onTrialUntilMs.containsKey(rule);
  }

  private void holdCostliest(List<Candidate> rules, double excess, long nowMs) {
    List<Candidate> running = new ArrayList<>(rules);
    running.removeIf(rule -> isHeld(rule.name()));
    running.sort(Comparator.comparingDouble(Candidate::rank).reversed());
    double left = costOf(running);
    double tooMuch = excess * left;
    boolean isFirst = true;
    for (Candidate rule : running) {
      if (left <= NEGLIGIBLE * capacity || (!isFirst && tooMuch < rule.cost() / 2)) {
        break;
      }
      isFirst = false;
      left -= rule.cost();
      tooMuch -= rule.cost();
      if (rule.mayBeHeld() || (isOnTrial(rule.name()) && !rule.lags())) {
        hold(rule, nowMs);
      }
    }
  }

  private void release(long nowMs) {
    if (Math.abs(nowMs - restChangedMs) > LONGEST_REST_MS) {
      restChangedMs = nowMs;
      restMs = Math.max(STEP_MS, restMs / 2);
    }
    if (held.isEmpty() || (nowMs < releaseAtMs && releaseAtMs - nowMs <= LONGEST_REST_MS)) {
      return;
    }
    List<String> cheapest =
        held.entrySet().stream()
            .sorted(Map.Entry.comparingByValue())
            .limit(released)
            .map(Map.Entry::getKey)
            .toList();
    for (String rule : cheapest) {
      held.remove(rule);
      onTrialUntilMs.put(rule, nowMs + TRIAL_MS);
    }
    released = held.isEmpty() ? 1 : 2 * released;
    releaseAtMs = nowMs + STEP_MS;
  }

  private static double costOf(List<Candidate> rules) {
    return rules.stream().mapToDouble(Candidate::cost).sum();
  }
}
