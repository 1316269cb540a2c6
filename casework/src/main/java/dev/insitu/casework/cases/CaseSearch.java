package dev.insitu.casework.cases;

import dev.insitu.alertlog.records.Spellings;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.rules.Severity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects cases, newest or worst first, by the most selective index that it can.
 *
 * @param keys the spellings of one key, or none for any key
 * @param assignee empty for nobody
 * @param leastSeverity as in {@link Case}
 * @param spellings those of the keys that select only the cases with an alert of their rule
 */
public record CaseSearch(
    Set<CaseStatus> statuses,
    Set<String> keys,
    @Nullable String rule,
    @Nullable String assignee,
    int leastSeverity,
    Spellings spellings) {
  public CaseSearch(
      Set<CaseStatus> statuses,
      Set<String> keys,
      @Nullable String rule,
      @Nullable String assignee,
      int leastSeverity) {
    this(statuses, keys, rule, assignee, leastSeverity, Spellings.NONE);
  }

  public static final Set<CaseStatus> ANY_STATUS =
      Set.of(CaseStatus.CASE_OPEN, CaseStatus.CASE_FRAUD, CaseStatus.CASE_FALSE_ALARM);

  /** A page ends after so many cases were looked at, even if it is not full. */
  private static final int MOST_EXAMINED = 20_000;

  private static final int LEAST_IDS_A_SCAN = 256;

  /**
   * @param next the id before which the search goes on, if it does
   */
  public record Page(List<Case> cases, OptionalLong next) {}

  /** The last matching cases before an id. */
  public Page page(CaseRows rows, long before, int limit) {
    int idsAScan = Math.max(LEAST_IDS_A_SCAN, limit + 1);
    List<Case> found = new ArrayList<>();
    long next = before;
    for (int examined = 0; examined < MOST_EXAMINED; examined += idsAScan) {
      List<Long> ids =
          candidates(rows, leastSeverity, Severity.values().length, next, idsAScan)
              .sorted(Comparator.reverseOrder())
              .limit(idsAScan)
              .toList();
      for (long id : ids) {
        Optional<Case> match = rows.find(id).filter(this::matches);
        if (match.isPresent() && found.size() == limit) {
          return new Page(found, OptionalLong.of(next));
        }
        match.ifPresent(found::add);
        next = id;
      }
      if (ids.size() < idsAScan) {
        return new Page(found, OptionalLong.empty());
      }
    }
    return new Page(found, OptionalLong.of(next));
  }

  /**
   * @param next the place before which the queue goes on, if it does
   */
  public record Queue(List<Case> cases, Optional<QueuePlace> next) {}

  /**
   * The worst matching cases that stand before a place. The index knows no probabilities, so it
   * reads all candidates of the severities that the page reaches.
   */
  public Queue queue(CaseRows rows, QueuePlace before, int limit) {
    TreeMap<QueuePlace, Case> worst = new TreeMap<>();
    int severity = Math.min(before.severity(), Severity.values().length);
    while (severity >= leastSeverity && worst.size() <= limit) {
      int least = keys.isEmpty() && !hasAssignee() ? severity : leastSeverity;
      candidates(rows, least, severity, Long.MAX_VALUE, Integer.MAX_VALUE)
          .flatMap(id -> rows.find(id).stream())
          .filter(one -> matches(one) && QueuePlace.of(one).compareTo(before) < 0)
          .forEach(
              one -> {
                worst.put(QueuePlace.of(one), one);
                if (worst.size() > limit + 1) {
                  worst.pollFirstEntry();
                }
              });
      severity = least - 1;
    }
    List<Case> page = worst.descendingMap().values().stream().limit(limit).toList();
    return new Queue(
        page,
        worst.size() > limit ? Optional.of(QueuePlace.of(page.get(limit - 1))) : Optional.empty());
  }

  private boolean hasAssignee() {
    return assignee != null && !assignee.isEmpty();
  }

  /** A search by key or assignee gives those of all severities. */
  private Stream<Long> candidates(CaseRows rows, int least, int most, long before, int limit) {
    return keys.isEmpty()
        ? statuses.stream()
            .flatMap(status -> termsOf(status, least, most))
            .flatMap(term -> rows.idsUnder(term, before, limit).stream())
        : keys.stream().flatMap(key -> rows.idsOf(key).all()).filter(id -> id < before);
  }

  private Stream<Long> termsOf(CaseStatus status, int least, int most) {
    if (hasAssignee()) {
      return Stream.of(CaseTerms.ofAssignee(status, Objects.requireNonNull(assignee)));
    }
    return IntStream.rangeClosed(least, most)
        .mapToObj(severity -> CaseTerms.ofRule(status, severity, rule == null ? "" : rule));
  }

  private boolean hasKey(Case one) {
    return spellings.byRule().containsValue(one.getKey())
        ? one.getRulesList().stream().anyMatch(it -> spellings.includes(it.getName(), one.getKey()))
        : keys.contains(one.getKey());
  }

  private boolean matches(Case one) {
    return statuses.contains(one.getStatus())
        && (keys.isEmpty() || hasKey(one))
        && (assignee == null || assignee.equals(one.getAssignee()))
        && (rule == null || one.getRulesList().stream().anyMatch(it -> it.getName().equals(rule)))
        && one.getSeverity() >= leastSeverity;
  }
}
