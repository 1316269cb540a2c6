package dev.insitu.lab.history;

import dev.insitu.lab.history.History.Sighting;
import dev.insitu.lab.history.History.Term;
import dev.insitu.lab.history.Violation.Kind;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Holds a {@link History} against the promises, with the reference as the only judge of rules. */
public final class Checker {
  /**
   * What a check found.
   *
   * @param alertLatenciesMs for each alert that no fault excuses, the time from the acknowledgement
   *     that completed its match until it was first seen; ascending
   */
  public record Verdict(List<Violation> violations, int alerts, List<Long> alertLatenciesMs) {
    public long slowestAlertMs() {
      return alertLatenciesMs.isEmpty() ? 0 : alertLatenciesMs.get(alertLatenciesMs.size() - 1);
    }
  }

  /** An alert that no fault excuses was first seen so long after its match was complete. */
  public record Delay(long completedMs, long latencyMs) {}

  private Checker() {}

  /**
   * Judges a part of a history that is too large for one machine: all events and records of some
   * keys. That numbers and offsets have no gaps can't be told from such a part.
   */
  public static List<Violation> checkKeys(History history, long endMs, Consumer<Delay> delays) {
    synchronized (history) {
      List<Violation> violations = new ArrayList<>();
      List<Sighting> log = List.copyOf(firstSightings(history, violations).values());
      judgeRules(history, log, endMs, violations).forEach(delays);
      return violations;
    }
  }

  /** Judges a history whose alert log was watched until {@code endMs}. */
  public static Verdict check(History history, long endMs) {
    synchronized (history) {
      return judge(history, endMs);
    }
  }

  private static Verdict judge(History history, long endMs) {
    List<Violation> violations = new ArrayList<>(history.breaches);
    SavedCheck.run(history, violations);
    history.ids().run(history, violations);
    StatusCheck.run(history, violations);
    PreparationCheck.run(history, endMs, violations);
    List<Sighting> log = new ArrayList<>(agreedLog(history, violations));
    GapCheck gaps = new GapCheck(history);
    gaps.checkLossesAreTold(log, violations);
    log.removeIf(gaps::repeatsASitesGap);
    int alerts = 0;
    for (Sighting sighting : log) {
      if (sighting.record() instanceof Command.Alert alert) {
        alerts += alert.revision() ? 0 : 1;
      } else if (sighting.record() instanceof Command.Gap gap) {
        gaps.check(gap, sighting.seenAtMs(), violations);
      }
    }
    List<Delay> delays = judgeRules(history, log, endMs, violations);
    return new Verdict(violations, alerts, delays.stream().map(Delay::latencyMs).sorted().toList());
  }

  private static List<Delay> judgeRules(
      History history, List<Sighting> log, long endMs, List<Violation> violations) {
    for (Sighting sighting : log) {
      if (sighting.record() instanceof Command.Alert alert
          && history.terms.stream().noneMatch(term -> Evidence.governs(term, alert))) {
        violations.add(new Violation(Kind.FALSE_ALERT, alert.id() + " has no rule in force"));
      }
    }
    List<Delay> delays = new ArrayList<>();
    List<DeadlineCheck> checks = new ArrayList<>();
    KeyedEvents events = new KeyedEvents(history);
    for (Term term : history.terms) {
      Evidence evidence = new Evidence(history, events, term, log, endMs);
      new TruthCheck(evidence, violations).run();
      new EarliestCheck(history, evidence).run(violations);
      new HeldCheck(history, evidence).run(violations);
      new ListingCheck(history, evidence).run(violations);
      DeadlineCheck deadlines = new DeadlineCheck(history, evidence);
      checks.add(deadlines);
      new LagStatusCheck(history, evidence, violations).run(deadlines);
      deadlines.checkListed(history.pendingAnswers, violations);
      delays.addAll(deadlines.delays());
    }
    violations.addAll(DeadlineCheck.run(checks));
    return delays;
  }

  /** The first sighting at each offset. */
  private static TreeMap<Long, Sighting> firstSightings(
      History history, List<Violation> violations) {
    TreeMap<Long, Sighting> log = new TreeMap<>();
    for (Sighting sighting : history.sightings) {
      if (history.restores.stream().anyMatch(it -> it.takes(sighting))) {
        continue;
      }
      Sighting first = log.getOrDefault(sighting.offset(), sighting);
      if (!first.record().equals(sighting.record())) {
        String detail =
            "%s and %s serve different records at offset %d"
                .formatted(first.coordinator(), sighting.coordinator(), sighting.offset());
        violations.add(new Violation(Kind.DIVERGED, detail));
      } else if (sighting.seenAtMs() <= first.seenAtMs()) {
        log.put(sighting.offset(), sighting);
      }
    }
    return log;
  }

  private static List<Sighting> agreedLog(History history, List<Violation> violations) {
    TreeMap<Long, Sighting> log = firstSightings(history, violations);
    long length = log.isEmpty() ? 0 : log.lastKey() + 1;
    GapCheck gaps = new GapCheck(history);
    if (log.values().stream()
        .anyMatch(
            it ->
                it.offset() > 0
                    && !log.containsKey(it.offset() - 1)
                    && !gaps.tellsOfARestore(it.record()))) {
      violations.add(new Violation(Kind.DIVERGED, "the log skips offsets below " + length));
    }
    for (Map.Entry<String, Long> end : history.logEnds.entrySet()) {
      if (end.getValue() != length) {
        String detail =
            "%s ends at offset %d of %d".formatted(end.getKey(), end.getValue(), length);
        violations.add(new Violation(Kind.DIVERGED, detail));
      }
    }
    return List.copyOf(log.values());
  }
}
