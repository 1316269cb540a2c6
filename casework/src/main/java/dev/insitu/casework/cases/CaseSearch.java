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
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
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
          candidates(rows, next, idsAScan)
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
   * The worst matching cases that stand before a place. It goes through the index of each severity
   * that the page reaches, and reads the cases only until the page is full.
   */
  public Queue queue(CaseRows rows, QueuePlace before, int limit) {
    List<Case> found = new ArrayList<>();
    QueuePlace last = before;
    int examined = 0;
    for (int most = Math.min(before.severity(), Severity.values().length), least;
        most >= leastSeverity;
        most = least - 1) {
      least = keys.isEmpty() && !hasAssignee() ? most : leastSeverity;
      for (PriorityQueue<QueuePlace> places = placesOf(rows, least, most, last);
          !places.isEmpty(); ) {
        QueuePlace place = places.remove();
        Optional<Case> match = rows.find(place.id()).filter(this::matches);
        if (++examined > MOST_EXAMINED || (match.isPresent() && found.size() == limit)) {
          return new Queue(found, Optional.of(last));
        }
        // A case whose status changes meanwhile can be met under both.
        match.filter(one -> !found.contains(one)).ifPresent(found::add);
        last = place;
      }
    }
    return new Queue(found, Optional.empty());
  }

  private PriorityQueue<QueuePlace> placesOf(
      CaseRows rows, int least, int most, QueuePlace before) {
    PriorityQueue<QueuePlace> places = new PriorityQueue<>(Comparator.reverseOrder());
    Consumer<QueuePlace> keep =
        place -> {
          if (place.compareTo(before) < 0) {
            places.add(place);
          }
        };
    if (keys.isEmpty()) {
      statuses.stream()
          .flatMap(status -> termsOf(status, least, most))
          .forEach(term -> rows.placesUnder(term, keep));
    } else {
      idsOfKeys(rows).flatMap(id -> rows.find(id).stream()).map(QueuePlace::of).forEach(keep);
    }
    return places;
  }

  private Stream<Long> idsOfKeys(CaseRows rows) {
    return keys.stream().flatMap(key -> rows.idsOf(key).all());
  }

  private boolean hasAssignee() {
    return assignee != null && !assignee.isEmpty();
  }

  private Stream<Long> candidates(CaseRows rows, long before, int limit) {
    return keys.isEmpty()
        ? statuses.stream()
            .flatMap(status -> termsOf(status, leastSeverity, Severity.values().length))
            .flatMap(term -> rows.idsUnder(term, before, limit).stream())
        : idsOfKeys(rows).filter(id -> id < before);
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
