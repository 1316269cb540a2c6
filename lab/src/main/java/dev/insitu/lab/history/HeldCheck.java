package dev.insitu.lab.history;

import dev.insitu.lab.history.Evidence.Seen;
import dev.insitu.lab.history.History.Received;
import dev.insitu.lab.history.History.Saved;
import dev.insitu.lab.history.Violation.Kind;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.AlertCommands.Alert;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Promise 5: no alert leaves out a site that had sent an event of its window. The one excuse is
 * that the event may have been lost with its coordinator, before that could commit anything, and
 * that the site had no chance to send it again.
 */
final class HeldCheck {
  /** An event waits for the other reports of its beat, and then for one commit. */
  private static final long COMMIT_MS = 1_000;

  /** The time that a new owner takes to be told again of what the last one had. */
  private static final long RETOLD_MS = 5_000;

  private final History history;
  private final Evidence evidence;
  private final Rule rule;

  /** Each page of the pending list asks about the same events again. */
  private final IdentityHashMap<Saved, Long> sentForGoodMs = new IdentityHashMap<>();

  HeldCheck(History history, Evidence evidence) {
    this.history = history;
    this.evidence = evidence;
    this.rule = evidence.rule;
  }

  void run(List<Violation> violations) {
    evidence.recordsByKey.values().stream()
        .flatMap(List::stream)
        .filter(seen -> !seen.alert().revision() && !seen.alert().unheard().isEmpty())
        .forEach(seen -> check(seen, violations));
  }

  private void check(Seen seen, List<Violation> violations) {
    Alert alert = seen.alert();
    List<Saved> window = evidence.window(alert.key(), alert.endMs());
    history.received.getOrDefault(alert.key(), List.of()).stream()
        .filter(it -> alert.unheard().contains(it.site()) && it.readers().test(rule))
        .filter(it -> it.push().timeMs() > alert.endMs() - rule.withinMs())
        .filter(it -> it.push().timeMs() <= alert.endMs())
        .filter(it -> safeAfterMs(it) < seen.atMs() && !history.isRemoved(it.site(), seen.atMs()))
        .filter(it -> window.stream().anyMatch(saved -> isOf(it, saved)))
        .findFirst()
        .ifPresent(
            it ->
                violations.add(
                    new Violation(
                        Kind.UNHEARD,
                        "%s passes over the event at %d, which %s had sent by %d"
                            .formatted(alert.id(), it.push().timeMs(), it.site(), it.atMs()))));
  }

  /** Whether the coordinators had this event for good before an instant. */
  boolean wasSent(String key, Saved saved, long beforeMs) {
    return sentForGoodMs.computeIfAbsent(
            saved,
            unused ->
                history.received.getOrDefault(key, List.of()).stream()
                    .filter(
                        it ->
                            it.push().timeMs() == saved.timeMs()
                                && it.readers().test(rule)
                                && isOf(it, saved))
                    .mapToLong(this::safeAfterMs)
                    .reduce(Time.MAX_TIME, Math::min))
        < beforeMs;
  }

  /**
   * Whether the site had sent an event of the window's key and span without a column that the rule
   * reads. Nobody can tell that such an event is irrelevant, so the window must wait for the site.
   */
  boolean hadSentUnreadable(String site, String key, long endMs, long beforeMs) {
    return rule.covers(site)
        && history.received.getOrDefault(key, List.of()).stream()
            .filter(it -> it.site().equals(site) && it.atMs() < beforeMs)
            .filter(
                it -> it.push().timeMs() > endMs - rule.withinMs() && it.push().timeMs() <= endMs)
            .anyMatch(it -> it.doubters().test(rule));
  }

  private boolean isOf(Received received, Saved saved) {
    List<Value> values = saved.saved().event().values();
    return saved.site().equals(received.site())
        && saved.timeMs() == received.push().timeMs()
        && received.push().columns().upTo(values.size()).columns().stream()
            .allMatch(column -> received.push().values().get(column).equals(values.get(column)));
  }

  /** The instant by which the coordinators have had the time to make the event durable. */
  private long safeAfterMs(Received received) {
    long atMs = received.atMs();
    if (isCalm(null, atMs, atMs + COMMIT_MS)) {
      return atMs + COMMIT_MS;
    }
    return evidence.faults.stream()
        .flatMapToLong(fault -> LongStream.of(fault.fromMs() + RETOLD_MS, fault.recoveredMs()))
        .map(overMs -> Math.max(atMs, overMs + 1))
        .filter(fromMs -> isCalm(received.site(), fromMs, fromMs + RETOLD_MS))
        .map(fromMs -> fromMs + RETOLD_MS)
        .reduce(Time.MAX_TIME, Math::min);
  }

  /** Whether no fault of the coordinators shows in a span, nor one of the site if it is given. */
  private boolean isCalm(@Nullable String site, long firstMs, long lastMs) {
    return evidence.faults.stream()
        .filter(fault -> fault.hitsCoordinators() || fault.site().equals(site))
        .noneMatch(fault -> disturbs(fault, firstMs, lastMs));
  }

  /** A minority of coordinators moves the work only when it fails, and when it returns. */
  private static boolean disturbs(Fault fault, long firstMs, long lastMs) {
    return fault.showsBetween(firstMs, lastMs)
        && (fault.kind() != Fault.Kind.COORDINATOR
            || firstMs <= fault.fromMs() + RETOLD_MS
            || fault.untilMs() <= lastMs);
  }
}
