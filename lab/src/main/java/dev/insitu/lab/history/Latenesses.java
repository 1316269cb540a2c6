package dev.insitu.lab.history;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What takes the place of the hour, by what the operator has declared. Around a change that is not
 * exact, so there is a sure value and a most, and each check takes the one that it can prove.
 */
public final class Latenesses {
  /** A change holds within so long, unless a site is away. */
  private static final long NOTICE_MS = 120_000;

  private record Change(long atMs, long lateMs) {}

  /** A site went by the shorter lateness until the events before a later instant had expired. */
  record MissedRaise(long atMs, long droppedBeforeMs) {}

  private final Map<String, List<Change>> byStream = new HashMap<>();
  private final List<Fault> faults;

  Latenesses(List<Fault> faults) {
    this.faults = faults;
  }

  /** A stream's changes must come in order, and the first from the beginning of time. */
  public synchronized void declared(String stream, long lateMs, long atMs) {
    byStream.computeIfAbsent(stream, name -> new ArrayList<>()).add(new Change(atMs, lateMs));
  }

  /** When a stream of the rule was raised from the usual hour, which gives it a new lane. */
  List<Long> raisesMs(Rule rule) {
    List<Long> raisesMs = new ArrayList<>();
    for (String stream : namesOf(rule)) {
      List<Change> changes = changesOf(stream);
      for (int i = 1; i < changes.size(); i++) {
        if (changes.get(i - 1).lateMs() == Time.LATEST_MS) {
          raisesMs.add(changes.get(i).atMs());
        }
      }
    }
    return raisesMs;
  }

  /** The raises of the rule's streams that the site can have missed until this instant. */
  List<MissedRaise> missedRaises(Rule rule, String site, long untilMs) {
    return namesOf(rule).stream().flatMap(it -> missedRaises(it, site, untilMs)).toList();
  }

  /** By when the site has surely heard of a change. It needs only the faults so far. */
  public long heardByMs(String site, long changedMs) {
    return knownMs(changedMs, site::equals);
  }

  private Stream<MissedRaise> missedRaises(String stream, String site, long untilMs) {
    List<Change> changes = changesOf(stream);
    return IntStream.range(1, changes.size())
        .filter(i -> changes.get(i).lateMs() > changes.get(i - 1).lateMs())
        .mapToObj(
            i -> {
              long atMs = changes.get(i).atMs();
              long heardMs = Math.min(untilMs, heardByMs(site, atMs));
              return new MissedRaise(atMs, heardMs - changes.get(i - 1).lateMs());
            })
        .filter(it -> it.droppedBeforeMs() > it.atMs());
  }

  /** For so long after its end, the rule's window is surely still evaluated. */
  long sureMs(Rule rule, long endMs) {
    return namesOf(rule).stream().mapToLong(it -> sureMs(it, endMs)).max().orElseThrow();
  }

  /** The least and the greatest of that among all streams, for a gap that names no rule. */
  long leastSureMs(long endMs) {
    return sureOfAll(endMs).min().orElse(Time.AWAY_MS);
  }

  long greatestSureMs(long endMs) {
    return sureOfAll(endMs).max().orElse(Time.AWAY_MS);
  }

  /** The same for the rule with this name, or for any stream if there is none. */
  long leastSureMs(History history, String rule, long endMs) {
    return history.terms.stream()
        .filter(term -> term.rule().name().equals(rule))
        .mapToLong(term -> sureMs(term.rule(), endMs))
        .min()
        .orElseGet(() -> leastSureMs(endMs));
  }

  /** By how much the rule's lateness has ever exceeded the hour. */
  long mostExtraMs(Rule rule) {
    return mostExtraMs(namesOf(rule));
  }

  /** The same for the rule with this name, or for any stream if there is none. */
  long mostExtraMs(History history, String rule) {
    return history.terms.stream()
        .filter(term -> term.rule().name().equals(rule))
        .mapToLong(term -> mostExtraMs(term.rule()))
        .max()
        .orElseGet(this::mostExtraMs);
  }

  long mostExtraMs() {
    return mostExtraMs(byStream.keySet());
  }

  /** No window of the rule that ends from the returned instant on has expired by now. */
  long sureFromMs(Rule rule, long nowMs) {
    long leastMs =
        namesOf(rule).stream()
            .mapToLong(it -> changesOf(it).stream().mapToLong(Change::lateMs).min().orElseThrow())
            .max()
            .orElseThrow();
    return nowMs - leastMs;
  }

  private long mostExtraMs(Collection<String> streams) {
    return streams.stream()
            .flatMap(stream -> changesOf(stream).stream())
            .mapToLong(Change::lateMs)
            .reduce(Time.LATEST_MS, Math::max)
        - Time.LATEST_MS;
  }

  private LongStream sureOfAll(long endMs) {
    return byStream.keySet().stream().mapToLong(stream -> sureMs(stream, endMs));
  }

  long sureMs(String stream, long timeMs) {
    long lateMs = Long.MAX_VALUE;
    for (Change change : changesOf(stream)) {
      if (timeMs >= knownMs(change.atMs(), site -> true)) {
        lateMs = change.lateMs();
      } else if (timeMs >= change.atMs() || lateMs == Long.MAX_VALUE) {
        lateMs = Math.min(lateMs, change.lateMs());
      }
    }
    return lateMs;
  }

  /** By when these sites have surely heard of a change. */
  private long knownMs(long fromMs, Predicate<String> sites) {
    long calmMs =
        faults.stream()
            .filter(
                it ->
                    (it.delaysItsSite() && sites.test(it.site()))
                        || it.kind() == Fault.Kind.COORDINATORS_DOWN)
            .filter(it -> it.fromMs() <= fromMs + NOTICE_MS)
            .mapToLong(Fault::untilMs)
            .reduce(fromMs, Math::max);
    return calmMs == fromMs || calmMs >= Time.MAX_TIME
        ? calmMs + NOTICE_MS
        : knownMs(calmMs, sites);
  }

  private List<Change> changesOf(String stream) {
    return byStream.getOrDefault(stream, List.of(new Change(Time.MIN_TIME, Time.LATEST_MS)));
  }

  private static List<String> namesOf(Rule rule) {
    return rule.stream().sources().stream().map(Schema::name).toList();
  }
}
